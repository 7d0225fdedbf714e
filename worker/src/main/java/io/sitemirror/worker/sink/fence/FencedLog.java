package io.sitemirror.worker.sink.fence;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.produce.AppendListener;
import io.sitemirror.worker.kafka.produce.BrokerTimeouts;
import io.sitemirror.worker.kafka.produce.KnownLogEnd;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.topic.CopyRetention;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.commons.lang3.ObjectUtils;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;
import org.apache.kafka.common.errors.InvalidPidMappingException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Appends to a partition that this session has fenced, one batch at a time.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>Every entry below {@code end} has been appended or read here. An acknowledgement at another offset, a failure,
 *     a
 *       new leader epoch and a failed check of the {@link KnownLogEnd} each cause a {@link GapScan}.
 *   <li>The primary ID writes only recent timestamps. After the first other batch, the backfill ID writes all batches.
 *   <li>A batch with an unknown outcome is sent again only while the broker is certain to deduplicate it: unchanged,
 *     with
 *       the primary ID and a recent timestamp. Otherwise the session ends, and its successor fences the attempt.
 *   <li>The first batch after a {@link PartitionClaim} counts only once it has been read, because the broker also
 *       acknowledges it if a predecessor's batch has the same sequences.
 *   <li>The producer changes only in this order: an unfenced predecessor's, the claimed epoch, the session's epoch, the
 *       backfill ID. Each change follows a marker of the new producer.
 * </ul>
 */
public final class FencedLog implements AppendListener {
    /** A predecessor that no marker fences notices the claim in half of this time; the rest is for its last batch. */
    private static final Duration UNFENCED_PREDECESSOR_DELAY = KnownLogEnd.MAX_CHECK_AGE.multipliedBy(2);

    /** The end of an idle log is looked up at this interval, which finds foreign records and truncations. */
    private static final Duration IDLE_LOOKUP_INTERVAL = Duration.ofSeconds(10);

    /** An idle log is also read at this interval, in case other entries have replaced a truncated end. */
    private static final Duration IDLE_SCAN_INTERVAL = Duration.ofMinutes(10);
    /** A backfill gets a marker after this time, so that retention spares it until the groups' positions are scanned. */
    private static final Duration MAX_NEWEST_ENTRY_AGE = Duration.ofDays(1);

    /** The time within which a committed marker is normally readable. */
    private static final Duration MARKER_DELAY = Duration.ofMillis(500);

    /** Each operation ends with {@link #onIdle}, {@link #onFailure} or the end of the session. */
    public interface Listener {
        /** The pending batch is in the log. {@link #onIdle} follows. */
        void onRecordsAppended(PendingRecords records, ProduceBatch batch, long baseOffset);

        /**
         * All records below {@code endOffset} have been reported; {@code leaderEpoch} is at most that of the last
         * entry.
         */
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
    private final Predecessors predecessors;
    private final boolean ownEpochUnshared;
    private final long fenceNanos;
    private ProducerIdentity primary;
    /** Whether the partition has yet to get the marker that starts the session's own epoch. */
    private boolean claimed;

    private boolean startingOwnEpoch;
    private ProducerIdentity producer;
    private LogPosition end;
    private KnownLogEnd knownEnd;
    private long copiedEndOffset;
    private int nextSequence;
    private int verifiedLeaderEpoch;
    private int appendLeaderEpoch;
    private boolean verificationRequired;
    private boolean sequenceShared;

    /** Whether the claim found no producer state, so that {@code nextSequence} is valid only until a marker creates one. */
    private boolean sequenceArbitrary;

    private boolean unreadEntriesRemoved;
    private long operationStartNanos;
    private long renewalNanos;

    /** The time of the log's largest known timestamp. Retention deletes no later record before that entry. */
    private long newestEntryNanos;

    private List<Cancellable> renewals = List.of();
    private Cancellable scan = () -> {};
    private Cancellable endLookup = () -> {};
    private long lookupIntervalIndex;
    /** The batch that is in flight or may have been appended. */
    private @Nullable ProduceBatch pendingBatch;

    private @Nullable PendingRecords pendingRecords;
    private boolean outcomeUnknown;
    private boolean closed;

