package io.sitemirror.worker.position.shell;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.position.commit.OffsetWrite;
import io.sitemirror.worker.position.commit.WritePlanner;
import io.sitemirror.worker.position.core.Checkpoint;
import io.sitemirror.worker.position.core.GroupEvent;
import io.sitemirror.worker.position.core.LogView;
import io.sitemirror.worker.position.core.OffsetPlan;
import io.sitemirror.worker.position.core.OffsetPlanner;
import io.sitemirror.worker.position.core.Position;
import io.sitemirror.worker.position.core.Translation;
import io.sitemirror.worker.position.core.TranslationState;
import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.position.shell.TrackedQueue.Purpose;
import io.sitemirror.worker.position.store.ClampedStore;
import io.sitemirror.worker.position.wire.WireCheckpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.jspecify.annotations.Nullable;

/** Carries out the plans of the queued positions: it collects their writes, and queues those that wait. */
final class PlanRunner implements WritePlanner {
    /** Consumers cannot fetch a position while a transaction holds it, so transactions are kept short. */
    private static final int MAX_GROUPS_PER_TRANSACTION = 2_000;

    private static final int MAX_WRITES_PER_TRANSACTION = 20_000;
    private static final long RETRY_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
    private static final long REJECTION_RETRY_INTERVAL_NANOS =
            Duration.ofSeconds(3).toNanos();

    /** Exceeds the number of events that one plan needs. Beyond it, the position is retried later and stalls no other. */
    private static final int MAX_PREPARATION_COUNT = 8;

    /**
     * An offset to commit.
     *
     * @param translation null for a deletion, which commits offset -1 because a transaction can write no tombstone
     * @param replacedRecordOffset the position's record offset at the time of the plan
     */
    private record Write(
            TrackedPosition position, @Nullable Translation translation, String metadata, long replacedRecordOffset)
            implements OffsetWrite {
        @Override
        public long getOffset() {
            return translation == null
                    ? Position.NO_OFFSET
                    : translation.local().offset();
        }

        @Override
        public String getMetadata() {
            return metadata;
        }

        @Override
        public @Nullable OriginPosition getUnclamped() {
            return translation == null ? null : translation.unclamped();
        }

        @Override
        public String getSource() {
            return translation == null ? "" : translation.getSource();
        }
    }

    private final TrackedQueue deferredPositions = new TrackedQueue(Purpose.RETRY_DEFERRED);
    private final TrackedQueue rejectedPositions = new TrackedQueue(Purpose.RETRY_REJECTED);
    private final GroupTable table;
    private final AdvanceRunner advances;
    private final PartitionView view;
    private final PositionSummary summary;
    private final ReplayChecker replayChecker;

    /** The shortest long metadata that a local broker has rejected. The offset is then committed without it. */
    private int rejectedMetadataLength = Integer.MAX_VALUE;

    private long evaluationCount;
    private long retryNanos = Long.MIN_VALUE;
    private long rejectionRetryNanos = Long.MIN_VALUE;

    PlanRunner(
            GroupTable table,
            PartitionView view,
            AdvanceRunner advances,
            PositionSummary summary,
            ReplayChecker replayChecker) {
        this.table = table;
        this.advances = advances;
        this.view = view;
        this.summary = summary;
        this.replayChecker = replayChecker;
    }

