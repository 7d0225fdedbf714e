package io.sitemirror.worker.kafka;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The topic IDs and partitions of the last metadata response. An unchanged partition keeps its objects, so that an
 * update leaves the garbage collector little to copy.
 */
final class PartitionTable {
    private static final @Nullable PartitionMetadata[] NO_PARTITIONS = {};

    private Map<String, Uuid> topicIds = Map.of();
    private Map<String, @Nullable PartitionMetadata[]> partitionsByTopic = Map.of();

    Map<String, Uuid> getTopicIds() {
        return topicIds;
    }

    @Nullable
    PartitionMetadata findPartition(TopicPartition partition) {
        return findElement(partitionsByTopic.getOrDefault(partition.topic(), NO_PARTITIONS), partition.partition());
    }

    /**
     * Replaces the contents with {@code topics}, except for partitions whose leader epoch would decrease within one topic ID.
     * Returns whether a partition is new or has a higher leader epoch.
     */
    boolean replaceTopics(Collection<MetadataResponse.TopicMetadata> topics) {
        Map<String, Uuid> newTopicIds = new HashMap<>();
        Map<String, @Nullable PartitionMetadata[]> newPartitionsByTopic = new HashMap<>();
        boolean advanced = false;
        for (MetadataResponse.TopicMetadata topic : topics) {
            if (!topic.topicId().equals(Uuid.ZERO_UUID)) {
                newTopicIds.put(topic.topic(), topic.topicId());
            }
            @Nullable
            PartitionMetadata[] knownPartitions = topic.topicId().equals(topicIds.get(topic.topic()))
                    ? partitionsByTopic.getOrDefault(topic.topic(), NO_PARTITIONS)
                    : NO_PARTITIONS;
            int maxIndex = topic.partitionMetadata().stream()
                    .mapToInt(PartitionMetadata::partition)
                    .max()
                    .orElse(-1);
            @Nullable PartitionMetadata[] partitions = new PartitionMetadata[maxIndex + 1];
            for (PartitionMetadata received : topic.partitionMetadata()) {
                PartitionMetadata known = findElement(knownPartitions, received.partition());
                advanced |= known == null || getEpoch(received) > getEpoch(known);
                partitions[received.partition()] = known == null || supersedes(received, known) ? received : known;
            }
            newPartitionsByTopic.put(topic.topic(), partitions);
        }
        topicIds = Collections.unmodifiableMap(newTopicIds);
        partitionsByTopic = newPartitionsByTopic;
        return advanced;
    }

    private static boolean supersedes(PartitionMetadata received, PartitionMetadata known) {
        if (getEpoch(received) != getEpoch(known)) {
            return getEpoch(received) > getEpoch(known);
        }
        return received.error != known.error
                || !received.leaderId.equals(known.leaderId)
                || !received.replicaIds.equals(known.replicaIds)
                || !received.inSyncReplicaIds.equals(known.inSyncReplicaIds)
                || !received.offlineReplicaIds.equals(known.offlineReplicaIds);
    }

    private static int getEpoch(PartitionMetadata partition) {
        return partition.leaderEpoch.orElse(-1);
    }

    private static @Nullable PartitionMetadata findElement(@Nullable PartitionMetadata[] partitions, int index) {
        return index >= 0 && index < partitions.length ? partitions[index] : null;
    }
}
