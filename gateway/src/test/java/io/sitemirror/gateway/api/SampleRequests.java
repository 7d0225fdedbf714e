package io.sitemirror.gateway.api;

import static io.sitemirror.gateway.testing.SimulatedLog.toPosition;

import io.sitemirror.gateway.numbering.Namespace;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.utils.Utils;

/** Valid requests about the topic {@code orders}, which every version of their APIs can encode. */
final class SampleRequests {
    private SampleRequests() {}

    static FetchRequestData createFetch(int partition, long position) {
        return new FetchRequestData()
                .setTopics(List.of(new FetchTopic()
                        .setTopic("orders")
                        .setPartitions(List.of(
                                new FetchPartition().setPartition(partition).setFetchOffset(position)))));
    }

    static OffsetCommitRequestData createCommit(int partition, long position) {
        return new OffsetCommitRequestData()
                .setGroupId("billing")
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName("orders")
                        .setPartitions(List.of(new OffsetCommitRequestPartition()
                                .setPartitionIndex(partition)
                                .setCommittedOffset(position)))));
    }

    static OffsetFetchRequestData createOffsetFetch(int partition) {
        return new OffsetFetchRequestData()
                .setGroupId("billing")
                .setTopics(List.of(
                        new OffsetFetchRequestTopic().setName("orders").setPartitionIndexes(List.of(partition))));
    }

    static ListOffsetsRequestData createListOffsets(int partition) {
        return new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsTopic()
                        .setName("orders")
                        .setPartitions(List.of(new ListOffsetsPartition()
                                .setPartitionIndex(partition)
                                .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP)))));
    }

    static MetadataRequestData createMetadata(String topic) {
        return new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(topic)));
    }

    static ProduceRequestData createProduce(String topic, long producerId) {
        ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
        MemoryRecords records = MemoryRecords.withIdempotentRecords(
                Compression.NONE, producerId, (short) 0, 0, new SimpleRecord(new byte[5]));
        request.topicData()
                .add(new TopicProduceData()
                        .setName(topic)
                        .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
        return request;
    }

    static byte[] encodeAssignment(TopicPartition... partitions) {
        return Utils.toArray(
                ConsumerProtocol.serializeAssignment(new ConsumerPartitionAssignor.Assignment(List.of(partitions))));
    }

    static byte[] encodeSubscription(List<String> topics, TopicPartition... ownedPartitions) {
        return Utils.toArray(ConsumerProtocol.serializeSubscription(
                new ConsumerPartitionAssignor.Subscription(topics, null, List.of(ownedPartitions))));
    }

    /** Returns one request of each API that the gateway serves. */
    static List<ApiMessage> listRequests() {
        JoinGroupRequestData join = new JoinGroupRequestData().setProtocolType(ConsumerProtocol.PROTOCOL_TYPE);
        join.protocols()
                .add(new JoinGroupRequestProtocol()
                        .setName("range")
                        .setMetadata(encodeSubscription(List.of("orders"))));
        return List.of(
                createProduce("orders", 1),
                createFetch(0, toPosition(102)),
                createListOffsets(0),
                createMetadata("orders"),
                createCommit(0, toPosition(102)),
                createOffsetFetch(0),
                new FindCoordinatorRequestData().setKey("billing"),
                join,
                new HeartbeatRequestData(),
                new LeaveGroupRequestData(),
                new SyncGroupRequestData()
                        .setAssignments(List.of(new SyncGroupRequestAssignment()
                                .setAssignment(encodeAssignment(new TopicPartition("orders", 1))))),
                new SaslHandshakeRequestData(),
                new ApiVersionsRequestData(),
                new InitProducerIdRequestData().setTransactionalId(null),
                new SaslAuthenticateRequestData(),
                new ConsumerGroupHeartbeatRequestData()
                        .setSubscribedTopicNames(List.of("orders"))
                        .setTopicPartitions(List.of(new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                                .setTopicId(Namespace.computeTopicId("orders"))
                                .setPartitions(List.of(0, 1)))));
    }
}
