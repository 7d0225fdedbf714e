package io.sitemirror.gateway.api;

import static io.sitemirror.gateway.api.SimulatedSite.ROUTE;
import static io.sitemirror.gateway.api.SimulatedSite.callSession;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testing.KnownBug;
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
    private static final String SEQUENCE_BUG = "gateway-sequence-gap-ends-producer";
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
        sendBatches(6, 7, 5, 6, 7, 5, 6, 7);

        KnownBug.expectFailure(
                SEQUENCE_BUG, "[6, 7]", () -> assertThat(appended).containsExactly(5, 6, 7));
    }

    /** Another gateway has written the other batches to another site. */
    @Test
    void producerContinuesAfterAGap() throws Exception {
        List<Errors> errors = sendBatches(0, 10, 10);

        KnownBug.expectFailure(
                SEQUENCE_BUG,
                "OUT_OF_ORDER_SEQUENCE_NUMBER",
                () -> assertThat(errors).doesNotContain(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER));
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
