package io.sitemirror.worker.checkpoint;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Turns local commits into checkpoints in origin coordinates, and seeds subscribed partitions that have no commit. */
final class CommitConverter {
    private final ShardState state;
    private final OffsetTranslator offsets;

    CommitConverter(ShardState state, OffsetTranslator offsets) {
        this.state = state;
        this.offsets = offsets;
    }

    /** Works off the queues. A commit that cannot be converted yet is queued again when its partition changes. */
    void convertCommits() {
        for (PositionState position : ShardState.drainQueue(state.positionsToConvert)) {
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
                group.getTopicsToSeed().forEach(topic -> seedTopic(group, topic));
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
            state.waitingPositions.addPosition(position);
            return false;
        }
        if (position.unclamped != null && origin.offset() >= position.unclamped.offset()) {
            state.setUnclamped(position, null);
        }
        state.setLocalCheckpoint(position, new Checkpoint(commit.generation(), origin, commit.metadata()));
        return true;
    }

    private void seedTopic(GroupState group, String name) {
        MirrorScope.Topic topic = state.getScope().topics().get(name);
        if (topic == null) {
            return;
        }
        OriginPosition start = new OriginPosition(topic.originId(), OriginPosition.UNKNOWN_EPOCH, 0);
        for (int index = 0; index < topic.partitionCount(); index++) {
            PositionState position = state.getOrCreatePosition(group.name, new TopicPartition(name, index));
            if (position.committedOffset == PositionState.NO_OFFSET
                    && position.selectGenerations().getKind() == Generation.Kind.RETIRED) {
                state.setLocalCheckpoint(
                        position, new Checkpoint(state.createGeneration(position, Generation.Kind.SEED), start, ""));
            }
        }
    }
}
