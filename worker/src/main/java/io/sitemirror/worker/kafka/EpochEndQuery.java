package io.sitemirror.worker.kafka;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;

/** Builds one OffsetsForLeaderEpoch request. */
public final class EpochEndQuery {
    private final OffsetForLeaderTopicCollection topics = new OffsetForLeaderTopicCollection();

    /** Asks where {@code leaderEpoch} ends. The broker returns an error unless it leads in {@code currentLeaderEpoch}. */
    public void addPartition(TopicPartition partition, int currentLeaderEpoch, int leaderEpoch) {
        OffsetForLeaderTopic topic = topics.find(partition.topic());
        if (topic == null) {
            topic = new OffsetForLeaderTopic().setTopic(partition.topic());
            topics.add(topic);
        }
        topic.partitions()
                .add(new OffsetForLeaderPartition()
                        .setPartition(partition.partition())
                        .setCurrentLeaderEpoch(currentLeaderEpoch)
                        .setLeaderEpoch(leaderEpoch));
    }

    public OffsetsForLeaderEpochRequest.Builder toRequest() {
        return OffsetsForLeaderEpochRequest.Builder.forConsumer(topics);
    }

    public static Map<TopicPartition, EpochEndOffset> parseResponse(OffsetsForLeaderEpochResponse response) {
        Map<TopicPartition, EpochEndOffset> results = new HashMap<>();
        for (var topic : response.data().topics()) {
            topic.partitions().forEach(end -> results.put(new TopicPartition(topic.topic(), end.partition()), end));
        }
        return results;
    }
}
