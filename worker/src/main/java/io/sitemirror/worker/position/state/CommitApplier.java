package io.sitemirror.worker.position.state;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.MergeResult;
import io.sitemirror.worker.position.model.TranslationState;
import java.util.List;

/** Applies the commits of applications and operators to a {@link ShardState}, and assigns their generations. */
public final class CommitApplier {
    private final ShardState state;

    public CommitApplier(ShardState state) {
        this.state = state;
    }

    /**
     * Applies {@code commit}.
     *
     * @param timestampMs the record's timestamp, so that a successor that replays it derives the same generation
     * @param timeMs when the commit counts as activity
     */
    public void applyCommit(PositionState position, GroupRecord.OffsetCommit commit, long timestampMs, long timeMs) {
        if (position.displaced) {
            // The members are alive and have not rebalanced, so they never read the translation.
            state.setUnclamped(position, null);
            state.setCommittedOffset(position, position.history.getOffset(), commit.metadata(), false);
            position.displaced = false;
        }
        boolean historyChanged = commit.offset() != position.history.getOffset();
        boolean conflict = recordHistory(position, commit.offset(), timeMs);
        if (commit.offset() == position.committedOffset && !isRepetitionExported(position, commit)) {
            if (position.imported) {
                position.translationRepeated = true;
                state.positionsToTranslate.add(position);
            }
            if (historyChanged || isActivityStored(position)) {

                state.requestStore(position);
            }
            return;
        }
        if (position.committedOffset == PositionState.NO_OFFSET) {
            state.groupsToSeed.add(position.group);
        }
        boolean rewind =
                position.committedOffset == PositionState.NO_OFFSET || commit.offset() < position.committedOffset;
        CheckpointVersion generation =
                state.internGeneration(assignGeneration(position, rewind, conflict, timestampMs));
        if (rewind || commit.leaderEpoch() < 0) {
            // A reset has no leader epoch. One to a higher offset still rewinds a group whose position is clamped.
            state.setUnclamped(position, null);
        }
        if (rewind) {
            position.earlierUnconvertedCommit = null;
        } else if (position.earlierUnconvertedCommit == null) {
            position.earlierUnconvertedCommit = position.unconvertedCommit;
        }
        String metadata = commit.metadata().length() > Checkpoint.MAX_METADATA_LENGTH ? "" : commit.metadata();
        position.unconvertedCommit =
                new PositionState.LocalCommit(generation, commit.offset(), commit.leaderEpoch(), metadata);
        state.setCommittedOffset(position, commit.offset(), commit.metadata(), false);
    }

    /** A successor does not replay an unchanged commit, and would find an {@code assign()} consumer inactive. */
    private static boolean isActivityStored(PositionState position) {
        return !position.isSubscribed()
                && (position.history.hasSlowInterval() || position.translationState == TranslationState.ACTIVE);
    }

    /** Records the commit of {@code offset}, and returns whether it shows that this site consumes independently. */
    private boolean recordHistory(PositionState position, long offset, long timeMs) {
        CommitHistory history = position.history;
        boolean advances = history.getOffset() != PositionState.NO_OFFSET && offset > history.getOffset();
        boolean sameConsumer = position.imported
                ? offset >= history.getOffset() && offset < position.committedOffset
                : position.isSubscribed()
                        || history.hasRecentCommit(timeMs)
                        || history.isPeriodicCommitExpected(timeMs);
        boolean conflict = sameConsumer && advances && isSuperseded(position) && history.recordOverride();
        if (!sameConsumer) {
            history.clearOverrides();
            if (position.imported && (position.committedOffset > history.getOffset() || offset < history.getOffset())) {
                // A group that moves back and forth at regular times has no slow commit interval.
                history.recordDeparture();
            }
        }
        history.recordCommit(offset, timeMs, position.isSubscribed());
        return conflict;
    }

    /** Returns whether another site committed while it knew of this site's generation, and no conflict is known. */
    private boolean isSuperseded(PositionState position) {
        MergeResult selection = position.selectGenerations();
        return selection.getKind() == CheckpointVersion.Kind.COMMIT
                && !selection.independent()
                && !selection.includesSite(state.getScope().site());
    }

    private CheckpointVersion assignGeneration(
            PositionState position, boolean rewind, boolean conflict, long timestampMs) {
        MirrorScope scope = state.getScope();
        // Before an adoption, the commit may be another replicator's translation, which must supersede no other site.
        boolean unadopted = scope.unadoptedCopies().contains(position.partition.topic());
        List<CheckpointVersion> known = unadopted ? List.of() : position.getGenerations();
        return conflict && !unadopted
                ? CheckpointVersion.createAfter(
                        known,
                        scope.site(),
                        CheckpointVersion.CONFLICT_OVERRIDE_COUNT,
                        CheckpointVersion.Kind.COMMIT,
                        timestampMs)
                : MergeResult.assignGeneration(
                        known, scope.site(), position.group.owner, position.imported, rewind, timestampMs);
    }

    /**
     * An unchanged offset is exported if it changes the metadata of this site's own, current commit, or if it confirms a
     * seed, because the site that made the seed has no offset.
     */
    private boolean isRepetitionExported(PositionState position, GroupRecord.OffsetCommit commit) {
        return position.imported
                ? position.selectGenerations().getKind() == CheckpointVersion.Kind.SEED
                : commit.metadata().hashCode() != position.metadataHash
                        && position.selectGenerations()
                                .includesSite(state.getScope().site());
    }
}
