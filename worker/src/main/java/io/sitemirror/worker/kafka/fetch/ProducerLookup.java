package io.sitemirror.worker.kafka.fetch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData.TopicRequest;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeProducersResponse;

/** DescribeProducers. */
final class ProducerLookup extends BatchedLookup<Map<Long, Integer>> {
    ProducerLookup(FetchContext context, int connectionIndex) {
        super(context, connectionIndex);
    }

    @Override
    AbstractRequest.Builder<?> createRequest(List<PartitionQuery> queries) {
        DescribeProducersRequest.Builder request =
                new DescribeProducersRequest.Builder(new DescribeProducersRequestData());
        Map<String, TopicRequest> topics = new HashMap<>();
        for (PartitionQuery query : queries) {
            topics.computeIfAbsent(query.partition().topic(), request::addTopic)
                    .partitionIndexes()
                    .add(query.partition().partition());
        }
        return request;
    }

    @Override
    Map<TopicPartition, PartitionResult<Map<Long, Integer>>> parseResponse(AbstractResponse response) {
        Map<TopicPartition, PartitionResult<Map<Long, Integer>>> results = new HashMap<>();
        for (var topic : ((DescribeProducersResponse) response).data().topics()) {
            for (var partition : topic.partitions()) {
                Map<Long, Integer> epochs = new HashMap<>();
                partition
                        .activeProducers()
                        .forEach(producer -> epochs.put(producer.producerId(), producer.producerEpoch()));
                results.put(
                        new TopicPartition(topic.name(), partition.partitionIndex()),
                        new PartitionResult<>(partition.errorCode(), epochs));
            }
        }
        return results;
    }
}
