package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.CopyInputs;
import io.sitemirror.worker.topic.CopyRetention;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.admin.UnreadRecordScanner;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Local;
import io.sitemirror.worker.topic.export.SiteExports;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/** Suspends a copy's shorter retention time before it deletes records that a local group has yet to read. */
final class UnreadRecordGuard {
    private static final long SCAN_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

    private final Map<String, String> suspensionCauses = new HashMap<>();
    private final ReconcilerContext context;
    private final UnreadRecordScanner scanner;
    private Map<String, Long> scannedBoundsMs = Map.of();
    private long lastScanNanos;
    private final Set<String> unpurgedNames = new HashSet<>();
    private final Set<String> unconfirmedNames = new HashSet<>();

    UnreadRecordGuard(ReconcilerContext context) {
        this.context = context;
        scanner = context.admin().createUnreadRecordScanner();
    }

    /** Scans the copies in {@code boundsMs}, which has their shorter retention times, if a scan is due. */
    void scanCopies(Map<String, Long> boundsMs) {
        if (boundsMs.equals(scannedBoundsMs) && context.nanoClock().getAsLong() - lastScanNanos < SCAN_INTERVAL_NANOS) {
            return;
        }
        Map<TopicPartition, Long> minTimestamps = new HashMap<>();
        boundsMs.forEach((name, boundMs) -> {
            Local topic = Objects.requireNonNull(context.store().getState().getLocal(name));
            // The other half of the time covers an outage of the workers.
            long minTimestamp = Math.max(0, System.currentTimeMillis() - boundMs / 2);
            for (int index = 0; index < topic.partitionCount(); index++) {
                minTimestamps.put(new TopicPartition(name, index), minTimestamp);
            }
        });
        suspensionCauses.clear();
        scannedBoundsMs = Map.of();
        try {
            scanner.findLaggingGroups(minTimestamps, context.groupSubscriptions())
                    .forEach((name, groupId) ->
                            suspensionCauses.put(name, "group " + groupId + " has yet to read its older records"));
        } catch (InterruptException e) {
            throw e;
        } catch (KafkaException e) {
            boundsMs.keySet().forEach(name -> suspensionCauses.put(name, "the groups' positions are unknown: " + e));
        }
        scannedBoundsMs = boundsMs;
        lastScanNanos = context.nanoClock().getAsLong();
    }

    /** Notes which origins retain what Kafka Streams was assumed to purge, or have not said so. */
    void applyExports(Map<String, OriginTopic> originsByCopyName, Map<String, SiteExports> exports) {
        unpurgedNames.clear();
        unconfirmedNames.clear();
        originsByCopyName.forEach((name, origin) -> {
            SiteExports originExports = exports.get(origin.site());
            if (originExports == null && CopyRetention.isAssumedPurged(origin)) {
                unconfirmedNames.add(name);
            } else if (originExports != null && originExports.unpurgedTopics().contains(origin.name())) {
                unpurgedNames.add(name);
            }
        });
    }

    CopyInputs.Bound getBound(String name) {
        if (unpurgedNames.contains(name) || (scannedBoundsMs.containsKey(name) && suspensionCauses.containsKey(name))) {
            return CopyInputs.Bound.SUSPENDED;
        }
        return scannedBoundsMs.containsKey(name) && !unconfirmedNames.contains(name)
                ? CopyInputs.Bound.APPLIED
                : CopyInputs.Bound.UNCHANGED;
    }

    @Nullable
    String findSuspensionCause(String name) {
        return suspensionCauses.getOrDefault(
                name, unpurgedNames.contains(name) ? "no application purges the origin's old records" : null);
    }
}
