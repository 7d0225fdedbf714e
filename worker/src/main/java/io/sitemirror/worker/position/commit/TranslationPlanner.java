package io.sitemirror.worker.position.commit;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.MergeResult;
import io.sitemirror.worker.position.model.TranslationState;
import io.sitemirror.worker.position.state.ActivityDetector;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.MirrorScope;
import io.sitemirror.worker.position.state.PositionQueue;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.ShardState;
import io.sitemirror.worker.position.state.ShardSummary;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Decides which offset each position should have at this site, and whether it may be committed now. */
public final class TranslationPlanner {
    /** Consumers cannot fetch a position while a transaction holds it, so transactions are kept short. */
    private static final int MAX_GROUPS_PER_TRANSACTION = 2_000;

    private static final int MAX_WRITES_PER_TRANSACTION = 20_000;
    /** Exceeds the time between two sites' first or last checkpoints when this site itself starts or is cut off. */
    private static final long DARK_SITE_CONFIRMATION_NANOS =
            Duration.ofSeconds(3).toNanos();

    private static final long RETRY_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
    private static final long REJECTION_RETRY_INTERVAL_NANOS =
            Duration.ofSeconds(3).toNanos();

    /**
     * An offset to commit.
     *
     * @param replacedRecordOffset the position's record offset at the time of the decision
     */
    public record Write(PositionState position, Checkpoint checkpoint, LocalPosition local, long replacedRecordOffset) {
        @Nullable
        public OriginPosition getUnclamped() {
            boolean isClamped = local.kind() == LocalPosition.Kind.CLAMPED
                    && checkpoint.version().kind() == CheckpointVersion.Kind.COMMIT;
            return isClamped && !position.selectGenerations().independent() ? checkpoint.position() : null;
        }
    }

    private static final Comparator<Write> POSITION_ORDER = Comparator.<Write>comparingLong(
                    write -> write.local().offset())
            .thenComparingLong(write -> write.checkpoint().position().offset());

    private final PositionQueue deferredPositions = new PositionQueue(PositionQueue.Purpose.RETRY_DEFERRED);
    private final PositionQueue rejectedPositions = new PositionQueue(PositionQueue.Purpose.RETRY_REJECTED);
    private final ShardState state;
    private final ShardSummary summary;
    private final OffsetTranslator offsets;
    private final Scheduler clock;
    private final ActivityDetector activity;
    private @Nullable String darkSite;
    private long darkSinceNanos;
    private boolean darkSiteConfirmed;
    private long evaluationCount;
    private long retryNanos = Long.MIN_VALUE;
    private long rejectionRetryNanos = Long.MIN_VALUE;

    public TranslationPlanner(
            ShardState state,
            ShardSummary summary,
            OffsetTranslator offsets,
            Scheduler clock,
            ActivityDetector activity) {
        this.state = state;
        this.summary = summary;
        this.offsets = offsets;
        this.clock = clock;
        this.activity = activity;
    }

    /** Sets the only site from which no checkpoints arrive. */
    public void setDarkSite(@Nullable String site) {
        if (!Objects.equals(site, darkSite)) {
            darkSite = site;
            darkSinceNanos = clock.getNanoTime();
            darkSiteConfirmed = false;
        } else if (site != null
                && !darkSiteConfirmed
                && clock.getNanoTime() - darkSinceNanos >= DARK_SITE_CONFIRMATION_NANOS) {
            darkSiteConfirmed = true;
            state.groups.values().stream()
                    .flatMap(group -> group.positions.values().stream())
                    .filter(position -> position.translationState == TranslationState.ACTIVE)
                    .forEach(state::requestEvaluation);
        }
    }

    @Nullable
    public String getConfirmedDarkSite() {
        return darkSiteConfirmed ? darkSite : null;
    }

    /** Starts the lookups that translating {@code checkpoint} needs, and returns whether any is pending. */
    public boolean prefetchTranslation(PositionState position, Checkpoint checkpoint) {
        MirrorScope scope = state.getScope();
        // A copy's offset map is loaded by its first translation, but an origin's end is looked up for every advance.
        return !position.clamped
                && position.group.included
                && (position.translationState != TranslationState.EXACT || scope.isOrigin(position.partition))
                && scope.includesPartition(position.partition)
                && startLookups(position, checkpoint);
    }

