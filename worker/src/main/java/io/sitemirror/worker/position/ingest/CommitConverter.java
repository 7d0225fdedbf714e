package io.sitemirror.worker.position.ingest;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.MirrorScope;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.ShardState;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Turns local commits into checkpoints in origin coordinates, and seeds partitions that have no commit. */
public final class CommitConverter {
    /**
     * A group that lacks commits in more partitions of a topic than this, and in more than half of them, is taken to read
     * only a part of the topic. A seed costs as much as a position; see journal/position-speed.md.
     */
    private static final int MIN_SEED_LIMIT = 8;

    private final ShardState state;
    private final OffsetTranslator offsets;

    public CommitConverter(ShardState state, OffsetTranslator offsets) {
        this.state = state;
        this.offsets = offsets;
    }

    /** Works off the queues. A commit that cannot be converted yet is queued again when its partition changes. */
    public void convertCommits() {
        for (PositionState position : state.positionsToConvert.drain()) {
            if (!position.group.included || !state.getScope().includesPartition(position.partition)) {
                continue;
            }
            if (tryConvert(position, position.unconvertedCommit)) {
                position.discardUnconvertedCommits();
            } else if (tryConvert(position, position.earlierUnconvertedCommit)) {
                position.earlierUnconvertedCommit = null;
            }
        }
        for (GroupState group : ShardState.drainQueue(state.groupsToSeed)) {
            // A group that never commits chooses its start at every restart, and does so at another site too.
            if (group.included && !group.getTopicsToSeed().isEmpty() && group.hasCommit()) {
                group.getTopicsToSeed().forEach(topic -> seedTopic(group, topic, true));
            }
            if (group.included) {
                seedAssignedTopics(group);
            }
        }
    }

    private boolean tryConvert(PositionState position, PositionState.@Nullable LocalCommit commit) {
        if (commit == null) {
            return false;
        }
        OriginPosition origin = position.confirmTopic(offsets)
                ? offsets.toOrigin(position.partition, commit.offset(), commit.leaderEpoch())
                : null;
        if (origin == null) {
            state.suspendPosition(position);
            return false;
        }
        if (position.unclamped != null && origin.offset() >= position.unclamped.offset()) {
            state.setUnclamped(position, null);
        }
        state.setLocalCheckpoint(position, new Checkpoint(commit.version(), origin, commit.metadata()));
        return true;
    }

    /** Brokers do not know the partitions of an {@code assign()} consumer, so they are inferred from its commits. */
    private void seedAssignedTopics(GroupState group) {
        Map<String, Long> commitCounts = group.positions.values().stream()
                .filter(PositionState::hasOwnCommit)
                .collect(Collectors.groupingBy(position -> position.partition.topic(), Collectors.counting()));
        commitCounts.forEach((name, commitCount) -> {
            MirrorScope.Topic topic = state.getScope().topics().get(name);
            if (topic != null && topic.partitionCount() - commitCount <= Math.max(commitCount, MIN_SEED_LIMIT)) {
                seedTopic(group, name, false);
            }
        });
    }

    /** Unless the topic is {@code subscribed}, an offset that expired or was deleted is not replaced by a seed. */
    private void seedTopic(GroupState group, String name, boolean subscribed) {
        MirrorScope.Topic topic = state.getScope().topics().get(name);
        if (topic == null) {
            return;
        }
        OriginPosition start = new OriginPosition(topic.originId(), OriginPosition.UNKNOWN_EPOCH, 0);
        for (int index = 0; index < topic.partitionCount(); index++) {
            PositionState position = state.getOrCreatePosition(group.name, new TopicPartition(name, index));
            if (position.committedOffset == PositionState.NO_OFFSET
                    && (subscribed || !position.hasCheckpoints())
                    && position.selectGenerations().getKind() == CheckpointVersion.Kind.RETIRED) {
                state.setLocalCheckpoint(
                        position,
                        new Checkpoint(state.createGeneration(position, CheckpointVersion.Kind.SEED), start, ""));
            }
        }
    }
}
