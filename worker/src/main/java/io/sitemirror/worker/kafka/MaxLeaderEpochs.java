package io.sitemirror.worker.kafka;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;

/** The highest leader epochs in any metadata response. Kafka's cache hides lower ones, or forgets all when it bootstraps again. */
final class MaxLeaderEpochs {
    private record Topic(Uuid id, int[] epochs) {}

    private final Map<String, Topic> topics = new HashMap<>();

    /** Records {@code topic}, and passes one partition that has a lower epoch than before, with that maximum, to {@code onDecrease}. */
    void recordTopic(MetadataResponseTopic topic, ObjIntConsumer<TopicIdPartition> onDecrease) {
        if (topic.partitions().isEmpty()) {
            return;
        }
        Topic known = topics.get(topic.name());
        int[] epochs = known != null && known.id().equals(topic.topicId()) ? known.epochs() : new int[0];
        if (epochs.length < topic.partitions().size()) {
            epochs = Arrays.copyOf(epochs, topic.partitions().size());
            topics.put(topic.name(), new Topic(topic.topicId(), epochs));
        }
        int decreasedIndex = -1;
        for (MetadataResponsePartition partition : topic.partitions()) {
            int index = partition.partitionIndex();
            if (index < epochs.length && partition.leaderEpoch() >= 0) {
                decreasedIndex = partition.leaderEpoch() < epochs[index] ? index : decreasedIndex;
                epochs[index] = Math.max(epochs[index], partition.leaderEpoch());
            }
        }
        if (decreasedIndex >= 0) {
            onDecrease.accept(
                    new TopicIdPartition(topic.topicId(), decreasedIndex, topic.name()), epochs[decreasedIndex]);
        }
    }

    void removeTopic(String name) {
        topics.remove(name);
    }
}
