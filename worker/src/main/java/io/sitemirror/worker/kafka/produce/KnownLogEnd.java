package io.sitemirror.worker.kafka.produce;

import java.time.Duration;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.OffsetNotAvailableException;

/** An offset below which a writer knows every entry, and which was the log's end at some time after {@code nanos}. */
public record KnownLogEnd(long offset, long nanos) {
    /** Lets a batch follow entries that its writer has not read. */
    public static final KnownLogEnd ANY = new KnownLogEnd(Long.MAX_VALUE, 0);

    /** Bounds the time from the last check of the log's end until a batch is passed to its connection. */
    public static final Duration MAX_CHECK_AGE = LogContinuity.MAX_AGE.plus(EpochConfirmation.TIMEOUT);

    /** Returns whether a batch may be sent at {@code nowNanos} to a log that ends at {@code logEndOffset}. */
    public boolean permitsAppend(long logEndOffset, long nowNanos) {
        // A recent read suffices, so that a busy foreign producer cannot starve the writer.
        return logEndOffset <= offset || nowNanos - nanos < LogContinuity.MAX_AGE.toNanos();
    }

    /** Returns the retriable error for a batch that {@link #permitsAppend} refuses. */
    public KafkaException createError(long logEndOffset) {
        return new OffsetNotAvailableException(
                "The writer has not read offsets %d to %d.".formatted(offset, logEndOffset - 1));
    }
}
