package io.sitemirror.gateway.api;

import static io.sitemirror.gateway.api.SimulatedSite.COPY_PARTITION;
import static io.sitemirror.gateway.api.SimulatedSite.LOCAL_COPY;
import static io.sitemirror.gateway.api.SimulatedSite.ORIGIN_PARTITION;
import static io.sitemirror.gateway.api.SimulatedSite.callSession;
import static io.sitemirror.gateway.testing.SimulatedLog.toPosition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ClientSessionTest {
    private static final int PLACEHOLDER = 2;

    private final SimulatedSite site = new SimulatedSite();
    private final ClientSession session = site.openSession(ListenerRole.CONSUMERS, SimulatedSite.BROKER_ID);
    private final ClientSession producerSession = site.openSession(ListenerRole.PRODUCERS, SimulatedSite.BROKER_ID);

    @BeforeEach
    void appendRecords() {
        site.copy.appendCopies(0, 100, 10);
        site.origin.appendRecords(10);
    }

    @AfterEach
    void checkBuffers() {
        assertThat(site.responseBuffers).allMatch(buffer -> buffer.refCnt() == 0);
    }

    @Test
    void answersEveryAdvertisedVersionInBothRoles() throws Exception {
        ApiVersionsResponseData versions = callSession(session, new ApiVersionsRequestData(), 3);
        assertThat(versions.apiKeys())
                .filteredOn(api -> !SupportedApis.EXPLAINED_APIS.contains(ApiKeys.forId(api.apiKey())))
                .hasSameSizeAs(SampleRequests.listRequests());
        for (ApiMessage request : SampleRequests.listRequests()) {
            ApiVersion range = versions.apiKeys().find(request.apiKey());
            for (int version = Math.max(range.minVersion(), request.lowestSupportedVersion());
                    version <= range.maxVersion();
                    version++) {
                for (ClientSession candidate : List.of(session, producerSession)) {
                    ApiMessage response = callSession(candidate, request, version);
                    assertThat(response.apiKey()).isEqualTo(request.apiKey());
                }
            }
        }
    }

    @Test
    void metadataNamesNoBrokerAndNoLeaderEpoch() throws Exception {
        MetadataResponseData metadata = callSession(session, new MetadataRequestData().setTopics(null), 12);
        assertThat(metadata.clusterId()).isEqualTo("sitemirror");
        assertThat(metadata.brokers())
                .extracting(node -> node.host() + ":" + node.port())
                .containsExactly("gateway:9001", "gateway:9017");
        assertThat(metadata.topics())
                .singleElement()
                .satisfies(topic -> assertThat(topic.partitions())
                        .allMatch(partition -> partition.leaderEpoch() == -1)
                        .extracting(partition -> partition.leaderId() % 100_000)
                        .containsExactly(16, 16, 0, 0, 0, 0, 0));
    }

    @Test
    void metadataListsEverySlotOfTheLastPartitionOnlyToConsumers() throws Exception {
        MetadataResponseData metadata = callSession(session, SampleRequests.createMetadata("orders"), 12);
        assertThat(metadata.topics().find("orders").partitions())
                .hasSize(SimulatedSite.ROUTE.slots().slotCount());

        metadata = callSession(producerSession, SampleRequests.createMetadata("orders"), 12);
        assertThat(metadata.topics().find("orders").partitions()).hasSize(1);
    }

    @Test
    void fetchNamesTheLogThatItsOffsetWasFoundIn() throws Exception {
        assertThat(fetchPartition(session, COPY_PARTITION, toPosition(104))
                        .records()
                        .sizeInBytes())
                .isPositive();
        FetchTopic local = ((FetchRequestData) site.requests.get(site.requests.size() - 1))
                .topics()
                .get(0);
        assertThat(local.topicId()).isEqualTo(new Uuid(5, 5));
        assertThat(local.partitions())
                .singleElement()
                .returns(4L, FetchPartition::fetchOffset)
                .returns(0, FetchPartition::currentLeaderEpoch);
    }

    @ParameterizedTest
    @EnumSource(names = {"FENCED_LEADER_EPOCH", "UNKNOWN_LEADER_EPOCH", "UNKNOWN_TOPIC_ID", "INCONSISTENT_TOPIC_ID"})
    void changedLogLooksLikeALeaderChange(Errors error) throws Exception {
        site.fetchError = error;
        assertThat(fetchPartition(session, COPY_PARTITION, toPosition(104)).errorCode())
                .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    }

    @Test
    void deletedRecordsAreOutOfRangeAlsoIfTheirOffsetsAreCached() throws Exception {
        fetchPartition(session, COPY_PARTITION, toPosition(100));
        site.copy.deleteRecords(6);
        assertThat(fetchPartition(session, COPY_PARTITION, toPosition(102))
                        .records()
                        .sizeInBytes())
                .isZero();
        assertThat(fetchPartition(session, COPY_PARTITION, toPosition(102)).errorCode())
                .isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
    }

    @Test
    void resetOfAPositionFromElsewhereSkipsNoRetainedRecord() throws Exception {
        site.origin.deleteRecords(6);
        assertThat(fetchPartition(session, ORIGIN_PARTITION, toPosition(5)).errorCode())
                .isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
        assertThat(listLatestOffset(ORIGIN_PARTITION)).isEqualTo(toPosition(6));
        fetchPartition(session, ORIGIN_PARTITION, toPosition(6));
        assertThat(listLatestOffset(ORIGIN_PARTITION)).isEqualTo(toPosition(10));
    }

    @Test
    void positionBeyondAnOriginIsNeitherFetchedNorCommitted() throws Exception {
        assertThat(fetchPartition(session, ORIGIN_PARTITION, toPosition(500))
                        .records()
                        .sizeInBytes())
                .isZero();
        assertThat(commitPosition(ORIGIN_PARTITION, toPosition(500))).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        assertThat(site.requests).allMatch(MetadataRequestData.class::isInstance);
    }

    @Test
    void placeholderIsEmptyAndStartsAtTheBeginning() throws Exception {
        ClientSession bootstrap = site.openSession(ListenerRole.CONSUMERS, SessionContext.ANY_BROKER);
        ListOffsetsResponseData ends = callSession(bootstrap, SampleRequests.createListOffsets(PLACEHOLDER), 7);
        assertThat(ends.topics().get(0).partitions().get(0).offset()).isZero();
        assertThat(fetchPartition(bootstrap, PLACEHOLDER, 0))
                .returns((short) 0, PartitionData::errorCode)
                .returns(0L, PartitionData::highWatermark);
        assertThat(fetchPartition(bootstrap, COPY_PARTITION, toPosition(0)).errorCode())
                .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
        assertThat(commitPosition(PLACEHOLDER, 0)).isEqualTo(Errors.NONE);
        assertThat(fetchCommit(PLACEHOLDER).committedOffset()).isZero();
    }

    @Test
    void deniedOriginFailsItsWholeTopic() throws Exception {
        site.deniedTopics.add("north.orders");
        short denied = Errors.TOPIC_AUTHORIZATION_FAILED.code();
        MetadataResponseData metadata = callSession(session, SampleRequests.createMetadata("orders"), 12);
        assertThat(metadata.topics()).singleElement().returns(denied, MetadataResponseTopic::errorCode);
        assertThat(fetchPartition(session, PLACEHOLDER, 0).errorCode()).isEqualTo(denied);
        assertThat(fetchCommit(PLACEHOLDER).errorCode()).isEqualTo(denied);
        assertThat(commitPosition(COPY_PARTITION, toPosition(100)).code()).isEqualTo(denied);
        assertThat(site.copy.getReadCount()).isZero();
    }

    @Test
    void unauthenticatedClientGetsNoAnswerAndCausesNoLookup() {
        site.authenticated = false;
        assertThatThrownBy(() -> fetchPartition(session, COPY_PARTITION, toPosition(100)))
                .hasMessageContaining("before it completed SASL");
        assertThat(site.copy.getReadCount()).isZero();
    }

    @Test
    void memberOfAnotherSiteIsToldToRejoin() throws Exception {
        ConsumerGroupHeartbeatResponseData response =
                callSession(session, new ConsumerGroupHeartbeatRequestData().setMemberEpoch(4), 1);
        assertThat(response.errorCode()).isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
    }

    @Test
    void producerIdIsAboveTheBrokersAndGetsTheArrivalGeneration() throws Exception {
        InitProducerIdResponseData id =
                callSession(producerSession, new InitProducerIdRequestData().setTransactionalId(null), 4);
        assertThat(id.producerId() >> 56).isPositive();
        assertThat(id.producerId() >> 40 & 0xFFFF).isZero();
        callSession(producerSession, SampleRequests.createProduce("orders", 2L << 56 | 9), 9);
        ProduceRequestData local = (ProduceRequestData) site.requests.get(site.requests.size() - 1);
        RecordBatch batch = ((MemoryRecords) local.topicData()
                        .iterator()
                        .next()
                        .partitionData()
                        .get(0)
                        .records())
                .firstBatch();
        assertThat(batch.isValid()).isTrue();
        assertThat(batch.producerId()).isEqualTo(2L << 56 | 3L << 40 | 9);
    }

    @Test
    void refusalsNameTheirCause() throws Exception {
        ProduceResponseData toCopy = callSession(producerSession, SampleRequests.createProduce("north.orders", 1), 9);
        assertThat(toCopy.toString()).contains("name of a copy");
        ProduceResponseData wrongListener = callSession(session, SampleRequests.createProduce("orders", 1), 9);
        assertThat(wrongListener.toString()).contains("listener for producers");
        FindCoordinatorResponseData transaction =
                callSession(producerSession, new FindCoordinatorRequestData().setKeyType((byte) 1), 3);
        assertThat(transaction.errorMessage()).contains("transactional.id");
        ConsumerGroupHeartbeatResponseData pattern =
                callSession(session, new ConsumerGroupHeartbeatRequestData().setSubscribedTopicRegex("o.*"), 1);
        assertThat(pattern.errorMessage()).contains("broker-side patterns");
        DescribeClusterResponseData administration = callSession(session, new DescribeClusterRequestData(), 0);
        assertThat(administration.errorMessage()).contains("does not support DescribeCluster");
        assertThat(site.requests).allMatch(MetadataRequestData.class::isInstance);
    }

    @Test
    void brokersAndDirectMembersSeeOnlyLocalPartitions() {
        MemberMetadata metadata = site.createMemberMetadata();
        TopicPartition virtualCopy = new TopicPartition("orders", COPY_PARTITION);
        byte[] assignment = SampleRequests.encodeAssignment(virtualCopy, new TopicPartition("orders", PLACEHOLDER));
        byte[] localAssignment = metadata.toLocalAssignment(assignment);
        assertThat(ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(localAssignment))
                        .partitions())
                .containsExactly(LOCAL_COPY);
        assertThat(metadata.toVirtualAssignment(localAssignment)).isEqualTo(assignment);
        assertThat(metadata.toVirtualAssignment(SampleRequests.encodeAssignment(LOCAL_COPY)))
                .isEqualTo(SampleRequests.encodeAssignment(virtualCopy));

        byte[] subscription = SampleRequests.encodeSubscription(List.of("orders"), virtualCopy);
        var local =
                ConsumerProtocol.deserializeSubscription(ByteBuffer.wrap(metadata.toLocalSubscription(subscription)));
        assertThat(local.topics()).containsExactlyInAnyOrder("north.orders", "orders", "harbor.orders");
        assertThat(local.ownedPartitions()).containsExactly(LOCAL_COPY);
        assertThat(metadata.toVirtualSubscription(SampleRequests.encodeSubscription(local.topics(), LOCAL_COPY)))
                .isEqualTo(subscription);
    }

    private static PartitionData fetchPartition(ClientSession client, int partition, long position) throws Exception {
        FetchResponseData response = callSession(client, SampleRequests.createFetch(partition, position), 12);
        return response.responses().get(0).partitions().get(0);
    }

    private long listLatestOffset(int partition) throws Exception {
        ListOffsetsResponseData response = callSession(session, SampleRequests.createListOffsets(partition), 7);
        return response.topics().get(0).partitions().get(0).offset();
    }

    private Errors commitPosition(int partition, long position) throws Exception {
        OffsetCommitResponseData response = callSession(session, SampleRequests.createCommit(partition, position), 2);
        return Errors.forCode(response.topics().get(0).partitions().get(0).errorCode());
    }

    private OffsetFetchResponsePartition fetchCommit(int partition) throws Exception {
        OffsetFetchResponseData response = callSession(session, SampleRequests.createOffsetFetch(partition), 1);
        return response.topics().get(0).partitions().get(0);
    }
}
