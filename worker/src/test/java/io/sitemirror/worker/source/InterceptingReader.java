package io.sitemirror.worker.source;

import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.runtime.Cancellable;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;

/** Passes every chunk through {@code interceptor}. */
record InterceptingReader(LogReader delegate, UnaryOperator<LogChunk> interceptor) implements LogReader {
    @Override
    public LogCursor openCursor(
            TopicIdPartition partition, LogPosition position, IsolationLevel isolation, LogListener listener) {
        return delegate.openCursor(partition, position, isolation, new LogListener() {
            @Override
            public void onChunk(LogChunk chunk) {
                listener.onChunk(interceptor.apply(chunk));
            }

            @Override
            public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
                listener.onRecordsDeleted(firstLostOffset, logStartOffset);
            }

            @Override
            public void onTruncation(long previousOffset, LogPosition divergence) {
                listener.onTruncation(previousOffset, divergence);
            }

            @Override
            public void onError(KafkaException error) {
                listener.onError(error);
            }
        });
    }

    @Override
    public Cancellable listOffset(
            TopicPartition partition,
            long timestampMs,
            IsolationLevel isolation,
            Consumer<Long> onResult,
            Consumer<KafkaException> onError) {
        return delegate.listOffset(partition, timestampMs, isolation, onResult, onError);
    }

    @Override
    public Cancellable findProducerEpochs(
            TopicPartition partition, Consumer<Map<Long, Integer>> onResult, Consumer<KafkaException> onError) {
        return delegate.findProducerEpochs(partition, onResult, onError);
    }

    @Override
    public Cancellable findEpochEnd(
            TopicPartition partition,
            int leaderEpoch,
            Consumer<LogPosition> onResult,
            Consumer<KafkaException> onError) {
        return delegate.findEpochEnd(partition, leaderEpoch, onResult, onError);
    }
}
