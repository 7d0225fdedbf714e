package io.sitemirror.gateway.api;

import static io.sitemirror.gateway.api.SimulatedSite.ROUTE;
import static io.sitemirror.gateway.api.SimulatedSite.callSession;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.NOT_LEADER_OR_FOLLOWER;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.route.Route;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class ProduceHandlerTest {
    private static final String JAVA = "apache-kafka-java";
    private static final String LIBRDKAFKA = "confluent-kafka-python";
    private static final long PRODUCER_ID = 1L << 56 | 9;

    private final SimulatedSite site = new SimulatedSite();
    private final List<Integer> appended = site.producerStates.appendedSequences;
    private ClientSession session = openSession(ROUTE);

    /** The simulated broker allocates 9 each time, as a rebuilt cluster does. */
    @Test
    void rebuiltSiteDoesNotRepeatAProducerId() throws Exception {
        long survivorId = initProducerId();
        session = openSession(ROUTE);

        assertThat(initProducerId()).isNotEqualTo(survivorId);
    }

    /** After a partial error, KafkaJS sends other records under the accepted sequence numbers. */
    @Test
    void movedProducersFirstRequestIsAcceptedWhole() throws Exception {
        ProduceResponseData response = sendRequest(createBatch(0, 7), createBatch(1, 0));

        assertThat(response.responses().iterator().next().partitionResponses())
                .extracting(PartitionProduceResponse::errorCode)
                .containsExactly(NONE.code(), NONE.code());
    }

    /** Batch 5 is in flight at the former site while the client sends 6 and 7 here. */
    @Test
    void batchDoesNotOvertakeOneThatIsInFlightAtTheFormerSite() throws Exception {
        connect(JAVA);
        assertThat(sendBatches(6, 7)).containsOnly(NOT_LEADER_OR_FOLLOWER);
        assertThat(sendBatches(5, 6, 7)).containsOnly(NOT_LEADER_OR_FOLLOWER);

        assertThat(sendBatches(5, 6, 7)).containsOnly(NONE);
        assertThat(appended).containsExactly(5, 6, 7);
    }

    @Test
    void batchDoesNotOvertakeAFirstOneThatTheBrokerHasRejected() throws Exception {
        connect(JAVA);
        sendBatches(5, 6);
        site.producerStates.nextError = Errors.NOT_ENOUGH_REPLICAS;
        assertThat(sendBatches(5, 6)).containsExactly(Errors.NOT_ENOUGH_REPLICAS, NOT_LEADER_OR_FOLLOWER);

        assertThat(sendBatches(5, 6)).containsOnly(NONE);
        assertThat(appended).containsExactly(5, 6);
    }

    /** Another gateway has written the other batches to another site. */
    @Test
    void producerContinuesAfterEachGapAndItsRetriesAreStoredOnce() throws Exception {
        connect(LIBRDKAFKA);
        sendBatches(0);
        for (int sequence : List.of(10, 20)) {
            assertThat(sendBatches(sequence, sequence)).containsExactly(NOT_LEADER_OR_FOLLOWER, NONE);
        }
        site.producers = site.createProducers();
        connect(LIBRDKAFKA);

        assertThat(sendBatches(20, 20, 21)).containsExactly(NOT_LEADER_OR_FOLLOWER, NONE, NONE);
        assertThat(appended).containsExactly(0, 10, 20, 21);
    }

    @Test
    void gapAfterARejectedBatchIsNotPassed() throws Exception {
        connect(LIBRDKAFKA);
        sendBatches(0);
        site.producerStates.nextError = Errors.NOT_ENOUGH_REPLICAS;
        assertThat(sendBatches(1, 2)).doesNotContain(NONE);

        assertThat(sendBatches(1, 2)).containsOnly(NONE);
        assertThat(appended).containsExactly(0, 1, 2);
    }

    @Test
    void laterBatchOfARetriedPipelineDoesNotPassAGap() throws Exception {
        connect(LIBRDKAFKA);
        sendBatches(0, 2);
        site.producerStates.nextError = Errors.NOT_ENOUGH_REPLICAS;

        assertThat(sendBatches(1, 2)).doesNotContain(NONE);
        assertThat(appended).containsExactly(0);
    }

    @Test
    void reconnectionCostsNoRetry() throws Exception {
        connect(LIBRDKAFKA);
        sendBatches(0);
        connect(LIBRDKAFKA);

        assertThat(sendBatches(1)).containsExactly(NONE);
    }

    @Test
    void refusalLeavesTheRequestsOtherPartitionsAlone() throws Exception {
        connect(JAVA);
        ProduceResponseData response = sendRequest(createBatch(0, 7), createBatch(1, 0));

        assertThat(response.responses().iterator().next().partitionResponses())
                .filteredOn(partition -> partition.errorCode() == NONE.code())
                .extracting(PartitionProduceResponse::index)
                .containsExactly(1);
        assertThat(response.responses().iterator().next().partitionResponses()).hasSize(2);
    }

    /** A paused gateway reads a retry after its client has continued through another one. */
    @Test
    void delayedRetryIsNotStoredAgain() throws Exception {
        connect(LIBRDKAFKA);
        sendBatches(5);
        ClientSession paused = session;
        connect(LIBRDKAFKA);
        sendBatches(5, 5, 6, 7, 8, 9, 10);
        session = paused;

        assertThat(sendBatches(5)).containsExactly(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(appended).containsExactly(5, 6, 7, 8, 9, 10);
    }

    @Test
    void javaProducerLearnsOfAGap() throws Exception {
        connect(JAVA);

        assertThat(sendBatches(0, 10, 10))
                .containsExactly(NONE, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    private void connect(String softwareName) throws Exception {
        session = openSession(ROUTE);
        callSession(session, new ApiVersionsRequestData().setClientSoftwareName(softwareName), 3);
    }

    private ClientSession openSession(Route route) {
        return site.openSession(ListenerRole.PRODUCERS, SimulatedSite.BROKER_ID, route);
    }

    private long initProducerId() throws Exception {
        InitProducerIdResponseData response =
                callSession(session, new InitProducerIdRequestData().setTransactionalId(null), 4);
        return response.producerId();
    }

    private List<Errors> sendBatches(int... sequences) throws Exception {
        List<Errors> errors = new ArrayList<>();
        for (int sequence : sequences) {
            errors.add(Errors.forCode(sendRequest(createBatch(0, sequence))
                    .responses()
                    .iterator()
                    .next()
                    .partitionResponses()
                    .get(0)
                    .errorCode()));
        }
        return errors;
    }

    private ProduceResponseData sendRequest(PartitionProduceData... partitions) throws Exception {
        ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData().setName("orders").setPartitionData(List.of(partitions)));
        return callSession(session, request, 9);
    }

    private static PartitionProduceData createBatch(int partition, int sequence) {
        return new PartitionProduceData()
                .setIndex(partition)
                .setRecords(MemoryRecords.withIdempotentRecords(
                        Compression.NONE, PRODUCER_ID, (short) 0, sequence, new SimpleRecord(new byte[5])));
    }
}
