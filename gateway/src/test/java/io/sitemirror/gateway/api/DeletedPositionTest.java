package io.sitemirror.gateway.api;

import static io.sitemirror.gateway.api.SimulatedSite.ORIGIN_PARTITION;
import static io.sitemirror.gateway.api.SimulatedSite.callSession;
import static io.sitemirror.gateway.testing.SimulatedLog.toPosition;
import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer whose position is deleted continues at the log start, whichever connections its client uses. */
class DeletedPositionTest extends GroupScenario {
    private static final long DELETED = toPosition(2);
    private static final long LOG_START = toPosition(5);
    private static final long LOG_END = toPosition(10);

    private final ClientSession reader = site.openSession(ListenerRole.CONSUMERS, SimulatedSite.BROKER_ID);

    @BeforeEach
    void deleteRecords() {
        site.origin.deleteRecords(5);
    }

    /** franz-go has one connection for fetches, and one for other requests. */
    @Test
    void resetOnAnotherConnectionGetsTheLogStartUntilTheConsumerFetchesThere() throws Exception {
        assertThat(fetchRecords(reader, DELETED)).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
        assertThat(listLatestOffset()).isEqualTo(LOG_START);
        assertThat(listLatestOffset()).isEqualTo(LOG_START);

        assertThat(fetchRecords(reader, LOG_START)).isEqualTo(Errors.NONE);
        assertThat(listLatestOffset()).isEqualTo(LOG_END);
    }

    @Test
    void consumerThatStaysOutOfRangeAffectsOnlyOneOtherConnectionOfItsClientId() throws Exception {
        fetchRecords(reader, DELETED);
        listLatestOffset();
        reconnect();

        assertThat(listLatestOffset()).isEqualTo(LOG_END);
    }

