package io.sitemirror.worker.offsetsync;

import io.sitemirror.client.OriginPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * A committed offset in origin coordinates.
 *
 * @param exact false if the consumer may be further than {@code position}, so that a move can repeat records
 * @param gaps the gaps that the consumer has passed, oldest first; null for a commit at the origin that inherited none
 * @param staleEpoch the past local leader epoch that the group's client is known to keep committing, or -1
 */
public record ConvertedCommit(
        OriginPosition position, boolean exact, @Nullable List<OriginGap> gaps, int staleEpoch) {
    public static final int MAX_GAP_COUNT = 32;

    /** A commit at an origin inherits no more gaps within one topic. */
    private static final int MAX_UNMERGED_GAP_COUNT = MAX_GAP_COUNT / 2;

    public ConvertedCommit(OriginPosition position, boolean exact, @Nullable List<OriginGap> gaps) {
        this(position, exact, gaps, OriginPosition.UNKNOWN_EPOCH);
    }

    public ConvertedCommit withStaleEpoch(int leaderEpoch) {
        return new ConvertedCommit(position, exact, gaps, leaderEpoch);
    }

    public ConvertedCommit withOffset(long offset) {
        return new ConvertedCommit(
                new OriginPosition(position.topicId(), position.leaderEpoch(), offset), exact, gaps, staleEpoch);
    }

    public ConvertedCommit toInexact() {
        return new ConvertedCommit(position, false, gaps);
    }

    /** Returns the position at which the consumer last left the incarnation {@code topicId}, or null. */
    public @Nullable OriginPosition findTopicEnd(Uuid topicId) {
        return streamGaps()
                .filter(gap -> gap.start().topicId().equals(topicId)
                        && !gap.end().topicId().equals(topicId))
                .map(OriginGap::start)
                .reduce((first, last) -> last)
                .orElse(null);
    }

    /** Returns the consumer's last position in the incarnation {@code topicId}, or null. */
    public @Nullable OriginPosition findReadEnd(Uuid topicId) {
        return position.topicId().equals(topicId) ? position : findTopicEnd(topicId);
    }

    /** Returns the range that covers all offsets below {@code limit} which the consumer has not read, or null. */
    public @Nullable OriginGap findUnreadRange(OriginPosition limit) {
        OriginPosition readEnd = Objects.requireNonNullElse(
                findReadEnd(limit.topicId()), new OriginPosition(limit.topicId(), OriginPosition.UNKNOWN_EPOCH, 0));
        return Stream.concat(streamGaps(), Stream.of(new OriginGap(readEnd, limit)))
                .filter(gap -> gap.end().topicId().equals(limit.topicId()))
                .map(gap -> gap.end().offset() > limit.offset() ? new OriginGap(gap.start(), limit) : gap)
                .filter(OriginGap::isRetentionLoss)
                .reduce((first, last) -> new OriginGap(first.start(), last.end()))
                .orElse(null);
    }

    /** Returns the lost tail of which {@code loss} may have removed records, or null. A loss that follows a tail is in its replacement. */
    public @Nullable OriginGap findLostTail(OriginGap loss) {
        return streamGaps()
                .skip(gaps == null ? 0 : Math.max(0, gaps.indexOf(loss)))
                .filter(gap -> gap.overlapsLoss(loss))
                .findFirst()
                .orElse(null);
    }

    /** Returns this commit at its last position in the history that ends with {@code tail}, whose offsets later records reuse. */
    public ConvertedCommit limitToLostTail(@Nullable OriginGap tail) {
        OriginPosition readEnd = tail == null ? null : findReadEnd(tail.end().topicId());
        if (tail == null || readEnd == null) {
            return this;
        }
        boolean inReplacement = readEnd.leaderEpoch() > tail.start().leaderEpoch()
                && readEnd.offset() > tail.end().offset();
        return new ConvertedCommit(
                Objects.requireNonNullElse(findTailReadEnd(tail), inReplacement ? tail.end() : readEnd), exact, gaps);
    }

    /** Returns the position at which the consumer left the lost tail that has the point of divergence of {@code tail}, or null. */
    private @Nullable OriginPosition findTailReadEnd(OriginGap tail) {
        return streamGaps()
                .filter(gap -> gap.isDivergence()
                        && tail.isDivergence()
                        && gap.end().topicId().equals(tail.end().topicId())
                        && gap.end().offset() == tail.end().offset())
                .map(OriginGap::start)
                .findFirst()
                .orElse(null);
    }

    /** Returns the part of {@code loss} that none of {@code commits} has read, or null. It may be in the lost {@code tail}. */
    public static @Nullable OriginGap findUnreadPart(
            OriginGap loss, @Nullable OriginGap tail, List<ConvertedCommit> commits) {
        OriginPosition start = loss.start();
        OriginPosition end = loss.end();
        for (ConvertedCommit commit : commits) {
            OriginGap unread = commit.precedesEpochOf(loss)
                    ? new OriginGap(start, end)
                    : commit.limitToLostTail(tail).findUnreadRange(end);
            if (unread == null) {
                return null;
            }
            start = unread.start().offset() > start.offset() ? unread.start() : start;
            end = unread.end();
        }
        OriginGap result =
                new OriginGap(start, new OriginPosition(end.topicId(), OriginPosition.UNKNOWN_EPOCH, end.offset()));
        return loss.isRetentionLoss() && result.isRetentionLoss() ? result : null;
    }

    /** Returns whether {@code gap} is a retention loss, all of whose records the consumer has read. */
    public boolean hasReadLoss(OriginGap gap) {
        if (!gap.isRetentionLoss() || precedesEpochOf(gap)) {
            return false;
        }
        OriginGap unread = findUnreadRange(gap.end());
        return unread == null || unread.end().offset() <= gap.start().offset();
    }

    /** Returns {@code gap}, the end of a former topic or a lost tail in another copy, without what this consumer has read beyond it. */
    public OriginGap shortenGap(OriginGap gap) {
        Uuid topicId = gap.start().topicId();
        List<OriginGap> laterGaps = streamGaps()
                .filter(own -> own.start().topicId().equals(topicId))
                .filter(own -> !own.isRetentionLoss()
                        || own.end().offset() > gap.start().offset())
                .toList();
        OriginPosition readEnd = null;
        if (laterGaps.size() == 1
                && laterGaps.get(0).end().topicId().equals(gap.end().topicId())) {
            OriginGap own = laterGaps.get(0);
            boolean sameTail = gap.isLostTail()
                    && own.isLostTail()
                    && own.end().offset() == gap.end().offset();
            readEnd = sameTail || !gap.end().topicId().equals(topicId) ? own.start() : null;
        } else if (laterGaps.isEmpty()
                && position.topicId().equals(topicId)
                && !gap.end().topicId().equals(topicId)) {
            readEnd = position;
        }
        return readEnd != null
                        && readEnd.offset() > gap.start().offset()
                        && readEnd.leaderEpoch() >= gap.start().leaderEpoch()
                ? new OriginGap(readEnd, gap.end())
                : gap;
    }

    /** Returns this commit with {@code gap} before its other gaps. */
    public ConvertedCommit prependGap(OriginGap gap) {
        return withGaps(Stream.concat(Stream.of(gap), streamGaps()));
    }

    /** Adds the retention losses among {@code candidates} that end by this position or in a passed lost tail, unless it has them already. */
    public ConvertedCommit addPassedLosses(List<OriginGap> candidates) {
        List<OriginGap> result = new ArrayList<>(streamGaps().toList());
        for (OriginGap loss : candidates) {
            OriginPosition readEnd = findReadEnd(loss.end().topicId());
            OriginGap tail = findLostTail(loss);
            if (loss.isRetentionLoss()
                    && readEnd != null
                    && loss.end().offset()
                            <= Math.max(
                                    readEnd.offset(),
                                    tail == null ? 0 : tail.start().offset())
                    && result.stream().noneMatch(gap -> gap.containsLoss(loss))) {
                // A gap's start marks all before it as read, except the gaps that precede it in the list.
                int index = 0;
                while (index < result.size() && !result.get(index).startsAfter(loss)) {
                    index++;
                }
                result.add(index, loss);
            }
        }
        return gaps == null || result.size() == gaps.size() ? this : withGaps(result.stream());
    }

    /** Returns this commit with room for further gaps. The records between two merged losses count as unread. */
    public ConvertedCommit mergeOldestLosses() {
        List<OriginGap> result = new ArrayList<>(streamGaps().toList());
        int index = 0;
        while (result.size() > MAX_UNMERGED_GAP_COUNT && index < result.size() - 1) {
            OriginGap first = result.get(index);
            OriginGap second = result.get(index + 1);
            if (first.isRetentionLoss() && second.isRetentionLoss() && second.startsAfter(first)) {
                result.set(index, first.containsLoss(second) ? first : new OriginGap(first.start(), second.end()));
                result.remove(index + 1);
            } else {
                index++;
            }
        }
        return gaps == null ? this : withGaps(result.stream());
    }

    /**
     * Adds a gap from {@code position} to the point of divergence if the position is in a lost tail. A restored origin
     * reuses leader epochs and offsets, so only the committing site knows that.
     *
     * @param copyGaps all gaps of the copy in which this commit was made
     */
    public ConvertedCommit markLostTail(List<OriginGap> copyGaps) {
        ConvertedCommit result = this;
        for (OriginGap gap : copyGaps) {
            OriginPosition sharedEnd =
                    Objects.requireNonNullElse(OriginGap.findDivergence(position, result.gaps), position);
            if (gaps != null
                    && !gaps.contains(gap)
                    && gap.isLostTail()
                    && new OriginGap(sharedEnd, gap.end()).isLostTail()) {
                result = withGaps(Stream.concat(streamGaps(), Stream.of(new OriginGap(position, gap.end()))));
            }
        }
        return result;
    }

    /** Such a consumer has read no record of {@code loss}, even if it has reached a higher offset in a lost tail. */
    private boolean precedesEpochOf(OriginGap loss) {
        OriginPosition readEnd = findReadEnd(loss.start().topicId());
        return readEnd != null
                && readEnd.leaderEpoch() >= 0
                && readEnd.leaderEpoch() < loss.start().leaderEpoch();
    }

    private Stream<OriginGap> streamGaps() {
        return gaps == null ? Stream.empty() : gaps.stream();
    }

    private ConvertedCommit withGaps(Stream<OriginGap> newGaps) {
        return new ConvertedCommit(position, exact, newGaps.limit(MAX_GAP_COUNT).toList());
    }
}
