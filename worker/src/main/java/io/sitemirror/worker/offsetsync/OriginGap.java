package io.sitemirror.worker.offsetsync;

import io.sitemirror.client.OriginPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A point at which a copy does not continue its origin's history: the origin lost its tail or was recreated, its
 * retention removed uncopied records, or copying started after a group's position. Another site may hold records that follow {@code start}.
 *
 * @param start the position up to which the copy was complete
 * @param end the position from which it continued
 */
public record OriginGap(OriginPosition start, OriginPosition end) {
    /** Creates the loss of the records from {@code start} up to {@code endOffset}. */
    public static OriginGap createLoss(OriginPosition start, long endOffset) {
        return new OriginGap(start, new OriginPosition(start.topicId(), OriginPosition.UNKNOWN_EPOCH, endOffset));
    }

    /** Returns whether the copy continued at a later offset of the same history. */
    public boolean isRetentionLoss() {
        return start.topicId().equals(end.topicId()) && start.offset() < end.offset();
    }

    /** Returns whether the origin lost the records from {@code end} up to {@code start}, and {@code end} is known. */
    public boolean isLostTail() {
        return isDivergence() && end.offset() < start.offset();
    }

    /** Like {@link #isLostTail}, but {@code start} can precede all lost records. */
    boolean isDivergence() {
        return start.topicId().equals(end.topicId()) && end.leaderEpoch() >= 0 && end.offset() <= start.offset();
    }

    /** A loss that starts in an earlier leader epoch at a higher offset is one in a lost tail. */
    boolean containsLoss(OriginGap loss) {
        return isRetentionLoss()
                && (loss.start.leaderEpoch() < 0 || loss.start.leaderEpoch() >= start.leaderEpoch())
                && end.topicId().equals(loss.end.topicId())
                && start.offset() <= loss.start.offset()
                && loss.end.offset() <= end.offset();
    }

    /** Returns whether this is a lost tail, and {@code loss} may have removed some of its records. */
    boolean overlapsLoss(OriginGap loss) {
        return isLostTail()
                && loss.isRetentionLoss()
                && startsAfter(loss)
                && loss.start.leaderEpoch() <= start.leaderEpoch()
                && loss.end.offset() > end.offset();
    }

    /** Returns this lost tail without the records from the start of {@code loss} on. */
    OriginGap endAtLoss(OriginGap loss) {
        return startsAfter(loss) ? new OriginGap(loss.start.offset() < end.offset() ? end : loss.start, end) : this;
    }

    public boolean startsAfter(OriginGap other) {
        return start.topicId().equals(other.start.topicId()) && start.offset() > other.start.offset();
    }

    /** Returns the point of divergence if the last of a commit's {@code gaps} shows that {@code position} is in a lost tail. */
    public static @Nullable OriginPosition findDivergence(OriginPosition position, @Nullable List<OriginGap> gaps) {
        OriginGap last = gaps == null || gaps.isEmpty() ? null : gaps.get(gaps.size() - 1);
        return last != null && last.isLostTail() && last.start.equals(position) ? last.end : null;
    }
}
