package io.sitemirror.worker.offsetsync.log;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.fetch.GuardedLogReader;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.proto.AdoptedRecord;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.FaultBoundary;
import io.sitemirror.worker.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.jspecify.annotations.Nullable;

/** One conversion between a record's offset in a local partition and its timestamp and checksum. */
public final class RecordSearch implements Cancellable {
    private static final int MAX_SCANNED_OFFSET_COUNT = 100_000;

    private final List<Cancellable> operations = new ArrayList<>();
    private final Scheduler scheduler;
    private final LogReader reader;
    private final TopicIdPartition partition;

    public RecordSearch(Scheduler scheduler, LogReader reader, TopicIdPartition partition) {
        this.scheduler = scheduler;
        this.reader = reader;
        this.partition = partition;
    }

    /** Adds to {@code query} the timestamp and checksum of the first committed record from its offset on. */
    public void describeRecord(AdoptedRecord query, Consumer<AdoptedRecord> onResult) {
        Scan scan = new Scan(Long.MAX_VALUE, record -> true, found -> {
            AdoptedRecord.Builder answer = query.toBuilder().setTimestamp(-1);
            found.ifPresent(record -> answer.setTimestamp(record.timestamp()).setChecksum(computeChecksum(record)));
            onResult.accept(answer.build());
        });
        scan.openCursor(new LogPosition(query.getLeaderEpoch(), query.getOffset()), IsolationLevel.READ_COMMITTED);
    }

    /** Finds the first record below {@code endOffset} that equals {@code expected}, even an aborted one. Without one, the result is 0. */
    public void findOffset(AdoptedRecord expected, long endOffset, Consumer<Long> onResult) {
        lookUpOffset(
                LogReader.EARLIEST_TIMESTAMP,
                logStartOffset -> lookUpOffset(Math.max(0, expected.getTimestamp()), startOffset -> {
                    // At the log start, retention may have removed the record and left a later one that is equal.
                    if (expected.getTimestamp() < 0
                            || startOffset < 0
                            || startOffset >= endOffset
                            || (startOffset > 0 && startOffset <= logStartOffset)) {
                        onResult.accept(0L);
                        return;
                    }
                    Scan scan = new Scan(
                            Math.min(endOffset, startOffset + MAX_SCANNED_OFFSET_COUNT),
                            record -> record.timestamp() == expected.getTimestamp()
                                    && computeChecksum(record) == expected.getChecksum(),
                            found ->
                                    onResult.accept(found.map(LogRecord::offset).orElse(0L)));
                    scan.openCursor(LogPosition.ofOffset(startOffset), IsolationLevel.READ_UNCOMMITTED);
                }));
    }

    @Override
    public void cancel() {
        operations.forEach(Cancellable::cancel);
    }

    private void lookUpOffset(long timestampMs, Consumer<Long> onResult) {
        operations.add(reader.listOffsetByTopicId(
                partition, timestampMs, IsolationLevel.READ_UNCOMMITTED, onResult, retriedError -> {}));
    }

    private int computeChecksum(LogRecord record) {
        return RecordFingerprint.of(new OriginHeader(partition.topicId(), 0, record.offset()), record)
                .checksum();
    }

    /** Finds the first record that a filter accepts. A deleted or truncated start has no result. */
    private final class Scan implements LogListener {
        private final long endOffset;
        private final Predicate<LogRecord> filter;
        private final Consumer<Optional<LogRecord>> onResult;

        Scan(long endOffset, Predicate<LogRecord> filter, Consumer<Optional<LogRecord>> onResult) {
            this.endOffset = endOffset;
            this.filter = filter;
            this.onResult = onResult;
        }

        void openCursor(LogPosition start, IsolationLevel isolation) {
            FaultBoundary boundary = new FaultBoundary(scheduler, fault -> {
                scheduler.logPartitionFault(partition.topicPartition(), fault);
                finishScan(null);
            });
            operations.add(new GuardedLogReader(reader, boundary).openCursor(partition, start, isolation, this));
        }

        @Override
        public void onChunk(LogChunk chunk) {
            for (LogBatch batch : chunk.batches()) {
                if (batch.isMarker()) {
                    continue;
                }
                try (RecordIterator records = batch.openValidRecords()) {
                    for (LogRecord record = records.readNext();
                            record != null && record.offset() < endOffset;
                            record = records.readNext()) {
                        if (filter.test(record)) {
                            finishScan(record);
                            return;
                        }
                    }
                }
            }
            if (chunk.nextPosition().offset() >= Math.min(endOffset, chunk.lastStableOffset())) {
                finishScan(null);
            }
        }

        @Override
        public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
            finishScan(null);
        }

        @Override
        public void onTruncation(long previousOffset, LogPosition divergence) {
            finishScan(null);
        }

        @Override
        public void onError(KafkaException retriedError) {}

        private void finishScan(@Nullable LogRecord record) {
            cancel();
            onResult.accept(Optional.ofNullable(record));
        }
    }
}
