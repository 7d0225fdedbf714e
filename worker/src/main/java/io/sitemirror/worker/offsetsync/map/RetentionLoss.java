package io.sitemirror.worker.offsetsync.map;

import io.sitemirror.client.OriginPosition;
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
}
