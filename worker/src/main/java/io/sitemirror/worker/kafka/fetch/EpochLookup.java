package io.sitemirror.worker.kafka.fetch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;

/** OffsetsForLeaderEpoch. */
final class EpochLookup extends BatchedLookup<LogPosition> {
    EpochLookup(FetchContext context, int connectionIndex) {
        super(context, connectionIndex);
    }

    @Override
    AbstractRequest.Builder<?> createRequest(List<PartitionQuery> queries) {
        OffsetForLeaderTopicCollection topics = new OffsetForLeaderTopicCollection();
        for (PartitionQuery query : queries) {
            OffsetForLeaderTopic topic = topics.find(query.partition().topic());
            if (topic == null) {
                topic = new OffsetForLeaderTopic().setTopic(query.partition().topic());
                topics.add(topic);
            }
            topic.partitions()
                    .add(new OffsetForLeaderPartition()
                            .setPartition(query.partition().partition())
                            .setCurrentLeaderEpoch(query.currentLeaderEpoch())
                            .setLeaderEpoch((int) query.argument()));
        }
        return OffsetsForLeaderEpochRequest.Builder.forConsumer(topics);
    }

    @Override
    Map<TopicPartition, PartitionResult<LogPosition>> parseResponse(AbstractResponse response) {
        Map<TopicPartition, PartitionResult<LogPosition>> results = new HashMap<>();
        for (var topic : ((OffsetsForLeaderEpochResponse) response).data().topics()) {
            for (var end : topic.partitions()) {
                results.put(
                        new TopicPartition(topic.topic(), end.partition()),
                        new PartitionResult<>(end.errorCode(), new LogPosition(end.leaderEpoch(), end.endOffset())));
            }
        }
        return results;
    }
}
