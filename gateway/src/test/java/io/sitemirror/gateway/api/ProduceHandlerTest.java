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
    private static final long PRODUCER_ID = 1L << 56 | 9;

    private final SimulatedSite site = new SimulatedSite();
    private final List<Integer> appended = site.producerStates.appendedSequences;
    private ClientSession session = openSession(ROUTE);

    /** The simulated broker allocates 9 each time, as a rebuilt cluster does. */
    @Test
    void rebuiltSiteDoesNotRepeatAProducerId() throws Exception {
        long survivorId = initProducerId();
        session = openSession(new Route(ROUTE.name(), 6, "east", ROUTE.slots(), 1, 6));

        assertThat(initProducerId()).isNotEqualTo(survivorId);
    }

    /** Batch 5 is in flight at the former site while the client sends 6 and 7 here. */
    @Test
    void batchDoesNotOvertakeOneThatIsInFlightAtTheFormerSite() throws Exception {
        assertThat(sendBatches(6, 7)).containsOnly(NOT_LEADER_OR_FOLLOWER);
        assertThat(sendBatches(5, 6, 7)).containsOnly(NOT_LEADER_OR_FOLLOWER);

        assertThat(sendBatches(5, 6, 7)).containsOnly(NONE);
        assertThat(appended).containsExactly(5, 6, 7);
    }

    @Test
    void batchDoesNotOvertakeAFirstOneThatTheBrokerHasRejected() throws Exception {
        sendBatches(5, 6);
        site.producerStates.nextError = Errors.NOT_ENOUGH_REPLICAS;
        assertThat(sendBatches(5, 6)).containsExactly(Errors.NOT_ENOUGH_REPLICAS, NOT_LEADER_OR_FOLLOWER);

        assertThat(sendBatches(5, 6)).containsOnly(NONE);
        assertThat(appended).containsExactly(5, 6);
    }

    /** Another gateway has written the other batches to another site. */
    @Test
    void producerContinuesAfterEachGapAndItsRetriesAreStoredOnce() throws Exception {
        sendBatches(0);
        for (int sequence : List.of(10, 20)) {
            assertThat(sendBatches(sequence, sequence)).containsExactly(NOT_LEADER_OR_FOLLOWER, NONE);
        }
        site.restartGateway();
        session = openSession(ROUTE);

        assertThat(sendBatches(20, 20, 21)).containsExactly(NOT_LEADER_OR_FOLLOWER, NONE, NONE);
        assertThat(appended).containsExactly(0, 10, 20, 21);
    }

    @Test
    void gapAfterARejectedBatchIsNotPassed() throws Exception {
        sendBatches(0);
        site.producerStates.nextError = Errors.NOT_ENOUGH_REPLICAS;
        assertThat(sendBatches(1, 2)).doesNotContain(NONE);

        assertThat(sendBatches(1, 2)).containsOnly(NONE);
        assertThat(appended).containsExactly(0, 1, 2);
    }

    @Test
    void laterBatchOfARetriedPipelineDoesNotPassAGap() throws Exception {
        sendBatches(0, 2);
        site.producerStates.nextError = Errors.NOT_ENOUGH_REPLICAS;

        assertThat(sendBatches(1, 2)).doesNotContain(NONE);
        assertThat(appended).containsExactly(0);
    }

    @Test
    void reconnectionCostsNoRetry() throws Exception {
        sendBatches(0);
        session = openSession(ROUTE);

        assertThat(sendBatches(1)).containsExactly(NONE);
    }

    @Test
    void refusalLeavesTheRequestsOtherPartitionsAlone() throws Exception {
        ProduceResponseData response = sendRequest(createBatch(0, 7), createBatch(1, 0));

        assertThat(response.responses().iterator().next().partitionResponses())
                .filteredOn(partition -> partition.errorCode() == NONE.code())
                .extracting(PartitionProduceResponse::index)
                .containsExactly(1);
        assertThat(response.responses().iterator().next().partitionResponses()).hasSize(2);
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
