package io.sitemirror.gateway.api;

import static io.sitemirror.gateway.api.SimulatedSite.COPY_PARTITION;
import static io.sitemirror.gateway.api.SimulatedSite.callSession;
import static io.sitemirror.gateway.testing.SimulatedLog.toPosition;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.gateway.numbering.VirtualOffsets;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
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
        assertThat(commitPosition(IN_REPLACEMENT)).isEqualTo(Errors.NONE);
    }

    @Test
    void consumerThatHasFetchedALostTailHerePassesIt() throws Exception {
        site.storeCopyOffset(4);
        replaceTail();
        callSession(session, SampleRequests.createFetch(COPY_PARTITION, toPosition(106)), 12);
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

    /** The origin has lost the offsets from 106 on, and has written them again. */
    private void replaceTail() {
        site.copy.startSegment();
        site.copy.appendCopies(1, 106, 10);
    }
}