    /** Creates a log whose fence began at {@code fenceStartNanos}. */
    public FencedLog(
            FenceScope scope,
            FenceScan.Result fence,
            long fenceStartNanos,
            PartitionProblems problems,
            Listener listener) {
        this.scope = scope;
        this.problems = problems;
        this.listener = listener;
        scheduler = scope.boundary();
        fenceWriters = new LinkedHashSet<>(fence.writers());
        primary = fence.plan().primary();
        producer = fence.producer();
        predecessors = fence.predecessors();
        fenceNanos = scheduler.getNanoTime();
        nextSequence = fence.nextSequence();
        claimed = fence.plan().claim() != null;
        sequenceShared = claimed;
        sequenceArbitrary = fence.plan().nextSequence() == FencePlan.NO_SEQUENCE && producer.equals(primary);
        // Without producer state the epoch is unused, which is all that an EpochFence requires.
        ownEpochUnshared = fence.ownEpochUnshared() || sequenceArbitrary;
        if (claimed) {
            fenceWriters.remove(fence.plan().markerWriter());
        }
        end = fence.end();
        knownEnd = new KnownLogEnd(end.offset(), fenceStartNanos);
        copiedEndOffset = fence.tail().getCopiedEndOffset();
        verifiedLeaderEpoch = end.leaderEpoch();
        operationStartNanos = fenceStartNanos;
        renewalNanos = fenceStartNanos;
        newestEntryNanos = fenceNanos;
        problems.extendForeignRecords(copiedEndOffset - 1);
    }

    /** Returns whether the log may differ from what is known here. */
    public boolean needsVerification() {
        return verificationRequired || scope.appender().getLeaderEpoch() != verifiedLeaderEpoch;
    }

    /** Returns whether a batch with an unknown outcome awaits {@link #verifyLog}, which also retries it. */
    public boolean hasPendingBatch() {
        return pendingBatch != null;
    }

    public int getPendingRecordCount() {
        return pendingBatch == null ? 0 : pendingBatch.recordCount();
    }

    public void verifyLog() {
        scanLog(-1);
    }

    /** Returns whether the last batch of a former owner can still be appended, because no batch has followed the claim. */
    public boolean admitsPredecessor() {
        return sequenceShared;
    }

    /** Rejects that batch by the session's own epoch, or only looks for it while no marker can do that. */
    public void excludePredecessor() {
        if (producer.producerId() == primary.producerId()
                && primary.epoch() < MarkerWriter.FIRST_RESERVED_EPOCH
                && predecessors.fenced()
                && !unreadEntriesRemoved
                && scope.session().isPrimaryAvailable()) {
            startOwnEpoch();
        } else {
            verifyLog();
        }
    }

    /** Appends {@code records}, or does what must precede that and becomes idle without appending them. */
    public void appendRecords(PendingRecords records) {
        long nowNanos = scheduler.getNanoTime();

        boolean markerRequired = needsRetentionMarker(records);
        boolean recent = !markerRequired && isRecent(records.getMaxTimestamp());
        Duration delay =
                predecessors.fenced() ? Duration.ZERO : getUnfencedDelay(recent).minusNanos(nowNanos - fenceNanos);
        if (delay.toNanos() > 0) {
            if (delay.compareTo(UNFENCED_PREDECESSOR_DELAY) > 0) {
                problems.setError(new InvalidPidMappingException(
                        "The former owner's transactional ID has expired, so copying waits %d s until the broker has closed its connections."
                                .formatted(delay.toSeconds())));
            }
            scan = scheduler.schedule(ObjectUtils.min(delay, UNFENCED_PREDECESSOR_DELAY), this::verifyLog);

        } else if (unreadEntriesRemoved) {
            scope.restartProducerSession("lost unread entries, which may have been a claim");
        } else if (claimed && needsOwnEpoch(recent)) {
            startOwnEpoch();
        } else if (primary.epoch() >= MarkerWriter.FIRST_RESERVED_EPOCH) {
            listener.onFailure(new TimeoutException(
                    "The shard needs a new producer ID, which requires all of its partitions to be writable."));
        } else if (!claimed && !isBackfilling() && !recent) {
            switchToBackfillId();
        } else if (isBackfilling() && producer.epoch() != 0) {
            scope.restartProducerSession("needs an unused backfill ID");
        } else if (markerRequired && claimed) {
            scope.restartProducerSession("needs a new claim marker before records without a recent timestamp");
        } else if (markerRequired) {
            switchToBackfillId();
        } else {
            if ((nextSequence == 0 || sequenceShared) && !scope.session().hasLaterEpochThan(producer)) {
                scope.session().markWritten(scope.appender().getPartition().topicPartition());
            }
            operationStartNanos = nowNanos;
            pendingRecords = records;
            pendingBatch = records.createBatch(producer, nextSequence);
            scope.appender().append(pendingBatch, knownEnd, this);
        }
    }

