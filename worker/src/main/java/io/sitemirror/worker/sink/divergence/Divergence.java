package io.sitemirror.worker.sink.divergence;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.OtherLastRecord;
import org.jspecify.annotations.Nullable;

/**
 * An origin's report that its log does not contain the entry before {@code previous}.
 *
 * @param reported the origin's highest earlier epoch and its end offset, at most that of {@code previous}. The epoch is
 *     unknown if the origin's epochs have decreased.
 * @param otherLastRecord if present, the histories differ only if this record was never copied
 */
public record Divergence(
        OriginPosition previous,
        OriginPosition reported,
        @Nullable OtherLastRecord otherLastRecord) {
    public Divergence(OriginPosition previous, OriginPosition reported) {
        this(previous, reported, null);
    }

    /** Returns whether the report leaves {@code record} in the origin's log. An offset at its maximum ends no epoch. */
    boolean isBeforeReportedEnd(OriginHeader record) {
        return record.leaderEpoch() == reported.leaderEpoch()
                ? record.offset() < reported.offset() || reported.offset() == previous.offset()
                : record.leaderEpoch() < reported.leaderEpoch();
    }

    /**
     * A new replica learns the epochs from the batches that it fetches, so it lacks one that compaction has emptied.
     */
    boolean mayLackOnlyTheEpoch() {
        return !mayReuseEpochs() && reported.offset() == previous.offset();
    }

    Divergence withoutEpoch() {
        return new Divergence(
                previous, new OriginPosition(reported.topicId(), OriginPosition.UNKNOWN_EPOCH, reported.offset()));
    }

    /** Returns whether equal epochs and offsets can name different records, as after a restore from a snapshot. */
    boolean mayReuseEpochs() {
        return reported.leaderEpoch() == OriginPosition.UNKNOWN_EPOCH;
    }
}
