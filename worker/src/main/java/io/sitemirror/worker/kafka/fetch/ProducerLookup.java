package io.sitemirror.worker.kafka.fetch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData.TopicRequest;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeProducersResponse;

/** DescribeProducers. */
final class ProducerLookup extends BatchedLookup<Map<Long, ProducerState>> {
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
    Map<TopicPartition, PartitionResult<Map<Long, ProducerState>>> parseResponse(AbstractResponse response) {
        Map<TopicPartition, PartitionResult<Map<Long, ProducerState>>> results = new HashMap<>();
        for (var topic : ((DescribeProducersResponse) response).data().topics()) {
            for (var partition : topic.partitions()) {
                Map<Long, ProducerState> states = new HashMap<>();
                partition
                        .activeProducers()
                        .forEach(producer -> states.put(
                                producer.producerId(),
                                new ProducerState(
                                        (short) producer.producerEpoch(),
                                        DefaultRecordBatch.incrementSequence(producer.lastSequence(), 1),
                                        producer.currentTxnStartOffset() >= 0,
                                        producer.coordinatorEpoch() >= 0,
                                        producer.lastTimestamp())));
                results.put(
                        new TopicPartition(topic.name(), partition.partitionIndex()),
                        new PartitionResult<>(partition.errorCode(), states));
            }
        }
        return results;
    }
}
