package io.sitemirror.worker.offsetsync;

import io.sitemirror.client.OriginPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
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
    private @Nullable OriginGap findLostTail(OriginGap loss) {
        return streamGaps()
                .skip(gaps == null ? 0 : Math.max(0, gaps.indexOf(loss)))
                .filter(gap -> gap.overlapsLoss(loss))
                .findFirst()
                .orElse(null);
    }

    /** Returns this commit with each lost tail ending at its first record that a loss may have removed. */
    public ConvertedCommit shortenTailsToLosses() {
        return gaps == null
                ? this
                : withGaps(streamGaps()
                        .map(tail -> streamGaps()
                                .filter(loss -> tail.overlapsLoss(loss) && gaps.indexOf(loss) < gaps.indexOf(tail))
                                .reduce(tail, OriginGap::endAtLoss)));
    }

    /**
     * Returns this commit as one of another history, which shares only the records before {@code divergence}. What the consumer has
     * read beyond it becomes a lost tail, so that no offset or loss stands for the other history's records.
     */
    public ConvertedCommit toLostTail(OriginPosition divergence) {
        OriginGap tail = new OriginGap(position, divergence);
        List<OriginGap> result = new ArrayList<>();
        for (OriginGap gap : shortenTailsToLosses().streamGaps().toList()) {
            if (!gap.start().topicId().equals(position.topicId()) || gap.end().offset() <= divergence.offset()) {
                result.add(gap);
            } else if (gap.isRetentionLoss()) {
                tail = tail.endAtLoss(gap);
                result.add(OriginGap.createLoss(gap.start(), Math.min(gap.end().offset(), divergence.offset())));
            } else if (gap.end().offset() <= tail.start().offset()) {
                result.add(gap);
            }
        }
        result.removeIf(gap -> gap.start().equals(position)
                || (gap.end().leaderEpoch() < 0
                        && gap.start().topicId().equals(gap.end().topicId())
                        && !gap.isRetentionLoss()));
        if (tail.isDivergence()) {
            result.add(tail);
        }
        return new ConvertedCommit(divergence, exact, result);
    }

    /**
     * Returns how far the consumer has read the lost {@code tail}, or null if its gaps do not show that. A restored origin
     * reuses leader epochs, so gaps with the same end and leader epoch can be of different histories. The lowest one counts.
     */
    public @Nullable OriginPosition findTailReadEnd(OriginGap tail) {
        Comparator<OriginPosition> offsetOrder = Comparator.comparingLong(OriginPosition::offset);
        Map<Integer, OriginPosition> readEndsByEpoch = shortenTailsToLosses()
                .streamGaps()
                .filter(gap -> gap.isDivergence()
                        && gap.end().topicId().equals(tail.end().topicId())
                        && gap.end().offset() == tail.end().offset()
                        && gap.start().leaderEpoch() <= tail.start().leaderEpoch())
                .map(OriginGap::start)
                .collect(Collectors.toMap(
                        OriginPosition::leaderEpoch, start -> start, BinaryOperator.minBy(offsetOrder), TreeMap::new));
        return readEndsByEpoch.values().stream().max(offsetOrder).orElse(null);
    }

    /** Returns the part of {@code loss} that none of {@code commits}, which are in its history, has read, or null. */
    public static @Nullable OriginGap findUnreadPart(OriginGap loss, List<ConvertedCommit> commits) {
        OriginPosition start = loss.start();
        OriginPosition end = loss.end();
        for (ConvertedCommit commit : commits) {
            OriginGap unread = commit.precedesEpochOf(loss) ? new OriginGap(start, end) : commit.findUnreadRange(end);
            if (unread == null) {
                return null;
            }
            start = unread.start().offset() > start.offset() ? unread.start() : start;
            end = unread.end();
        }
        OriginGap result = OriginGap.createLoss(start, end.offset());
        return loss.isRetentionLoss() && result.isRetentionLoss() ? result : null;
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
