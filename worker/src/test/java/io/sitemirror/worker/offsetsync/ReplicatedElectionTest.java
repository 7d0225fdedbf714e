package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.LeaderEpochs.ElectionPolicy;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client commits leader epoch 0 with an offset beyond that epoch's end, in a partition with several replicas. */
class ReplicatedElectionTest extends SyncScenario {
    @BeforeEach
    void disableUncleanElections() {
        origin.setElectionPolicy(ElectionPolicy.CLEAN_ONLY);
        copy.setElectionPolicy(ElectionPolicy.CLEAN_ONLY);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void staleEpochIsExactAtAWorkerThatStartedAfterTheElections(int electionCount) {
        produceRecords(100);
        for (int count = 0; count < electionCount; count++) {
            origin.electLeader();
            produceRecords(100);
        }

        assertThat(convertCommit(ORIGIN, 180, 0))
                .isEqualTo(new ConvertedCommit(new OriginPosition(origin.getTopicId(), 1, 180), true, null));
    }

    @Test
    void staleEpochInACopyIsExactAtAWorkerThatStartedAfterTheElection() {
        copy.electLeader();
        copyRecords(110, 200);

        assertThat(convertCommit(COPY, 81, 0)).isEqualTo(new ConvertedCommit(createPosition(180), true, List.of()));
    }

    @Test
    void staleEpochIsExactIfAWorkerSawTheEmptyEpochThatFollowedIt() {
        produceRecords(100);
        sink.epochMonitor.start(site.catalog);
        for (int count = 0; count < 2; count++) {
            origin.electLeader();
            sink.requestUpdate();
            site.advanceSeconds(1);
        }
        origin.removeLeaderEpoch(1);
        produceRecords(100);

        assertThat(convertAtSink(180).position()).isEqualTo(new OriginPosition(origin.getTopicId(), 2, 180));
    }

    @ParameterizedTest
    @EnumSource
    void commitInATailThatWasWrittenAndReplacedBetweenTwoSamplesPassesNoReplacement(ElectionPolicy policy) {
        origin.setElectionPolicy(policy);
        produceRecords(100);
        sink.epochMonitor.start(site.catalog);
        site.advanceSeconds(6);
        produceRecords(50);
        if (policy == ElectionPolicy.CLEAN_ONLY) {
            // The epoch without a leader, which the truncation removes from the log.
            origin.electLeader();
        }
        origin.truncate(100);
        produceRecords(100);

        assertThat(translateCommit(ORIGIN, convertAtSink(150)).offset()).isEqualTo(100);
    }

    @Test
    void epochThatRetentionHasDeletedProvesNoElection() {
        produceRecords(150);
        origin.electLeader();
        origin.truncate(100);
        produceRecords(100);
        origin.deleteRecordsBefore(110);
        origin.deleteEpochsBeforeStart();

        assertThat(convertCommit(ORIGIN, 150, 0).exact()).isFalse();
    }

    private ConvertedCommit convertAtSink(long offset) {
        long timestampMs = site.scheduler.getCurrentTimeMillis();
        sink.requestUpdate();
        for (int count = 0; count < 5; count++) {
            site.advanceSeconds(1);
            sink.translator.convertCommit(ORIGIN, offset, 0, timestampMs);
        }
        return sink.translator.convertCommit(ORIGIN, offset, 0, timestampMs);
    }
}
