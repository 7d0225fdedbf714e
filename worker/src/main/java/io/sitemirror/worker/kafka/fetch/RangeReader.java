package io.sitemirror.worker.kafka.fetch;

import java.util.Collection;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** Blocking reads of offset ranges. A failure is a {@link org.apache.kafka.common.KafkaException}. */
public interface RangeReader extends AutoCloseable {
    /** The offsets from {@code firstOffset} up to, but excluding, {@code endOffset}. */
    record OffsetRange(long firstOffset, long endOffset) {}

    /** Receives records on the calling thread. */
    @FunctionalInterface
    interface RecordHandler {
        /** Returns whether to read further records of {@code partition}. */
        boolean handleRecord(TopicPartition partition, LogRecord record);

        /** Returns whether to decode the records of {@code batch}. */
        default boolean acceptsBatch(TopicPartition partition, LogBatch batch) {
            return true;
        }

        /** Reports that compaction has removed offsets before the next record. Aborted batches can hide that. */
        default void handleCompactedOffsets(TopicPartition partition) {}
    }

    /** Returns each partition's range from its log start to its last readable offset. */
    Map<TopicPartition, OffsetRange> getLogRanges(Collection<TopicPartition> partitions);

    /** Returns a lower bound of each partition's first offset from {@code timestampMs} on: -1 if it has none, absent if unknown. */
    default Map<TopicPartition, Long> listOffsets(Collection<TopicPartition> partitions, long timestampMs) {
        return Map.of();
    }

    /** Passes the records of {@code ranges} to {@code handler}, in offset order per partition. */
    void readRanges(Map<TopicPartition, OffsetRange> ranges, RecordHandler handler);

    @Override
    void close();
}
