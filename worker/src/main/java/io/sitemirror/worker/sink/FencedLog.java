package io.sitemirror.worker.sink;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.produce.AppendListener;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Appends to a partition that this generation has fenced, one batch at a time.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>Every entry below {@code end} has been appended or read here. An acknowledgement at another offset, a failure, a
 *       new leader epoch and a long pause each cause a {@link GapScan} before the next attempt.
 *   <li>The primary ID writes only recent timestamps. After the first other batch, the backfill ID writes all batches.
 *   <li>A batch with an unknown outcome is sent again only while the broker is certain to deduplicate it: unchanged, with
 *       the primary ID and a recent timestamp. Otherwise the generation ends, and its successor fences the attempt.
 * </ul>
 */
final class FencedLog implements AppendListener {
    /** The backfill ID's own state may have expired, so after this idle time its writer looks for a successor first. */
    private static final Duration MAX_BACKFILL_IDLE_TIME = Duration.ofSeconds(10);
    /** The time within which a committed marker is normally readable. */
    private static final Duration MARKER_DELAY = Duration.ofMillis(500);

    /** Each operation ends with {@link #onIdle}, {@link #onFailure} or the end of the generation. */
    interface Listener {
        /** The pending batch is in the log. {@link #onIdle} follows. */
        void onRecordsAppended(ProduceBatch batch, long baseOffset);

        /** All records below {@code endOffset} have been reported; {@code leaderEpoch} is at most that of the last entry. */
        void onIdle(long endOffset, int leaderEpoch);

        void onFailure(KafkaException error);

        /** The log lost records and its producer state, and accepted a later batch at {@code baseOffset}. */
        void onBatchMisplaced(long baseOffset);
    }

    private final FenceScope scope;
    private final Scheduler scheduler;
    private final PartitionProblems problems;
    private final Listener listener;
    private final Set<MarkerWriter> fenceWriters;
    private MarkerWriter writer;
    private LogPosition end;
    private long copiedEndOffset;
    private int nextSequence;
    private int verifiedLeaderEpoch;
    private boolean verificationRequired;
    private long operationStartNanos;
    private long renewalNanos;
    private List<Cancellable> renewals = List.of();
    private Cancellable scan = () -> {};
    /** The batch that is in flight or may have been appended. */
    private @Nullable ProduceBatch pendingBatch;

    private long pendingTimestamp;
    private boolean outcomeUnknown;
    private boolean closed;

    /** Creates a log whose fence began at {@code fenceStartNanos}. */
    FencedLog(
            FenceScope scope,
            FenceScan.Result fence,
            long fenceStartNanos,
            PartitionProblems problems,
            Listener listener) {
        this.scope = scope;
        this.problems = problems;
        this.listener = listener;
        scheduler = scope.context().scheduler();
        fenceWriters = new LinkedHashSet<>(fence.writers());
        writer = scope.generation().getPrimaryWriter();
        end = fence.end();
        copiedEndOffset = fence.tail().getCopiedEndOffset();
        verifiedLeaderEpoch = end.leaderEpoch();
        operationStartNanos = fenceStartNanos;
        renewalNanos = fenceStartNanos;
    }

    /** Returns whether the log may differ from what is known here. */
    boolean needsVerification() {
        return verificationRequired || scope.appender().getLeaderEpoch() != verifiedLeaderEpoch;
    }

    /** Returns whether a batch with an unknown outcome awaits {@link #verifyLog}, which also retries it. */
    boolean hasPendingBatch() {
        return pendingBatch != null;
    }

    int getPendingRecordCount() {
        return pendingBatch == null ? 0 : pendingBatch.recordCount();
    }

    void verifyLog() {
        startScan(-1, writer);
    }

    /** Appends {@code records}, or does what must precede that and becomes idle without appending them. */
    void appendRecords(RecordSelection records) {
        long nowNanos = scheduler.getNanoTime();
        long idleNanos = nowNanos - operationStartNanos;
        if (idleNanos > scope.context().getRenewalInterval().toNanos()
                || (isBackfilling() && idleNanos > MAX_BACKFILL_IDLE_TIME.toNanos())) {
            verifyLog();
        } else if (scope.generation().getPrimaryWriter().isExhausted()) {
            listener.onFailure(new TimeoutException(
                    "The shard needs a new producer ID, which requires all of its partitions to be writable."));
        } else if (!isBackfilling() && !isRecent(records.getMaxTimestamp())) {
            startScan(-1, scope.generation().getBackfillWriter(0));
        } else if (isBackfilling() && writer.getIdentity().epoch() != 0) {
            scope.requestSuccessor("needs an unused backfill ID");
        } else {
            if (nextSequence == 0) {
                scope.generation().markWritten(scope.appender().getPartition().topicPartition());
            }
            operationStartNanos = nowNanos;
            pendingTimestamp = records.getMaxTimestamp();
            pendingBatch = records.createBatch(writer.getIdentity(), nextSequence);
            scope.appender().append(pendingBatch, this);
        }
    }

