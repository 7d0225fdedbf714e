package io.sitemirror.worker.testing;

import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.runtime.Cancellable;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;

/** Forwards every call to {@code delegate}. A subclass overrides the calls that it changes. */
public abstract class ForwardingLogReader implements LogReader {
    private final LogReader delegate;

    protected ForwardingLogReader(LogReader delegate) {
        this.delegate = delegate;
    }

    @Override
    public LogCursor openCursor(
            TopicIdPartition partition, LogPosition position, IsolationLevel isolation, LogListener listener) {
        return delegate.openCursor(partition, position, isolation, listener);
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
    public Cancellable listOffsetByTopicId(
            TopicIdPartition partition,
            long timestampMs,
            IsolationLevel isolation,
            Consumer<Long> onResult,
            Consumer<KafkaException> onError) {
        return delegate.listOffsetByTopicId(partition, timestampMs, isolation, onResult, onError);
    }

    @Override
    public Cancellable findProducerStates(
            TopicPartition partition, Consumer<Map<Long, ProducerState>> onResult, Consumer<KafkaException> onError) {
        return delegate.findProducerStates(partition, onResult, onError);
    }

    @Override
    public Cancellable findProducerStatesByTopicId(
            TopicIdPartition partition, Consumer<Map<Long, ProducerState>> onResult, Consumer<KafkaException> onError) {
        return delegate.findProducerStatesByTopicId(partition, onResult, onError);
    }

    @Override
    public Cancellable findEpochEnd(
            TopicPartition partition,
            int leaderEpoch,
            Consumer<LogPosition> onResult,
            Consumer<KafkaException> onError) {
        return delegate.findEpochEnd(partition, leaderEpoch, onResult, onError);
    }

    @Override
    public Cancellable findEpochEndByTopicId(
            TopicIdPartition partition,
            int leaderEpoch,
            Consumer<LogPosition> onResult,
            Consumer<KafkaException> onError) {
        return delegate.findEpochEndByTopicId(partition, leaderEpoch, onResult, onError);
    }
}
