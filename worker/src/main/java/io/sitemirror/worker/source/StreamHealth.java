package io.sitemirror.worker.source;

import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.runtime.PartitionFaultException;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import java.time.Duration;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;

/** What has been reported about one stream, to the operator and in heartbeats. */
final class StreamHealth {
    private static final String UNREADABLE = "partition_unreadable";
    private static final String OPEN_TRANSACTION = "transaction_open";
    private static final Duration OPEN_TRANSACTION_THRESHOLD = Duration.ofSeconds(10);
    private static final long NO_TRANSACTION = -1;

    /** Kafka's default {@code transaction.max.timeout.ms}. It stands for the age of a transaction that a first fetch finds. */
    private static final Duration MAX_TRANSACTION_AGE = Duration.ofMinutes(15);

    private final ProblemRegistry problems;
    private final String subject;
    private boolean unreadable;
    private boolean current;
    private long reportedCaughtUpNanos = Long.MIN_VALUE;
    private long transactionOffset = NO_TRANSACTION;
    private long transactionSeenNanos;
    private boolean transactionReported;

    /** Every record that was written before this time is below the last stable offset, or the minimum if that is unknown. */
    private long stableNanos = Long.MIN_VALUE;

    /** The high watermark at {@link #sampleNanos}. Overlapping transactions can keep the last stable offset below the current one. */
    private long sampleOffset;

    private long sampleNanos;
    private long unheldCaughtUpNanos = Long.MIN_VALUE;

    StreamHealth(ProblemRegistry problems, String subject) {
        this.problems = problems;
        this.subject = subject;
    }

    /** Returns whether the value changed. */
    boolean updateCurrent(boolean newCurrent) {
        boolean changed = current != newCurrent;
        current = newCurrent;
        return changed;
    }

    /** Returns whether the time advanced. */
    boolean updateCaughtUpTime(long caughtUpNanos) {
        boolean advanced = caughtUpNanos > reportedCaughtUpNanos;
        reportedCaughtUpNanos = caughtUpNanos;
        if (advanced && transactionOffset == NO_TRANSACTION) {
            unheldCaughtUpNanos = caughtUpNanos;
        }
        return advanced;
    }

    boolean isUnreadable() {
        return unreadable;
    }

    void reportError(KafkaException error) {
        unreadable = true;
        problems.report(UNREADABLE, subject, "Reading the partition failed: " + error.getMessage(), describeFix(error));
    }

    private static String describeFix(KafkaException error) {
        if (error instanceof AuthorizationException) {
            return "Grant the worker's principal Read and Describe on the topic.";
        }
        if (error instanceof PrivateRecordException) {
            return PrivateRecordException.FIX;
        }
        return error instanceof PartitionFaultException
                ? PartitionFaultException.FIX
                : "Check the partition on its leader. The read is retried. Only if the error names a corrupt"
                        + " batch, DeleteRecords can skip it; that also destroys all earlier records at this site.";
    }

    void onChunk(LogChunk chunk, Scheduler clock) {
        long offset = chunk.lastStableOffset() < chunk.highWatermark() ? chunk.lastStableOffset() : NO_TRANSACTION;
        updateStableTime(chunk, clock.getNanoTime());
        if (offset != transactionOffset) {
            clearTransaction();
            transactionOffset = offset;
            transactionSeenNanos = clock.getNanoTime();
        }
    }

    /** Returns a time before the records that an open transaction holds back, or the maximum if there is none. */
    long getHeldSinceNanos() {
        return transactionOffset == NO_TRANSACTION ? Long.MAX_VALUE : stableNanos;
    }

    private void updateStableTime(LogChunk chunk, long nowNanos) {
        if (chunk.lastStableOffset() >= chunk.highWatermark()) {
            stableNanos = nowNanos;
        } else if (transactionOffset == NO_TRANSACTION) {
            // An idle partition gets no chunks.
            long knownNanos = Math.max(stableNanos, unheldCaughtUpNanos);
            stableNanos = knownNanos == Long.MIN_VALUE ? nowNanos - MAX_TRANSACTION_AGE.toNanos() : knownNanos;
        } else if (chunk.lastStableOffset() >= sampleOffset) {
            stableNanos = sampleNanos;
        } else {
            return;
        }
        sampleOffset = chunk.highWatermark();
        sampleNanos = nowNanos;
    }

    /** Reports a transaction that was still open at {@code caughtUpNanos}, long after it was first seen. */
    boolean checkOpenTransaction(long caughtUpNanos) {
        if (!transactionReported
                && transactionOffset != NO_TRANSACTION
                && caughtUpNanos > transactionSeenNanos + OPEN_TRANSACTION_THRESHOLD.toNanos()) {
            transactionReported = true;
            problems.report(
                    OPEN_TRANSACTION,
                    subject,
                    "A transaction at offset " + transactionOffset + " has been open for more than "
                            + OPEN_TRANSACTION_THRESHOLD.toSeconds() + " s. Later records are copied when it ends.",
                    "Commit or abort it; `kafka-transactions.sh describe-producers` identifies its producer.");
        }
        return transactionReported;
    }

    void clearError() {
        if (unreadable) {
            unreadable = false;
            problems.clear(UNREADABLE, subject);
        }
    }

    void clearTransaction() {
        transactionOffset = NO_TRANSACTION;
        if (transactionReported) {
            transactionReported = false;
            problems.clear(OPEN_TRANSACTION, subject);
        }
    }
}
