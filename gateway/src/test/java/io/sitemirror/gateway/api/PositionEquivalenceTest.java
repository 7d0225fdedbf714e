package io.sitemirror.gateway.api;

import static io.sitemirror.gateway.api.SimulatedSite.COPY_PARTITION;
import static io.sitemirror.gateway.api.SimulatedSite.ORIGIN_PARTITION;
import static io.sitemirror.gateway.testing.SimulatedLog.toPosition;
import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.gateway.site.ClientPositions;
import io.sitemirror.gateway.testing.SimulatedLog;
import io.sitemirror.worker.history.HistoryCodec;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A position has one value in all requests, also where the log has only markers, or nothing. */
class PositionEquivalenceTest extends GroupScenario {
    @Override
    void appendRecords() {}

    @Test
    void boundsAndCommitOfAnEmptyOriginAreEqual() throws Exception {
        long earliest = listOffset(ORIGIN_PARTITION, ListOffsetsRequest.EARLIEST_TIMESTAMP);
        assertThat(listOffset(ORIGIN_PARTITION, ListOffsetsRequest.LATEST_TIMESTAMP))
                .isEqualTo(earliest);

        commitAsMember(ORIGIN_PARTITION, earliest);
        assertThat(fetchCommit(ORIGIN_PARTITION).committedOffset()).isEqualTo(earliest);
    }

    /** A copy holds the former topic's records, which a consumer at a lower position would receive after a switch. */
    @Test
    void boundsAndStartOfAnEmptyRecreatedOriginFollowTheFormerTopic() throws Exception {
        site.origin.addFormerTopic();
        site.group.setRanElsewhere(true);
        long expected = VirtualOffsets.encodeOffset(1, 0, 0);

        assertThat(listOffset(ORIGIN_PARTITION, ListOffsetsRequest.LATEST_TIMESTAMP))
                .isEqualTo(expected);
        assertThat(listOffset(ORIGIN_PARTITION, ListOffsetsRequest.EARLIEST_TIMESTAMP))
                .isEqualTo(expected);
        assertThat(fetchCommit(ORIGIN_PARTITION).committedOffset()).isEqualTo(expected);
    }

    /** It has asked for the end before its first fetch. */
    @Test
    void consumerThatSeeksToZeroReachesTheEndOfAnEmptyRecreatedOrigin() throws Exception {
        site.origin.addFormerTopic();
        long end = listOffset(ORIGIN_PARTITION, ListOffsetsRequest.LATEST_TIMESTAMP);
        FetchResponseData response = SimulatedSite.callSession(
                session, SampleRequests.createFetch(ORIGIN_PARTITION, VirtualOffsets.BEGINNING), 12);
        RecordBatch batch =
                ((MemoryRecords) response.responses().get(0).partitions().get(0).records()).firstBatch();
        long position = batch == null ? VirtualOffsets.BEGINNING : batch.nextOffset();

        expectFailure(
                "gateway-empty-partition-end-unreachable",
                "position",
                () -> assertThat(position).as("position").isGreaterThanOrEqualTo(end));
    }

