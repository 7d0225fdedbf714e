package io.sitemirror.gateway.api;

import static io.sitemirror.gateway.api.SimulatedSite.ORIGIN_PARTITION;
import static io.sitemirror.gateway.api.SimulatedSite.callSession;
import static io.sitemirror.gateway.testing.SimulatedLog.toPosition;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends the requests of a Java consumer whose position is deleted. */
class TruncationSignalsTest extends GroupScenario {
    private static final long DELETED = toPosition(2);
    private static final long LOG_START = toPosition(5);

    @BeforeEach
    void deleteRecords() throws Exception {
        site.origin.deleteRecords(5);
        listVersions("apache-kafka-java", "4.4.0");
    }

    @Test
    void consumerWithoutAResetPolicyGetsTheLogEndAfterItsException() throws Exception {
        assertRefusal(DELETED);
        assertThat(validatePosition()).isLessThan(DELETED);

        assertThat(listOffset(ORIGIN_PARTITION, ListOffsetsRequest.LATEST_TIMESTAMP))
                .isEqualTo(toPosition(10));
        reconnect();
        assertThat(listOffset(ORIGIN_PARTITION, ListOffsetsRequest.LATEST_TIMESTAMP))
                .isEqualTo(toPosition(10));
    }

    @Test
    void consumerWithAResetPolicyContinuesAtTheLogStart() throws Exception {
        assertRefusal(DELETED);

        RecordBatch batch = fetchBatch(validatePosition());

        batch.ensureValid();
        assertThat(batch.countOrNull()).isZero();
        assertThat(batch.nextOffset()).isEqualTo(LOG_START);
    }

    @Test
    void consumerThatStaysAtItsPositionPassesNothing() throws Exception {
        for (int count = 0; count < 5; count++) {
            assertRefusal(DELETED);
            assertThat(validatePosition()).isLessThan(DELETED);
        }
    }

    /** The consumer has sought another position, with a leader epoch. */
    @Test
    void secondValidationFindsNoTruncation() throws Exception {
        assertRefusal(DELETED);
        validatePosition();

        assertThat(validatePosition()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void positionWithoutALeaderEpochGetsOneOnce() throws Exception {
        ignoreRefusals(DELETED);
        RecordBatch batch = fetchBatch(DELETED);
        assertThat(batch.nextOffset()).isEqualTo(DELETED + 1);
        assertThat(batch.partitionLeaderEpoch()).isEqualTo(TruncationSignals.LEADER_EPOCH);

        ignoreRefusals(DELETED + 1);
        // The first fetch finds the position in a cached batch, which the broker then refuses.
        fetchRecords(DELETED + 1);
        assertThat(fetchRecords(DELETED + 1).errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
        assertThat(listOffset(ORIGIN_PARTITION, ListOffsetsRequest.LATEST_TIMESTAMP))
                .isEqualTo(LOG_START);
    }

    @Test
    void lastDeletedOffsetIsNotPassedWithoutAnError() throws Exception {
        ignoreRefusals(LOG_START - 1);

        assertThat(fetchRecords(LOG_START - 1).errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
    }

    @Test
    void recordsAndDeletedCommitsHaveALeaderEpoch() throws Exception {
        assertThat(fetchBatch(LOG_START).partitionLeaderEpoch()).isEqualTo(TruncationSignals.LEADER_EPOCH);
        site.storeOriginOffset(2, 0);
        assertThat(fetchCommittedEpoch()).isEqualTo(TruncationSignals.LEADER_EPOCH);
        site.storeOriginOffset(7, 0);
        assertThat(fetchCommittedEpoch()).isEqualTo(-1);
    }

    @ParameterizedTest
    @CsvSource({
        "apache-kafka-java, 3.7.0, true",
        "apache-kafka-java, 3.10.1-SNAPSHOT, true",
        "apache-kafka-java, 3.6.2, false",
        "apache-kafka-java, unknown, false",
        "librdkafka, 4.0.0, false"
    })
    void otherClientsGetAnOutOfRangeError(String name, String version, boolean supported) throws Exception {
        reconnect();

        assertThat(listVersions(name, version).apiKeys().find(ApiKeys.OFFSET_FOR_LEADER_EPOCH.id) != null)
                .isEqualTo(supported);
        assertThat(Errors.forCode(fetchRecords(DELETED).errorCode()))
                .isEqualTo(supported ? Errors.FENCED_LEADER_EPOCH : Errors.OFFSET_OUT_OF_RANGE);
    }

    private ApiVersionsResponseData listVersions(String name, String version) throws Exception {
        return callSession(
                session,
                new ApiVersionsRequestData().setClientSoftwareName(name).setClientSoftwareVersion(version),
                3);
    }

    private void ignoreRefusals(long position) throws Exception {
        for (int count = 0; count < 3; count++) {
            assertRefusal(position);
        }
    }

    private void assertRefusal(long position) throws Exception {
        PartitionData result = fetchRecords(position);
        assertThat(Errors.forCode(result.errorCode())).isEqualTo(Errors.FENCED_LEADER_EPOCH);
        assertThat(result.currentLeader().leaderId()).isPositive();
        assertThat(result.currentLeader().leaderEpoch()).isGreaterThan(TruncationSignals.LEADER_EPOCH);
    }

    private long validatePosition() throws Exception {
        OffsetForLeaderEpochRequestData request = new OffsetForLeaderEpochRequestData();
        request.topics()
                .add(new OffsetForLeaderTopic()
                        .setTopic("orders")
                        .setPartitions(List.of(new OffsetForLeaderPartition().setPartition(ORIGIN_PARTITION))));
        OffsetForLeaderEpochResponseData response = callSession(session, request, 4);
        return response.topics().find("orders").partitions().get(0).endOffset();
    }

    private int fetchCommittedEpoch() throws Exception {
        OffsetFetchResponseData response = callSession(session, SampleRequests.createOffsetFetch(ORIGIN_PARTITION), 7);
        return response.topics().get(0).partitions().get(0).committedLeaderEpoch();
    }

    private RecordBatch fetchBatch(long position) throws Exception {
        PartitionData result = fetchRecords(position);
        assertThat(result.records().sizeInBytes()).as("%s", result).isPositive();
        return ((MemoryRecords) result.records()).firstBatch();
    }

    private PartitionData fetchRecords(long position) throws Exception {
        FetchResponseData response = callSession(session, SampleRequests.createFetch(ORIGIN_PARTITION, position), 12);
        return response.responses().get(0).partitions().get(0);
    }
}
