package io.sitemirror.worker.offsetsync.log;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.fetch.GuardedLogReader;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.offsetsync.map.GapHeader;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.FaultBoundary;
import io.sitemirror.worker.runtime.PartitionFaultException;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.errors.InvalidMetadataException;

/** The lookups, header scans and timers of one partition, which are cancelled together and share one problem. */
public final class PartitionReader {
    private static final String PROBLEM_KIND = "offset_lookup_failed";
    private static final Duration FAULT_BACKOFF = Duration.ofSeconds(10);

    /** Receives the result of {@link #scanHeaders}. */
    public interface HeaderListener {
        /** Receives the next copied record, and returns whether the scan should continue. */
        boolean onHeader(long copyOffset, OriginHeader header);

        /** Precedes {@link #onHeader} for a record that has {@code gaps}. */
        default void onGaps(GapHeader gaps) {}

        /** Receives the next marker, or batch of another application. */
        default void onUncopiedBatch(LogBatch batch) {}

        /** Receives the first offset of a batch that may have copied records, but whose headers cannot be trusted. */
        void onUnknownBatch(long copyOffset);

        /** Returns whether to fetch again after a response that ended at {@code nextOffset}. */
        boolean shouldFetch(long nextOffset);

        /** All headers below {@code nextOffset} have been delivered. */
        void onComplete(long nextOffset);

        /** The log was truncated at either end, or is not yet readable up to the end offset of the scan. */
        void onLogChanged();
    }

    private final Scheduler scheduler;
    private final LogReader reader;
    private final TopicIdPartition partition;
    private final ProblemRegistry problems;
    private final List<Operation> operations = new ArrayList<>(0);
    private boolean reportsProblems = true;
    private boolean problemReported;

    /** The epoch of the last lookup by topic ID. A broker never returns to a deleted topic, so polls of the log end need no probes. */
    private int confirmedEpoch = Integer.MIN_VALUE;

    public PartitionReader(
            Scheduler scheduler, LogReader reader, TopicIdPartition partition, ProblemRegistry problems) {
        this.scheduler = scheduler;
        this.reader = reader;
        this.partition = partition;
        this.problems = problems;
    }

    public TopicIdPartition getPartition() {
        return partition;
    }

    public void setReportsProblems(boolean reports) {
        reportsProblems = reports;
    }

    public long getNanoTime() {
        return scheduler.getNanoTime();
    }

    public void schedule(Duration delay, Runnable task) {
        Operation timer = new Operation();
        timer.register(scheduler.schedule(delay, () -> {
            operations.remove(timer);
            task.run();
        }));
    }

    /** See {@link LogReader#findProducerStates}. */
    public void lookUpProducerStates(Consumer<Map<Long, ProducerState>> onResult) {
        startLookup(onResult, callback -> reader.findProducerStatesByTopicId(partition, callback, this::reportProblem));
    }

    public void lookUpLogStart(Consumer<Long> onResult) {
        lookUpOffset(LogReader.EARLIEST_TIMESTAMP, onResult);
    }

    /** See {@link LogReader#listOffset}. */
    void lookUpOffset(long timestampMs, Consumer<Long> onResult) {
        startLookup(
                onResult,
                callback -> reader.listOffsetByTopicId(
                        partition, timestampMs, IsolationLevel.READ_UNCOMMITTED, callback, this::reportProblem));
    }

    /** Like {@link #lookUpOffset}, but confirms the topic ID, which takes two more requests, only if {@code isChange}. */
    void pollOffset(long timestampMs, LongPredicate isChange, Consumer<Long> onResult) {
        startLookup(
                (Long offset) -> {
                    if (isChange.test(offset)) {
                        lookUpOffset(timestampMs, onResult);
                    } else {
                        onResult.accept(offset);
                    }
                },
                callback -> reader.listOffset(
                        partition.topicPartition(),
                        timestampMs,
                        IsolationLevel.READ_UNCOMMITTED,
                        callback,
                        this::reportProblem));
    }

    /** Records that a lookup by topic ID has succeeded in {@code leaderEpoch}. */
    void recordConfirmedEpoch(int leaderEpoch) {
        confirmedEpoch = leaderEpoch;
    }

    /** See {@link LogReader#findEpochEnd}. */
    public void lookUpEpochEnd(int leaderEpoch, Consumer<LogPosition> onResult) {
        startLookup(
                (LogPosition end) -> {
                    confirmedEpoch = leaderEpoch;
                    onResult.accept(end);
                },
                callback -> leaderEpoch == confirmedEpoch
                        ? reader.findEpochEnd(partition.topicPartition(), leaderEpoch, callback, this::reportProblem)
                        : reader.findEpochEndByTopicId(partition, leaderEpoch, callback, this::reportProblem));
    }

    /** Scans the headers of the copied batches from {@code startOffset} up to {@code endOffset}, which {@code maxLeaderEpoch} had reached. */
    public void scanHeaders(
            long startOffset, long endOffset, int maxLeaderEpoch, CopiedBatchFilter filter, HeaderListener listener) {
        new HeaderScan(endOffset, maxLeaderEpoch, filter, listener).openCursor(startOffset);
    }

