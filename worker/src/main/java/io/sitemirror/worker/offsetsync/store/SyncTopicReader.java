package io.sitemirror.worker.offsetsync.store;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Tails one partition of the {@link SyncTopic}, and tells callers when it has read all that preceded their call. */
final class SyncTopicReader implements LogListener {
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);

    private record Waiter(Runnable onCaughtUp, Runnable onStall) {}

    private final Scheduler scheduler;
    private final LogReader reader;
    private final TopicPartition partition;
    private final Consumer<List<LogRecord>> recordListener;
    private final Runnable truncationListener;
    private final Consumer<KafkaException> errorListener;

    /** The first {@code activeWaiterCount} wait for {@code awaitedOffset}; the others need a later end offset. */
    private final List<Waiter> waiters = new ArrayList<>();

    private int activeWaiterCount;
    private long awaitedOffset = Long.MAX_VALUE;
    private long nextOffset = -1;
    private Uuid openTopicId = Uuid.ZERO_UUID;
    private boolean topicMissing;
    private boolean opened;
    private boolean loaded;
    private boolean stalled;
    private Cancellable cursor = () -> {};
    private Cancellable endOffsetLookup = () -> {};
    private Cancellable stallTimer = () -> {};

    SyncTopicReader(
            Scheduler scheduler,
            LogReader reader,
            TopicPartition partition,
            Consumer<List<LogRecord>> recordListener,
            Runnable truncationListener,
            Consumer<KafkaException> errorListener) {
        this.scheduler = scheduler;
        this.reader = reader;
        this.partition = partition;
        this.recordListener = recordListener;
        this.truncationListener = truncationListener;
        this.errorListener = errorListener;
    }

    /** Starts or restarts reading at most {@code historyRecordCount} records before the end. A missing topic is empty. */
    void open(@Nullable Uuid topicId, long historyRecordCount) {
        cursor.cancel();
        nextOffset = -1;
        opened = true;
        topicMissing = topicId == null;
        if (topicId != null) {
            openTopicId = topicId;
            cursor = lookUpEndOffset(endOffset -> {
                nextOffset = Math.max(0, endOffset - historyRecordCount);
                cursor = reader.openCursor(
                        new TopicIdPartition(topicId, partition),
                        LogPosition.ofOffset(nextOffset),
                        IsolationLevel.READ_UNCOMMITTED,
                        this);
                releaseWaiters();
            });
        }
        activateWaiters();
    }

    /** Returns whether the reader has caught up once. */
    boolean isLoaded() {
        return loaded;
    }

    /** Before {@code task}, runs {@code onStall} once or more if the partition delivers nothing for a second. */
    void runWhenCaughtUp(Runnable task, Runnable onStall) {
        waiters.add(new Waiter(task, onStall));
        if (stalled) {
            onStall.run();
        }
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
        if (chunk.nextPosition().offset() > nextOffset) {
            restartStallTimer();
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
        restartStallTimer();
        if (activeWaiterCount > 0 && topicMissing) {
            awaitedOffset = nextOffset;
            releaseWaiters();
        } else if (activeWaiterCount > 0 && opened) {
            endOffsetLookup = lookUpEndOffset(endOffset -> {
                awaitedOffset = endOffset;
                releaseWaiters();
            });
        }
    }

    private void releaseWaiters() {
        if (nextOffset >= awaitedOffset) {
            loaded = true;
            List<Waiter> released = List.copyOf(waiters.subList(0, activeWaiterCount));
            waiters.subList(0, activeWaiterCount).clear();
            activateWaiters();
            released.forEach(waiter -> waiter.onCaughtUp().run());
        }
    }

    private Cancellable lookUpEndOffset(Consumer<Long> onResult) {
        return reader.listOffsetByTopicId(
                new TopicIdPartition(openTopicId, partition),
                LogReader.LATEST_TIMESTAMP,
                IsolationLevel.READ_UNCOMMITTED,
                onResult,
                errorListener);
    }

    private void restartStallTimer() {
        stalled = false;
        stallTimer.cancel();
        if (!waiters.isEmpty()) {
            stallTimer = scheduler.schedule(STALL_TIMEOUT, () -> {
                stalled = true;
                List.copyOf(waiters).forEach(waiter -> waiter.onStall().run());
            });
        }
    }
}