    /** Does the periodic work, after which the caller checks {@link #needsVerification}. */
    public void runMaintenance(long nowNanos) {
        verificationRequired |= nowNanos - operationStartNanos > IDLE_SCAN_INTERVAL.toNanos();
        lookUpEndIfDue(nowNanos);
        if (startingOwnEpoch && scope.session().isPrimaryStalled()) {
            startingOwnEpoch = false;
            scan.cancel();
            verifyLog();
        }
        // Markers are repeated only while a batch can arrive, because each one delays its segment's deletion.
        Duration renewalInterval = getMaxTimestampAge();
        if (nowNanos - renewalNanos >= renewalInterval.toNanos()
                && nowNanos - fenceNanos < getTimeouts().maxBatchDelay().toNanos()) {
            renewalNanos = nowNanos;
            renewals.forEach(Cancellable::cancel);
            Runnable onCommit = () -> scheduler.schedule(MARKER_DELAY, () -> verificationRequired = true);
            renewals = fenceWriters.stream()
                    .map(fenceWriter -> fenceWriter.requestMarker(scope.appender(), onCommit, this::onRenewalError))
                    .toList();
        }
    }

    public void close() {
        closed = true;
        scan.cancel();
        endLookup.cancel();
        renewals.forEach(Cancellable::cancel);
    }

    @Override
    public void onAppended(long baseOffset) {
        scope.boundary().runTask(() -> handleAcknowledgement(baseOffset));
    }

    private void handleAcknowledgement(long baseOffset) {
        if (closed) {
            return;
        }
        if (baseOffset == end.offset() && !sequenceShared) {
            appendLeaderEpoch = verifiedLeaderEpoch;
            completeBatch(baseOffset);
            end = LogPosition.ofOffset(copiedEndOffset);
            knownEnd = new KnownLogEnd(copiedEndOffset, operationStartNanos);
            listener.onIdle(copiedEndOffset, verifiedLeaderEpoch);
        } else if (baseOffset >= end.offset()) {
            scanLog(baseOffset);
        } else {
            if (baseOffset < copiedEndOffset) {
                listener.onBatchMisplaced(baseOffset);
            }
            scope.restartProducerSession("acknowledged offset " + baseOffset + " instead of " + end.offset());
        }
    }

    @Override
    public void onRejected(KafkaException error) {
        scope.boundary().runTask(() -> handleRejection(error));
    }

    private void handleRejection(KafkaException error) {
        if (closed) {
            return;
        }
        if (!outcomeUnknown) {
            pendingBatch = null;
            pendingRecords = null;
        }
        if (error instanceof InvalidProducerEpochException
                && claimed
                && scope.session().hasLaterEpochThan(producer)) {
            scope.repeatTakeover();
        } else if (error instanceof OutOfOrderSequenceException
                && !outcomeUnknown
                && sequenceShared
                && sequenceArbitrary) {
            // Only an entry after the claim can have created the state, and it may not be replicated yet.
            verificationRequired = true;
            listener.onFailure(new OffsetNotAvailableException(
                    "The first batch after a claim waits until a later entry of its producer is readable."));
        } else if (error instanceof InvalidProducerEpochException
                || error instanceof OutOfOrderSequenceException
                || (outcomeUnknown && !(error instanceof RetriableException))) {
            scope.restartProducerSession("rejected a batch: " + error.getMessage());
        } else if (error instanceof OffsetNotAvailableException) {
            verifyLog();
        } else {
            verificationRequired |= error instanceof RetriableException;
            listener.onFailure(error);
        }
    }

    @Override
    public void onOutcomeUnknown(KafkaException error) {
        scope.boundary().runTask(() -> handleUnknownOutcome(error));
    }

    private void handleUnknownOutcome(KafkaException error) {
        if (!closed) {
            outcomeUnknown = true;
            verificationRequired = true;
            listener.onFailure(error);
        }
    }

