package io.sitemirror.gateway.api;

import static io.sitemirror.gateway.api.SimulatedSite.COPY_PARTITION;
import static io.sitemirror.gateway.api.SimulatedSite.ORIGIN_PARTITION;
import static io.sitemirror.gateway.testing.SimulatedLog.toPosition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.gateway.numbering.VirtualOffsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FetchHandlerTest {
    private final SimulatedSite site = new SimulatedSite();
    private final ClientSession session = site.openSession(ListenerRole.CONSUMERS, SimulatedSite.BROKER_ID);
    private final FetchPartition copy =
            new FetchPartition().setPartition(COPY_PARTITION).setFetchOffset(toPosition(100));
    private final FetchPartition origin =
            new FetchPartition().setPartition(ORIGIN_PARTITION).setFetchOffset(toPosition(0));

    @BeforeEach
    void appendRecords() {
        site.copy.appendCopies(0, 100, 1);
        site.origin.appendRecords(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void partitionsGetTheirOwnRecordsInAnyOrderOfTheBroker(boolean reversed) throws Exception {
        site.reversesFetchResponses = reversed;
        assertThat(fetchOffsets(copy, origin)).containsExactly(List.of(toPosition(100)), List.of(toPosition(0)));
    }

    @Test
    void partitionThatARequestNamesTwiceIsReadOnce() throws Exception {
        assertThat(fetchOffsets(copy, origin, copy))
                .containsExactly(List.of(toPosition(100)), List.of(toPosition(0)), List.of());
        assertThat(((FetchRequestData) site.requests.get(site.requests.size() - 1)).topics())
                .hasSize(2);
    }

    /** The origin is restored from a memory snapshot, and continues its leader epoch. */
    @Test
    void positionThatWasBeyondItsOriginIsResetToTheLogStartOnceTheOriginHasPassedIt() throws Exception {
        fetchOffsets(origin);
        origin.setFetchOffset(toPosition(5));
        assertThat(fetchOffsets(origin)).containsExactly(List.of());

        site.origin.appendRecords(10);
        await().pollInSameThread().until(() -> {
            FetchResponseData.PartitionData result = fetchPartitions(origin).get(0);
            assertThat(result.records().sizeInBytes()).isZero();
            return result.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code();
        });
        assertThat(listLatestOffset()).isEqualTo(VirtualOffsets.BEGINNING);
    }

    /** The position is from a lost tail. The deletion removes no unread record, only the one that located the position. */
    @Test
    void resetAfterSuccessfulFetchesSkipsNoRetainedRecord() throws Exception {
        site.origin.electLeader();
        site.refreshMetadata();
        assertThat(fetchOffsets(origin.setFetchOffset(toPosition(50)))).containsExactly(List.of());

        site.origin.deleteRecords(1);
        site.origin.appendRecords(10);
        site.origin.electLeader();
        site.refreshMetadata();
        await().pollInSameThread()
                .until(() -> fetchPartitions(origin).get(0).errorCode() == Errors.OFFSET_OUT_OF_RANGE.code());
        assertThat(listLatestOffset()).isEqualTo(VirtualOffsets.encodeOffset(0, 1, 1));
    }

    private long listLatestOffset() throws Exception {
        ListOffsetsRequestData request = SampleRequests.createListOffsets(ORIGIN_PARTITION);
        request.topics().get(0).partitions().get(0).setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
        ListOffsetsResponseData response = SimulatedSite.callSession(session, request, 7);
        return response.topics().get(0).partitions().get(0).offset();
    }

    private List<FetchResponseData.PartitionData> fetchPartitions(FetchPartition... partitions) throws Exception {
        FetchTopic topic = new FetchTopic().setTopic("orders").setPartitions(List.of(partitions));
        FetchResponseData response =
                SimulatedSite.callSession(session, new FetchRequestData().setTopics(List.of(topic)), 12);
        return response.responses().get(0).partitions();
    }

    private List<List<Long>> fetchOffsets(FetchPartition... partitions) throws Exception {
        return fetchPartitions(partitions).stream()
                .map(partition -> {
                    List<Long> offsets = new ArrayList<>();
                    ((MemoryRecords) partition.records()).records().forEach(record -> offsets.add(record.offset()));
                    return offsets;
                })
                .toList();
    }
}
