package io.sitemirror.worker.retention;

import io.sitemirror.worker.config.ReplicationConfig;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.CopyLayout;
import io.sitemirror.worker.offsetsync.map.CopyLayout.Section;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.proto.DigestResult;
import io.sitemirror.worker.topic.CopyRetention;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TrimPolicy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Asks an origin for its log starts, and finds the offset up to which each partition of its copies may be deleted. */
final class BoundaryFinder {
    /**
     * The records of a copy from its log start {@code startOffset} up to {@code endOffset} may be deleted.
     *
     * @param forcedByDisk whether they include records that only a full disk keeps the copy from holding for a peer
     */
    record Boundary(long startOffset, long endOffset, boolean forcedByDisk) {
        Boundary withEndOffset(long offset) {
            return new Boundary(startOffset, offset, forcedByDisk);
        }

        boolean isEmpty() {
            return endOffset <= startOffset;
        }
    }

    private record OriginLog(Uuid topicId, long startOffset, long endOffset) {}

    private record Observation(
            CopyPartition partition, TrimPolicy policy, OriginLog origin, OffsetMap map, CopyLayout layout) {}

    private record SearchKey(
            Uuid originTopicId,
            long originEndOffset,
            long copiedEndOffset,
            long sectionStartOffset,
            int localLeaderEpoch) {}

    private record Decision(TrimPlan plan, boolean forcedByDisk) {}

    /** Spares the search while the origin's log start stays. */
    private record SearchResult(SearchKey key, long endOffset) {}

    private final Map<CopyId, SearchResult> searchResults = new HashMap<>();
    private final RetentionContext context;
    private final TrimHistoryStore histories;
    private final PeerProgress peers;
    private final FullDisks fullDisks;

    BoundaryFinder(RetentionContext context, TrimHistoryStore histories, PeerProgress peers, FullDisks fullDisks) {
        this.fullDisks = fullDisks;
        this.context = context;
        this.histories = histories;
        this.peers = peers;
    }

    /** Forgets the copies other than {@code topicIds}. */
    void startRound(Set<Uuid> topicIds) {
        searchResults.keySet().removeIf(copy -> !topicIds.contains(copy.topicId()));
    }

    /**
     * Returns the boundaries of {@code partitions}, which have one origin site. A partition without one keeps all records.
     *
     * @param route the origin site, or a peer that forwards the request to it
     * @param policies by the copy's name
     */
    Map<TopicPartition, Boundary> findBoundaries(
            String route,
            List<CopyPartition> partitions,
            Map<String, TrimPolicy> policies,
            BiConsumer<TopicPartition, KafkaException> onFailure) {
        Map<TopicPartition, Observation> observations = observePartitions(route, partitions, policies);
        Map<TopicPartition, OffsetSpec> specs = new HashMap<>();
        observations.keySet().forEach(partition -> specs.put(partition, OffsetSpec.earliest()));
        Map<TopicPartition, Boundary> boundaries = new HashMap<>();
        Map<TopicPartition, BoundarySearch> searches = new HashMap<>();
        Map<TopicPartition, SearchKey> searchKeys = new HashMap<>();
        context.admin().findOffsets(specs, onFailure).forEach((partition, startOffset) -> {
            Observation observation = Objects.requireNonNull(observations.get(partition));
            Decision decision = createPlan(observation, startOffset);
            TrimPlan plan = decision.plan();
            long endOffset = plan.endOffset();
            Section section = plan.partialSection();
            if (section != null) {
                OffsetMap map = observation.map();
                Uuid topicId = observation.origin().topicId();
                SearchKey key = new SearchKey(
                        topicId,
                        plan.originEndOffset(),
                        Math.min(
                                plan.originEndOffset(),
                                map.progress().originEnd().offset()),
                        section.startOffset(),
                        map.progress().localLeaderEpoch());
                SearchResult result = searchResults.get(observation.partition().getId());
                if (result != null && result.key().equals(key)) {
                    endOffset = Math.max(endOffset, result.endOffset());
                } else {
                    searches.put(
                            partition, new BoundarySearch(map, section, endOffset, topicId, plan.originEndOffset()));
                    searchKeys.put(partition, key);
                }
            }
            boundaries.put(partition, new Boundary(startOffset, endOffset, decision.forcedByDisk()));
        });
        runSearches(searches);
        searches.forEach((partition, search) -> {
            boundaries.computeIfPresent(partition, (unused, boundary) -> boundary.withEndOffset(search.getEndOffset()));
            searchResults.put(
                    Objects.requireNonNull(observations.get(partition))
                            .partition()
                            .getId(),
                    new SearchResult(Objects.requireNonNull(searchKeys.get(partition)), search.getEndOffset()));
        });
        applyMinimumAges(boundaries, policies, onFailure);
        return boundaries;
    }

