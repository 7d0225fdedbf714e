package io.sitemirror.worker.migration;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** The blocking reads that an adoption needs from the local cluster. */
interface TargetCluster {
    /** The offsets of one partition. {@code stableOffset} is below {@code endOffset} during a transaction. */
    record LogOffsets(long startOffset, long stableOffset, long endOffset) {
        boolean hasOpenTransaction() {
            return stableOffset < endOffset;
        }

        boolean isEmpty() {
            return startOffset == endOffset;
        }
    }

    /** Returns whether the Kafka Connect group of the flow from {@code originSite} has a member. */
    boolean isMirrorMakerRunning(String originSite);

    /** Reads the committed progress of the flow from {@code originSite}; it is empty if the flow never ran. */
    StoredProgress readProgress(String originSite);

    Map<TopicPartition, LogOffsets> listOffsets(List<TopicPartition> partitions);

    /** Returns whether the first record of any partition lacks the origin header. */
    boolean containsForeignRecords(String topic, int partitionCount);

    /** Returns, for each partition that ends with records copied from {@code originTopicId}, the offset after the last record before them. */
    Map<TopicPartition, Long> findCopiedStartOffsets(List<TopicPartition> partitions, Uuid originTopicId);

    /** Returns, by partition index, a timestamp that none of its records exceeded at the origin, or -1 if it is empty. */
    Map<Integer, Long> findMaxTimestamps(String topic, Set<Integer> partitionIndexes);
}
