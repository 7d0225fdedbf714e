package io.sitemirror.worker.kafka.fetch;

import io.sitemirror.worker.runtime.Cancellable;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads partitions from their leaders. All calls and callbacks are on one scheduler, and no callback runs inside a call.
 *
 * <p>Operations that are started in one task share one request per broker. Each is retried with backoff until it
 * succeeds or is cancelled; error callbacks only inform, and may be called repeatedly.
 */
public interface LogReader {
    /** The leader epoch of a position that no known log entry precedes. It disables truncation detection. */
    int UNKNOWN_EPOCH = -1;

    /** The timestamp that selects the log start offset. */
    long EARLIEST_TIMESTAMP = -2;

    /** The timestamp that selects the high watermark, or the last stable offset for {@code READ_COMMITTED}. */
    long LATEST_TIMESTAMP = -1;

    /**
     * Streams {@code partition} from {@code position}. Cursors are independent, also on one partition.
     *
     * @param partition a zero topic ID selects the incarnation that the cursor sees first
     * @param isolation {@code READ_COMMITTED} stops at the last stable offset and omits aborted batches; both levels
     *     deliver markers
     */
    LogCursor openCursor(
            TopicIdPartition partition, LogPosition position, IsolationLevel isolation, LogListener listener);

    /**
     * Looks up the first offset whose timestamp is at least {@code timestampMs} (ListOffsets).
     *
     * @param onResult receives the offset, which is -1 if no record is that recent
     */
    Cancellable listOffset(
            TopicPartition partition,
            long timestampMs,
            IsolationLevel isolation,
            Consumer<Long> onResult,
            Consumer<KafkaException> onError);

    /** Like {@link #listOffset}, but never returns an offset of another topic that has or had the same name. */
    Cancellable listOffsetByTopicId(
            TopicIdPartition partition,
            long timestampMs,
            IsolationLevel isolation,
            Consumer<Long> onResult,
            Consumer<KafkaException> onError);

    /** Looks up the partition's producer states by producer ID, as of the leader's log end (DescribeProducers). */
    Cancellable findProducerStates(
            TopicPartition partition, Consumer<Map<Long, ProducerState>> onResult, Consumer<KafkaException> onError);

    /** Like {@link #findProducerStates}, but never returns the states of another topic with the same name. */
    Cancellable findProducerStatesByTopicId(
            TopicIdPartition partition, Consumer<Map<Long, ProducerState>> onResult, Consumer<KafkaException> onError);

    /**
     * Looks up where {@code leaderEpoch} ends (OffsetsForLeaderEpoch).
     *
     * @param onResult receives the log's largest epoch up to {@code leaderEpoch} and its end offset, which is the log
     *     end offset for the current epoch; both are -1 if {@code leaderEpoch} is above every epoch of the log
     */
    Cancellable findEpochEnd(
            TopicPartition partition,
            int leaderEpoch,
            Consumer<LogPosition> onResult,
            Consumer<KafkaException> onError);

    /** Like {@link #findEpochEnd}, but never returns an offset of another topic with the same name. */
    Cancellable findEpochEndByTopicId(
            TopicIdPartition partition,
            int leaderEpoch,
            Consumer<LogPosition> onResult,
            Consumer<KafkaException> onError);
}
