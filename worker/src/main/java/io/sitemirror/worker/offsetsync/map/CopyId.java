package io.sitemirror.worker.offsetsync.map;

import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;

/** Identifies a copy partition by its local topic ID, so that a recreated topic has no syncs. */
public record CopyId(Uuid topicId, int partition) {
    public static CopyId of(TopicIdPartition partition) {
        return new CopyId(partition.topicId(), partition.partition());
    }
}