    @Test
    void consumerThatRunsThroughARecreationIsAtTheEndOfTheEmptyOrigin() throws Exception {
        site.origin.addFormerTopic();
        SimulatedSite.callSession(session, SampleRequests.createFetch(ORIGIN_PARTITION, toPosition(50)), 12);

        assertThat(listOffset(ORIGIN_PARTITION, ListOffsetsRequest.LATEST_TIMESTAMP))
                .isEqualTo(toPosition(50));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idleCommitInAnEmptyCopyKeepsTheTranslation(boolean queries) throws Exception {
        site.copy.appendMarker(SimulatedLog.SINK_PRODUCER_ID);
        site.storeCopyOffset(1);
        long position = queries ? fetchPosition() : VirtualOffsets.BEGINNING;
        assertThat(commitAsMember(COPY_PARTITION, position)).isEqualTo(Errors.NONE);
        assertThat(site.getCopyOffset()).isEqualTo(1);

        int readCount = site.copy.getReadCount();
        commitAsMember(COPY_PARTITION, position);
        assertThat(site.copy.getReadCount()).isEqualTo(readCount);

        site.copy.appendCopies(0, 0, 5);
        reconnect();
        commitAsMember(COPY_PARTITION, position);
        assertThat(site.getCopyOffset()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 11})
    void commitAndBoundsOfAnEmptiedCopyFollowItsLastRecord(int offset) throws Exception {
        emptyCopy(offset);

        assertThat(fetchPosition()).isEqualTo(toPosition(110));
        assertThat(listOffset(COPY_PARTITION, ListOffsetsRequest.EARLIEST_TIMESTAMP))
                .isEqualTo(toPosition(110));
        assertThat(listOffset(COPY_PARTITION, ListOffsetsRequest.LATEST_TIMESTAMP))
                .isEqualTo(toPosition(110));
        assertThat(fetchCopyError(toPosition(110))).isEqualTo(Errors.NONE);
        assertThat(fetchCopyError(toPosition(120))).isEqualTo(Errors.NONE);
    }

    @Test
    void unreadRecordsOfAnEmptiedCopyAreOutOfRange() throws Exception {
        emptyCopy(4);

        assertThat(fetchPosition()).isEqualTo(toPosition(104));
        assertThat(fetchCopyError(toPosition(104))).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void positionBeforeAnOriginsLastMarkerIsTheEndOfAnEmptiedCopy() throws Exception {
        emptyCopy(10);
        site.copy.passOriginMarker();

        assertThat(fetchCopyError(toPosition(110))).isEqualTo(Errors.NONE);
        assertThat(commitAsMember(COPY_PARTITION, toPosition(110))).isEqualTo(Errors.NONE);
        assertThat(site.getCopyOffset()).isEqualTo(11);
        assertThat(fetchCopyError(toPosition(109))).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    /** A topic without records leaves its incarnation to its successor, which starts at leader epoch 0. */
    @Test
    void positionOfAnEmptyRecreatedOriginHasNoLeaderEpoch() throws Exception {
        site.origin.addFormerTopic();
        site.origin.electLeader();
        site.refreshMetadata();
        site.storeOriginOffset(0, 1);
        long expected = VirtualOffsets.encodeOffset(1, 0, 0);

        assertThat(listOffset(ORIGIN_PARTITION, ListOffsetsRequest.LATEST_TIMESTAMP))
                .isEqualTo(expected);
        assertThat(fetchCommit(ORIGIN_PARTITION).committedOffset()).isEqualTo(expected);
    }

    /** Sarama asks for one partition at a time, and resets a position above the log end that another gateway gives it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberThatChecksTheBoundsGetsItsCommitBeyondTheCopyOnlyWhereItFetches(boolean fetches) throws Exception {
        site.copy.appendCopies(0, 100, 10);
        commitAsMember(COPY_PARTITION, toPosition(5_000));
        SimulatedSite.callSession(
                session, new HeartbeatRequestData().setGroupId("billing").setMemberId("member"), 3);
        if (fetches) {
            fetchCopyError(toPosition(5_000));
        }

        assertThat(fetchPosition()).isEqualTo(toPosition(fetches ? 5_000 : 110));
    }

    @Test
    void logEndAtAnotherGatewayIncludesTheCheckpoint() throws Exception {
        site.copy.appendCopies(0, 100, 10);
        clampCheckpoint(0, 0, 5_000);
        long position = fetchPosition();
        site.clientPositions = new ClientPositions(1 << 20);
        reconnect();
        long end = listOffset(COPY_PARTITION, ListOffsetsRequest.LATEST_TIMESTAMP);

        expectFailure(
                "gateway-sarama-resets-beyond-copy",
                "log end",
                () -> assertThat(end).as("log end").isGreaterThanOrEqualTo(position));
    }

    @Test
    void positionBeforeAnOriginsMarkerIsNoRewind() throws Exception {
        site.origin.appendRecords(10);
        site.origin.appendMarker(3);
        site.storeOriginOffset(11, 0);
        commitAsMember(ORIGIN_PARTITION, toPosition(10));
        assertThat(site.getOriginOffset()).isEqualTo(11);

        site.storeOriginOffset(4, 0);
        site.startEditor = start -> start.setTranslatedOffset(11);
        reconnect();
        commitAsMember(ORIGIN_PARTITION, toPosition(10));
        assertThat(site.getOriginOffset()).isEqualTo(10);
    }

    @Test
    void positionBeforeAnOriginsLastRecordIsARewind() throws Exception {
        site.origin.appendRecords(10);
        site.origin.appendMarker(3);
        site.storeOriginOffset(11, 0);
        commitAsMember(ORIGIN_PARTITION, toPosition(9));
        assertThat(site.getOriginOffset()).isEqualTo(9);
    }

    /** The origin's offset 5,000 is a marker, which the checkpoint has passed and the copy has yet to reach. */
    @Test
    void repeatedCommitBelowItsOwnCheckpointIsNoRewind() throws Exception {
        site.copy.appendCopies(0, 100, 10);
        commitPosition(toPosition(5_000));
        clampCheckpoint(0, 0, 5_001);
        reconnect();

        assertThat(commitPosition(toPosition(5_000))).isEqualTo(Errors.NONE);
        assertThat(site.getCopyOffset()).isEqualTo(10);
    }

    @Test
    void repeatedRewindThatTheCheckpointLacksIsARewind() throws Exception {
        site.copy.appendCopies(0, 100, 10);
        commitPosition(toPosition(5_000));
        commitPosition(toPosition(4_000));
        clampCheckpoint(0, 0, 5_000);
        reconnect();

        commitPosition(toPosition(4_000));
        assertThat(site.getCopyOffset()).isEqualTo(9);
    }

    @Test
    void groupGetsBackItsCommitBeyondTheCopy() throws Exception {
        site.copy.appendCopies(0, 100, 10);
        commitAsMember(COPY_PARTITION, toPosition(5_000));
        reconnect();
        assertThat(fetchCommit(COPY_PARTITION))
                .returns(toPosition(5_000), commit -> commit.committedOffset())
                .returns("", commit -> commit.metadata());

        commitAsMember(COPY_PARTITION, toPosition(4_000));
        assertThat(fetchPosition()).isEqualTo(toPosition(4_000));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitBeyondTheCopyYieldsOnlyToARewindOfAnotherSite(boolean advances) throws Exception {
        site.copy.appendCopies(0, 100, 10);
        commitAsMember(COPY_PARTITION, toPosition(5_000));
        site.startEditor = start -> start.setTranslatedOffset(10)
                .setTranslationAdvances(advances)
                .setUnclamped(HistoryCodec.encodePosition(new OriginPosition(SimulatedLog.getTopicId(0), 0, 3_000)));

        assertThat(fetchPosition()).isEqualTo(toPosition(advances ? 5_000 : 3_000));
    }

    @Test
    void commitBeyondTheCopyDoesNotOutlastAChangeOfItsOffset() throws Exception {
        site.copy.appendCopies(0, 100, 10);
        commitAsMember(COPY_PARTITION, toPosition(5_000));
        site.commits.get(SimulatedSite.LOCAL_COPY).setCommittedOffset(4);

        assertThat(fetchPosition()).isEqualTo(toPosition(104));
    }

    @Test
    void clientsMetadataIsStoredUnchanged() throws Exception {
        site.copy.appendCopies(0, 100, 10);
        OffsetCommitRequestData request = SampleRequests.createCommit(COPY_PARTITION, toPosition(5_000));
        request.topics().get(0).partitions().get(0).setCommittedMetadata("batch 7");
        sendCommit(request);

        assertThat(site.commits.get(SimulatedSite.LOCAL_COPY).committedMetadata())
                .isEqualTo("batch 7");
    }

    @Test
    void groupWithMetadataGetsBackItsCommitBeyondTheCopy() throws Exception {
        site.copy.appendCopies(0, 100, 10);
        OffsetCommitRequestData request = SampleRequests.createCommit(COPY_PARTITION, toPosition(5_000));
        request.topics().get(0).partitions().get(0).setCommittedMetadata("batch 7");
        sendCommit(request);

        expectFailure(
                "gateway-rejoin-repeats-stranded-records",
                "position",
                () -> assertThat(fetchPosition()).as("position").isEqualTo(toPosition(5_000)));
    }

    /** Another gateway has accepted the commit whose checkpoint has passed the marker at 5,000. */
    @Test
    void commitThatAnotherGatewayHasAcceptedIsNoRewind() throws Exception {
        site.copy.appendCopies(0, 100, 10);
        clampCheckpoint(0, 0, 5_001);
        commitPosition(toPosition(5_000));

        expectFailure(
                "gateway-unchanged-commit-rewinds",
                "stored offset",
                () -> assertThat(site.getCopyOffset()).as("stored offset").isEqualTo(10));
    }

    private void emptyCopy(long committedOffset) {
        site.copy.appendCopies(0, 100, 10);
        site.copy.appendMarker(SimulatedLog.SINK_PRODUCER_ID);
        site.copy.expireRecords();
        site.storeCopyOffset(committedOffset);
    }

    private Errors fetchCopyError(long position) throws Exception {
        FetchResponseData response =
                SimulatedSite.callSession(session, SampleRequests.createFetch(COPY_PARTITION, position), 12);
        return Errors.forCode(response.responses().get(0).partitions().get(0).errorCode());
    }
}
