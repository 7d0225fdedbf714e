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
import io.sitemirror.worker.offsetsync.MappedRecords;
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
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds foreign records at the ends of copies, which a sink notices in an idle copy only every 10 s. A stored offset map
 * passes none before its incident is stored, so only the entries beyond the maps are read.
 */
final class CopyTailProbe {
    /** Below the timeout of a forwarded query. */
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Covers the markers of the application's transaction and of takeovers. */
    private static final int TAIL_OFFSET_COUNT = 8;

    /** A probe of more partitions first waits for their maps, which spares the read of each copy that is being written. */
    private static final int MAX_IMMEDIATE_PARTITION_COUNT = 100;

    private static final Duration MAP_DELAY = Duration.ofMillis(600);

    private final CompletableFuture<Set<TopicIdPartition>> result = new CompletableFuture<>();
    private final List<Cancellable> operations = new ArrayList<>();
    private final Set<TopicIdPartition> unprobed;
    private final Set<TopicIdPartition> undecided = new HashSet<>();
    private final Scheduler scheduler;
    private final LogReader logs;
    private final Function<TopicIdPartition, @Nullable MappedRecords> storedMaps;
    private final Duration readDelay;
    private final ObjLongConsumer<TopicIdPartition> onForeignRecord;

    private CopyTailProbe(
            Scheduler scheduler,
            LogReader logs,
            Function<TopicIdPartition, @Nullable MappedRecords> storedMaps,
            Set<TopicIdPartition> partitions,
            ObjLongConsumer<TopicIdPartition> onForeignRecord) {
        this.logs = new GuardedLogReader(logs, new FaultBoundary(scheduler, fault -> completeResult()));
        this.scheduler = scheduler;
        this.storedMaps = storedMaps;
        readDelay = partitions.size() > MAX_IMMEDIATE_PARTITION_COUNT ? MAP_DELAY : Duration.ZERO;
        this.onForeignRecord = onForeignRecord;
        unprobed = new HashSet<>(partitions);
    }

    /** Passes each partition's last foreign offset from its start offset on, and returns the partitions that are still in doubt. */
    static CompletableFuture<Set<TopicIdPartition>> findForeignRecords(
            Scheduler scheduler,
            LogReader logs,
            Function<TopicIdPartition, @Nullable MappedRecords> storedMaps,
            Map<TopicIdPartition, Long> startOffsets,
            ObjLongConsumer<TopicIdPartition> onForeignRecord) {
        if (startOffsets.isEmpty()) {
            return CompletableFuture.completedFuture(Set.of());
        }
        CopyTailProbe probe = new CopyTailProbe(scheduler, logs, storedMaps, startOffsets.keySet(), onForeignRecord);
        probe.operations.add(scheduler.schedule(TIMEOUT, probe::completeResult));
        startOffsets.forEach((partition, startOffset) -> probe.operations.add(logs.listOffsetByTopicId(
                partition,
                LogReader.LATEST_TIMESTAMP,
                IsolationLevel.READ_UNCOMMITTED,
                endOffset -> probe.checkTail(partition, startOffset, endOffset, probe.readDelay),
                retriedError -> {})));
        return probe.result;
    }

    private void checkTail(TopicIdPartition partition, long startOffset, long endOffset, Duration delay) {
        MappedRecords map = storedMaps.apply(partition);
        if (startOffset >= endOffset || (map != null && map.getCopyEndOffset() >= endOffset)) {
            finishPartition(partition);
        } else if (!delay.isZero()) {
            operations.add(
                    scheduler.schedule(delay, () -> checkTail(partition, startOffset, endOffset, Duration.ZERO)));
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
        undecided.addAll(unprobed);
        result.complete(Set.copyOf(undecided));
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
                if (batch.isMarker()) {
                    continue;
                }
                MappedRecords map = storedMaps.apply(partition);
                if (lacksOriginHeader(batch)) {
                    foreignOffset = batch.lastOffset();
                } else if (map != null
                        && batch.lastOffset() >= map.getCopyEndOffset()
                        && !map.hasSinkProducer(batch.producerId())) {
                    // Only the sink can tell a forwarded header from the first batch of its new producer ID.
                    undecided.add(partition);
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