    /** Plans queued positions until the queue is empty or one transaction is full. */
    ShardEngine.PlannedWrites planWrites(ClampedStore clampedStore) {
        TrackedQueue queue = table.positionsToPlan;
        long nowNanos = table.clock.getNanoTime();
        if (nowNanos >= retryNanos) {
            retryNanos = nowNanos + RETRY_INTERVAL_NANOS;
            queue.addAll(deferredPositions.drain());
        }
        if (nowNanos >= rejectionRetryNanos) {
            rejectionRetryNanos = nowNanos + REJECTION_RETRY_INTERVAL_NANOS;
            queue.addAll(rejectedPositions.drain());
        }
        table.clampedAdvances.releaseGroups();
        Map<TrackedPosition, Write> writes = new LinkedHashMap<>();
        Set<TrackedGroup> groups = new HashSet<>();
        List<TrackedPosition> postponed = new ArrayList<>();
        while (!queue.isEmpty()
                && writes.size() < MAX_WRITES_PER_TRANSACTION
                && groups.size() < MAX_GROUPS_PER_TRANSACTION) {
            // The position stays queued meanwhile, so that its own events do not add it again.
            TrackedPosition position = queue.getFirst();
            writes.remove(position);
            Write write = position.removed || rejectedPositions.contains(position) ? null : planPosition(position);
            queue.removeFirst();
            evaluationCount++;
            if (write != null && followsStaleUnclampedValue(write, clampedStore)) {
                summary.setPending(position);
                postponed.add(position);
            } else if (write != null) {
                writes.put(position, write);
                if (groups.add(position.group)) {
                    table.clampedAdvances.releaseGroup(position.getGroupName());
                }
            }
        }
        queue.addAll(postponed);
        return new ShardEngine.PlannedWrites(List.copyOf(writes.values()), evaluationCount, queue.size());
    }

    /** Starts the lookups of the position's plan, and returns whether any is pending. */
    boolean prefetchTranslation(TrackedPosition position) {
        if (position.removed || position.clamped || position.prefetched) {
            return false;
        }
        if (!advances.tryPrefetch(position) && !tryPrefetchOnlyCheckpoint(position)) {
            startLookups(position);
        }
        position.prefetched = !view.isPending();
        return view.isPending();
    }

    /** Like {@link #prefetchTranslation} after the arrival of {@code received}. It needs no plan if that continues a translation. */
    boolean prefetchArrival(TrackedPosition position, Checkpoint received) {
        if (!position.clamped
                && position.getCommittedOffset() != Position.NO_OFFSET
                && position.topicCheckNanos == TrackedPosition.NO_TIME
                && view.select(position).findTopic() != null
                && view.toLocal(received.progress(), position.getCommittedOffset(), 0) != null) {
            position.prefetched = true;
            return false;
        }
        return prefetchTranslation(position);
    }

    /** Spares the first positions of a group a plan of their own. Returns false if a lookup is pending, which the plan must note. */
    private boolean tryPrefetchOnlyCheckpoint(TrackedPosition position) {
        Position content = position.readPosition();
        view.select(position);
        if (content.checkpoints.size() != 1) {
            return content.checkpoints.isEmpty() && content.hasOwnCommit();
        }
        Checkpoint checkpoint = content.checkpoints.get(0);
        if (checkpoint.getSite().equals(table.getScope().site())) {
            return content.hasOwnCommit();
        }
        if (content.hasOffset()
                || !position.group.isIncluded()
                || view.findTopic() == null
                || view.toLocal(checkpoint.progress(), LogView.NOTHING_REACHED, 0) == null) {
            return false;
        }
        view.findTopicId();
        return true;
    }

    private void startLookups(TrackedPosition position) {
        OffsetPlan plan = OffsetPlanner.planOffset(position.group, position.index, view.select(position));
        // Unlike the other preparations, these two do not depend on a translation that is in flight.
        // A checkpoint stays awaited until its transaction, because its successor can arrive just before that.
        for (int count = 0;
                count < MAX_PREPARATION_COUNT
                        && plan instanceof OffsetPlan.Prepare prepare
                        && (prepare.event() instanceof GroupEvent.TopicChecked
                                || (prepare.event() instanceof GroupEvent.LookupStarted started
                                        && started.checkpoint() != null));
                count++) {
            table.applyEvent(position.group, prepare.event());
            plan = OffsetPlanner.planOffset(position.group, position.index, view.select(position));
        }
    }

    /** Returns the positions that wait for the activity timeout or for an application's transaction. */
    Stream<TrackedPosition> streamDeferredPositions() {
        return deferredPositions.stream();
    }

    @Override
    public boolean isStillValid(OffsetWrite planned) {
        Write write = (Write) planned;
        TrackedPosition position = write.position();
        return !position.removed
                && position.group.getRecordOffset(position.index) == write.replacedRecordOffset()
                && OffsetPlanner.mayWrite(position.group, position.index, view.select(position))
                && !(position.invalidated && isOutdated(write));
    }

