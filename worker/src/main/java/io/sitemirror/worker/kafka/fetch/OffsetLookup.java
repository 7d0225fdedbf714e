package io.sitemirror.worker.kafka.fetch;

import io.sitemirror.worker.kafka.PartitionMaps;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/** ListOffsets at one isolation level. */
final class OffsetLookup extends BatchedLookup<Long> {
    private final IsolationLevel isolation;

    OffsetLookup(FetchContext context, int connectionIndex, IsolationLevel isolation) {
        super(context, connectionIndex);
        this.isolation = isolation;
    }

    @Override
    AbstractRequest.Builder<?> createRequest(List<PartitionQuery> queries) {
        Map<TopicPartition, ListOffsetsPartition> partitions = PartitionMaps.createSparseMap();
        for (PartitionQuery query : queries) {
            partitions.put(
                    query.partition(),
                    new ListOffsetsPartition()
                            .setPartitionIndex(query.partition().partition())
                            .setCurrentLeaderEpoch(query.currentLeaderEpoch())
                            .setTimestamp(query.argument()));
        }
        return ListOffsetsRequest.Builder.forConsumer(true, isolation)
                .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(partitions));
    }

    @Override
    Map<TopicPartition, PartitionResult<Long>> parseResponse(AbstractResponse response) {
        Map<TopicPartition, PartitionResult<Long>> results = PartitionMaps.createSparseMap();
        for (var topic : ((ListOffsetsResponse) response).topics()) {
            for (var partition : topic.partitions()) {
                results.put(
                        new TopicPartition(topic.name(), partition.partitionIndex()),
                        new PartitionResult<>(partition.errorCode(), partition.offset()));
            }
        }
        return results;
    }
}
