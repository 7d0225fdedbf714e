package io.sitemirror.worker.kafka.fetch;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Fetches on a thread of its own, and decodes one record at a time on the caller's. A stock consumer decodes hundreds
 * at once, whatever their size. After an exception, the reader can only be closed.
 */
public final class BrokerRangeReader implements RangeReader {
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration FETCH_INTERVAL = Duration.ofMillis(20);
    private static final long MAX_QUEUED_BYTES = 16 << 20;

    /** Results of the event loop, which the caller's thread applies. */
    private final BlockingQueue<Runnable> results = new LinkedBlockingQueue<>();

    private final KafkaEventLoop eventLoop;
    private final LogReader reader;
    private final IsolationLevel isolation;
    private volatile @Nullable KafkaException lastRetriedError;

    // These belong to the event loop.
    private final Map<TopicPartition, LogCursor> cursors = new HashMap<>();
    private long queuedBytes;
    private boolean paused;

    // This belongs to the caller's thread.
    private int pendingCount;

    public BrokerRangeReader(KafkaClients clients, IsolationLevel isolation) {
        this.isolation = isolation;
        eventLoop = clients.startEventLoop("range-reader");
        reader = new BrokerLogReader(eventLoop, FETCH_INTERVAL);
    }

    @Override
    public Map<TopicPartition, OffsetRange> getLogRanges(Collection<TopicPartition> partitions) {
        Map<TopicPartition, Long> startOffsets = listOffsets(partitions, LogReader.EARLIEST_TIMESTAMP);
        Map<TopicPartition, OffsetRange> ranges = new HashMap<>();
        listOffsets(partitions, LogReader.LATEST_TIMESTAMP)
                .forEach((partition, endOffset) ->
                        ranges.put(partition, new OffsetRange(startOffsets.getOrDefault(partition, 0L), endOffset)));
        return ranges;
    }

    @Override
    public void readRanges(Map<TopicPartition, OffsetRange> ranges, RecordHandler handler) {
        Map<TopicPartition, OffsetRange> nonEmptyRanges = new HashMap<>(ranges);
        nonEmptyRanges.values().removeIf(range -> range.firstOffset() >= range.endOffset());
        eventLoop.execute(() -> nonEmptyRanges.forEach((partition, range) -> cursors.put(
                partition,
                reader.openCursor(
                        new TopicIdPartition(Uuid.ZERO_UUID, partition),
                        LogPosition.ofOffset(range.firstOffset()),
                        isolation,
                        new RangeListener(partition, range, handler)))));
        waitForOperations(nonEmptyRanges.size());
    }

    @Override
    public void close() {
        eventLoop.close();
    }

    @Override
    public Map<TopicPartition, Long> listOffsets(Collection<TopicPartition> partitions, long timestampMs) {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        eventLoop.execute(() -> partitions.forEach(partition -> reader.listOffset(
                partition,
                timestampMs,
                isolation,
                offset -> results.add(() -> {
                    offsets.put(partition, offset);
                    pendingCount--;
                }),
                this::reportError)));
        waitForOperations(partitions.size());
        return offsets;
    }

    private void waitForOperations(int operationCount) {
        pendingCount = operationCount;
        try {
            while (pendingCount > 0) {
                Runnable result = results.poll(STALL_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
                if (result == null) {
                    KafkaException error = lastRetriedError;
                    throw new TimeoutException(pendingCount + " partitions were unreadable for "
                            + STALL_TIMEOUT.toSeconds() + " s" + (error == null ? "" : ": " + error.getMessage()));
                }
                result.run();
            }
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }

    private void reportError(KafkaException error) {
        if (error instanceof RetriableException) {
            lastRetriedError = error;
        } else {
            results.add(() -> {
                throw error;
            });
        }
    }

    private void addQueuedBytes(long byteCount) {
        queuedBytes += byteCount;
        if (paused ? queuedBytes < MAX_QUEUED_BYTES / 2 : queuedBytes > MAX_QUEUED_BYTES) {
            paused = !paused;
            cursors.values().forEach(paused ? LogCursor::pause : LogCursor::resume);
        }
    }

    private void closeCursor(TopicPartition partition) {
        Optional.ofNullable(cursors.remove(partition)).ifPresent(LogCursor::cancel);
    }

    private final class RangeListener implements LogListener {
        private final TopicPartition partition;
        private final long endOffset;
        private final RecordHandler handler;

        // These belong to the caller's thread.
        private boolean finished;
        private long nextOffset;

        RangeListener(TopicPartition partition, OffsetRange range, RecordHandler handler) {
            this.partition = partition;
            endOffset = range.endOffset();
            nextOffset = range.firstOffset();
            this.handler = handler;
        }

        @Override
        public void onChunk(LogChunk chunk) {
            boolean lastChunk = chunk.nextPosition().offset() >= endOffset;
            if (lastChunk) {
                closeCursor(partition);
            }
            long size = chunk.batches().stream().mapToLong(LogBatch::size).sum();
            addQueuedBytes(size);
            results.add(() -> {
                if (!finished && (!readChunk(chunk) || lastChunk)) {
                    finished = true;
                    pendingCount--;
                    eventLoop.execute(() -> closeCursor(partition));
                }
                eventLoop.execute(() -> addQueuedBytes(-size));
            });
        }

        private boolean readChunk(LogChunk chunk) {
            nextOffset = Math.max(nextOffset, chunk.logStartOffset());
            for (LogBatch batch : chunk.batches()) {
                if (nextOffset >= chunk.firstOmittedOffset()) {
                    nextOffset = batch.baseOffset();
                }
                advanceToOffset(batch.baseOffset());
                if (!readBatch(batch)) {
                    return false;
                }
                if (batch.isMarker()) {
                    nextOffset = batch.lastOffset() + 1;
                }
                advanceToOffset(batch.lastOffset() + 1);
            }
            nextOffset = chunk.nextPosition().offset();
            return true;
        }

        private void advanceToOffset(long offset) {
            if (nextOffset < Math.min(offset, endOffset)) {
                handler.handleCompactedOffsets(partition);
            }
            nextOffset = Math.max(nextOffset, offset);
        }

        /** Returns whether to read the next batch. It decodes no record after the range, which may be unreadable. */
        private boolean readBatch(LogBatch batch) {
            if (batch.baseOffset() >= endOffset) {
                return false;
            }
            if (!handler.acceptsBatch(partition, batch)) {
                nextOffset = batch.lastOffset() + 1;
                return true;
            }
            try (RecordIterator records = batch.records().get()) {
                for (LogRecord record = records.readNext(); record != null; record = records.readNext()) {
                    advanceToOffset(record.offset());
                    nextOffset = record.offset() + 1;
                    if (record.offset() >= endOffset
                            || !handler.handleRecord(partition, record)
                            || record.offset() == endOffset - 1) {
                        return false;
                    }
                }
                return true;
            } catch (KafkaException e) {
                throw new KafkaException("Cannot read " + partition + ": " + e.getMessage(), e);
            }
        }

        @Override
        public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {}

        @Override
        public void onTruncation(long previousOffset, LogPosition divergence) {
            reportError(new KafkaException(partition + " was truncated to offset " + divergence.offset()));
        }

        @Override
        public void onError(KafkaException error) {
            reportError(error);
        }
    }
}