    /**
     * Returns whether the log is known to have lost records or its topic since {@code write} was planned. A pending lookup
     * does not abort the transaction, because one follows every election.
     */
    private boolean isOutdated(Write write) {
        TrackedPosition position = write.position();
        OffsetPlan plan = OffsetPlanner.planOffset(position.group, position.index, view.select(position));
        if (plan instanceof OffsetPlan.Prepare prepare && prepare.event() instanceof GroupEvent.LookupStarted) {
            table.applyEvent(position.group, prepare.event());
            plan = OffsetPlanner.planOffset(position.group, position.index, view.select(position));
        }
        return plan instanceof OffsetPlan.Commit commit
                ? commit.translation().local().offset() < write.getOffset()
                : !(plan instanceof OffsetPlan.Wait);
    }

    @Override
    public void confirmWrite(OffsetWrite planned) {
        Write write = (Write) planned;
        TrackedPosition position = write.position();
        Translation translation = write.translation();
        if (position.removed || translation == null) {
            table.requestEvaluation(position);
            return;
        }
        if (position.advance == null) {
            table.applyEvent(position.group, new GroupEvent.TranslationConfirmed(position.partition, translation));
            summary.setTranslation(position, translation);
            prepareFastPath(position);
        } else {
            position.advance = null;
            summary.setAdvance(position, translation);
        }
    }

    /**
     * Every group that arrives during a backlog has clamped positions and can cause the next abort, so the next transaction
     * omits those that only follow the copy.
     */
    @Override
    public void retryWrite(OffsetWrite planned) {
        Write write = (Write) planned;
        TrackedPosition position = write.position();
        Translation translation = write.translation();
        position.advance = null;
        if (translation != null
                && position.state == TranslationState.CLAMPED
                && translation.local().kind() == LocalPosition.Kind.CLAMPED
                && !position.removed
                && position.readPosition().hasTranslation()
                && write.getOffset() >= position.getCommittedOffset()) {
            advanceUnclamped(write, translation);
            table.clampedAdvances.addPosition(position);
            table.clampedAdvances.skipNextRelease();
        } else {
            table.requestEvaluation(position);
        }
    }

    @Override
    public void rejectWrite(OffsetWrite planned, KafkaException error) {
        Write write = (Write) planned;
        if (error instanceof OffsetMetadataTooLarge && WireCheckpoint.isLongMetadata(write.metadata())) {
            rejectedMetadataLength =
                    Math.min(rejectedMetadataLength, write.metadata().length());
            table.requestEvaluation(write.position());
        } else if (!write.position().removed) {
            rejectedPositions.add(write.position());
            summary.reportRejection(write.position(), write.getSource(), error);
        }
    }

    @Override
    public void prependPositions(List<ShardPosition> positions) {
        List<TrackedPosition> others = table.positionsToPlan.drain();
        positions.forEach(position -> table.positionsToPlan.add((TrackedPosition) position));
        table.positionsToPlan.addAll(others);
    }

    @Override
    public void requestRewrite(ShardPosition position) {
        ((TrackedPosition) position).rewriteDue = true;
        table.requestEvaluation((TrackedPosition) position);
    }

    /** A rewind waits until the unclamped value that precedes it is deleted. */
    private static boolean followsStaleUnclampedValue(Write write, ClampedStore clampedStore) {
        Checkpoint checkpoint =
                write.translation() == null ? null : write.translation().checkpoint();
        OriginPosition start = checkpoint == null ? null : checkpoint.progress().position();
        return start != null
                && clampedStore.hasStaleValue(
                        write.position(), Objects.requireNonNullElse(write.getUnclamped(), start));
    }

    /** The retry of an aborted write can be deferred, and the reported age does not wait for that. */
    private void advanceUnclamped(Write write, Translation translation) {
        TrackedPosition position = write.position();
        OriginPosition previous = position.getUnclamped();
        OriginPosition next = translation.unclamped();
        if (previous != null
                && next != null
                && next.topicId().equals(previous.topicId())
                && next.offset() > previous.offset()
                && translation.lineage().equals(position.readPosition().lineage)
                && isStillValid(write)) {
            LocalPosition committed = new LocalPosition(position.getCommittedOffset(), LocalPosition.Kind.CLAMPED);
            table.applyEvent(
                    position.group,
                    new GroupEvent.TranslationConfirmed(
                            position.partition,
                            new Translation(
                                    committed,
                                    translation.checkpoint(),
                                    translation.lineage(),
                                    next,
                                    translation.reached())));
        }
    }

