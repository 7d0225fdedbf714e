package io.sitemirror.worker.position.commit;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.commit.TranslationPlanner.Write;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.Lineage;
import io.sitemirror.worker.position.model.MergeResult;
import io.sitemirror.worker.position.model.VersionVector;
import io.sitemirror.worker.position.state.MirrorScope;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.ShardState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the merge rule that compares offsets: the furthest checkpoint of each lineage, then the lowest of those.
 * It compares local offsets, because origin offsets of different incarnations or leader epochs have no order.
 */
final class TranslationSelector {
    private static final Comparator<Write> POSITION_ORDER = Comparator.<Write>comparingLong(
                    write -> write.local().offset())
            .thenComparingLong(write -> write.checkpoint().position().offset());

    private final ShardState state;
    private final OffsetTranslator offsets;

    TranslationSelector(ShardState state, OffsetTranslator offsets) {
        this.state = state;
        this.offsets = offsets;
    }

    /** Returns the current checkpoints, except those that another has passed in the same history. */
    List<Checkpoint> findCandidates(PositionState position, MergeResult merge) {
        String site = state.getScope().site();
        List<Checkpoint> candidates = new ArrayList<>(2);
        for (CheckpointVersion version : merge.getCandidates(site)) {
            candidates.add(Objects.requireNonNull(position.findCheckpoint(version.site())));
        }
        if (candidates.size() > 1) {
            // Of equal checkpoints, the first remains: that of the latest run, or else the local one.
            List<CheckpointVersion> versions = merge.getCandidates(site);
            candidates.sort(Comparator.comparingLong((Checkpoint checkpoint) -> versions.stream()
                            .filter(other -> !other.site().equals(checkpoint.getSite())
                                    && other.continuesRun(checkpoint.version()))
                            .count())
                    .thenComparing(checkpoint ->
                            !(position.hasOwnCommit() && checkpoint.getSite().equals(site))));
        }
        for (int index = candidates.size() - 1; index >= 0 && takesFurthest(merge); index--) {
            for (int otherIndex = 0; otherIndex < candidates.size(); otherIndex++) {
                if (otherIndex != index
                        && hasReached(candidates.get(otherIndex), candidates.get(index))
                        && !isAdoptedCommit(position, candidates.get(index))) {
                    candidates.remove(index);
                    break;
                }
            }
        }
        if (candidates.size() > 1 && takesFurthest(merge)) {
            // The planner takes the last one for the source, and translates none if that is the local commit.
            candidates.sort(
                    Comparator.comparing(checkpoint -> !checkpoint.getSite().equals(site)));
        }
        return candidates;
    }

    /** Returns the translation of the current one of {@code candidates}, or null while a lookup is pending. */
    @Nullable
    Write selectTranslation(PositionState position, MergeResult merge, List<Checkpoint> candidates) {
        Checkpoint earlier = position.getEarlierPendingCheckpoint();
        if (earlier != null && candidates.stream().map(Checkpoint::version).noneMatch(earlier.version()::equals)) {
            position.recordLookup(false, null);
        }
        Lineage lineage = CheckpointVersion.joinLineages(
                merge.getCandidates(state.getScope().site()));
        if (candidates.size() == 1) {
            return translateCheckpoint(position, candidates.get(0), lineage);
        }
        Map<VersionVector, Write> writesByRewinds = new LinkedHashMap<>();
        for (Checkpoint checkpoint : candidates) {
            Write write = position.hasOwnCommit()
                            && checkpoint.getSite().equals(state.getScope().site())
                    ? new Write(
                            position,
                            checkpoint,
                            new LocalPosition(position.getCommittedOffset(), LocalPosition.Kind.EXACT),
                            lineage,
                            position.getRecordOffset())
                    : translateCheckpoint(position, checkpoint, lineage);
            if (write == null) {
                return null;
            }
            writesByRewinds.merge(
                    checkpoint.version().lineage().rewinds(),
                    write,
                    takesFurthest(merge) ? BinaryOperator.maxBy(POSITION_ORDER) : BinaryOperator.minBy(POSITION_ORDER));
        }
        return Collections.min(writesByRewinds.values(), POSITION_ORDER);
    }

