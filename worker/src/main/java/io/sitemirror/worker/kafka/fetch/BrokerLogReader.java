package io.sitemirror.worker.kafka.fetch;

import io.sitemirror.worker.kafka.ConnectionRange;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.runtime.Cancellable;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Reads logs through an event loop's lookup and fetch connections. An event loop has at most one reader.
 *
 * <p>The reader adds topics to the loop's metadata and never removes them, because the loop's owner may share them.
 */
public final class BrokerLogReader implements LogReader {

    private final FetchContext context;
    private final OffsetLookup offsetLookup;
    private final OffsetLookup committedOffsetLookup;
    private final EpochLookup epochLookup;
    private final ProducerLookup producerLookup;

    /**
     * Creates a reader; any thread may do so.
     *
     * @param fetchInterval the minimum time between two fetches for cursors at the end of their logs
     */
    public BrokerLogReader(KafkaEventLoop eventLoop, Duration fetchInterval) {
        context = new FetchContext(eventLoop, fetchInterval);
        offsetLookup = new OffsetLookup(context, ConnectionRange.LOOKUP_INDEX, IsolationLevel.READ_UNCOMMITTED);
        committedOffsetLookup = new OffsetLookup(context, ConnectionRange.LOOKUP_INDEX, IsolationLevel.READ_COMMITTED);
        producerLookup = new ProducerLookup(context, ConnectionRange.LOOKUP_INDEX);
        epochLookup = new EpochLookup(context, ConnectionRange.LOOKUP_INDEX);
    }

    /** Lets the cursors at the end of their logs fetch less often from a broker whose requests queue. Call it before any other method. */
    public BrokerLogReader backOffFromSlowBrokers() {
        context.enableBackoff();
        return this;
    }

    @Override
    public LogCursor openCursor(
            TopicIdPartition partition, LogPosition position, IsolationLevel isolation, LogListener listener) {
        BrokerCursor cursor = new BrokerCursor(context, this, partition, position, isolation, listener);
        context.getScheduler().execute(cursor::requestFetch);
        return cursor;
    }

    @Override
    public Cancellable listOffset(
            TopicPartition partition,
            long timestampMs,
            IsolationLevel isolation,
            Consumer<Long> onResult,
            Consumer<KafkaException> onError) {
        return listOffsetByTopicId(
                new TopicIdPartition(Uuid.ZERO_UUID, partition), timestampMs, isolation, onResult, onError);
    }

    @Override
    public Cancellable listOffsetByTopicId(
            TopicIdPartition partition,
            long timestampMs,
            IsolationLevel isolation,
            Consumer<Long> onResult,
            Consumer<KafkaException> onError) {
        OffsetLookup lookup = isolation == IsolationLevel.READ_COMMITTED ? committedOffsetLookup : offsetLookup;
        return lookup.submitQuery(partition, timestampMs, onResult, onError);
    }

    @Override
    public Cancellable findProducerStates(
            TopicPartition partition, Consumer<Map<Long, ProducerState>> onResult, Consumer<KafkaException> onError) {
        return producerLookup.submitQuery(partition, 0, onResult, onError);
    }

    @Override
    public Cancellable findProducerStatesByTopicId(
            TopicIdPartition partition, Consumer<Map<Long, ProducerState>> onResult, Consumer<KafkaException> onError) {
        return producerLookup.submitQuery(partition, 0, onResult, onError);
    }

    @Override
    public Cancellable findEpochEnd(
            TopicPartition partition,
            int leaderEpoch,
            Consumer<LogPosition> onResult,
            Consumer<KafkaException> onError) {
        return epochLookup.submitQuery(partition, leaderEpoch, onResult, onError);
    }

    @Override
    public Cancellable findEpochEndByTopicId(
            TopicIdPartition partition,
            int leaderEpoch,
            Consumer<LogPosition> onResult,
            Consumer<KafkaException> onError) {
        return epochLookup.submitQuery(partition, leaderEpoch, onResult, onError);
    }
}