    private @Nullable Write planPosition(TrackedPosition position) {
        position.invalidated = false;
        Translation advance = advances.planAdvance(position);
        if (advance != null) {
            position.clamped = advance.local().isBeyondCopy();
            if (position.clamped) {
                table.suspendPosition(position);
            }
            if (position.advance != null) {
                return createWrite(position, advance);
            }
            summary.setAdvance(position, advance);
            return null;
        }
        OffsetPlan plan = OffsetPlanner.planOffset(position.group, position.index, view.select(position));
        for (int count = 0; count < MAX_PREPARATION_COUNT && plan instanceof OffsetPlan.Prepare prepare; count++) {
            table.applyEvent(position.group, prepare.event());
            plan = OffsetPlanner.planOffset(position.group, position.index, view.select(position));
        }
        position.clamped = view.isBeyondCopy() && !view.isPending();
        if (view.isPending() || view.isBeyondCopy()) {
            table.suspendPosition(position);
        }
        if (plan instanceof OffsetPlan.Delete) {
            return createWrite(position, null);
        }
        if (plan instanceof OffsetPlan.Commit commit && !lacksOnlyRejectedMetadata(position, commit.translation())) {
            RewoundRanges.addUnconvertedCommit(position, commit.translation());
            return createWrite(position, commit.translation());
        }
        Translation translation = plan instanceof OffsetPlan.Keep keep
                ? keep.translation()
                : plan instanceof OffsetPlan.Commit commit ? commit.translation() : null;
        if (translation == null) {
            summary.setState(position, plan.getState(), plan.getSource());
            queueRetry(position, plan);
        } else if (position.rewriteDue) {
            return createWrite(position, translation);
        } else {
            summary.setTranslation(position, translation);
        }
        if (plan instanceof OffsetPlan.Keep) {
            position.rewriteDue = false;
            prepareFastPath(position);
        }
        return null;
    }

    private void prepareFastPath(TrackedPosition position) {
        if (!summary.inexactCommits.isObserving(position)) {
            advances.preparePosition(position);
        }
    }

    private void queueRetry(TrackedPosition position, OffsetPlan plan) {
        OffsetPlan.Reason reason = plan instanceof OffsetPlan.Wait wait ? wait.reason() : null;
        if (plan instanceof OffsetPlan.Prepare
                || reason == OffsetPlan.Reason.ACTIVITY
                || reason == OffsetPlan.Reason.IMPORT) {
            deferredPositions.add(position);
        }
        if (reason == OffsetPlan.Reason.REPLAY_CHECK || plan.getState() == TranslationState.ACTIVE) {
            replayChecker.checkCommit(position);
        }
        if (plan.getState() == TranslationState.ACTIVE) {
            summary.setWithheld(position, isWithheldByTransaction(position, plan.getSource()));
        }
    }

    private boolean isWithheldByTransaction(TrackedPosition position, String source) {
        if (OffsetPlanner.hasRunningClient(position.group, position.index, view.getCurrentTimeMs())) {
            return false;
        }
        return position.readPosition().listCheckpoints(source).stream()
                .map(checkpoint -> view.toLocal(checkpoint.progress(), Position.NO_OFFSET, 0))
                .noneMatch(local -> local != null && local.offset() == position.getCommittedOffset());
    }

    private boolean lacksOnlyRejectedMetadata(TrackedPosition tracked, Translation translation) {
        if (translation.getMetadata().length() < rejectedMetadataLength) {
            return false;
        }
        Position position = tracked.readPosition();
        return position.hasTranslation()
                && position.offset == translation.local().offset()
                && position.plannedLineage == null
                && !position.hasFlag(Position.Flag.REFRESH_DUE);
    }

    private Write createWrite(TrackedPosition position, @Nullable Translation translation) {
        String metadata = translation == null ? "" : translation.getMetadata();
        return new Write(
                position,
                translation,
                metadata.length() < rejectedMetadataLength ? metadata : "",
                position.group.getRecordOffset(position.index));
    }
}
