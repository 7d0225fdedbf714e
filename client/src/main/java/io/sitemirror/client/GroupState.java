package io.sitemirror.client;

import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** One group's state at the local site. Each method blocks for a bounded time, and throws a KafkaException on failure. */
interface GroupState extends AutoCloseable {
    Map<TopicPartition, ClampedPosition> readClampedPositions();

    /** Returns the committed offsets of the last read position that a worker has advanced since the consumer's creation. */
    NavigableSet<Long> getReplacedOffsets(TopicPartition partition);

    /** Returns the last value of a position that a worker had deleted at the last read, since the consumer's creation. */
    Optional<ClampedPosition> findDeletedPosition(TopicPartition partition);

    Optional<OffsetAndMetadata> readCommit(TopicPartition partition);

    /** Returns the offset of the first retained record at or after {@code offset}, which must exist. */
    long findRecordOffset(TopicPartition partition, long offset);

    /** Returns the origin headers from {@code startOffset} up to the record at {@code endOffset}, which must exist. */
    List<OriginHeader> readHeaders(TopicPartition partition, long startOffset, long endOffset);

    /** Returns the origin offset below which the group is replaying records on purpose, or 0. */
    long readReplayEnd(TopicPartition partition);

    void writeReplayEnd(TopicPartition partition, long originOffset);

    @Override
    void close();
}