    @Nullable
    LocalPosition findLocalPosition(PositionState position, Checkpoint checkpoint) {
        LocalPosition local = findLocalPosition(position, checkpoint, 0);
        if (local == null
                || local.kind() != LocalPosition.Kind.BEFORE_GAP
                || checkpoint.version().details().gaps() == null
                || state.getScope().isOrigin(position.partition)) {
            return local;
        }
        MergeResult merge = position.mergeVersions();
        // The committing site may never have had the records that the group has read at another.
        long readEndOffset = local.offset();
        for (Checkpoint other : listOtherCommits(position, checkpoint)) {
            LocalPosition readEnd = takesFurthest(merge) && merge.includesSite(other.getSite())
                    ? findLocalPosition(position, other, 0)
                    : local;
            if (readEnd == null) {
                return null;
            }
            readEndOffset = Math.max(readEndOffset, readEnd.offset());
        }
        return readEndOffset == local.offset() ? local : findLocalPosition(position, checkpoint, readEndOffset);
    }

    private @Nullable LocalPosition findLocalPosition(
            PositionState position, Checkpoint checkpoint, long readEndOffset) {
        LocalPosition local = offsets.toLocal(
                position.partition,
                checkpoint.position(),
                findUnreadGaps(position, checkpoint),
                getGroupOffset(position, checkpoint, position.getReachedOffset()),
                readEndOffset);
        local = local == null ? null : limitAfterReturn(position, checkpoint, local);
        if (local == null
                || !position.isOriginCommitLost()
                || !state.recovery.isOriginCheckpoint(position, checkpoint)) {
            return local;
        }
        long reachedOffset = state.recovery.originReturns.getOffsetBeforeLoss(position, checkpoint.getSite());
        if (reachedOffset < 0 || (local.offset() <= reachedOffset && !local.isBeyondCopy())) {
            return local;
        }
        // A restored origin writes other records at the lost offsets, possibly in the same leader epoch.
        long retainedOffset = Math.max(reachedOffset, offsets.watchLogStart(position.partition, reachedOffset));
        return new LocalPosition(Math.min(local.offset(), retainedOffset), LocalPosition.Kind.DIVERGED);
    }

    /** Takes back the advance into a lost tail that a checkpoint caused before the copy had found the divergence. */
    private @Nullable LocalPosition limitAfterReturn(
            PositionState position, Checkpoint checkpoint, LocalPosition local) {
        state.recovery.originReturns.recordOffset(position, checkpoint.getSite());
        long earlierOffset = state.recovery.originReturns.getReachedOffset(position, checkpoint.getSite());
        if (earlierOffset == position.getReachedOffset() || !state.recovery.isOriginCheckpoint(position, checkpoint)) {
            return local;
        }
        List<OriginGap> copyGaps = offsets.findGaps(position.partition);
        List<OriginGap> tails = Stream.ofNullable(copyGaps)
                .flatMap(List::stream)
                .filter(gap -> gap.isLostTail()
                        && gap.start().leaderEpoch() >= checkpoint.position().leaderEpoch())
                .toList();
        if (tails.isEmpty()) {
            return local;
        }
        OriginPosition end = findCopyEnd(position, checkpoint);
        if (end == null
                || tails.stream()
                        .noneMatch(tail -> end.offset() > tail.end().offset()
                                && end.leaderEpoch() <= tail.start().leaderEpoch())) {
            // Only a restore reuses a leader epoch, which the replacement's first record shows.
            state.suspendPosition(position);
            return local;
        }
        LocalPosition limited = offsets.toLocal(
                position.partition,
                checkpoint.position(),
                findUnreadGaps(position, checkpoint),
                getGroupOffset(position, checkpoint, earlierOffset));
        return limited == null || limited.kind() == LocalPosition.Kind.BEFORE_GAP ? limited : local;
    }

