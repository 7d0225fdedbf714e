package io.sitemirror.gateway.api;

import static io.sitemirror.gateway.api.SimulatedSite.COPY_PARTITION;
import static io.sitemirror.gateway.api.SimulatedSite.callSession;
import static io.sitemirror.gateway.testing.SimulatedLog.toPosition;
import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.gateway.log.LocalPrefix;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.gateway.site.MovedConsumers;
import io.sitemirror.gateway.site.PendingResets;
import io.sitemirror.worker.route.Route;
import java.time.Duration;
import java.util.Collections;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OffsetCommitHandlerTest extends GroupScenario {
    private static final int PLACEHOLDER = 2;
    private static final long IN_REPLACEMENT = VirtualOffsets.encodeOffset(0, 1, 108);

    @Test
    void positionBeyondTheCopyIsStoredAsItsEnd() throws Exception {
        site.storeCopyOffset(4);
        assertThat(commitPosition(toPosition(5_000))).isEqualTo(Errors.NONE);
        assertThat(site.getCopyOffset()).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rewindBeyondTheCopyLowersTheStoredOffset(boolean reconnects) throws Exception {
        clampCheckpoint(0, 0, 5_000);
        fetchPosition();
        if (reconnects) {
            reconnect();
        }
        commitAsMember(COPY_PARTITION, toPosition(4_000));
        assertThat(site.getCopyOffset()).isEqualTo(9);
        commitAsMember(COPY_PARTITION, toPosition(4_000));
        assertThat(site.getCopyOffset()).isEqualTo(10);
    }

    @Test
    void rewindBelowATranslationThatIsNotCommittedLowersTheStoredOffset() throws Exception {
        commitAsMember(SimulatedSite.ORIGIN_PARTITION, toPosition(4));
        site.startEditor = start -> start.setTranslatedOffset(9);
        reconnect();
        commitAsMember(SimulatedSite.ORIGIN_PARTITION, toPosition(6));
        assertThat(site.commits.get(new TopicPartition("orders", 0)).committedOffset())
                .isEqualTo(3);
    }

    @Test
    void positionFromElsewhereDoesNotPassALostTailThatOnlyThisSiteHolds() throws Exception {
        site.storeCopyOffset(4);
        replaceTail();
        assertThat(commitPosition(IN_REPLACEMENT)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        assertThat(site.getCopyOffset()).isEqualTo(4);

        assertThat(fetchPosition()).isEqualTo(toPosition(104));
        assertThat(commitAsMember(COPY_PARTITION, IN_REPLACEMENT)).isEqualTo(Errors.NONE);
    }

    @Test
    void queryOfTheCommittedOffsetIsNoEvidenceThatAnAssigningConsumerHasStartedThere() throws Exception {
        site.storeCopyOffset(4);
        replaceTail();
        fetchPosition();

        assertThat(commitPosition(IN_REPLACEMENT)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        assertThat(site.getCopyOffset()).isEqualTo(4);
    }

    @Test
    void runningAssigningConsumerIsRewoundToALostTail() throws Exception {
        ClientSession reader = passLostTail();

        assertThat(listLatestOffset(reader)).isEqualTo(toPosition(104));
        long position = readToEnd(reader, toPosition(104));
        assertThat(commitPosition(position)).isEqualTo(Errors.NONE);
        assertThat(site.getCopyOffset()).isEqualTo(20);
        assertThat(listLatestOffset(reader)).isEqualTo(position);
    }

    @Test
    void resetOnAnotherConnectionIsRewoundToo() throws Exception {
        passLostTail().close();

        assertThat(listLatestOffset(openReader())).isEqualTo(toPosition(104));
    }

    @Test
    void resetOutlastsItsGateway() throws Exception {
        passLostTail().close();
        site.reloadResets();
        ClientSession reader = openReader();
        assertThat(listLatestOffset(reader)).isEqualTo(toPosition(104));

        long position = readToEnd(reader, toPosition(104));
        Collections.reverse(site.storedResets);
        site.reloadResets();
        assertThat(listLatestOffset(openReader())).isEqualTo(position);
    }

    @Test
    void latestOffsetIsUnknownUntilTheStoredResetsAreLoaded() throws Exception {
        site.resetsLoaded = false;
        assertThat(listLatestOffset(openReader())).isEqualTo(-1);
    }

    @Test
    void consumerIsNotResetUntilItsResetIsStored() throws Exception {
        site.resetsWritable = false;
        site.storeCopyOffset(4);
        replaceTail();
        ClientSession reader = openReader();
        long position = readToEnd(reader, IN_REPLACEMENT);
        commitPosition(position);
        for (int attempt = 0; attempt < 5; attempt++) {
            site.resetsWritable = attempt > 2;
            site.resetTimeMs += 60_000;
            assertThat(Errors.forCode(fetchRecords(reader, position).errorCode()))
                    .isEqualTo(attempt < 4 ? Errors.NONE : Errors.OFFSET_OUT_OF_RANGE);
        }
        assertThat(site.getCopyOffset()).isEqualTo(4);
    }

    @Test
    void resetOfAConsumerThatNeverReturnsExpires() throws Exception {
        passLostTail().close();
        site.resetTimeMs += Duration.ofDays(1).toMillis();
        assertThat(listLatestOffset(openReader())).isEqualTo(VirtualOffsets.encodeOffset(0, 1, 116));
    }

    @Test
    void resetReplacesTheLogStartOnlyOnItsOwnConnection() throws Exception {
        ClientSession reader = passLostTail();

        assertThat(listOffset(reader, ListOffsetsRequest.EARLIEST_TIMESTAMP)).isEqualTo(toPosition(104));
        assertThat(listOffset(openReader(), ListOffsetsRequest.EARLIEST_TIMESTAMP))
                .isEqualTo(VirtualOffsets.BEGINNING);
    }

    @Test
    void consumerWhoseResetWentToAnotherGatewayIsRewoundAgain() throws Exception {
        passLostTail().close();
        ClientSession reader = openReader();
        long latest = VirtualOffsets.encodeOffset(0, 1, 116);
        fetchRecords(reader, latest);
        commitPosition(latest);

        assertThat(site.getCopyOffset()).isEqualTo(4);
        assertThat(fetchRecords(reader, latest).errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
    }

    @Test
    void consumerWithTheSameClientIdIsNoEvidenceWhileItIsBehind() throws Exception {
        site.storeCopyOffset(4);
        fetchRecords(openReader(), toPosition(104));
        replaceTail();

        assertThat(commitPosition(IN_REPLACEMENT)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    }

    @Test
    void onlyTheConsumerThatHasPassedTheTailIsRewoundAmongThoseOfOneClientId() throws Exception {
        ClientSession passing = passLostTail();
        ClientSession complete = openReader();
        long position = readToEnd(complete, toPosition(100));
        commitPosition(position);

        assertThat(site.getCopyOffset()).isEqualTo(4);
        // The other consumer's fetch has ended the stored reset.
        fetchRecords(passing, position);
        site.resetTimeMs += PendingResets.PROPAGATION_DELAY_MS;
        assertThat(fetchRecords(complete, position).errorCode()).isZero();
        assertThat(fetchRecords(passing, position).errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
    }

    @Test
    void consumerThatHasFetchedALostTailHerePassesIt() throws Exception {
        site.storeCopyOffset(4);
        replaceTail();
        readToEnd(session, toPosition(106));
        assertThat(commitPosition(IN_REPLACEMENT)).isEqualTo(Errors.NONE);
    }

    @Test
    void positionFromElsewhereDoesNotPassATranslationBeforeAGap() throws Exception {
        site.storeCopyOffset(4);
        site.startEditor = start -> start.setBeforeGap(true);
        assertThat(commitPosition(toPosition(108))).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    }

    @Test
    void positionInALaterEpochIsNotStoredUntilTheCopyShowsWhatItPasses() throws Exception {
        site.storeCopyOffset(4);
        assertThat(commitPosition(IN_REPLACEMENT)).isEqualTo(Errors.NONE);
        assertThat(site.getCopyOffset()).isEqualTo(4);
        replaceTail();
        assertThat(commitPosition(IN_REPLACEMENT)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    }

    @Test
    void positionInALaterEpochIsStoredOnceTheCopyHasContinuedToIt() throws Exception {
        clampCheckpoint(0, 1, 115);
        long position = fetchPosition();
        assertThat(commitAsMember(COPY_PARTITION, position)).isEqualTo(Errors.NONE);
        site.copy.appendCopies(1, 110, 10);
        assertThat(commitAsMember(COPY_PARTITION, position)).isEqualTo(Errors.NONE);
        assertThat(site.getCopyOffset()).isEqualTo(15);
    }

    @ParameterizedTest
    @ValueSource(shorts = {9, 10})
    void offsetOfADeletedTopicIsNotStoredInItsSuccessor(short brokerVersion) throws Exception {
        site.maxCommitVersion = brokerVersion;
        assertThat(commitPosition(toPosition(105))).isEqualTo(Errors.NONE);
        site.copyTopicId = new Uuid(6, 6);
        assertThat(commitPosition(toPosition(108))).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        assertThat(site.getCopyOffset()).isEqualTo(5);
    }

    @Test
    void possibleRewindInAPartitionThatTheSiteLacksIsRefused() throws Exception {
        assertThat(sendCommit(SampleRequests.createCommit(PLACEHOLDER, toPosition(5))))
                .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
        assertThat(commitAsMember(PLACEHOLDER, toPosition(5))).isEqualTo(Errors.NONE);
    }

    /** It has fetched the replacement at its former site, and processes that after its first commit here. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prefetchedRecordsDoNotPassALostTailAfterAnAcceptedCommit(boolean member) throws Exception {
        site.storeCopyOffset(4);
        replaceTail();
        OffsetCommitRequestData request = SampleRequests.createCommit(COPY_PARTITION, toPosition(105));
        if (member) {
            Route route = SimulatedSite.ROUTE;
            site.members.recordMember(
                    new Route(route.name(), 3, "north", route.slots(), -1, 2), "billing", "member", 45_000);
            site.memberError = Errors.UNKNOWN_MEMBER_ID;
            request.setMemberId("member").setGenerationIdOrMemberEpoch(4);
        }
        assertThat(sendCommit(request)).isEqualTo(Errors.NONE);
        site.startEditor = start -> start.setLocal(true).setRunning(true);

        request.topics().get(0).partitions().get(0).setCommittedOffset(IN_REPLACEMENT);
        assertThat(sendCommit(request)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        assertThat(site.getCopyOffset()).isEqualTo(5);
    }

    @Test
    void prefetchedRecordsDoNotPassALostTailAfterAReconnection() throws Exception {
        site.storeCopyOffset(4);
        replaceTail();
        commitPosition(toPosition(105));
        site.startEditor = start -> start.setLocal(true).setRunning(true);
        reconnect();
        commitPosition(IN_REPLACEMENT);

        assertThat(site.getCopyOffset()).isEqualTo(5);
    }

    /** A consumer that has started at the answer fetches from there, or through another gateway. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prefetchedRecordsDoNotPassALostTailAfterAQuery(boolean prefetched) throws Exception {
        site.storeCopyOffset(4);
        replaceTail();
        fetchPosition();
        commitPosition(toPosition(105));
        site.startEditor = start -> start.setLocal(true).setRunning(true);
        if (prefetched) {
            fetchRecords(openReader(), IN_REPLACEMENT);
        }

        assertThat(commitPosition(IN_REPLACEMENT)).isEqualTo(Errors.NONE);
        assertThat(site.getCopyOffset()).isEqualTo(prefetched ? 5 : 12);
    }

    @Test
    void restartEndsTheRefusalsOfAMovedConsumer() throws Exception {
        site.storeCopyOffset(4);
        replaceTail();
        commitPosition(toPosition(105));
        site.startEditor = start -> start.setLocal(true).setRunning(true);
        reconnect();
        fetchPosition();

        assertThat(commitPosition(IN_REPLACEMENT)).isEqualTo(Errors.NONE);
        assertThat(site.getCopyOffset()).isEqualTo(12);
    }

    @Test
    void prefetchedRecordsDoNotPassALostTailAtAnotherGateway() throws Exception {
        site.storeCopyOffset(4);
        replaceTail();
        commitPosition(toPosition(105));
        site.startEditor = start -> start.setLocal(true).setRunning(true);
        site.movedConsumers = new MovedConsumers();
        reconnect();
        commitPosition(IN_REPLACEMENT);

        expectFailure(
                "gateway-prefetched-records-pass-former-topic",
                "stored offset",
                () -> assertThat(site.getCopyOffset()).as("stored offset").isEqualTo(5));
    }

    @Test
    void consumerPassesATailThatWasLostAfterItsMove() throws Exception {
        site.storeCopyOffset(4);
        assertThat(commitPosition(toPosition(105))).isEqualTo(Errors.NONE);
        site.startEditor = start -> start.setLocal(true).setRunning(true);
        replaceTail();

        assertThat(commitPosition(IN_REPLACEMENT)).isEqualTo(Errors.NONE);
        assertThat(site.getCopyOffset()).isEqualTo(12);
    }

    @Test
    void consumerWhosePositionIsAmongAdoptedRecordsIsReturnedToItsGroupsOffset() throws Exception {
        site.copy.setPrefix(new LocalPrefix(10, 1, 0, 110));
        site.storeCopyOffset(4);
        assertThat(commitAsMember(COPY_PARTITION, toPosition(106))).isEqualTo(Errors.UNKNOWN_MEMBER_ID);

        ClientSession reader = openReader();
        fetchRecords(reader, toPosition(106));
        assertThat(commitPosition(toPosition(106))).isEqualTo(Errors.NONE);
        fetchRecords(reader, toPosition(106));
        site.resetTimeMs += PendingResets.PROPAGATION_DELAY_MS;
        assertThat(fetchRecords(reader, toPosition(106)).errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
        assertThat(listLatestOffset(reader)).isEqualTo(VirtualOffsets.encodeLocalOffset(1, 4));
        assertThat(site.getCopyOffset()).isEqualTo(4);
    }

    @Test
    void consumerThatNeverCommitsContinuesFromAPositionAmongAdoptedRecords() throws Exception {
        site.copy.setPrefix(new LocalPrefix(10, 1, 0, 110));
        ClientSession reader = openReader();
        fetchRecords(reader, toPosition(106));
        site.resetTimeMs += PendingResets.PROPAGATION_DELAY_MS;

        PartitionData response = fetchRecords(reader, toPosition(106));

        expectFailure(
                "gateway-recreation-stalls-running-consumer",
                "records or a reset",
                () -> assertThat(response)
                        .matches(
                                data -> data.records().sizeInBytes() > 0
                                        || data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code(),
                                "records or a reset"));
    }

    /** Returns the connection of a consumer that has come from the replacement, and has been told to reset its position. */
    private ClientSession passLostTail() throws Exception {
        site.storeCopyOffset(4);
        replaceTail();
        ClientSession reader = openReader();
        long position = readToEnd(reader, IN_REPLACEMENT);
        assertThat(commitPosition(position)).isEqualTo(Errors.NONE);
        assertThat(site.getCopyOffset()).isEqualTo(4);
        assertThat(fetchRecords(reader, position).errorCode()).isZero();
        site.resetTimeMs += PendingResets.PROPAGATION_DELAY_MS - 1;
        assertThat(fetchRecords(reader, position).errorCode())
                .as("error before the other gateways can know the reset")
                .isZero();
        site.resetTimeMs++;
        assertThat(fetchRecords(reader, position).errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
        return reader;
    }

    private ClientSession openReader() {
        return site.openSession(ListenerRole.CONSUMERS, SimulatedSite.BROKER_ID);
    }

    private static PartitionData fetchRecords(ClientSession reader, long position) throws Exception {
        FetchResponseData response = callSession(reader, SampleRequests.createFetch(COPY_PARTITION, position), 12);
        return response.responses().get(0).partitions().get(0);
    }

    private static long readToEnd(ClientSession reader, long startPosition) throws Exception {
        long position = startPosition;
        for (RecordBatch batch : ((MemoryRecords) fetchRecords(reader, position).records()).batches()) {
            position = batch.nextOffset();
        }
        return position == startPosition ? position : readToEnd(reader, position);
    }

    private static long listLatestOffset(ClientSession reader) throws Exception {
        return listOffset(reader, ListOffsetsRequest.LATEST_TIMESTAMP);
    }

    private static long listOffset(ClientSession reader, long timestamp) throws Exception {
        ListOffsetsRequestData request = SampleRequests.createListOffsets(COPY_PARTITION);
        request.topics().get(0).partitions().get(0).setTimestamp(timestamp);
        ListOffsetsResponseData response = callSession(reader, request, 7);
        return response.topics().get(0).partitions().get(0).offset();
    }

    /** The origin has lost the offsets from 106 on, and has written them again. */
    private void replaceTail() {
        site.copy.startSegment();
        site.copy.appendCopies(1, 106, 10);
    }
}
