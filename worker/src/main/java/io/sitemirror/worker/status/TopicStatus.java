package io.sitemirror.worker.status;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The state of a copy, or of some of its partitions.
 *
 * @param backlogRecords null if it is unknown
 * @param lagMs that of the slowest partition, or {@link SiteStatus.Flow#UNKNOWN_LAG_MS}
 */
public record TopicStatus(
        String topic,
        String origin,
        int partitionCount,
        int blockedPartitionCount,
        @Nullable Long backlogRecords,
        long lagMs) {
    /** Orders blocked copies first, then by the lag in whole seconds, and then by the backlog. */
    public static final Comparator<TopicStatus> WORST_FIRST = Comparator.<TopicStatus, Boolean>comparing(
                    topic -> topic.blockedPartitionCount == 0)
            .thenComparingLong(topic -> -topic.lagMs / 1_000)
            .thenComparing(TopicStatus::backlogRecords, Comparator.nullsFirst(Comparator.reverseOrder()))
            .thenComparing(TopicStatus::topic);

    /** Returns whether the copy is blocked, or not known to be within the tolerated lag. */
    public boolean needsAttention() {
        return blockedPartitionCount > 0 || lagMs > SiteStatus.MAX_LAG_MS;
    }

    public TopicStatus addPartitions(TopicStatus other) {
        return new TopicStatus(
                topic,
                origin,
                partitionCount + other.partitionCount,
                blockedPartitionCount + other.blockedPartitionCount,
                backlogRecords == null || other.backlogRecords == null
                        ? null
                        : Long.valueOf(backlogRecords + other.backlogRecords),
                Math.max(lagMs, other.lagMs));
    }
}
