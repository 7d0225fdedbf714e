package io.sitemirror.worker.offsetsync;

import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;

/** Identifies a copy partition by its local topic ID, so that a recreated topic has no syncs. */
record CopyId(Uuid topicId, int partition) {
    static CopyId of(TopicIdPartition partition) {
        return new CopyId(partition.topicId(), partition.partition());
    }
}