    private @Nullable OriginPosition findCopyEnd(PositionState position, Checkpoint checkpoint) {
        LocalPosition end = offsets.toLocal(
                position.partition,
                new OriginPosition(checkpoint.position().topicId(), Integer.MAX_VALUE, Long.MAX_VALUE / 2));
        ConvertedCommit commit = end == null
                ? null
                : offsets.convertCommit(position.partition, end.offset(), OriginPosition.UNKNOWN_EPOCH, 0);
        // Until the replacement has a record, the copy ends in the lost tail.
        return commit == null || OriginGap.findDivergence(commit.position(), commit.gaps()) != null
                ? null
                : commit.position();
    }

    /** A first commit does not show the reset policy, so only {@code groups.latest} lets it pass records that the origin lost. */
    private long getGroupOffset(PositionState position, Checkpoint checkpoint, long reachedOffset) {
        if (checkpoint.version().kind() == CheckpointVersion.Kind.SEED) {
            return PositionState.NO_OFFSET;
        }
        return reachedOffset == PositionState.NO_OFFSET && !state.getScope().startsAtLatest(position.group.name)
                ? OffsetTranslator.NOTHING_REACHED
                : reachedOffset;
    }

    /** A copy's loss is in all of its later commits, even if the group has read those records at another site. */
    private @Nullable List<OriginGap> findUnreadGaps(PositionState position, Checkpoint checkpoint) {
        List<OriginGap> gaps = checkpoint.version().details().gaps();
        if (gaps == null || gaps.isEmpty() || position.mergeVersions().isIndependent()) {
            return gaps;
        }
        List<ConvertedCommit> others = listOtherCommits(position, checkpoint).stream()
                .filter(other -> isInLocalHistory(position, other))
                .map(Checkpoint::toConvertedCommit)
                .toList();
        // The origin has only the replacement of a lost tail.
        boolean mayHoldLostTail = !state.getScope().isOrigin(position.partition);
        ConvertedCommit commit = checkpoint.toConvertedCommit();
        return gaps.stream()
                .filter(gap -> others.stream()
                        .map(other -> other.limitToLostTail(mayHoldLostTail ? commit.findLostTail(gap) : null))
                        .noneMatch(other -> other.hasReadLoss(gap)))
                .map(gap -> gap.start().equals(checkpoint.position()) ? gap : shortenGap(gap, others))
                .toList();
    }

    /** Returns the commits of the other sites that have the same rewinds as {@code checkpoint}. */
    private static List<Checkpoint> listOtherCommits(PositionState position, Checkpoint checkpoint) {
        return position.getCheckpoints().stream()
                .filter(other -> !other.getSite().equals(checkpoint.getSite())
                        && other.version().kind() == CheckpointVersion.Kind.COMMIT
                        && other.version()
                                .lineage()
                                .rewinds()
                                .equals(checkpoint.version().lineage().rewinds()))
                .toList();
    }

    private static OriginGap shortenGap(OriginGap gap, List<ConvertedCommit> others) {
        OriginGap result = gap;
        for (ConvertedCommit other : others) {
            result = other.shortenGap(result);
        }
        return result;
    }

    /** A position in a lost tail has not read the records that replaced it, whatever its offset. */
    private boolean isInLocalHistory(PositionState position, Checkpoint checkpoint) {
        LocalPosition local = offsets.toLocal(position.partition, checkpoint.position());
        return local != null && local.kind() != LocalPosition.Kind.DIVERGED;
    }

    private static boolean takesFurthest(MergeResult merge) {
        return !merge.isIndependent() && merge.getKind() != CheckpointVersion.Kind.SEED;
    }

    /** Until the origin has located a local commit among adopted records, only its local offset shows how far it is. */
    private boolean isAdoptedCommit(PositionState position, Checkpoint checkpoint) {
        return position.hasOwnCommit()
                && checkpoint.getSite().equals(state.getScope().site())
                && !checkpoint.version().details().foreign()
                && state.getScope().isAmongAdoptedRecords(position.partition, position.getCommittedOffset());
    }

