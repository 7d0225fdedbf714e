package io.sitemirror.worker.position.commit;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.Lineage;
import io.sitemirror.worker.position.model.MergeResult;
import io.sitemirror.worker.position.model.TranslationState;
import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.position.state.ActivityDetector;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.MirrorScope;
import io.sitemirror.worker.position.state.PositionQueue;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.RetiredProgress;
import io.sitemirror.worker.position.state.ShardState;
import io.sitemirror.worker.position.state.ShardSummary;
import io.sitemirror.worker.position.wire.WireCheckpoint;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.jspecify.annotations.Nullable;

/** Decides which offset each position should have at this site, and whether it may be committed now. */
public final class TranslationPlanner implements WritePlanner {
    /** Consumers cannot fetch a position while a transaction holds it, so transactions are kept short. */
    private static final int MAX_GROUPS_PER_TRANSACTION = 2_000;

    private static final int MAX_WRITES_PER_TRANSACTION = 20_000;

    private static final long RETRY_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
    private static final long REJECTION_RETRY_INTERVAL_NANOS =
            Duration.ofSeconds(3).toNanos();

    /**
     * An offset to commit.
     *
     * @param lineage the join of the merged checkpoints' lineages
     * @param replacedRecordOffset the position's record offset at the time of the decision
     */
    public record Write(
            PositionState position,
            Checkpoint checkpoint,
            LocalPosition local,
            Lineage lineage,
            long replacedRecordOffset)
            implements OffsetWrite {
        @Override
        public long getOffset() {
            return local.offset();
        }

        @Override
        public String getMetadata() {
            return checkpoint.metadata();
        }

        @Override
        public String getSource() {
            return checkpoint.getSite();
        }

        @Override
        public @Nullable OriginPosition getUnclamped() {
            if (local.kind() == LocalPosition.Kind.UNVALIDATED) {
                // With this checkpoint, a record filter would drop a lost tail as processed.
                return position.getUnclamped();
            }
            boolean isClamped = local.kind() == LocalPosition.Kind.CLAMPED
                    && checkpoint.version().kind() == CheckpointVersion.Kind.COMMIT;
            return isClamped && !position.mergeVersions().isIndependent() ? checkpoint.position() : null;
        }
    }

    private final PositionQueue deferredPositions = new PositionQueue(PositionQueue.Purpose.RETRY_DEFERRED);
    private final PositionQueue rejectedPositions = new PositionQueue(PositionQueue.Purpose.RETRY_REJECTED);
    private final ShardState state;
    private final ShardSummary summary;
    private final OffsetTranslator offsets;
    private final Scheduler clock;
    private final ActivityDetector activity;
    private final TranslationSelector selector;

    /** See {@link ReplayDetector#checkCommit}. */
    private final Consumer<PositionState> replayCheck;

    /** The shortest long metadata that a local broker has rejected. The offset is then committed without it. */
    private int rejectedMetadataLength = Integer.MAX_VALUE;

    private boolean storeStalled;
    private long evaluationCount;
    private long retryNanos = Long.MIN_VALUE;
    private long rejectionRetryNanos = Long.MIN_VALUE;

    public TranslationPlanner(
            ShardState state,
            ShardSummary summary,
            OffsetTranslator offsets,
            Scheduler clock,
            ActivityDetector activity,
            Consumer<PositionState> replayCheck) {
        this.replayCheck = replayCheck;
        this.state = state;
        this.summary = summary;
        this.offsets = offsets;
        this.clock = clock;
        this.activity = activity;
        selector = new TranslationSelector(state, offsets);
    }

    /** Starts the lookups that translating {@code checkpoint} needs, and returns whether any is pending. */
    public boolean prefetchTranslation(PositionState position, Checkpoint checkpoint) {
        MirrorScope scope = state.getScope();
        // A copy's offset map is loaded by its first translation, but an origin's end is looked up for every advance.
        return !position.isClamped()
                && position.group.included
                && (position.getTranslationState() != TranslationState.EXACT || scope.isOrigin(position.partition))
                && scope.includesPartition(position.partition)
                && startLookups(position, checkpoint);
    }

    private boolean startLookups(PositionState position, Checkpoint checkpoint) {
        boolean topicConfirmed = state.confirmTopic(position, offsets);
        return selector.findLocalPosition(position, checkpoint) == null || !topicConfirmed;
    }

    /**
     * While the store is {@code stalled}, translations do not wait for it, and a successor repairs them like a lost tail of
     * the state. They count as pending until they are stored.
     */
    public void setStoreStalled(boolean stalled) {
        storeStalled = stalled;
    }