    /** Returns the partitions of whose records the origin lacks any. */
    private Map<TopicPartition, Observation> observePartitions(
            String route, List<CopyPartition> partitions, Map<String, TrimPolicy> policies) {
        List<DigestResult> results = context.sites()
                .sendRequest(route, CopyPartition.createRequest(partitions).build())
                .getResultsList();
        Map<TopicPartition, Observation> observations = new HashMap<>();
        for (int index = 0; index < partitions.size(); index++) {
            CopyPartition partition = partitions.get(index);
            RemoteTopic copy = partition.copy();
            OriginLog origin = parseLog(results.get(index));
            // The policy belongs to the topic in the catalog.
            if (copy.exported()
                    && partition.index() < copy.origin().partitionCount()
                    && !origin.topicId().equals(copy.origin().topicId())) {
                continue;
            }
            OffsetMap map = context.offsetMaps().apply(partition.getId());
            CopyLayout layout = CopyLayout.create(map, copy.adoptedPrefixes().get(partition.index()), origin.topicId());
            if (origin.startOffset() > 0 || layout.getReplacedEndOffset() > 0) {
                TrimPolicy policy = Objects.requireNonNull(policies.get(copy.name()));
                observations.put(
                        partition.getTopicPartition(), new Observation(partition, policy, origin, map, layout));
            } else {
                histories.setHistory(partition.getId(), TrimHistory.EMPTY);
            }
        }
        return observations;
    }

    private static OriginLog parseLog(DigestResult result) {
        try {
            return new OriginLog(
                    result.getTopicId().isEmpty() ? Uuid.ZERO_UUID : Uuid.fromString(result.getTopicId()),
                    result.getLogStartOffset(),
                    result.getLastStableOffset());
        } catch (IllegalArgumentException e) {
            throw new KafkaException("The origin has sent an invalid topic ID", e);
        }
    }

    private Decision createPlan(Observation observation, long copyStartOffset) {
        ReplicationConfig config = context.config().get().replication();
        long nowMs = context.wallClock().getAsLong();
        CopyPartition partition = observation.partition();
        OriginLog origin = observation.origin();
        long replacedEndOffset = observation.layout().getReplacedEndOffset();
        TrimHistory history = histories
                .getHistory(partition.getId())
                .addLogStart(origin.topicId(), new TrimHistory.LogStart(nowMs, origin.startOffset()), config)
                .addReplacement(
                        copyStartOffset,
                        new TrimHistory.Replacement(
                                nowMs, replacedEndOffset, observation.policy().replacedRetentionMs()));
        histories.setHistory(partition.getId(), history);
        TrimPlan.Inputs inputs = new TrimPlan.Inputs(
                observation.layout(),
                history,
                copyStartOffset,
                origin.endOffset(),
                peers.getPeerOffset(partition),
                nowMs);
        TrimPlan plan = TrimPlan.createPlan(inputs, observation.policy(), config, /* diskFull= */ false);
        TrimPlan fullDiskPlan = TrimPlan.createPlan(inputs, observation.policy(), config, /* diskFull= */ true);
        if (!fullDiskPlan.equals(plan) && fullDisks.containsCopy(partition.copy())) {
            return new Decision(fullDiskPlan, true);
        }
        if (plan.blocked()) {
            context.problems()
                    .report(
                            "copy_unbounded",
                            partition.copy().name(),
                            "The copy keeps records that its origin has deleted, because they follow records of a former"
                                    + " topic or a lost tail, whose retention is unlimited.",
                            "Once nobody needs those, delete the offsets below " + replacedEndOffset + " of partition "
                                    + partition.index() + " with kafka-delete-records.sh.");
        }
        return new Decision(plan, false);
    }

    private void runSearches(Map<TopicPartition, BoundarySearch> searches) {
        if (!searches.isEmpty()) {
            try (RangeReader reader = new BrokerRangeReader(context.clients(), IsolationLevel.READ_UNCOMMITTED)) {
                BoundarySearch.runSearches(reader, searches);
            }
        }
    }

    private void applyMinimumAges(
            Map<TopicPartition, Boundary> boundaries,
            Map<String, TrimPolicy> policies,
            BiConsumer<TopicPartition, KafkaException> onFailure) {
        long nowMs = context.wallClock().getAsLong() - CopyRetention.TIMESTAMP_MARGIN.toMillis();
        Map<TopicPartition, OffsetSpec> specs = new HashMap<>();
        boundaries.forEach((partition, boundary) -> {
            long minAgeMs =
                    Objects.requireNonNull(policies.get(partition.topic())).minAgeMs();
            if (minAgeMs > 0 && !boundary.isEmpty()) {
                specs.put(partition, OffsetSpec.forTimestamp(Math.max(0, nowMs - minAgeMs)));
            }
        });
        Map<TopicPartition, Long> recentOffsets = context.admin().findOffsets(specs, onFailure);
        for (TopicPartition partition : specs.keySet()) {
            long offset = recentOffsets.getOrDefault(partition, 0L);
            boundaries.computeIfPresent(
                    partition,
                    (unused, boundary) -> offset < 0
                            ? boundary
                            : boundary.withEndOffset(
                                    Math.max(boundary.startOffset(), Math.min(boundary.endOffset(), offset))));
        }
    }
}
