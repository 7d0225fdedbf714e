package io.sitemirror.gateway.api;

import static io.sitemirror.gateway.api.SimulatedSite.COPY_PARTITION;
import static io.sitemirror.gateway.api.SimulatedSite.ORIGIN_PARTITION;
import static io.sitemirror.gateway.api.SimulatedSite.callSession;
import static io.sitemirror.gateway.testing.SimulatedLog.toPosition;
import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.gateway.numbering.VirtualOffsets;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OffsetFetchHandlerTest extends GroupScenario {
    @Test
    void groupThatRanElsewhereNeverUsesItsResetPolicy() throws Exception {
        assertThat(fetchPosition()).isEqualTo(-1);
        site.group.setRanElsewhere(true);
        assertThat(fetchPosition()).isEqualTo(VirtualOffsets.BEGINNING);
    }

    @Test
    void movedMemberNeverUsesItsResetPolicy() throws Exception {
        callSession(
                session,
                new ConsumerGroupHeartbeatRequestData().setGroupId("billing").setMemberEpoch(4),
                1);
        assertThat(fetchPosition()).isEqualTo(VirtualOffsets.BEGINNING);
    }

    @Test
    void newOriginOfACommittedTopicIsReadFromItsBeginning() throws Exception {
        site.group.addCommittedTopics("orders");
        assertThat(fetchPosition()).isEqualTo(VirtualOffsets.BEGINNING);
        assertThat(fetchCommit(ORIGIN_PARTITION).committedOffset()).isEqualTo(-1);
    }

    @Test
    void idleOriginOfAGroupThatBeganBehindTheGatewayKeepsItsResetPolicy() throws Exception {
        assertThat(fetchPosition()).isEqualTo(-1);
        commitAsMember(ORIGIN_PARTITION, toPosition(5));
        site.group.addCommittedTopics("orders");
        reconnect();
        long position = fetchPosition();

        expectFailure(
                "gateway-latest-group-replays-idle-origins",
                "position",
                () -> assertThat(position).as("position").isEqualTo(-1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void workersMaySeedOnlyForAClientThatMayCommit(boolean mayCommit) throws Exception {
        site.mayCommit = mayCommit;
        fetchPosition();

        assertThat(site.lastQuery.getMaySeed()).isEqualTo(mayCommit);
        assertThat(site.commits).isEmpty();
    }

    @Test
    void onlyAStartingConsumerHasNewOriginsSeeded() throws Exception {
        fetchPosition();
        assertThat(site.lastQuery.getSeedsNewOrigins()).isTrue();

        commitPosition(toPosition(105));
        assertThat(site.lastQuery.getSeedsNewOrigins()).isFalse();
    }

    @Test
    void addedPartitionWaitsForItsSeed() throws Exception {
        site.startEditor = start -> {
            start.setPendingCause("it may be new");
            site.startEditor = seeded -> seeded.setSeeded(true);
        };
        assertThat(fetchPosition()).isEqualTo(VirtualOffsets.BEGINNING);
    }

    @Test
    void clientRetriesWhileThePositionIsNotCurrent() throws Exception {
        site.storeCopyOffset(8);
        site.startEditor = start -> start.setPendingCause("it waits for a lookup");
        assertThat(fetchCommit(COPY_PARTITION).errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    }

    @Test
    void translationThatTheWorkersHaveJustCommittedIsReadAgain() throws Exception {
        site.storeCopyOffset(8);
        site.startEditor = start -> {
            site.storeCopyOffset(2);
            start.setCommittedOffset(2);
        };
        assertThat(fetchPosition()).isEqualTo(toPosition(102));
    }

    @Test
    void rewindAppliesAlthoughTheMembersHaveKeptItFromBeingCommitted() throws Exception {
        site.storeCopyOffset(8);
        site.startEditor = start -> start.setTranslatedOffset(2);
        assertThat(fetchPosition()).isEqualTo(toPosition(102));
    }

    @Test
    void clampedTranslationResumesAtItsCheckpoint() throws Exception {
        clampCheckpoint(0, 2, 5_000);
        assertThat(fetchPosition()).isEqualTo(VirtualOffsets.encodeOffset(0, 2, 5_000));
    }

    @Test
    void checkpointInALaterIncarnationPassesNoRecordOfTheCurrentOne() throws Exception {
        clampCheckpoint(1, 0, 5);
        assertThat(fetchPosition()).isEqualTo(toPosition(110));
    }

    @Test
    void checkpointPassesNoLostTailThatTheCopyHasReceivedSince() throws Exception {
        clampCheckpoint(0, 1, 115);
        site.copy.appendCopies(0, 110, 10);
        site.copy.startSegment();
        site.copy.appendCopies(1, 112, 10);
        assertThat(fetchPosition()).isEqualTo(toPosition(110));
    }

    /** Sarama applies its reset policy to any other position. */
    @ParameterizedTest
    @ValueSource(longs = {0, 3})
    void startIsWithinTheBoundsThatListOffsetsGives(long logStartOffset) throws Exception {
        site.copy.deleteRecords(logStartOffset);
        site.group.setRanElsewhere(true);
        assertThat(fetchPosition()).isEqualTo(listOffset(COPY_PARTITION, ListOffsetsRequest.EARLIEST_TIMESTAMP));

        clampCheckpoint(0, 0, 5_000);
        assertThat(fetchPosition()).isEqualTo(listOffset(COPY_PARTITION, ListOffsetsRequest.LATEST_TIMESTAMP));
    }

    /** KafkaJS answers {@code OFFSET_OUT_OF_RANGE} with this commit. */
    @Test
    void resetOfADeletedPositionIsStoredAsTheLogStartWithoutALeaderEpoch() throws Exception {
        site.storeOriginOffset(2, 0);
        site.origin.deleteRecords(5);

        assertThat(commitAsMember(ORIGIN_PARTITION, -1)).isEqualTo(Errors.NONE);
        assertThat(site.commits.get(SimulatedSite.LOCAL_ORIGIN).committedLeaderEpoch())
                .isEqualTo(-1);
        assertThat(fetchCommit(ORIGIN_PARTITION).committedOffset()).isEqualTo(toPosition(5));
    }

    @Test
    void resetToTheLogEndIsWhereTheWorkersHaveRecordedIt() throws Exception {
        site.storeOriginOffset(2, 0);
        assertThat(commitAsMember(ORIGIN_PARTITION, -1)).isEqualTo(Errors.NONE);
        site.startEditor = start -> start.setCommittedOffset(10).setLocal(true);

        assertThat(fetchCommit(ORIGIN_PARTITION).committedOffset()).isEqualTo(toPosition(10));
    }

    @Test
    void deletedOffsetThatTheWorkersStillHoldIsNoStart() throws Exception {
        site.startEditor = start -> {
            start.setCommittedOffset(10).setLocal(true);
            site.startEditor = removed -> {};
        };
        assertThat(fetchPosition()).isEqualTo(-1);
    }
}
