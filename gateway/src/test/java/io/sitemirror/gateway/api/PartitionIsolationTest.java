package io.sitemirror.gateway.api;

import static io.sitemirror.gateway.api.SimulatedSite.COPY_PARTITION;
import static io.sitemirror.gateway.api.SimulatedSite.ORIGIN_PARTITION;
import static io.sitemirror.gateway.testing.SimulatedLog.toPosition;
import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.gateway.site.ClientPositions;
import io.sitemirror.gateway.testing.SimulatedLog;
import io.sitemirror.gateway.transport.CloseException;
import io.sitemirror.worker.history.HistoryCodec;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition that cannot be read fails no request, because clients would retry its other partitions too. */
class PartitionIsolationTest extends GroupScenario {
    private static final int PLACEHOLDER = 2;

    @Test
    void leaderlessPartitionStartsAtItsCommit() throws Exception {
        site.storeOriginOffset(4, 0);
        removeLeader();

        assertThat(fetchCommit(ORIGIN_PARTITION).committedOffset()).isEqualTo(toPosition(4));
    }

    @Test
    void leaderlessPartitionStartsAtItsCheckpointWhileItsTranslationWaits() throws Exception {
        site.storeOriginOffset(4, 0);
        site.startEditor = start -> start.setPendingCause("its translation waits for a lookup")
                .setCheckpoint(HistoryCodec.encodePosition(new OriginPosition(SimulatedLog.getTopicId(0), 0, 7)));
        removeLeader();

        assertThat(fetchCommit(ORIGIN_PARTITION).committedOffset()).isEqualTo(toPosition(7));
        assertThat(site.lastQuery.getDescribesCheckpoints()).isTrue();
    }

    @Test
    void leaderlessPartitionWithoutACommitSkipsNothing() throws Exception {
        site.group.setRanElsewhere(true);
        removeLeader();

        assertThat(fetchCommit(ORIGIN_PARTITION).committedOffset()).isEqualTo(VirtualOffsets.BEGINNING);
    }

    /** A Java member retries this commit before it rejoins, and reads no partition meanwhile. */
    @Test
    void advanceInALeaderlessPartitionIsStored() throws Exception {
        site.storeOriginOffset(4, 0);
        removeLeader();

        assertThat(commitAsMember(ORIGIN_PARTITION, toPosition(5))).isEqualTo(Errors.NONE);
        assertThat(site.getOriginOffset()).isEqualTo(5);
        assertThat(site.commits.get(SimulatedSite.LOCAL_ORIGIN).committedLeaderEpoch())
                .isZero();
    }

    @Test
    void groupGetsBackItsAdvanceInALeaderlessCopy() throws Exception {
        removeCopyLeader();

        assertThat(commitAsMember(COPY_PARTITION, toPosition(107))).isEqualTo(Errors.NONE);
        assertThat(site.getCopyOffset()).isEqualTo(4);
        reconnect();
        assertThat(fetchPosition()).isEqualTo(toPosition(107));

        site.copyLeaderId = SimulatedSite.BROKER_ID;
        site.refreshMetadata();
        assertThat(fetchPosition()).isEqualTo(toPosition(107));
        commitAsMember(COPY_PARTITION, toPosition(107));
        assertThat(site.getCopyOffset()).isEqualTo(7);
    }

    /** The copy can hold a lost tail before that position. */
    @Test
    void movedConsumerStoresNoLaterLeaderEpochInALeaderlessCopy() throws Exception {
        removeCopyLeader();
        site.startEditor = site.startEditor.andThen(start -> start.setLocal(false));

        assertThat(commitPosition(VirtualOffsets.encodeOffset(0, 1, 107)))
                .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        assertThat(fetchPosition()).isEqualTo(toPosition(104));
    }

