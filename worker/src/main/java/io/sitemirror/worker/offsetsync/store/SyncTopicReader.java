package io.sitemirror.worker.offsetsync.store;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Tails one partition of the {@link SyncTopic}, and tells callers when it has read all that preceded their call. */
final class SyncTopicReader implements LogListener {
    private final LogReader reader;
    private final TopicPartition partition;
    private final Consumer<List<LogRecord>> recordListener;
    private final Runnable truncationListener;
    private final Consumer<KafkaException> errorListener;
    /** The first {@code activeWaiterCount} wait for {@code awaitedOffset}; the others need a later end offset. */
    private final List<Runnable> waiters = new ArrayList<>();

    private int activeWaiterCount;
    private long awaitedOffset = Long.MAX_VALUE;
    private long nextOffset = -1;
    private Cancellable cursor = () -> {};
    private Cancellable endOffsetLookup = () -> {};

    SyncTopicReader(
            LogReader reader,
            int partition,
            Consumer<List<LogRecord>> recordListener,
            Runnable truncationListener,
            Consumer<KafkaException> errorListener) {
        this.reader = reader;
        this.partition = new TopicPartition(SyncTopic.NAME, partition);
        this.recordListener = recordListener;
        this.truncationListener = truncationListener;
        this.errorListener = errorListener;
    }

    /** Starts or restarts reading at most {@code historyRecordCount} records before the end. */
    void open(Uuid topicId, long historyRecordCount) {
        cursor.cancel();
        nextOffset = -1;
        cursor = lookUpEndOffset(endOffset -> cursor = reader.openCursor(
                new TopicIdPartition(topicId, partition),
                LogPosition.ofOffset(Math.max(0, endOffset - historyRecordCount)),
                IsolationLevel.READ_UNCOMMITTED,
                this));
        activateWaiters();
    }

    void runWhenCaughtUp(Runnable task) {
        waiters.add(task);
        if (activeWaiterCount == 0) {
            activateWaiters();
        }
    }

    @Override
    public void onChunk(LogChunk chunk) {
        if (chunk.batches().isEmpty()) {
            recordListener.accept(List.of());
        }
        for (LogBatch batch : chunk.batches()) {
            recordListener.accept(batch.readRecords());
        }
        nextOffset = chunk.nextPosition().offset();
        releaseWaiters();
    }

    @Override
    public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
        nextOffset = logStartOffset;
        releaseWaiters();
    }

    @Override
    public void onTruncation(long previousOffset, LogPosition divergence) {
        nextOffset = divergence.offset();
        activateWaiters();
        truncationListener.run();
    }

    @Override
    public void onError(KafkaException error) {
        errorListener.accept(error);
    }

    private void activateWaiters() {
        endOffsetLookup.cancel();
        awaitedOffset = Long.MAX_VALUE;
        activeWaiterCount = waiters.size();
        if (activeWaiterCount > 0) {
            endOffsetLookup = lookUpEndOffset(endOffset -> {
                awaitedOffset = endOffset;
                releaseWaiters();
            });
        }
    }

    private void releaseWaiters() {
        if (nextOffset >= awaitedOffset) {
            List<Runnable> released = List.copyOf(waiters.subList(0, activeWaiterCount));
            waiters.subList(0, activeWaiterCount).clear();
            activateWaiters();
            released.forEach(Runnable::run);
        }
    }

    private Cancellable lookUpEndOffset(Consumer<Long> onResult) {
        return reader.listOffset(
                partition, LogReader.LATEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED, onResult, errorListener);
    }
}