    private boolean startLookups(PositionState position, Checkpoint checkpoint) {
        boolean topicConfirmed = position.confirmTopic(offsets);
        return offsets.toLocal(position.partition, checkpoint.position()) == null || !topicConfirmed;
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
                    state.clampedAdvances.releaseGroup(position.group);
                }
            }
        }
        return writes;
    }

    /** Returns how many positions have left the queue, which they do in order. */
    public long getEvaluationCount() {
        return evaluationCount;
    }

    /** Returns whether nothing has happened since {@code write} was planned that it must not overwrite. */
    public boolean isStillValid(Write write) {
        return write.position().recordOffset == write.replacedRecordOffset()
                && !activity.isProtected(
                        write.position(), write.checkpoint().version().kind());
    }

    /**
     * Queues a write of an aborted transaction again. Every group that arrives during a backlog has clamped positions and
     * can cause the next abort, so the next transaction omits those that only follow the copy.
     */
    public void retryWrite(Write write) {
        if (write.position().translationState == TranslationState.CLAMPED
                && write.local().kind() == LocalPosition.Kind.CLAMPED
                && write.position().imported
                && write.local().offset() >= write.position().committedOffset) {
            state.clampedAdvances.addPosition(write.position());
            state.clampedAdvances.skipNextRelease();
        } else {
            state.requestEvaluation(write.position());
        }
    }

    public void rejectWrite(Write write, KafkaException error) {
        rejectedPositions.add(write.position());
        summary.reportRejection(write.position(), write.checkpoint().getSite(), error);
    }

    /** Records that the broker holds the offset of {@code write}. */
    public void confirmWrite(Write write) {
        if (write.position().imported
                && write.position().committedOffset == write.local().offset()) {
            state.setUnclamped(write.position(), write.getUnclamped());
        }
        boolean isSeed = write.checkpoint().version().kind() == CheckpointVersion.Kind.SEED;
        summary.setState(
                write.position(),
                isSeed ? TranslationState.SEEDED : toState(write.local()),
                write.checkpoint().getSite(),
                write.position().selectGenerations());
        if (write.position().earlierPendingCheckpoint != null) {
            summary.setPending(write.position());
        }
    }

    /** Returns the positions that wait for the activity timeout or for an application's transaction. */
    public PositionQueue getDeferredPositions() {
        return deferredPositions;
    }

    private @Nullable Write evaluatePosition(PositionState position) {
        MergeResult selection = position.selectGenerations();
        if ((selection.getKind() == CheckpointVersion.Kind.RETIRED || repeatsDarkSitesCheckpoint(position, selection))
                && position.committedOffset != PositionState.NO_OFFSET
                && activity.isActive(position)) {
            state.adoptCommittedOffset(position);
            selection = position.selectGenerations();
        }
        CheckpointVersion.Kind kind = selection.getKind();
        String site = state.getScope().site();
        if (kind == CheckpointVersion.Kind.RETIRED) {
            state.retireLocalCheckpoint(position);
        }
        if (selection.independent()) {
            position.history.clearOverrides();
            state.setUnclamped(position, null);
        }
        boolean isAbsent = position.committedOffset == PositionState.NO_OFFSET;
        if (!position.group.included
                || position.group.isShareGroup()
                || selection.winners().isEmpty()
                || (isAbsent && kind == CheckpointVersion.Kind.RETIRED)) {
            summary.setState(position, TranslationState.NONE, "", selection);
        } else if (kind == CheckpointVersion.Kind.SEED
                ? position.hasOwnCommit() || selection.includesSite(site)
                : isOwnCommitCurrent(position, selection)) {
            summary.setState(position, TranslationState.LOCAL, site, selection);
        } else if (!state.getScope().includesPartition(position.partition)) {
            summary.setState(
                    position,
                    TranslationState.NO_PARTITION,
                    selection.winners().get(0).site(),
                    selection);
        } else if (activity.isProtected(position, kind)) {
            if (!activity.hasMembers(position)) {
                deferredPositions.add(position);
            }
            summary.setState(
                    position,
                    TranslationState.ACTIVE,
                    selection.winners().get(0).site(),
                    selection);
        } else {
            return translatePosition(position, selection);
        }
        return null;
    }

    /** Such a commit starts no generation by itself, but the dark site's checkpoint may not have reached every site. */
    private boolean repeatsDarkSitesCheckpoint(PositionState position, MergeResult selection) {
        if (!darkSiteConfirmed
                || !position.imported
                || !position.translationRepeated
                || selection.getKind() != CheckpointVersion.Kind.COMMIT
                || selection.winners().size() != 1) {
            return false;
        }
        Checkpoint checkpoint = Objects.requireNonNull(
                position.findCheckpoint(selection.winners().get(0).site()));
        Write write = checkpoint.getSite().equals(darkSite) ? createWrite(position, checkpoint) : null;
        return write != null && write.local().offset() == position.committedOffset;
    }

    private boolean isOwnCommitCurrent(PositionState position, MergeResult selection) {
        String site = state.getScope().site();
        return position.unconvertedCommit != null
                ? selection.includesSite(site)
                : position.hasOwnCommit() && selection.keepsOwnCommit(site);
    }

    private @Nullable Write translatePosition(PositionState position, MergeResult selection) {
        Write write = position.confirmTopic(offsets) ? findLowestTranslation(position, selection) : null;
        if (write == null) {
            position.clamped = false;
            state.suspendPosition(position);
            summary.setState(
                    position,
                    TranslationState.PENDING,
                    selection.winners().get(0).site(),
                    selection);
            return null;
        }

        String site = state.getScope().site();
        if (position.hasOwnCommit()
                && selection.includesSite(site)
                && write.local().offset() >= position.committedOffset) {
            summary.setState(position, TranslationState.LOCAL, site, selection);
            return null;
        }
        if (position.rewindCheckpointLost && position.imported && write.local().offset() > position.committedOffset) {
            summary.setState(position, TranslationState.NONE, "", selection);
            return null;
        }
        boolean retired = selection.getKind() == CheckpointVersion.Kind.RETIRED;
        if (retired
                && position.imported
                && write.local().kind() == LocalPosition.Kind.RAISED
                && position.committedOffset <= write.local().offset()) {
            // Following the log start would keep the offset from expiring.
            summary.setState(position, TranslationState.NONE, "", selection);
            return null;
        }
        if (position.imported
                && position.committedOffset == write.local().offset()
                && position.metadataHash == write.checkpoint().metadata().hashCode()
                && (retired || !position.refreshDue)) {
            confirmWrite(write);
            return null;
        }
        if (position.checkpointsOutdated
                && position.imported
                && write.local().kind() == LocalPosition.Kind.EXACT
                && write.local().offset() < position.committedOffset) {
            confirmWrite(write);
            return null;
        }
        if (!position.isStored()) {
            summary.setState(
                    position, TranslationState.PENDING, write.checkpoint().getSite(), selection);
            return null;
        }
        return write;
    }

    /** Compares in local offsets, because origin offsets of different incarnations or leader epochs have no order. */
    private @Nullable Write findLowestTranslation(PositionState position, MergeResult selection) {
        if (position.earlierPendingCheckpoint != null
                && !selection.winners().contains(position.earlierPendingCheckpoint.version())) {
            position.earlierPendingCheckpoint = null;
        }
        Write lowest = null;
        for (CheckpointVersion winner : selection.winners()) {
            Checkpoint checkpoint = Objects.requireNonNull(position.findCheckpoint(winner.site()));
            Write write = translateCheckpoint(position, checkpoint);
            if (write == null) {
                return null;
            }
            if (lowest == null || POSITION_ORDER.compare(write, lowest) < 0) {
                lowest = write;
            }
        }
        return lowest;
    }

    /** Translates {@code latest} or, while that is pending, an earlier checkpoint of its generation. */
    private @Nullable Write translateCheckpoint(PositionState position, Checkpoint latest) {
        Checkpoint earlier = position.earlierPendingCheckpoint;
        Write write = createWrite(position, latest);
        if (earlier != null && earlier.version().equals(latest.version())) {
            if (write != null) {
                position.earlierPendingCheckpoint = null;
                return write;
            }
            write = createWrite(position, earlier);
            position.earlierPendingCheckpoint = write == null ? earlier : latest;
        } else if (write == null) {
            position.earlierPendingCheckpoint = latest;
        }
        return write;
    }

    private @Nullable Write createWrite(PositionState position, Checkpoint checkpoint) {
        LocalPosition local = offsets.toLocal(position.partition, checkpoint.position());
        position.clamped = local != null && local.kind() == LocalPosition.Kind.CLAMPED;
        if (local == null || position.clamped) {
            state.suspendPosition(position);
        }
        return local == null ? null : new Write(position, checkpoint, local, position.recordOffset);
    }

    private static TranslationState toState(LocalPosition local) {
        return switch (local.kind()) {
            case EXACT -> TranslationState.EXACT;
            case CLAMPED -> TranslationState.CLAMPED;
            case RAISED -> TranslationState.RAISED;
            case DIVERGED, BEFORE_GAP -> TranslationState.DIVERGED;
        };
    }
}