    /** Sarama compares its offset with both bounds, and then applies its policy without a fetch. */
    @Test
    void memberThatResetsBeforeItsFirstFetchGetsTheLogStart() throws Exception {
        site.storeOriginOffset(2, 0);
        callSession(session, new HeartbeatRequestData().setGroupId("billing").setMemberId("member"), 3);
        fetchCommit(ORIGIN_PARTITION);
        reconnect();
        listBounds();
        assertThat(listLatestOffset()).isEqualTo(LOG_START);
        assertThat(listLatestOffset()).isEqualTo(LOG_START);

        fetchRecords(session, LOG_START);
        assertThat(listLatestOffset()).isEqualTo(LOG_END);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberWhoseConnectionEndsBeforeItsResetGetsTheLogStart(boolean listsStart) throws Exception {
        startDeletedMember();
        listLatestOffset();
        if (listsStart) {
            listOffset(ORIGIN_PARTITION, ListOffsetsRequest.EARLIEST_TIMESTAMP);
        }
        session.close();
        reconnect();

        assertThat(listBounds()).containsExactly(LOG_START, LOG_START);
    }

    /** The gateway has not noticed that the connection of its earlier lookups has ended. Another group sends the same. */
    @Test
    void memberThatResetsInTheFirstLookupOfAConnectionGetsTheLogStart() throws Exception {
        startDeletedMember();
        long position = listLatestOffset();

        expectFailure(
                "gateway-reset-depends-on-connection",
                "reset position",
                () -> assertThat(position).as("reset position").isEqualTo(LOG_START));
    }

    /** Both groups have Sarama's default client ID. */
    @Test
    void memberOfAnotherGroupLeavesTheLogStartToTheOneThatResets() throws Exception {
        site.storeOriginOffset(2, 0);
        callSession(session, new HeartbeatRequestData().setGroupId("billing").setMemberId("member"), 3);
        fetchCommit(ORIGIN_PARTITION);
        reconnect();
        assertThat(listBounds()).containsExactly(LOG_END, LOG_START);
        fetchRecords(session, LOG_END);

        reconnect();
        listBounds();
        assertThat(listLatestOffset()).isEqualTo(LOG_START);
    }

    @Test
    void runningMemberThatLooksAtItsDeletedCommitGetsTheLogEnd() throws Exception {
        site.storeOriginOffset(2, 0);
        callSession(session, new HeartbeatRequestData().setGroupId("billing").setMemberId("member"), 3);
        fetchCommit(ORIGIN_PARTITION);
        fetchRecords(reader, DELETED);
        fetchRecords(reader, LOG_START);
        fetchCommit(ORIGIN_PARTITION);

        assertThat(listBounds()).containsExactly(LOG_END, LOG_START);
        assertThat(listLatestOffset()).isEqualTo(LOG_END);
    }

    /** Sarama keeps its fetch connection, and starts at the group's offset in each generation. */
    @Test
    void memberThatKeepsItsPartitionInARebalanceGetsTheLogStart() throws Exception {
        site.storeOriginOffset(2, 0);
        callSession(session, new HeartbeatRequestData().setGroupId("billing").setMemberId("member"), 3);
        fetchCommit(ORIGIN_PARTITION);
        fetchRecords(reader, LOG_START);
        callSession(
                session,
                new JoinGroupRequestData()
                        .setGroupId("billing")
                        .setMemberId("member")
                        .setProtocolType("consumer"),
                5);
        fetchCommit(ORIGIN_PARTITION);
        listBounds();

        assertThat(listLatestOffset()).isEqualTo(LOG_START);
    }

    @Test
    void observerOfAGroupGetsTheLogEnd() throws Exception {
        site.storeOriginOffset(2, 0);
        fetchCommit(ORIGIN_PARTITION);
        listBounds();

        assertThat(listLatestOffset()).isEqualTo(LOG_END);
    }

    /** KafkaJS commits -1 on its coordinator's connection. */
    @Test
    void resetOfAConsumerWithoutAnOffsetIsStoredAsTheLogStart() throws Exception {
        fetchRecords(reader, DELETED);
        commitAsMember(ORIGIN_PARTITION, -1);

        assertThat(site.getOriginOffset()).isEqualTo(5);
    }

    @Test
    void commitOfADeletedPositionLeavesItOutOfRange() throws Exception {
        site.origin.appendRecords(10);
        site.origin.deleteRecords(10);
        site.storeOriginOffset(2, 0);
        assertThat(commitAsMember(
                        ORIGIN_PARTITION, fetchCommit(ORIGIN_PARTITION).committedOffset()))
                .isEqualTo(Errors.NONE);

        assertThat(fetchRecords(reader, fetchCommit(ORIGIN_PARTITION).committedOffset()))
                .isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void endOffsetsAfterAnOutOfRangeErrorIsTheLogEnd() throws Exception {
        fetchRecords(session, DELETED);

        expectFailure(
                "gateway-end-offset-is-log-start",
                "end offset",
                () -> assertThat(listLatestOffset()).as("end offset").isEqualTo(LOG_END));
    }

    /** The gateway then knows as little as another one, or as itself after a switch. */
    @Test
    void resetAfterTheFetchingConnectionHasEndedGetsTheLogStart() throws Exception {
        fetchRecords(reader, DELETED);
        reader.close();

        expectFailure(
                "gateway-reset-depends-on-connection",
                "reset position",
                () -> assertThat(listLatestOffset()).as("reset position").isEqualTo(LOG_START));
    }

    private void startDeletedMember() throws Exception {
        site.storeOriginOffset(2, 0);
        callSession(session, new HeartbeatRequestData().setGroupId("billing").setMemberId("member"), 3);
        fetchCommit(ORIGIN_PARTITION);
        reconnect();
    }

    /** Sends Sarama's two lookups. */
    private List<Long> listBounds() throws Exception {
        return List.of(listLatestOffset(), listOffset(ORIGIN_PARTITION, ListOffsetsRequest.EARLIEST_TIMESTAMP));
    }

    private long listLatestOffset() throws Exception {
        return listOffset(ORIGIN_PARTITION, ListOffsetsRequest.LATEST_TIMESTAMP);
    }

    private static Errors fetchRecords(ClientSession connection, long position) throws Exception {
        FetchResponseData response =
                callSession(connection, SampleRequests.createFetch(ORIGIN_PARTITION, position), 12);
        return Errors.forCode(response.responses().get(0).partitions().get(0).errorCode());
    }
}