    /** All partitions start their intervals together, so that their lookups share one request per broker. */
    private void lookUpEndIfDue(long nowNanos) {
        long intervalIndex = nowNanos / IDLE_LOOKUP_INTERVAL.toNanos();
        if (intervalIndex == lookupIntervalIndex) {
            return;
        }
        lookupIntervalIndex = intervalIndex;
        endLookup.cancel();
        long lastOperationNanos = operationStartNanos;
        if (pendingBatch == null && nowNanos - lastOperationNanos > IDLE_LOOKUP_INTERVAL.toNanos()) {
            // The result only starts a scan, so it needs neither the topic ID nor an error report.
            endLookup = scope.getReader()
                    .listOffset(
                            scope.appender().getPartition().topicPartition(),
                            LogReader.LATEST_TIMESTAMP,
                            IsolationLevel.READ_UNCOMMITTED,
                            endOffset -> verificationRequired |=
                                    operationStartNanos == lastOperationNanos && endOffset != end.offset(),
                            error -> {});
        }
    }

    /**
     * Reads the log after {@code end}. {@code acknowledgedOffset} is the broker's answer to the pending batch, or -1.
     */
    private void scanLog(long acknowledgedOffset) {
        scan = startScan(primary, sequenceShared, result -> onScanned(result, acknowledgedOffset));
    }

    /** An incomplete transaction or an unavailable coordinator does not stop a partition that is already fenced. */
    private void onRenewalError(KafkaException error) {
        if (!(error.getCause() instanceof RetriableException)) {
            scope.onError().accept(error);
        }
    }

    private boolean needsOwnEpoch(boolean timestampsRecent) {
        if (producer.producerId() != primary.producerId()) {
            // Only a batch with its sequence excludes a predecessor that no marker can fence.
            return !sequenceShared && (!timestampsRecent || scope.session().isPrimaryAvailable());
        }
        // The coordinator must confirm a producer ID that may have been replaced.
        return !timestampsRecent
                || !(predecessors.primaryIsLast() || scope.session().isStalledProducer(primary.producerId()));
    }

    private void startOwnEpoch() {
        MarkerWriter writer = scope.session().getPrimaryWriter();
        if (!scope.session().isPrimaryAvailable()) {
            listener.onFailure(new ConcurrentTransactionsException(
                    "Records with old timestamps, or after another producer's marker, wait until Kafka completes the transaction of "
                            + primary.transactionalId() + "."));
        } else if (writer.hasProducerId(primary.producerId())
                && (writer.getIdentity().epoch() > primary.epoch()
                        || (writer.getIdentity().equals(primary) && (ownEpochUnshared || !sequenceShared)))) {
            startingOwnEpoch = true;
            switchProducer(writer, writer.getIdentity());
        } else {
            scope.restartProducerSession("needs an unused producer epoch");
        }
    }

    private boolean needsRetentionMarker(PendingRecords records) {
        Duration maxAge = records.hasRecordWithoutTimestamp()
                ? CopyRetention.TIMESTAMP_MARGIN.dividedBy(2)
                : MAX_NEWEST_ENTRY_AGE;
        return getNewestEntryAgeNanos(records) > maxAge.toNanos();
    }

    /** Returns the age of the largest timestamp among the log and {@code records}. */
    private long getNewestEntryAgeNanos(PendingRecords records) {
        long recordAgeMs = scope.context().getBrokerTimeMs() - records.getMaxTimestamp();
        return Math.min(
                scheduler.getNanoTime() - newestEntryNanos, TimeUnit.MILLISECONDS.toNanos(Math.max(0, recordAgeMs)));
    }

    private void switchToBackfillId() {
        switchProducer(scope.session().getBackfillWriter(primary.producerId(), primary.epoch()), primary);
    }

    /** Writes and reads a marker of {@code writer}, whose identity then writes the batches. */
    private void switchProducer(MarkerWriter writer, ProducerIdentity newPrimary) {
        GapScan gapScan = startScan(newPrimary, claimed, result -> {
            if (!producer.equals(writer.getIdentity()) || (sequenceShared && sequenceArbitrary)) {
                producer = writer.getIdentity();
                nextSequence = 0;
            }
            primary = newPrimary;
            newestEntryNanos = scheduler.getNanoTime();
            claimed = false;
            startingOwnEpoch = false;
            sequenceShared = false;
            onScanned(result, -1);
        });
        fenceWriters.add(writer);
        gapScan.requestMarker(writer);
        scan = gapScan;
    }

