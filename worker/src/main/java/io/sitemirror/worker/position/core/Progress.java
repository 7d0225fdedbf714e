package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.OriginGap;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The records of an origin partition that a group has processed: those before {@code position}, except those in {@code
 * gaps}. The last three components are those of {@link ConvertedCommit}.
 *
 * @param historyId the origin's history in the leader epoch of {@code position}, or {@link #UNKNOWN_HISTORY}
 */
public record Progress(
        OriginPosition position,
        long historyId,
        boolean exact,
        @Nullable List<OriginGap> gaps,
        int staleEpoch) {
    public static final long UNKNOWN_HISTORY = 0;

    public static Progress of(ConvertedCommit commit, long historyId) {
        return new Progress(commit.position(), historyId, commit.exact(), commit.gaps(), commit.staleEpoch());
    }

    /** Returns the progress of a consumer that has passed no gap and whose history is unknown. */
    public static Progress of(OriginPosition position) {
        return new Progress(position, UNKNOWN_HISTORY, true, null, OriginPosition.UNKNOWN_EPOCH);
    }

    public ConvertedCommit toCommit() {
        return new ConvertedCommit(position, exact, gaps, staleEpoch);
    }

    public List<OriginGap> listGaps() {
        return gaps == null ? List.of() : gaps;
    }

    Progress withOffset(long offset) {
        return withPosition(new OriginPosition(position.topicId(), position.leaderEpoch(), offset));
    }

    Progress withPosition(OriginPosition newPosition) {
        return new Progress(newPosition, historyId, exact, gaps, staleEpoch);
    }

    /** Returns the start of {@code topic} for a consumer at {@code site}. In a copy, it precedes the former incarnations. */
    static Progress createStart(TopicView topic, String site) {
        return of(new OriginPosition(topic.originId(), OriginPosition.UNKNOWN_EPOCH, 0))
                .withGaps(topic.originSite().equals(site) ? null : List.of());
    }

    /** See {@link ConvertedCommit#toLostTail}. */
    Progress toLostTail(OriginPosition divergence, long divergenceHistoryId) {
        return of(toCommit().toLostTail(divergence), divergenceHistoryId);
    }

    /** Returns the offset of the first unread record in the position's topic, without the losses that {@code ignored} selects. */
    long findFirstUnreadOffset(Predicate<OriginGap> ignored) {
        // Only the replacement of a lost tail can still arrive.
        long offset = Objects.requireNonNullElse(findDivergence(), position).offset();
        for (OriginGap gap : listGaps()) {
            if (gap.isRetentionLoss()
                    && gap.start().offset() < offset
                    && gap.end().topicId().equals(position.topicId())
                    && !ignored.test(gap)) {
                offset = gap.start().offset();
            }
        }
        return offset;
    }

    Progress addLoss(OriginGap loss) {
        return withGaps(listGaps()).addPassedLosses(List.of(loss));
    }

    Progress addPassedLosses(List<OriginGap> candidates) {
        return withGaps(toCommit().addPassedLosses(candidates).gaps());
    }

    Progress mergeOldestLosses() {
        return withGaps(toCommit().mergeOldestLosses().gaps());
    }

    Progress markLostTail(List<OriginGap> copyGaps) {
        return withGaps(toCommit().markLostTail(copyGaps).gaps());
    }

    /** Returns the point of divergence if the position is in a lost tail, otherwise null. */
    @Nullable
    OriginPosition findDivergence() {
        return OriginGap.findDivergence(position, gaps);
    }

    public boolean isInLostTail() {
        return findDivergence() != null;
    }

    /** Such a position can have a lower offset in the same leader epoch than one in that tail. */
    boolean followsLostTail() {
        return listGaps().stream().anyMatch(OriginGap::isLostTail) && !isInLostTail();
    }

    Progress withGaps(@Nullable List<OriginGap> newGaps) {
        return new Progress(position, historyId, exact, newGaps, staleEpoch);
    }
}