    /** Evaluates queued positions until the queue is empty or one transaction is full. */
    public List<Write> planWrites() {
        long nowNanos = clock.getNanoTime();
        if (nowNanos >= retryNanos) {
            retryNanos = nowNanos + RETRY_INTERVAL_NANOS;
            state.positionsToTranslate.addAll(deferredPositions.drain());
        }
        if (nowNanos >= rejectionRetryNanos) {
            rejectionRetryNanos = nowNanos + REJECTION_RETRY_INTERVAL_NANOS;
            state.positionsToTranslate.addAll(rejectedPositions.drain());
        }
        state.clampedAdvances.releaseGroups();
        List<Write> writes = new ArrayList<>();
        Set<GroupState> groups = new HashSet<>();
        while (!state.positionsToTranslate.isEmpty()
                && writes.size() < MAX_WRITES_PER_TRANSACTION
                && groups.size() < MAX_GROUPS_PER_TRANSACTION) {
            PositionState position = state.positionsToTranslate.getFirst();
            Write write = rejectedPositions.contains(position) ? null : evaluatePosition(position);
            state.positionsToTranslate.removeFirst();
            evaluationCount++;
            if (write != null) {
                writes.add(write);
                if (groups.add(position.group)) {
                    state.clampedAdvances.releaseGroup(position.group.name);
                }
            }
        }
        return writes;
    }

    /** Returns how many positions have left the queue, which they do in order. */
    public long getEvaluationCount() {
        return evaluationCount;
    }

    @Override
    public void prependPositions(List<ShardPosition> positions) {
        state.positionsToTranslate.prependAll(
                positions.stream().map(PositionState.class::cast).toList());
    }

    @Override
    public void requestRewrite(ShardPosition position) {
        state.requestRewrite((PositionState) position);
    }

    @Override
    public boolean isStillValid(OffsetWrite planned) {
        Write write = (Write) planned;
        return write.position().getRecordOffset() == write.replacedRecordOffset()
                && !activity.isProtected(
                        write.position(), write.checkpoint().version().kind());
    }

    /**
     * Queues a write of an aborted transaction again. Every group that arrives during a backlog has clamped positions and
     * can cause the next abort, so the next transaction omits those that only follow the copy.
     */
    @Override
    public void retryWrite(OffsetWrite planned) {
        Write write = (Write) planned;
        advanceUnclamped(write);
        if (write.position().getTranslationState() == TranslationState.CLAMPED
                && write.local().kind() == LocalPosition.Kind.CLAMPED
                && write.position().isImported()
                && write.local().offset() >= write.position().getCommittedOffset()) {
            state.clampedAdvances.addPosition(write.position());
            state.clampedAdvances.skipNextRelease();
        } else {
            state.requestEvaluation(write.position());
        }
    }

    /**
     * Stores the checkpoint of an aborted write whose position was clamped already. Its retry can be deferred, and the
     * reported age does not wait for that.
     */
    private void advanceUnclamped(Write write) {
        PositionState position = write.position();
        OriginPosition previous = position.getUnclamped();
        OriginPosition next = write.getUnclamped();
        if (previous != null
                && next != null
                && next.topicId().equals(previous.topicId())
                && next.offset() > previous.offset()
                && position.isImported()
                && write.lineage().equals(position.getLineage())
                && isStillValid(write)) {
            state.setUnclamped(position, next);
        }
    }

    @Override
    public void rejectWrite(OffsetWrite planned, KafkaException error) {
        Write write = (Write) planned;
        String metadata = write.checkpoint().metadata();
        if (error instanceof OffsetMetadataTooLarge && WireCheckpoint.isLongMetadata(metadata)) {
            rejectedMetadataLength = Math.min(rejectedMetadataLength, metadata.length());
            state.requestEvaluation(write.position());
            return;
        }
        rejectedPositions.add(write.position());
        summary.reportRejection(write.position(), write.checkpoint().getSite(), error);
    }

    @Override
    public void confirmWrite(OffsetWrite planned) {
        Write write = (Write) planned;
        if (write.position().isImported()
                && write.position().getCommittedOffset() == write.local().offset()) {
            write.position()
                    .confirmCheckpoints(write.local().kind() == LocalPosition.Kind.EXACT
                            && write.checkpoint().version().kind() == CheckpointVersion.Kind.COMMIT);
            state.setLineage(write.position(), write.lineage());
            state.setUnclamped(write.position(), write.getUnclamped());
        }
        boolean isSeed = write.checkpoint().version().kind() == CheckpointVersion.Kind.SEED;
        write.position()
                .setSeedTranslated(isSeed
                        || TranslationSelector.isFirstFallback(write.position(), write.checkpoint(), write.local()));
        summary.setUnvalidated(
                write.position(),
                write.local().kind() == LocalPosition.Kind.UNVALIDATED
                        && write.checkpoint().version().kind() == CheckpointVersion.Kind.COMMIT);
        summary.setState(
                write.position(),
                isSeed ? TranslationState.SEEDED : toState(write.local()),
                write.checkpoint().getSite(),
                write.position().mergeVersions());
        if (write.position().getEarlierPendingCheckpoint() != null
                || (storeStalled && !write.position().isStored())) {
            summary.setPending(write.position());
        }
    }

