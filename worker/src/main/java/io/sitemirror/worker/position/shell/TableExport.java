package io.sitemirror.worker.position.shell;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryCodec;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.core.Checkpoint;
import io.sitemirror.worker.position.core.GroupFacts;
import io.sitemirror.worker.position.core.Lineage;
import io.sitemirror.worker.position.core.Progress;
import io.sitemirror.worker.position.core.Version;
import io.sitemirror.worker.position.exchange.ExportTarget;
import io.sitemirror.worker.position.exchange.ShardExport;
import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.position.shell.VersionEntry.LegacyDetails;
import io.sitemirror.worker.position.wire.CheckpointEncoder;
import io.sitemirror.worker.position.wire.WireCheckpoint;
import io.sitemirror.worker.proto.ReplicatedGroup;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Sends one shard's facts and checkpoints to one worker of another site. It always sends those of this site and of removed
 * sites. It adds the target's own if that may have lost them, and a third site's while the target lacks some site's updates.
 */
final class TableExport implements ShardExport {
    private static final long ABANDON_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final ObjectLinkedOpenHashSet<TrackedPosition> queue = new ObjectLinkedOpenHashSet<>(1_024);

    /** The positions in which the target has sent an outdated checkpoint. */
    private final Set<TrackedPosition> returnedPositions = new HashSet<>();

    private final GroupTable table;
    private final CheckpointImporter importer;
    private final SiteReachability reachability;
    private final OffsetTranslator offsets;
    private final ExportTarget target;
    private boolean relaying;
    private long relayStartNanos;
    private long tickNanos;

    TableExport(
            GroupTable table,
            CheckpointImporter importer,
            SiteReachability reachability,
            OffsetTranslator offsets,
            ExportTarget target) {
        this.table = table;
        this.importer = importer;
        this.reachability = reachability;
        this.offsets = offsets;
        this.target = target;
        tickNanos = table.clock.getNanoTime();
    }

    /** Returns whether this export's connection has ended, so that it gets no more changes. */
    boolean isAbandoned() {
        return table.clock.getNanoTime() - tickNanos > ABANDON_TIMEOUT_NANOS;
    }

    boolean sendsGroup(String site, String group) {
        return target.getSite().equals(site) && target.includesGroup(group);
    }

    /** Returns the time since the other sites' checkpoints were queued, or 0. Every later complete update includes them. */
    long getRelayingMs() {
        return relaying ? TimeUnit.NANOSECONDS.toMillis(table.clock.getNanoTime() - relayStartNanos) : 0;
    }

    @Override
    public void queueChanges(List<? extends ShardPosition> positions) {
        reachability.recordPeerAge(target.getSite(), target.getMaxSilenceMs(), target.isRelayDue());
        tickNanos = table.clock.getNanoTime();
        if (!relaying && target.isRelayDue()) {
            relayStartNanos = tickNanos;
            queueSnapshot(target::includesGroup);
        }
        relaying = target.isRelayDue();
        for (ShardPosition changed : positions) {
            TrackedPosition position = (TrackedPosition) changed;
            if (position.isFactsEntry() && !target.acceptsFacts()) {
                // Such a target takes the facts from the versions.
                position.group.listTracked().forEach(this::queuePosition);
            }
            queuePosition(position);
        }
        if (relaying) {
            importer.getChangedPositions().forEach((site, imported) -> {
                if (!site.equals(target.getSite())) {
                    imported.forEach(this::queuePosition);
                }
            });
        }
        for (TrackedPosition position : importer.getPositionsToReturn(target.getSite())) {
            if (queuePosition(position)) {
                returnedPositions.add(position);
            }
        }
    }

    @Override
    public void queueSnapshot(Predicate<String> groupFilter) {
        for (TrackedGroup group : table.groups.values()) {
            if (group.isIncluded() && groupFilter.test(group.getName())) {
                queue.add(group.factsEntry);
                for (TrackedPosition position : group.listTracked()) {
                    queue.add(position);
                    // A restarted target can send an outdated checkpoint before it subscribes.
                    if (importer.isReturnPending(target.getSite(), position)) {
                        returnedPositions.add(position);
                    }
                }
            }
        }
    }

    @Override
    public boolean isEmpty() {
        return queue.isEmpty();
    }

    @Override
    public boolean encodePositions(CheckpointEncoder encoder) {
        while (!queue.isEmpty()) {
            if (encoder.isFull()) {
                return false;
            }
            TrackedPosition position = queue.removeFirst();
            boolean returned = !returnedPositions.isEmpty() && returnedPositions.remove(position);
            if (position.isFactsEntry()) {
                encodeFacts(position.group, encoder);
            } else if (!position.removed && position.group.isIncluded() && !UnusedGroups.isRetired(position.group)) {
                encodePosition(position, returned || target.isReturnRequested(), encoder);
            }
        }
        return true;
    }

    private boolean queuePosition(TrackedPosition position) {
        boolean included = target.includesGroup(position.getGroupName());
        if (included) {
            queue.add(position);
        }
        return included;
    }