    /** Repeats the fence markers before the broker expires them or their transactional IDs. */
    void renewMarkersIfDue(long nowNanos, Duration renewalInterval) {
        if (nowNanos - renewalNanos >= renewalInterval.toNanos()) {
            renewalNanos = nowNanos;
            renewals.forEach(Cancellable::cancel);
            Runnable onCommit = () -> scheduler.schedule(MARKER_DELAY, () -> verificationRequired = true);
            renewals = fenceWriters.stream()
                    .map(fenceWriter -> fenceWriter.requestMarker(scope.appender(), onCommit, scope.onError()))
                    .toList();
        }
    }

    void close() {
        closed = true;
        scan.cancel();
        renewals.forEach(Cancellable::cancel);
    }

    @Override
    public void onAppended(long baseOffset) {
        if (closed) {
            return;
        }
        if (baseOffset == end.offset()) {
            completeBatch(baseOffset);
            end = LogPosition.ofOffset(copiedEndOffset);
            listener.onIdle(copiedEndOffset, verifiedLeaderEpoch);
        } else if (baseOffset > end.offset()) {
            startScan(baseOffset, writer);
        } else {
            if (baseOffset < copiedEndOffset) {
                listener.onBatchMisplaced(baseOffset);
            }
            scope.requestSuccessor("acknowledged offset " + baseOffset + " instead of " + end.offset());
        }
    }

    @Override
    public void onRejected(KafkaException error) {
        if (closed) {
            return;
        }
        if (!outcomeUnknown) {
            pendingBatch = null;
        }
        if (error instanceof InvalidProducerEpochException
                || error instanceof OutOfOrderSequenceException
                || (outcomeUnknown && !(error instanceof RetriableException))) {
            scope.requestSuccessor("rejected a batch: " + error.getMessage());
        } else {
            verificationRequired |= error instanceof RetriableException;
            listener.onFailure(error);
        }
    }

    @Override
    public void onOutcomeUnknown(KafkaException error) {
        if (!closed) {
            outcomeUnknown = true;
            verificationRequired = true;
            listener.onFailure(error);
        }
    }

    /**
     * Reads the log after {@code end}.
     *
     * @param acknowledgedOffset the base offset that the broker returned for the pending batch, or -1
     * @param nextWriter the writer of the following batches; the scan waits for its marker if it is a new one
     */
    private void startScan(long acknowledgedOffset, MarkerWriter nextWriter) {
        verificationRequired = false;
        verifiedLeaderEpoch = scope.appender().getLeaderEpoch();
        operationStartNanos = scheduler.getNanoTime();
        GapScan gapScan = new GapScan(scope, end, writer, getPendingRecordCount(), result -> {
            if (!nextWriter.equals(writer)) {
                writer = nextWriter;
                nextSequence = 0;
            }
            onScanned(result, acknowledgedOffset);
        });
        if (!nextWriter.equals(writer)) {
            fenceWriters.add(nextWriter);
            gapScan.requestMarker(nextWriter);
        }
        scan = gapScan;
    }

    private void onScanned(GapScan.Result result, long acknowledgedOffset) {
        problems.addForeignRecord(result.foreignOffset());
        problems.acceptForeignRecordsBefore(result.logStartOffset());
        if (result.zombieOffset() >= 0) {
            problems.reportDuplicates(
                    "The broker had lost its producer state and accepted a fenced writer's batch, which ends at offset "
                            + result.zombieOffset() + ".");
        }
        if (result.pendingOffset() >= 0) {
            completeBatch(result.pendingOffset());
        } else if (acknowledgedOffset >= 0 && acknowledgedOffset < result.logStartOffset()) {
            completeBatch(acknowledgedOffset);
        }
        if (pendingBatch == null) {
            end = result.end();
            listener.onIdle(end.offset(), end.leaderEpoch());
        } else if (needsVerification()) {
            startScan(acknowledgedOffset, writer);
        } else if (acknowledgedOffset < 0 && !isBackfilling() && isRecent(pendingTimestamp)) {
            scope.appender().append(pendingBatch, this);
        } else {
            scope.requestSuccessor("has a batch with an unknown outcome that the broker might not deduplicate");
        }
    }

    private void completeBatch(long baseOffset) {
        ProduceBatch batch = requireNonNull(pendingBatch);
        pendingBatch = null;
        outcomeUnknown = false;
        nextSequence = batch.getNextSequence();
        copiedEndOffset = baseOffset + batch.recordCount();
        listener.onRecordsAppended(batch, baseOffset);
    }

    private boolean isBackfilling() {
        return !writer.equals(scope.generation().getPrimaryWriter());
    }

    private boolean isRecent(long timestamp) {
        return timestamp
                > scheduler.getCurrentTimeMillis()
                        - scope.context().getRenewalInterval().toMillis();
    }
}