    /** Returns the positions that wait for the activity timeout or for an application's transaction. */
    public PositionQueue getDeferredPositions() {
        return deferredPositions;
    }

    private @Nullable Write evaluatePosition(PositionState position) {
        if (position.isRemovalPending()) {
            Uuid formerTopicId = position.getLocalTopicId();
            state.confirmTopic(position, offsets);
            if (formerTopicId != null && !formerTopicId.equals(position.getLocalTopicId())) {
                // A successor could not convert the last commits in the deleted copy again.
                state.requireStore(position);
            }
        }
        if (state.recovery.isUnconfirmed(position) && state.getScope().includesPartition(position.partition)) {
            state.recovery.confirmTranslation(position, offsets);
        }
        MergeResult merge = position.mergeVersions();
        boolean isAbsent = position.getCommittedOffset() == PositionState.NO_OFFSET;
        if (hasLostSource(position, merge) && !isAbsent && activity.isOffsetInUse(position)) {
            if (activity.mayHaveOnlyDeadMembers(position, state.restarts.findLastRemoteActivityMs(merge))
                    && state.restarts.hasCommittedElsewhere(position.group)) {
                deferredPositions.add(position);
            } else {
                state.adoptCommittedOffset(position);
                merge = position.mergeVersions();
            }
        }
        if (RetiredProgress.keepProgress(state, position, merge)) {
            merge = position.mergeVersions();
        }
        if (merge.isConflict()) {
            if (!state.restarts.tryResolveConflict(position, merge)) {
                deferredPositions.add(position);
            }
            merge = position.mergeVersions();
        }
        state.applyMerge(position, merge);
        CheckpointVersion.Kind kind = merge.getKind();
        String site = state.getScope().site();
        if (!position.group.included
                || position.group.isShareGroup()
                || merge.winners().isEmpty()
                || (kind == CheckpointVersion.Kind.RETIRED && (isAbsent || followsOwnDeletion(position)))) {
            summary.setState(position, TranslationState.NONE, "", merge);
            return null;
        }
        List<Checkpoint> candidates =
                keepsLocalOffset(position, merge) ? List.of() : selector.findCandidates(position, merge);
        // Only their translations order several candidates, so the local commit is not known to be the current one.
        String source = site;
        for (Checkpoint candidate : candidates) {
            source = isOwnCommit(position, candidate.getSite()) ? source : candidate.getSite();
        }
        if (candidates.isEmpty() || isOwnCommit(position, source)) {
            summary.setState(position, TranslationState.LOCAL, site, merge);
        } else if (!state.getScope().includesPartition(position.partition)) {
            summary.setState(position, TranslationState.NO_PARTITION, source, merge);
        } else if (activity.isProtected(position, kind)) {
            replayCheck.accept(position);
            if (!activity.hasMembers(position)) {
                deferredPositions.add(position);
            }
            summary.setState(position, TranslationState.ACTIVE, source, merge);
            summary.setWithheld(position, !activity.hasRunningClient(position) && lacksTranslation(position, source));
        } else {
            replayCheck.accept(position);
            Write write = state.confirmTopic(position, offsets) && !position.needsReplayCheck()
                    ? omitRejectedMetadata(selector.selectTranslation(position, merge, candidates))
                    : null;
            if (write != null) {
                storeOwnUnclamped(write);
                return isWriteDue(write, merge) ? write : null;
            }
            position.recordLookup(false, position.getEarlierPendingCheckpoint());
            state.suspendPosition(position);
            summary.setState(position, TranslationState.PENDING, source, merge);
        }
        return null;
    }

    /** A successor that lacked this value would replace the site's own checkpoint with the first commit in a refilling copy. */
    private void storeOwnUnclamped(Write write) {
        PositionState position = write.position();
        if (position.getCommittedOffset() == PositionState.NO_OFFSET
                && write.checkpoint().getSite().equals(state.getScope().site())
                && !Objects.equals(write.getUnclamped(), position.getUnclamped())) {
            state.setUnclamped(position, write.getUnclamped());
            state.requireStore(position);
        }
    }

    private boolean lacksTranslation(PositionState position, String source) {
        LocalPosition local =
                selector.findLocalPosition(position, Objects.requireNonNull(position.findCheckpoint(source)));
        return local == null || local.offset() != position.getCommittedOffset();
    }

