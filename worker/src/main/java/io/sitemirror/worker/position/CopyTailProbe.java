package io.sitemirror.worker.position;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.fetch.GuardedLogReader;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.FaultBoundary;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;

/** Reads the last entries of copies, for records without an origin header that no append has followed yet. */
final class CopyTailProbe {
    /** Below the timeout of a forwarded query. */
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Covers the markers of the application's transaction and of takeovers. */
    private static final int TAIL_OFFSET_COUNT = 8;

    private final CompletableFuture<Set<TopicIdPartition>> result = new CompletableFuture<>();
    private final List<Cancellable> operations = new ArrayList<>();
    private final Set<TopicIdPartition> unprobed;
    private final LogReader logs;
    private final ObjLongConsumer<TopicIdPartition> onForeignRecord;

    private CopyTailProbe(
            Scheduler scheduler,
            LogReader logs,
            Set<TopicIdPartition> partitions,
            ObjLongConsumer<TopicIdPartition> onForeignRecord) {
        this.logs = new GuardedLogReader(logs, new FaultBoundary(scheduler, fault -> completeResult()));
        this.onForeignRecord = onForeignRecord;
        unprobed = new HashSet<>(partitions);
    }

    /** Passes each partition's last foreign offset from its start offset on, and returns the partitions that did not answer in time. */
    static CompletableFuture<Set<TopicIdPartition>> findForeignRecords(
            Scheduler scheduler,
            LogReader logs,
            Map<TopicIdPartition, Long> startOffsets,
            ObjLongConsumer<TopicIdPartition> onForeignRecord) {
        if (startOffsets.isEmpty()) {
            return CompletableFuture.completedFuture(Set.of());
        }
        CopyTailProbe probe = new CopyTailProbe(scheduler, logs, startOffsets.keySet(), onForeignRecord);
        probe.operations.add(scheduler.schedule(TIMEOUT, probe::completeResult));
        startOffsets.forEach((partition, startOffset) -> probe.operations.add(logs.listOffsetByTopicId(
                partition,
                LogReader.LATEST_TIMESTAMP,
                IsolationLevel.READ_UNCOMMITTED,
                endOffset -> probe.readTail(partition, startOffset, endOffset),
                retriedError -> {})));
        return probe.result;
    }

    private void readTail(TopicIdPartition partition, long startOffset, long endOffset) {
        if (startOffset >= endOffset) {
            finishPartition(partition);
        } else {
            operations.add(
                    new TailReader(partition, Math.max(startOffset, endOffset - TAIL_OFFSET_COUNT), endOffset).cursor);
        }
    }

    private void finishPartition(TopicIdPartition partition) {
        unprobed.remove(partition);
        if (unprobed.isEmpty()) {
            completeResult();
        }
    }

    private void completeResult() {
        operations.forEach(Cancellable::cancel);
        result.complete(Set.copyOf(unprobed));
    }

    private final class TailReader implements LogListener {
        private final TopicIdPartition partition;
        private final long endOffset;
        private final Cancellable cursor;
        private long foreignOffset = -1;

        TailReader(TopicIdPartition partition, long startOffset, long endOffset) {
            this.partition = partition;
            this.endOffset = endOffset;
            cursor = logs.openCursor(
                    partition, LogPosition.ofOffset(startOffset), IsolationLevel.READ_UNCOMMITTED, this);
        }

        @Override
        public void onChunk(LogChunk chunk) {
            for (LogBatch batch : chunk.batches()) {
                if (!batch.isMarker() && lacksOriginHeader(batch)) {
                    foreignOffset = batch.lastOffset();
                }
            }
            if (chunk.nextPosition().offset() >= endOffset) {
                cursor.cancel();
                if (foreignOffset >= 0) {
                    onForeignRecord.accept(partition, foreignOffset);
                }
                finishPartition(partition);
            }
        }

        @Override
        public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {}

        @Override
        public void onTruncation(long previousOffset, LogPosition divergence) {}

        @Override
        public void onError(KafkaException retriedError) {}

        private static boolean lacksOriginHeader(LogBatch batch) {
            try (RecordIterator records = batch.openValidRecords()) {
                LogRecord record = records.readNext();
                return record != null && OriginHeader.find(record.headers()).isEmpty();
            }
        }
    }
}
