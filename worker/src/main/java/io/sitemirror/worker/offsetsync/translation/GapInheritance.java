package io.sitemirror.worker.offsetsync.translation;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;

/**
 * Derives the gaps of a commit at an origin from the group's previous checkpoints. The origin cannot deliver the records
 * of a former incarnation, of a lost tail or below its log start, but a copy may still hold them.
 */
final class GapInheritance {
    private static final Comparator<OriginGap> START_ORDER =
            Comparator.comparingLong(gap -> gap.start().offset());

    /** By end, the furthest gap within one incarnation. */
    private final Map<OriginPosition, OriginGap> internalGaps = new LinkedHashMap<>();

    /** By topic ID, the gap from the furthest position in a former incarnation, or in one that a restore has brought back. */
    private final Map<Uuid, OriginGap> incarnationGaps = new LinkedHashMap<>();

    private final Uuid topicId;
    private final long logStartOffset;
    private final List<ConvertedCommit> previous;

    private GapInheritance(Uuid topicId, long logStartOffset, List<ConvertedCommit> previous) {
        this.topicId = topicId;
        this.logStartOffset = logStartOffset;
        this.previous = previous;
    }

    static ConvertedCommit addGaps(ConvertedCommit commit, long logStartOffset, List<ConvertedCommit> previous) {
        Uuid topicId = commit.position().topicId();
        if (hasNoGaps(topicId, previous)) {
            return commit;
        }
        List<OriginGap> gaps = new GapInheritance(topicId, logStartOffset, previous).findGaps();
        return gaps.isEmpty() ? commit : new ConvertedCommit(commit.position(), commit.exact(), gaps);
    }

    /** Adds to a commit in a copy what the group has read of the former incarnations that {@code map} lacks. */
    static ConvertedCommit addUncopiedTopics(ConvertedCommit commit, OffsetMap map, List<ConvertedCommit> previous) {
        Uuid topicId = commit.position().topicId();
        if (map.hasEvictedSegments() || hasNoGaps(topicId, previous)) {
            return commit;
        }
        // A copy that is cut off has not heard of a later incarnation.
        List<ConvertedCommit> earlier = previous.stream()
                .filter(other -> other.position().topicId().equals(topicId) || other.findTopicEnd(topicId) == null)
                .toList();
        List<OriginGap> gaps = new GapInheritance(topicId, 0, earlier).findGaps();
        ConvertedCommit result = commit;
        for (int index = gaps.size() - 1; index >= 0; index--) {
            Uuid formerId = gaps.get(index).start().topicId();
            if (!formerId.equals(topicId)
                    && map.segments().stream()
                            .noneMatch(segment -> segment.start().topicId().equals(formerId))) {
                result = result.prependGap(gaps.get(index));
            }
        }
        return result;
    }

    private static boolean hasNoGaps(Uuid topicId, List<ConvertedCommit> previous) {
        for (ConvertedCommit other : previous) {
            if (!other.position().topicId().equals(topicId) || !getGaps(other).isEmpty()) {
                return false;
            }
        }
        return true;
    }

    /** Returns the losses that {@code previous} have passed, for a copy whose own losses are not known yet. */
    static List<OriginGap> findLosses(Uuid topicId, List<ConvertedCommit> previous) {
        return new GapInheritance(topicId, Long.MAX_VALUE, previous)
                .findGaps().stream().filter(OriginGap::isRetentionLoss).toList();
    }

    private List<OriginGap> findGaps() {
        for (ConvertedCommit commit : previous) {
            getGaps(commit.shortenTailsToLosses()).forEach(gap -> addGap(commit, gap));
            addReadEnd(commit.position());
        }
        // A gap's start marks all before it as read, except the gaps that precede it in the list.
        List<OriginGap> formerGaps = new ArrayList<>(incarnationGaps.values());
        return Stream.concat(
                        internalGaps.values().stream().sorted(START_ORDER).limit(ConvertedCommit.MAX_GAP_COUNT / 2),
                        formerGaps.stream().skip(Math.max(0, formerGaps.size() - ConvertedCommit.MAX_GAP_COUNT / 2)))
                .toList();
    }

    private void addGap(ConvertedCommit commit, OriginGap gap) {
        if (!gap.start().topicId().equals(gap.end().topicId())) {
            addReadEnd(gap.start());
            if (gap.start().topicId().equals(topicId)) {
                incarnationGaps.merge(topicId, endAtFirstLoss(commit, gap), BinaryOperator.maxBy(START_ORDER));
            }
            addLoss(new OriginGap(getTopicStart(gap.end().topicId()), gap.end()));
        } else if (gap.isRetentionLoss()) {
            addLoss(gap);
        } else {
            internalGaps.merge(gap.end(), gap, BinaryOperator.maxBy(START_ORDER));
        }
    }

    /** A restore has brought back the topic that {@code gap} leaves, possibly without the last records that the group had read. */
    private static OriginGap endAtFirstLoss(ConvertedCommit commit, OriginGap gap) {
        OriginGap unread = new ConvertedCommit(gap.start(), true, commit.gaps()).findUnreadRange(gap.start());
        return new OriginGap(
                unread == null ? gap.start() : unread.start(),
                getTopicStart(gap.end().topicId()));
    }

    /** Adds the part of {@code loss} that the group has read at no site, and cannot read here. */
    private void addLoss(OriginGap loss) {
        OriginGap unread = ConvertedCommit.findUnreadPart(loss, previous);
        if (unread == null) {
            return;
        }
        OriginPosition start = unread.start();
        long endOffset =
                Math.min(unread.end().offset(), start.topicId().equals(topicId) ? logStartOffset : Long.MAX_VALUE);
        if (start.offset() < endOffset) {
            OriginPosition end = new OriginPosition(start.topicId(), OriginPosition.UNKNOWN_EPOCH, endOffset);
            internalGaps.merge(end, new OriginGap(start, end), BinaryOperator.maxBy(START_ORDER));
        }
    }

    private void addReadEnd(OriginPosition position) {
        if (!position.topicId().equals(topicId)) {
            incarnationGaps.merge(
                    position.topicId(),
                    new OriginGap(position, getTopicStart(topicId)),
                    BinaryOperator.maxBy(START_ORDER));
        }
    }

    private static List<OriginGap> getGaps(ConvertedCommit commit) {
        return Objects.requireNonNullElse(commit.gaps(), List.of());
    }

    private static OriginPosition getTopicStart(Uuid topicId) {
        return new OriginPosition(topicId, OriginPosition.UNKNOWN_EPOCH, 0);
    }
}
