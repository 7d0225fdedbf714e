package io.sitemirror.worker.position;

import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.state.MirrorScope;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.proto.PositionsResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** Finds the groups of one running shard for which a {@link RefillGate} must wait. */
record RefillInspector(LegacyEngine shard, OffsetTranslator offsets, long nowNanos) {
    /** Exceeds the delay of a lookup. The end of a held copy does not change. */
    private static final long MAX_LOG_END_AGE_NANOS = Duration.ofSeconds(10).toNanos();

    /** Adds the shard and its awaited groups to {@code response}, unless it has yet to learn of one of {@code copies}. */
    void describeGroups(Map<String, String> copies, PositionsResponse.Builder response) {
        MirrorScope scope = shard.state.getScope();
        boolean complete = true;
        for (Map.Entry<String, String> copy : copies.entrySet()) {
            MirrorScope.Topic topic = scope.topics().get(copy.getKey());
            if (topic == null || !topic.localId().toString().equals(copy.getValue())) {
                complete = false;
                continue;
            }
            IntStream.range(0, topic.partitionCount())
                    .mapToObj(index -> shard.state.getPositions(new TopicPartition(copy.getKey(), index)))
                    .flatMap(List::stream)
                    .filter(this::checkFormerOffset)
                    .map(position -> position.group.name)
                    .distinct()
                    .forEach(group -> response.addGroupsBuilder()
                            .setSite(scope.site())
                            .setGroup(group)
                            .addMissingTopics(copy.getKey()));
        }
        if (complete) {
            response.addShards(shard.id.index());
        }
    }

    /**
     * Returns whether a consumer's memory or the broker may hold an offset of the deleted copy. Kafka accepts a commit of one,
     * which this method then lets a translation replace.
     */
    private boolean checkFormerOffset(PositionState position) {
        boolean active = shard.activity.isActive(position);
        if (position.getCommittedOffset() <= 0) {
            return active && !position.hasOwnCommit();
        }
        long endOffset = offsets.findLogEnd(position.partition, nowNanos - MAX_LOG_END_AGE_NANOS);
        if (position.getCommittedOffset() <= endOffset) {
            return active && !position.hasOwnCommit();
        }
        CheckpointVersion own = position.hasOwnCommit() && position.getUnconvertedCommit() == null
                ? position.findVersion(shard.state.getScope().site())
                : null;
        if (endOffset >= 0 && !active && own != null && !own.details().exact()) {
            shard.state.setCommittedOffset(position, position.getCommittedOffset(), "", true);
        }
        return true;
    }
}