    private void encodeFacts(TrackedGroup group, CheckpointEncoder encoder) {
        GroupFacts facts = group.findExportedFacts();
        if (facts == null) {
            return;
        }
        List<OriginPartition> origins = facts.topics().stream()
                .sorted()
                .map(topic -> table.getScope().findExportedOrigin(new TopicPartition(topic, 0), target.getSite()))
                .filter(Objects::nonNull)
                .toList();
        if (!target.acceptsFacts()) {
            origins.forEach(origin -> encodeLegacySeeds(group, origin, encoder));
        } else if (!origins.isEmpty()
                || group.listTracked().stream().anyMatch(position -> findOrigin(position.partition) != null)) {
            // The target may have evicted a retired group, and would take its former deletion for a new one.
            ReplicatedGroup.Builder message = UnusedGroups.isRetired(group)
                    ? ReplicatedGroup.newBuilder()
                    : FactsCodec.encodeFacts(facts)
                            .putAllInferredTopics(findInferredTopics(facts))
                            .addAllTopics(origins.stream()
                                    .map(origin -> origin.toLocalPartition(target.getSite())
                                            .topic())
                                    .toList());
            encoder.addFacts(message.setGroup(group.getName())
                    .setUnused(group.unusedSites.contains(table.getScope().site()))
                    .build());
        }
    }

    /** Returns the inferred topics that the target mirrors, by their names there. */
    private Map<String, Integer> findInferredTopics(GroupFacts facts) {
        Map<String, Integer> topics = new TreeMap<>();
        facts.inferredTopics().forEach((name, index) -> {
            OriginPartition origin = table.getScope().findExportedOrigin(new TopicPartition(name, 0), target.getSite());
            if (origin != null) {
                topics.put(origin.toLocalPartition(target.getSite()).topic(), index);
            }
        });
        return topics;
    }

    /** A worker of 023d4171 learns of a subscribed topic without commits only from its seeds. */
    private void encodeLegacySeeds(TrackedGroup group, OriginPartition origin, CheckpointEncoder encoder) {
        MirrorScope scope = table.getScope();
        String name = origin.toLocalPartition(scope.site()).topic();
        MirrorScope.Topic topic = scope.topics().get(name);
        if (topic == null
                || !group.readLocalFacts().runTopics.contains(name)
                || group.isSuspended(table.clock.getCurrentTimeMillis())) {
            return;
        }
        VersionEntry seed = new VersionEntry(
                new Version(scope.site(), Lineage.ROOT, 0, List.of(), true, true),
                true,
                topic.originSite().equals(scope.site()) ? null : List.of(),
                OriginPosition.UNKNOWN_EPOCH,
                LegacyDetails.NONE);
        OriginPosition start = new OriginPosition(topic.originId(), OriginPosition.UNKNOWN_EPOCH, 0);
        for (int index = 0; index < topic.partitionCount(); index++) {
            TrackedPosition position = group.findTracked(new TopicPartition(name, index));
            if (position == null || position.readPosition().listVersions().isEmpty()) {
                encoder.addCheckpoint(
                        group.getName(),
                        new OriginPartition(origin.site(), origin.topic(), index),
                        new WireCheckpoint(seed, start, ""));
            }
        }
    }

    private void encodePosition(TrackedPosition tracked, boolean returned, CheckpointEncoder encoder) {
        MirrorScope scope = table.getScope();
        OriginPartition exportedOrigin = findOrigin(tracked.partition);
        // The target's own checkpoints return to it even if this site has deleted the copy, or exports nothing in it.
        OriginPartition origin =
                exportedOrigin == null && returned ? scope.parseCopyName(tracked.partition) : exportedOrigin;
        if (origin == null) {
            return;
        }
        TrackedGroup group = tracked.group;
        for (Checkpoint checkpoint : group.readCheckpoints(tracked.index)) {
            String site = checkpoint.getSite();
            boolean sent = site.equals(scope.site())
                    ? group.mayExport(tracked.index, reachability.isFirstImportExpected())
                    : site.equals(target.getSite())
                            ? returned
                            : relaying || !scope.configuredSites().contains(site);
            if (sent && (exportedOrigin != null || site.equals(target.getSite()))) {
                LegacyDetails legacy = target.acceptsFacts()
                        ? LegacyDetails.NONE
                        : LegacyConverter.deriveDetails(group, tracked.readPosition(), site);
                Progress progress = checkpoint.progress();
                addHistory(tracked.partition, progress.historyId(), encoder);
                encoder.addCheckpoint(
                        group.getName(),
                        origin,
                        new WireCheckpoint(
                                VersionEntry.of(checkpoint, legacy),
                                progress.position(),
                                checkpoint.metadata(),
                                progress.historyId(),
                                checkpoint.transactionTimeMs()));
            }
        }
    }

    private void addHistory(TopicPartition partition, long historyId, CheckpointEncoder encoder) {
        OriginHistory history =
                encoder.lacksHistory(historyId) && table.getScope().includesPartition(partition)
                        ? offsets.findHistory(partition)
                        : null;
        if (history != null && history.findEntry(historyId) != null) {
            encoder.addHistory(
                    historyId, HistoryCodec.encodeEntries(history.listChainWithFormerTopics(historyId), historyId));
        }
    }

    /** The target may still hold a copy of a topic that this site has deleted. */
    private @Nullable OriginPartition findOrigin(TopicPartition partition) {
        MirrorScope scope = table.getScope();
        return !scope.topics().containsKey(partition.topic())
                        && scope.isDeletedOrigin(partition.topic(), Uuid.ZERO_UUID, target.getSite())
                ? new OriginPartition(scope.site(), partition.topic(), partition.partition())
                : scope.findExportedOrigin(partition, target.getSite());
    }
}
