package io.sitemirror.worker.position.state;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.MergeResult;
import io.sitemirror.worker.position.state.PositionState.LocalCommit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Converts the commits whose offset was removed, possibly with its topic, before their ordinary conversion. */
final class RemovedCommits {
    /** A commit in the local topic {@code topicId}, which the tombstone at {@code recordOffset} removed. */
    private record Entry(LocalCommit commit, Uuid topicId, long recordOffset) {}

    private final Map<PositionState, Entry> commitsInCopies = new HashMap<>();
    private final ShardState state;

    RemovedCommits(ShardState state) {
        this.state = state;
    }

    /** Takes the unconverted commit of a position whose tombstone is being applied. */
    void addCommit(PositionState position) {
        LocalCommit commit = position.getUnconvertedCommit();
        Uuid topicId = position.getLocalTopicId();
        // With a pending topic check, the commit may belong to a later incarnation.
        if (commit == null
                || topicId == null
                || position.isTopicCheckPending()
                || position.isCommitPossiblyForeign()
                || commit.version().kind() != CheckpointVersion.Kind.COMMIT
                || commit.offset() == CommitApplier.LOG_END_OFFSET
                || position.isBehindOwnCheckpoint(state.getScope().site())) {
            return;
        }
        if (state.getScope().isCopyName(position.partition.topic())) {
            commitsInCopies.put(position, new Entry(commit, topicId, position.getRecordOffset()));
        } else {
            // Neither the leader epoch nor the offset can be checked against the log.
            OriginPosition origin = new OriginPosition(
                    topicId, Math.max(commit.leaderEpoch(), OriginPosition.UNKNOWN_EPOCH), commit.offset());
            setCheckpoint(position, commit, new ConvertedCommit(origin, false, findPreviousGaps(position)));
        }
    }

    /** Makes the commit the local checkpoint if {@code topicId} has replaced its copy. Returns false while that is pending. */
    boolean tryConvertCommit(PositionState position, Uuid topicId, OffsetTranslator offsets) {
        Entry entry = commitsInCopies.get(position);
        if (entry != null
                && position.isRemovalPending()
                && entry.recordOffset() == position.getRecordOffset()
                && !entry.topicId().equals(topicId)) {
            List<ConvertedCommit> results = offsets.convertDeletedOffset(
                    position.partition, entry.topicId(), entry.commit().offset());
            if (results == null) {
                state.suspendPosition(position);
                return false;
            }
            List<OriginGap> previousGaps = Objects.requireNonNullElse(findPreviousGaps(position), List.of());
            results.forEach(result -> setCheckpoint(position, entry.commit(), result.addPassedLosses(previousGaps)));
        }
        removePosition(position);
        return true;
    }

    void removePosition(PositionState position) {
        commitsInCopies.remove(position);
    }

    private void setCheckpoint(PositionState position, LocalCommit commit, ConvertedCommit converted) {
        CheckpointVersion version =
                commit.version().withDetails(commit.version().details().withConversion(converted));
        state.setLocalCheckpoint(
                position, new Checkpoint(state.internVersion(version), converted.position(), commit.metadata()));
    }

    private static @Nullable List<OriginGap> findPreviousGaps(PositionState position) {
        List<Checkpoint> checkpoints = position.getCheckpoints();
        Checkpoint previous = MergeResult.of(
                        checkpoints.stream().map(Checkpoint::version).toList(), null)
                .findCurrentCommit(checkpoints);
        return previous == null ? null : previous.version().details().gaps();
    }
}