    private GapScan startScan(ProducerIdentity scanPrimary, boolean shared, Consumer<GapScan.Result> onResult) {
        verificationRequired = false;
        verifiedLeaderEpoch = scope.appender().getLeaderEpoch();
        operationStartNanos = scheduler.getNanoTime();
        return new GapScan(
                scope,
                scanPrimary,
                new GapScan.WriterState(
                        producer, end, appendLeaderEpoch, pendingRecords, shared, predecessors.producerIds()),
                onResult);
    }

    private void onScanned(GapScan.Result result, long acknowledgedOffset) {
        problems.reportForeignRecord(result.foreignOffset());
        if (scope.isForeignRecordUnstored(result.foreignOffset())) {
            scan = scheduler.schedule(FenceScope.INCIDENT_POLL_INTERVAL, () -> onScanned(result, acknowledgedOffset));
            return;
        }
        unreadEntriesRemoved |= result.entriesRemoved();
        knownEnd = new KnownLogEnd(result.end().offset(), operationStartNanos);
        if (result.zombieOffset() >= 0) {
            problems.reportDuplicates(
                    "The broker had lost its producer state and accepted a fenced writer's batch, which ends at offset "
                            + result.zombieOffset() + ".");
        }
        if (result.pendingOffset() >= 0) {
            completeBatch(result.pendingOffset());
        } else if (!sequenceShared && acknowledgedOffset >= 0 && acknowledgedOffset < result.logStartOffset()) {
            completeBatch(acknowledgedOffset);
        }
        if (pendingBatch == null) {
            if (sequenceShared && sequenceArbitrary && result.producerMarked()) {
                sequenceArbitrary = false;
                // Another session starts at sequence 0 after its own marker, and reads no batch back.
                MarkerWriter primaryWriter = scope.session().getPrimaryWriter();
                if (primaryWriter.hasIdentity() && primaryWriter.getIdentity().equals(producer)) {
                    nextSequence = 0;
                }
            }
            end = result.end();
            listener.onIdle(end.offset(), end.leaderEpoch());
        } else if (needsVerification()) {
            scanLog(acknowledgedOffset);
        } else if (acknowledgedOffset < 0
                && producer.equals(primary)
                && isRecent(requireNonNull(pendingRecords).getMaxTimestamp())) {
            scope.appender().append(pendingBatch, knownEnd, this);
        } else {
            scope.restartProducerSession("has a batch with an unknown outcome that the broker might not deduplicate");
        }
    }

    private void completeBatch(long baseOffset) {
        ProduceBatch batch = requireNonNull(pendingBatch);
        PendingRecords records = requireNonNull(pendingRecords);
        newestEntryNanos = scheduler.getNanoTime() - getNewestEntryAgeNanos(records);
        pendingBatch = null;
        pendingRecords = null;
        sequenceShared = false;
        outcomeUnknown = false;
        nextSequence = batch.getNextSequence();
        copiedEndOffset = baseOffset + batch.recordCount();
        listener.onRecordsAppended(records, batch, baseOffset);
    }

    private boolean isBackfilling() {
        return !claimed && producer.producerId() != primary.producerId();
    }

    /**
     * Returns both the age up to which a timestamp counts as recent and the interval between repeated markers. Their
     * sum is half of the producer expiration; the other half is slack for clock skew and missed markers.
     */
    private Duration getMaxTimestampAge() {
        return getTimeouts().producerExpiration().dividedBy(4);
    }

    private BrokerTimeouts getTimeouts() {
        return scope.context().producer.getBrokerTimeouts();
    }

    /** Returns the time from the claim until no batch of an unfenced predecessor can follow the next one. */
    private Duration getUnfencedDelay(boolean timestampsRecent) {
        BrokerTimeouts timeouts = getTimeouts();
        boolean writerUnfenced = predecessors.unfencedWriter() != null;
        boolean mayBeConnected =
                timeouts.transactionalIdExpiration() == null ? writerUnfenced : !timeouts.isTransactionalIdLongLived();
        boolean excludedBySequence = writerUnfenced
                && predecessors.producerIds().size() == 1
                && timestampsRecent
                && timeouts.isProducerStateLongLived();
        return sequenceShared && mayBeConnected && !excludedBySequence
                ? UNFENCED_PREDECESSOR_DELAY.plus(timeouts.getTakeoverWait())
                : UNFENCED_PREDECESSOR_DELAY;
    }

    private boolean isRecent(long timestamp) {
        return timestamp
                > scope.context().getBrokerTimeMs() - getMaxTimestampAge().toMillis();
    }
}
