package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.catalog.CatalogEntry.DeliveredOffsets;
import io.sitemirror.worker.topic.reconcile.SizeMarginEstimator.Observation;
import io.sitemirror.worker.topic.reconcile.SizeMarginEstimator.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;

/**
 * Estimates when {@code retention.ms} deletes local records that a disconnected site lacks, whose own workers may not run. Like
 * those, it assumes that every topic got a record at the start of the outage.
 */
final class TimeMarginEstimator {
    /** Bounds how much too early the next leader dates an outage whose start no leader has seen. */
    private static final Duration STORE_INTERVAL = Duration.ofMinutes(10);

    /** By target, the wall-clock time before which this leader assumes that it has all records. */
    private final Map<String, Long> deliveredMsByTarget = new HashMap<>();

    /** {@code hasFlow} tells whether a target gets the topic with a name. */
    Result updateMargins(Observation site, List<String> targets, BiPredicate<String, String> hasFlow) {
        Map<String, DeliveredOffsets> stored = site.storedDeliveries().stream()
                .filter(DeliveredOffsets::coversAllTopics)
                .collect(Collectors.toMap(DeliveredOffsets::target, entry -> entry));
        deliveredMsByTarget.keySet().retainAll(targets);
        Map<String, Long> marginsMs = new HashMap<>();
        List<DeliveredOffsets> newDeliveries = new ArrayList<>();
        for (String target : targets) {
            DeliveredOffsets entry = stored.get(target);
            boolean connected = site.connectedSites().contains(target);
            long deliveredMs = connected
                    ? site.nowMs() - SizeMarginEstimator.DELIVERY_DELAY.toMillis()
                    : deliveredMsByTarget.getOrDefault(target, entry == null ? site.nowMs() : entry.timeMs());
            deliveredMsByTarget.put(target, deliveredMs);
            if (entry == null || Math.abs(deliveredMs - entry.timeMs()) > (connected ? STORE_INTERVAL.toMillis() : 0)) {
                newDeliveries.add(new DeliveredOffsets(target, Uuid.ZERO_UUID, Map.of(), deliveredMs));
            }
            if (!connected) {
                long outageMs = Math.max(0, site.nowMs() - deliveredMs);
                site.topics().values().stream()
                        .filter(topic -> hasFlow.test(target, topic.name()))
                        .mapToLong(OriginTopic::getRetentionMs)
                        .filter(retentionMs -> retentionMs != Long.MAX_VALUE)
                        .min()
                        .ifPresent(retentionMs -> marginsMs.put(target, retentionMs - outageMs));
            }
        }
        return new Result(
                Map.copyOf(marginsMs),
                newDeliveries,
                stored.values().stream()
                        .filter(entry -> !targets.contains(entry.target()))
                        .toList());
    }

    /** Forgets the deliveries, which continue unobserved while another worker is the leader. */
    void clear() {
        deliveredMsByTarget.clear();
    }
}
