package io.sitemirror.worker.position.session;

import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.PartitionFaultException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ProducerFencedException;

/**
 * The period in which one worker owns a shard. It ends when another owner appears or a log is truncated, but not when
 * a write fails. No guarded callback runs after the end.
 */
public final class ShardSession {
    private final List<LogCursor> cursors = new ArrayList<>();
    private final Map<Object, Cancellable> lookups = new LinkedHashMap<>();
    private final ShardContext context;
    private final ShardId shard;
    private final String controlGroup;
    private final String standbyGroup;
    private final long ownerId;
    private final Consumer<KafkaException> onFailure;
    private boolean closed;

    /** {@code ownerId} differs from that of every other session of the shard. */
    public ShardSession(ShardContext context, ShardId shard, long ownerId, Consumer<KafkaException> onFailure) {
        this.context = context;
        this.shard = shard;
        this.ownerId = ownerId;
        this.onFailure = onFailure;
        controlGroup = shard.findControlGroup();
        standbyGroup = shard.findStandbyGroup();
    }

    public ShardContext getContext() {
        return context;
    }

    public ShardId getShard() {
        return shard;
    }

    public String getControlGroup() {
        return controlGroup;
    }

    public String getStandbyGroup() {
        return standbyGroup;
    }

    public long getOwnerId() {
        return ownerId;
    }

    public long getNanoTime() {
        return context.scheduler().getNanoTime();
    }

    /** Reads {@code partition} uncommitted until the session ends. */
    public LogCursor openCursor(TopicPartition partition, long offset, Consumer<LogChunk> onChunk) {
        LogListener listener = new LogListener() {
            @Override
            public void onChunk(LogChunk chunk) {
                try {
                    onChunk.accept(chunk);
                } catch (RuntimeException fault) {
                    if (closed) {
                        // The exception may have interrupted the scheduling of the next session.
                        throw fault;
                    }
                    fail(PartitionFaultException.logAndWrap(context.scheduler(), partition, fault));
                }
            }

            @Override
            public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
                // The topic is compacted, so the deleted records were obsolete.
            }

            @Override
            public void onTruncation(long previousOffset, LogPosition divergence) {
                fail(new KafkaException(
                        partition + " was truncated from offset " + previousOffset + " to " + divergence.offset()));
            }

            @Override
            public void onError(KafkaException error) {
                fail(new KafkaException("Cannot read " + partition + ": " + error, error));
            }
        };
        LogCursor cursor = context.logs()
                .openCursor(
                        new TopicIdPartition(Uuid.ZERO_UUID, partition),
                        LogPosition.ofOffset(offset),
                        IsolationLevel.READ_UNCOMMITTED,
                        listener);
        cursors.add(cursor);
        return cursor;
    }

    public void findProducerStates(TopicPartition partition, Consumer<Map<Long, ProducerState>> onResult) {
        startLookup(callback -> context.logs().findProducerStates(partition, callback, this::fail), onResult);
    }

    public void findOffsetsEpochEnd(int leaderEpoch, Consumer<LogPosition> onResult) {
        startLookup(
                callback -> context.logs().findEpochEnd(shard.getOffsetsPartition(), leaderEpoch, callback, this::fail),
                onResult);
    }

    public <T> Consumer<T> guardCallback(Consumer<T> callback) {
        return result -> guardTask(() -> callback.accept(result)).run();
    }

    public Runnable guardTask(Runnable task) {
        return () -> {
            if (!closed) {
                task.run();
            }
        };
    }

    public Cancellable scheduleTask(Duration delay, Runnable task) {
        return context.scheduler().schedule(delay, guardTask(task));
    }

    public boolean isClosed() {
        return closed;
    }

    /** Ends the session, because another owner wrote {@code offset} of {@code partition}. */
    public void failAsFenced(TopicPartition partition, long offset) {
        fail(new ProducerFencedException("Another owner wrote offset " + offset + " of " + partition));
    }

    public void fail(KafkaException failure) {
        if (!closed) {
            close();
            onFailure.accept(failure);
        }
    }

    public void close() {
        closed = true;
        cursors.forEach(Cancellable::cancel);
        lookups.values().forEach(Cancellable::cancel);
    }

    private <T> void startLookup(Function<Consumer<T>, Cancellable> lookup, Consumer<T> onResult) {
        Object key = new Object();
        lookups.put(key, lookup.apply(guardCallback(result -> {
            lookups.remove(key);
            onResult.accept(result);
        })));
    }
}
