package io.sitemirror.worker.offsetsync.map;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.offsetsync.OriginGap;

/** Origin records that retention removed before they were copied. They would have preceded {@code copyOffset}. */
public record RetentionLoss(long copyOffset, OriginGap gap) {
    /** Returns whether this loss belongs to a segment before {@code segment}, which may have the same copy offset. */
    boolean precedesSegment(Segment segment, OriginPosition previousEnd) {
        if (copyOffset != segment.copyOffset()) {
            return copyOffset < segment.copyOffset();
        }
        return gap.end().equals(previousEnd)
                || (gap.end().topicId().equals(previousEnd.topicId())
                        && gap.end().offset() <= previousEnd.offset()
                        && !gap.start().equals(segment.start()));
    }

    /** Returns the loss that is stored as {@code segment}. */
    public static RetentionLoss fromSegment(Segment segment) {
        LogPosition start = segment.previousEnd();
        return new RetentionLoss(
                segment.copyOffset(),
                new OriginGap(
                        new OriginPosition(segment.start().topicId(), start.leaderEpoch(), start.offset()),
                        segment.start()));
    }

    /** Returns the form in which a loss is stored. */
    public Segment toSegment() {
        return new Segment(
                copyOffset,
                gap.end(),
                new LogPosition(gap.start().leaderEpoch(), gap.start().offset()));
    }
}
