package io.sitemirror.worker.kafka.produce;

import java.time.Duration;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InconsistentTopicIdException;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * When one appender last had evidence that its log had lost nothing.
 *
 * <p>A produce request has no leader epoch, and a log that has lost a producer's state accepts any sequence. A log
 * loses acknowledged records only when its leader restarts, which ends that leader's connections, or loses leadership
 * uncleanly. A batch therefore needs evidence that is both newer than its connection and recent.
 */
final class LogContinuity {
    /** Older evidence could predate two elections, and a truncation and a catch-up between them. */
    static final Duration MAX_AGE = Duration.ofSeconds(1);

    private boolean confirmed;
    private long confirmedNanos;
    private long endOffset;
    private long confirmedEndOffset;
    private int leaderEpoch = -1;
    private long batchNanos;

    /** Notes a new batch, whose writer knows the log as of {@code newLeaderEpoch}. Evidence of another epoch is void. */
    void recordBatch(int newLeaderEpoch, long nowNanos) {
        confirmed &= newLeaderEpoch == leaderEpoch;
        leaderEpoch = newLeaderEpoch;
        batchNanos = nowNanos;
    }

    int getLeaderEpoch() {
        return leaderEpoch;
    }

    /** Returns whether the last batch had {@code expectedLeaderEpoch}, and is newer than {@code sinceNanos}. */
    boolean isActive(int expectedLeaderEpoch, long sinceNanos) {
        return leaderEpoch == expectedLeaderEpoch && batchNanos - sinceNanos > 0;
    }

    boolean isConfirmedSince(long sinceNanos) {
        return confirmed && confirmedNanos - sinceNanos >= 0;
    }

    boolean isConfirmed(KnownLogEnd knownEnd, long connectedNanos, long nowNanos) {
        return isConfirmedSince(connectedNanos)
                && nowNanos - confirmedNanos < MAX_AGE.toNanos()
                && knownEnd.permitsAppend(confirmedEndOffset, nowNanos);
    }

    /** Makes the next batch wait for a query. */
    void discardEvidence() {
        confirmed = false;
    }

    /** Notes that the batch that was sent at {@code sentNanos} was appended and ends before {@code newEndOffset}. */
    void recordAppend(long sentNanos, long newEndOffset) {
        confirmed = true;
        confirmedNanos = sentNanos;
        endOffset = newEndOffset;
        confirmedEndOffset = newEndOffset;
    }

    /** Notes the answer to a query that was sent at {@code sentNanos}, if it shows that the log has lost nothing. */
    void recordEpochEnd(long sentNanos, @Nullable EpochEndOffset end) {
        if (end != null && isIntact(end)) {
            confirmed = true;
            confirmedEndOffset = end.endOffset();
            confirmedNanos = sentNanos;
        }
    }

    /** Evaluates the end of the expected leader epoch. After an error, the appender's user must read the log again. */
    @Nullable
    KafkaException checkEpochEnd(@Nullable EpochEndOffset end, KnownLogEnd knownEnd, long nowNanos) {
        Errors error = end == null ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.forCode(end.errorCode());
        if (end == null || error != Errors.NONE) {
            return error.exception();
        }
        if (isIntact(end)) {
            return knownEnd.permitsAppend(end.endOffset(), nowNanos) ? null : knownEnd.createError(end.endOffset());
        }
        KafkaException failure = new InconsistentTopicIdException(
                "The log ends at offset %d instead of %d in the same leader epoch, so its topic was recreated."
                        .formatted(end.endOffset(), endOffset));
        endOffset = 0;
        return failure;
    }

    private boolean isIntact(@Nullable EpochEndOffset end) {
        return end != null && end.errorCode() == Errors.NONE.code() && Math.max(0, end.endOffset()) >= endOffset;
    }
}