    private @Nullable Write omitRejectedMetadata(@Nullable Write write) {
        if (write == null || write.checkpoint().metadata().length() < rejectedMetadataLength) {
            return write;
        }
        Checkpoint checkpoint =
                new Checkpoint(write.checkpoint().version(), write.checkpoint().position(), "");
        return new Write(write.position(), checkpoint, write.local(), write.lineage(), write.replacedRecordOffset());
    }

    /** Returns whether the translated commit is retired. A seed may have replaced it before that was exported. */
    private boolean hasLostSource(PositionState position, MergeResult merge) {
        return (merge.getKind() == CheckpointVersion.Kind.RETIRED
                        && (!state.recovery.isUnconfirmed(position) || hasRemoteCheckpoint(position)))
                || (merge.getKind() == CheckpointVersion.Kind.SEED && position.hasExactTranslation());
    }

    /** Returns whether a replayed translation is later than the only checkpoint, which is that of this site's deleted run. */
    private boolean followsOwnDeletion(PositionState position) {
        return position.isImported() && position.hasOutdatedCheckpoints() && !hasRemoteCheckpoint(position);
    }

    private boolean hasRemoteCheckpoint(PositionState position) {
        return position.getCheckpoints().stream()
                .anyMatch(checkpoint ->
                        !checkpoint.getSite().equals(state.getScope().site()));
    }

    /** Where the group has run, its reset policy decides about a partition that it could have committed and did not. */
    private boolean keepsLocalOffset(PositionState position, MergeResult merge) {
        String site = state.getScope().site();
        return (position.getUnconvertedCommit() != null && merge.includesSite(site))
                || (merge.getKind() == CheckpointVersion.Kind.SEED
                        && ((position.hasOwnCommit()
                                        && !position.lacksRewind(CheckpointVersion.joinLineages(merge.winners())))
                                || merge.winners().stream()
                                        .anyMatch(seed -> seed.site().equals(site)
                                                && (!seed.passive() || position.isSeedRemoteOnly()))));
    }

    /** Returns whether {@code write} is to be committed now, and otherwise records the position's state. */
    private boolean isWriteDue(Write write, MergeResult merge) {
        PositionState position = write.position();
        String source = write.checkpoint().getSite();
        long advance = write.local().offset() - position.getCommittedOffset();
        boolean retired = merge.getKind() == CheckpointVersion.Kind.RETIRED;
        // Following the log start would keep a retired offset from expiring.
        boolean followsLogStart = retired && write.local().kind() == LocalPosition.Kind.RAISED && advance >= 0;
        boolean unchanged = advance == 0
                && position.getMetadataHash() == write.checkpoint().metadata().hashCode()
                && (retired || !position.isRefreshDue());
        boolean outdated = advance < 0
                && position.hasOutdatedCheckpoints()
                && (write.local().kind() == LocalPosition.Kind.EXACT
                        || write.local().kind() == LocalPosition.Kind.RAISED)
                && !merge.isIndependent()
                && Objects.requireNonNullElse(position.getLineage(), Lineage.ROOT)
                        .includes(write.lineage());
        // The deleted run may have been a trial beside the real group.
        boolean followsDeletion = retired
                && advance != 0
                && position.lacksRewind(write.lineage())
                && !write.checkpoint().version().details().topicDeleted();
        if (isOwnCommit(position, source)) {
            state.setLineage(position, write.lineage());
            summary.setState(position, TranslationState.LOCAL, source, merge);
        } else if (followsDeletion
                || (position.isImported() && (followsLogStart || (position.isRewindCheckpointLost() && advance > 0)))) {
            summary.setState(position, TranslationState.NONE, "", merge);
        } else if (position.isImported() && (unchanged || outdated)) {
            confirmWrite(write);
            if (outdated
                    && write.local().kind() == LocalPosition.Kind.RAISED
                    && merge.getKind() != CheckpointVersion.Kind.SEED) {
                // The committed offset is above the log start.
                summary.setState(position, TranslationState.EXACT, source, merge);
            }
        } else if ((!position.isStored() && !storeStalled)
                || state.recovery.awaitsImport(position, write.checkpoint(), advance)) {
            deferredPositions.add(position);
            summary.setState(position, TranslationState.PENDING, source, merge);
        } else {
            return true;
        }
        return false;
    }

    private boolean isOwnCommit(PositionState position, String source) {
        return position.hasOwnCommit()
                && source.equals(state.getScope().site())
                && !position.isBehindOwnCheckpoint(source);
    }

    private static TranslationState toState(LocalPosition local) {
        return switch (local.kind()) {
            case EXACT -> TranslationState.EXACT;
            case CLAMPED, UNVALIDATED -> TranslationState.CLAMPED;
            case RAISED -> TranslationState.RAISED;
            case DIVERGED, BEFORE_GAP -> TranslationState.DIVERGED;
        };
    }
}