    private static boolean hasReached(Checkpoint checkpoint, Checkpoint other) {
        List<OriginGap> gaps = checkpoint.version().details().gaps();
        return checkpoint
                        .version()
                        .lineage()
                        .rewinds()
                        .equals(other.version().lineage().rewinds())
                && (gaps == null || gaps.isEmpty())
                && checkpoint.isAtOrAfter(other)
                && !followsLostTail(other);
    }

    /** Such a position can have a lower offset in the same leader epoch than one in that tail. */
    private static boolean followsLostTail(Checkpoint checkpoint) {
        List<OriginGap> gaps = checkpoint.version().details().gaps();
        return gaps != null
                && gaps.stream().anyMatch(OriginGap::isLostTail)
                && OriginGap.findDivergence(checkpoint.position(), gaps) == null;
    }

    /** Returns the origin offset below which record filters may drop the records that the copy has yet to get. */
    private long findProcessedEndOffset(PositionState position, Checkpoint checkpoint) {
        List<OriginGap> gaps = findUnreadGaps(position, checkpoint);
        // Only the replacement of a lost tail can still arrive.
        long endOffset = Objects.requireNonNullElse(
                        OriginGap.findDivergence(checkpoint.position(), gaps), checkpoint.position())
                .offset();
        for (OriginGap gap : Objects.requireNonNullElse(gaps, List.<OriginGap>of())) {
            if (gap.isRetentionLoss()
                    && gap.start().offset() < endOffset
                    && gap.end().topicId().equals(checkpoint.position().topicId())) {
                LocalPosition gapEnd = offsets.toLocal(position.partition, gap.end());
                boolean passed = gapEnd != null
                        && (gapEnd.kind() == LocalPosition.Kind.EXACT || gapEnd.kind() == LocalPosition.Kind.RAISED);
                endOffset = passed ? endOffset : gap.start().offset();
            }
        }
        return endOffset;
    }

    /**
     * Returns whether {@code local} may be the log start that a new group gets while the copy does not know its recreated
     * origin. Like a seed, that offset does not show that the group reads the former topic.
     */
    static boolean isFirstFallback(PositionState position, Checkpoint checkpoint, LocalPosition local) {
        return local.kind() == LocalPosition.Kind.DIVERGED
                && checkpoint.version().details().gaps() == null
                && position.getReachedOffset() == PositionState.NO_OFFSET;
    }

    private boolean hasUnknownTopicId(PositionState position, Checkpoint checkpoint) {
        MirrorScope.Topic topic = state.getScope().topics().get(position.partition.topic());
        return topic != null && !topic.originId().equals(checkpoint.position().topicId());
    }

    /** Translates {@code latest} or, while that is pending, an earlier checkpoint of its version. */
    private @Nullable Write translateCheckpoint(PositionState position, Checkpoint latest, Lineage lineage) {
        Checkpoint pending = position.getEarlierPendingCheckpoint();
        Checkpoint translated = latest;
        LocalPosition local = findLocalPosition(position, latest);
        if (pending == null || !pending.version().equals(latest.version())) {
            pending = local == null ? latest : pending;
        } else if (local != null) {
            pending = null;
        } else {
            translated = pending;
            local = findLocalPosition(position, pending);
            pending = local == null ? pending : latest;
        }
        if (local != null
                && (latest.version().kind() == CheckpointVersion.Kind.SEED
                        || (isFirstFallback(position, translated, local) && hasUnknownTopicId(position, translated)))) {
            position.setSeedTranslated(true);
        }
        position.recordLookup(local != null && local.isBeyondCopy(), pending);
        if (pending != null || position.isClamped()) {
            state.suspendPosition(position);
        }
        if (local != null && local.isBeyondCopy()) {
            translated = translated.withOffset(findProcessedEndOffset(position, translated));
        }
        return local == null ? null : new Write(position, translated, local, lineage, position.getRecordOffset());
    }
}
