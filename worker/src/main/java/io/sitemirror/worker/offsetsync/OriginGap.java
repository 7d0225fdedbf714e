package io.sitemirror.worker.offsetsync;

import io.sitemirror.client.OriginPosition;

/**
 * A point at which a copy does not continue its origin's history: the origin lost its tail or was recreated, or its
 * retention removed uncopied records. Another site may hold records that follow {@code start}.
 *
 * @param start the position up to which the copy was complete
 * @param end the position from which it continued
 */
public record OriginGap(OriginPosition start, OriginPosition end) {
    /** Returns whether the copy continued at a later offset of the same history. */
    public boolean isRetentionLoss() {
        return start.topicId().equals(end.topicId()) && start.offset() < end.offset();
    }
}