    /** Lets {@code query} start a search of this partition, whose result goes to {@code onResult}. */
    public <T> void startSearch(BiConsumer<RecordSearch, Consumer<T>> query, Consumer<T> onResult) {
        startLookup(onResult, callback -> {
            RecordSearch search = new RecordSearch(scheduler, reader, partition);
            query.accept(search, callback);
            return search;
        });
    }

    /** Cancels all pending operations. New ones may be started afterwards. */
    public void cancelOperations() {
        List.copyOf(operations).forEach(Operation::finish);
    }

    private <T> void startLookup(Consumer<T> onResult, Function<Consumer<T>, Cancellable> lookup) {
        Operation operation = new Operation();
        operation.register(lookup.apply(result -> {
            operation.finish();
            onResult.accept(result);
        }));
    }

    private void reportProblem(KafkaException error) {
        // A deleted topic causes metadata errors until the catalog reflects the deletion.
        if (reportsProblems && !(error instanceof InvalidMetadataException)) {
            problemReported = true;
            problems.report(
                    PROBLEM_KIND,
                    partition.topicPartition().toString(),
                    "Reading offsets or headers fails with " + error + ".",
                    error instanceof PartitionFaultException
                            ? PartitionFaultException.FIX
                            : "Check the partition's log and the worker's Read and Describe permissions on the topic.");
        }
    }

    private class Operation {
        private Cancellable handle = () -> {};

        final void register(Cancellable startedOperation) {
            handle = startedOperation;
            operations.add(this);
        }

        final void finish() {
            handle.cancel();
            operations.remove(this);
            if (problemReported) {
                problemReported = false;
                problems.clear(PROBLEM_KIND, partition.topicPartition().toString());
            }
        }
    }

    private final class HeaderScan extends Operation implements LogListener {
        private final int maxLeaderEpoch;
        private final CopiedBatchFilter filter;
        private final HeaderListener listener;
        private final LogReader guardedReader =
                new GuardedLogReader(reader, new FaultBoundary(scheduler, this::onFault));
        private long endOffset;
        private long cursorStartOffset;

        HeaderScan(long endOffset, int maxLeaderEpoch, CopiedBatchFilter filter, HeaderListener listener) {
            this.filter = filter;
            this.endOffset = endOffset;
            this.maxLeaderEpoch = maxLeaderEpoch;
            this.listener = listener;
        }

        void openCursor(long offset) {
            cursorStartOffset = offset;
            register(guardedReader.openCursor(
                    partition, LogPosition.ofOffset(offset), IsolationLevel.READ_UNCOMMITTED, this));
        }

        @Override
        public void onChunk(LogChunk chunk) {

            long nextOffset = chunk.nextPosition().offset();
            boolean atLogEnd = nextOffset >= chunk.highWatermark();
            for (LogBatch batch : chunk.batches()) {
                if (batch.baseOffset() >= endOffset) {
                    break;
                }
                if (batch.leaderEpoch() > maxLeaderEpoch) {
                    abort();
                    return;
                }
                switch (filter.classifyBatch(batch)) {
                    case COPIED -> deliverHeaders(batch);
                    case NOT_COPIED -> listener.onUncopiedBatch(batch);
                    case UNKNOWN -> {
                        long offset = Math.max(cursorStartOffset, batch.baseOffset());
                        if (identifyProducer(batch, offset)) {
                            return;
                        }
                        listener.onUnknownBatch(offset);
                    }
                }
            }
            if (nextOffset >= endOffset || !listener.shouldFetch(nextOffset)) {
                finish();
                listener.onComplete(Math.min(nextOffset, endOffset));
            } else if (atLogEnd) {
                abort();
            }
        }

        @Override
        public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
            abort();
        }

        @Override
        public void onTruncation(long previousOffset, LogPosition divergence) {
            abort();
        }

        @Override
        public void onError(KafkaException error) {
            reportProblem(error);
        }

        /** Returns whether the scan is suspended for a lookup, after which it continues at {@code offset}. */
        private boolean identifyProducer(LogBatch batch, long offset) {
            Cancellable lookup = filter.identifyProducer(guardedReader, partition, batch, this::onError, () -> {
                finish();
                openCursor(offset);
            });
            if (lookup != null) {
                finish();
                register(lookup);
            }
            return lookup != null;
        }

        private void deliverHeaders(LogBatch batch) {
            try (RecordIterator records = batch.openValidRecords()) {
                for (LogRecord record = records.readNext();
                        record != null && record.offset() < endOffset;
                        record = records.readNext()) {
                    OriginHeader header = OriginHeader.find(record.headers()).orElse(null);
                    GapHeader gaps = header == null ? null : GapHeader.find(record.headers());
                    if (gaps != null) {
                        listener.onGaps(gaps);
                    }
                    if (header != null && !listener.onHeader(record.offset(), header)) {
                        endOffset = record.offset() + 1;
                    }
                }
            }
        }

        /** A finished scan has passed its result to code that other partitions share, so its exception is not confined. */
        private void onFault(RuntimeException fault) {
            if (!operations.contains(this)) {
                throw fault;
            }
            finish();
            reportProblem(PartitionFaultException.logAndWrap(scheduler, partition.topicPartition(), fault));
            register(scheduler.schedule(FAULT_BACKOFF, this::abort));
        }

        private void abort() {
            finish();
            listener.onLogChanged();
        }
    }
}