    @Test
    void advanceWithMetadataInALeaderlessCopyIsStored() throws Exception {
        removeCopyLeader();
        OffsetCommitRequestData request = SampleRequests.createCommit(COPY_PARTITION, toPosition(107));
        request.topics().get(0).partitions().get(0).setCommittedMetadata("batch 7");
        Errors error = sendCommit(request);

        expectFailure(
                "gateway-one-partition-blocks-consumer",
                "COORDINATOR_LOAD_IN_PROGRESS",
                () -> assertThat(error).isEqualTo(Errors.NONE));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unchangedCommitInALeaderlessPartitionSucceedsAndARewindWaits(boolean queries) throws Exception {
        site.storeOriginOffset(4, 0);
        removeLeader();
        if (queries) {
            fetchCommit(ORIGIN_PARTITION);
        }

        assertThat(commitAsMember(ORIGIN_PARTITION, toPosition(4))).isEqualTo(Errors.NONE);
        assertThat(commitAsMember(ORIGIN_PARTITION, toPosition(3))).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        assertThat(site.getOriginOffset()).isEqualTo(4);
    }

    @Test
    void unmirroredTopicHasAStartAndKeepsItsOffset() throws Exception {
        site.originMirrored = false;
        assertThat(fetchCommit(ORIGIN_PARTITION).committedOffset()).isEqualTo(VirtualOffsets.BEGINNING);

        site.storeOriginOffset(4, 0);
        assertThat(fetchCommit(ORIGIN_PARTITION).committedOffset()).isEqualTo(toPosition(4));
        assertThat(commitAsMember(ORIGIN_PARTITION, toPosition(4))).isEqualTo(Errors.NONE);
        assertThat(site.getOriginOffset()).isEqualTo(4);
    }

    @Test
    void memberCommitsTheStartOfAPartitionThatWasDeleted() throws Exception {
        commitAsMember(ORIGIN_PARTITION, toPosition(4));
        site.originExists = false;
        site.commits.clear();
        site.refreshMetadata();

        assertThat(commitAsMember(
                        ORIGIN_PARTITION, fetchCommit(ORIGIN_PARTITION).committedOffset()))
                .isEqualTo(Errors.NONE);
    }

    @Test
    void placeholderNeedsNoAccessToItsLocalName() throws Exception {
        site.deniedTopics.add("harbor.orders");

        assertThat(Errors.forCode(fetchCommit(PLACEHOLDER).errorCode())).isEqualTo(Errors.NONE);
    }

    @Test
    void leaderlessPartitionWithoutALeaderEpochOrCheckpointHasAStart() throws Exception {
        site.storeOriginOffset(4, -1);
        removeLeader();

        assertThat(fetchCommit(ORIGIN_PARTITION).committedOffset()).isEqualTo(toPosition(4));
    }

    /** The group is not mirrored. */
    @Test
    void leaderlessCopyWithoutACheckpointHasAStart() {
        removeCopyLeader();
        site.startEditor = start -> start.setLocal(true);

        expectFailure(
                "gateway-one-partition-blocks-consumer",
                "error",
                () -> assertThat(fetchCommit(COPY_PARTITION).errorCode())
                        .as("error")
                        .isZero());
    }

    @Test
    void connectionBeyondTheHeapForPartitionsIsClosedUntilAnotherHasEnded() throws Exception {
        site.clientPositions = new ClientPositions(1 << 10);
        reconnect();
        FetchRequestData fetch = SampleRequests.createFetch(COPY_PARTITION, toPosition(100));
        SimulatedSite.callSession(session, fetch, 12);
        ClientSession first = session;
        reconnect();
        assertThatThrownBy(() -> SimulatedSite.callSession(session, fetch, 12))
                .hasCauseInstanceOf(CloseException.class);

        SimulatedSite.callSession(first, fetch, 12);
        first.close();
        reconnect();
        FetchResponseData response = SimulatedSite.callSession(session, fetch, 12);
        assertThat(response.responses().get(0).partitions().get(0).records().sizeInBytes())
                .isPositive();
    }

    private void removeCopyLeader() {
        site.storeCopyOffset(4);
        site.startEditor = start -> start.setLocal(true)
                .setCheckpoint(HistoryCodec.encodePosition(new OriginPosition(SimulatedLog.getTopicId(0), 0, 104)));
        site.copyLeaderId = -1;
        site.refreshMetadata();
    }

    private void removeLeader() {
        site.startEditor = site.startEditor.andThen(
                start -> start.setLocal(start.getPendingCause().isEmpty()));
        site.originLeaderId = -1;
        site.refreshMetadata();
    }
}
