package io.sitemirror.worker.kafka.fetch;

import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.FaultBoundary;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;

/** Runs the callbacks of {@code reader} inside {@code boundary}. */
public record GuardedLogReader(LogReader reader, FaultBoundary boundary) implements LogReader {
    @Override
    public LogCursor openCursor(
            TopicIdPartition partition, LogPosition position, IsolationLevel isolation, LogListener listener) {
        GuardedListener guarded = new GuardedListener(listener);
        LogCursor cursor = reader.openCursor(partition, position, isolation, guarded);
        guarded.cursor = cursor;
        return cursor;
    }

    @Override
    public Cancellable listOffset(
            TopicPartition partition,
            long timestampMs,
            IsolationLevel isolation,
            Consumer<Long> onResult,
            Consumer<KafkaException> onError) {
        return reader.listOffset(
                partition, timestampMs, isolation, boundary.guardCallback(onResult), boundary.guardCallback(onError));
    }

    @Override
    public Cancellable listOffsetByTopicId(
            TopicIdPartition partition,
            long timestampMs,
            IsolationLevel isolation,
            Consumer<Long> onResult,
            Consumer<KafkaException> onError) {
        return reader.listOffsetByTopicId(
                partition, timestampMs, isolation, boundary.guardCallback(onResult), boundary.guardCallback(onError));
    }

    @Override
    public Cancellable findProducerStates(
            TopicPartition partition, Consumer<Map<Long, ProducerState>> onResult, Consumer<KafkaException> onError) {
        return reader.findProducerStates(partition, boundary.guardCallback(onResult), boundary.guardCallback(onError));
    }

    @Override
    public Cancellable findProducerStatesByTopicId(
            TopicIdPartition partition, Consumer<Map<Long, ProducerState>> onResult, Consumer<KafkaException> onError) {
        return reader.findProducerStatesByTopicId(
                partition, boundary.guardCallback(onResult), boundary.guardCallback(onError));
    }

    @Override
    public Cancellable findEpochEnd(
            TopicPartition partition,
            int leaderEpoch,
            Consumer<LogPosition> onResult,
            Consumer<KafkaException> onError) {
        return reader.findEpochEnd(
                partition, leaderEpoch, boundary.guardCallback(onResult), boundary.guardCallback(onError));
    }

    private final class GuardedListener implements LogListener {
        private final LogListener listener;
        private Cancellable cursor = () -> {};

        GuardedListener(LogListener listener) {
            this.listener = listener;
        }

        @Override
        public void onChunk(LogChunk chunk) {
            deliverEvent(() -> listener.onChunk(chunk));
        }

        @Override
        public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
            deliverEvent(() -> listener.onRecordsDeleted(firstLostOffset, logStartOffset));
        }

        @Override
        public void onTruncation(long previousOffset, LogPosition divergence) {
            deliverEvent(() -> listener.onTruncation(previousOffset, divergence));
        }

        @Override
        public void onError(KafkaException error) {
            deliverEvent(() -> listener.onError(error));
        }

        private void deliverEvent(Runnable event) {
            boundary.runTask(event);
            if (boundary.hasFailed()) {
                // The exception may have kept the owner from storing the cursor.
                cursor.cancel();
            }
        }
    }

    @Override
    public Cancellable findEpochEndByTopicId(
            TopicIdPartition partition,
            int leaderEpoch,
            Consumer<LogPosition> onResult,
            Consumer<KafkaException> onError) {
        return reader.findEpochEndByTopicId(
                partition, leaderEpoch, boundary.guardCallback(onResult), boundary.guardCallback(onError));
    }
}
