package io.sitemirror.worker.offsetsync;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.LeaderEpochs.ElectionPolicy;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.proto.EndedEpoch;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaleLeaderEpochTest extends SyncScenario {
    private long timestampSkewMs;

    @BeforeEach
    void startEpochMonitor() {
        sink.epochMonitor.start(site.catalog);
        sink.requestUpdate();
        site.advanceSeconds(6);
    }

    @Test
    void restartOfTheOnlyReplicaKeepsTheEpoch() {
        appendOriginRecords(100);
        origin.electLeader();
        appendOriginRecords(100);

        assertThat(convertAtSink(180)).isEqualTo(new ConvertedCommit(createPosition(180), false, null));
        expectFailure(
                "stale-epoch-after-restart",
                "exact=false",
                () -> assertThat(convertAtSink(180))
                        .isEqualTo(new ConvertedCommit(new OriginPosition(origin.getTopicId(), 1, 180), true, null)));
    }

    @Test
    void staleEpochAtTheOriginTranslatesExactly() {
        origin.setElectionPolicy(ElectionPolicy.CLEAN_ONLY);
        appendOriginRecords(100);
        origin.electLeader();
        appendOriginRecords(100);

        assertThat(convertAtSink(180))
                .isEqualTo(new ConvertedCommit(new OriginPosition(origin.getTopicId(), 1, 180), true, null));
    }

    @Test
    void currentEpochWithAnEarlierOffsetIsNotBeyondAnIdleCopy() {
        appendOriginRecords(110);
        origin.electLeader();

        ConvertedCommit commit = convertCommitAfter(ORIGIN, 105, 1);

        assertThat(translateCommit(COPY, commit)).isEqualTo(new LocalPosition(6, LocalPosition.Kind.EXACT));
    }

    @Test
    void currentEpochAtItsStartOffsetReachesTheEndOfAnIdleCopy() {
        appendOriginRecords(110);
        origin.electLeader();

        ConvertedCommit commit = convertCommitAfter(ORIGIN, 110, 1);

        LocalPosition translation = site.translate(translator -> translator.toLocal(COPY, commit.position(), null, 3));
        assertThat(translation).isEqualTo(new LocalPosition(11, LocalPosition.Kind.EXACT));
    }

    @Test
    void staleEpochInACopyTranslatesExactly() {
        copy.setElectionPolicy(ElectionPolicy.CLEAN_ONLY);
        copy.electLeader();
        copyRecords(110, 200);

        assertThat(convertAtSink(COPY, 81)).isEqualTo(new ConvertedCommit(createPosition(180), true, List.of()));
    }

    @Test
    void staleEpochTranslatesExactlyAtAWorkerThatStartedJustBeforeTheElection() {
        origin.setElectionPolicy(ElectionPolicy.CLEAN_ONLY);
        appendOriginRecords(100);
        sink = site.startWorker();
        sink.epochMonitor.start(site.catalog);
        site.advanceSeconds(1);
        origin.electLeader();
        appendOriginRecords(100);

        assertThat(convertAtSink(180))
                .isEqualTo(new ConvertedCommit(new OriginPosition(origin.getTopicId(), 1, 180), true, null));
    }

    @Test
    void commitBeforeTheReplacementOfALostTailKeepsItsEpoch() {
        appendOriginRecords(150);
        long commitMs = site.scheduler.getCurrentTimeMillis();
        site.advanceSeconds(1);
        origin.truncate(100);
        appendOriginRecords(100);

        ConvertedCommit commit = convertAtSink(ORIGIN, 150, commitMs);

        assertThat(commit).isEqualTo(new ConvertedCommit(createPosition(150), false, null));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 600})
    void unobservedTruncationKeepsTheEpochWhateverTheRecordTimestamps(long recordAgeSeconds) {
        appendOriginRecords(150);
        origin.truncate(100);
        timestampSkewMs = -1_000 * recordAgeSeconds;
        site.advanceSeconds(recordAgeSeconds);
        appendOriginRecords(100);

        assertThat(convertCommit(ORIGIN, 150, 0)).isEqualTo(new ConvertedCommit(createPosition(150), false, null));
    }

    @Test
    void truncationOfATailWithoutCommitsKeepsTheEpoch() {
        appendOriginRecords(150);
        site.advanceSeconds(6);
        origin.truncate(100);
        appendOriginRecords(100);

        assertThat(convertAtSink(150)).isEqualTo(new ConvertedCommit(createPosition(150), false, null));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newWorkerJudgesAnEpochByThePeersSamples(boolean truncated) {
        origin.setElectionPolicy(ElectionPolicy.CLEAN_ONLY);
        appendOriginRecords(150);
        site.advanceSeconds(6);
        if (truncated) {
            // The epoch without a leader.
            origin.electLeader();
            origin.truncate(100);
        } else {
            // Only a sample shows that the empty epoch had a leader.
            origin.electLeader();
            sink.requestUpdate();
            site.advanceSeconds(1);
            origin.electLeader();
            origin.removeLeaderEpoch(1);
        }
        appendOriginRecords(100);
        sink.requestUpdate();
        site.advanceSeconds(1);
        List<EndedEpoch> endedEpochs = sink.translator.listEndedEpochs();

        sink = site.startWorker();
        sink.epochMonitor.start(site.catalog);
        site.advanceSeconds(1);
        sink.translator.mergeEndedEpochs(endedEpochs);

        assertThat(convertAtSink(180).exact()).isEqualTo(!truncated);
    }

    @Test
    void truncationDuringAWorkerPauseKeepsTheEpoch() {
        sink.process.pause();
        appendOriginRecords(150);
        site.advanceSeconds(15);
        origin.truncate(100);
        appendOriginRecords(100);
        sink.requestUpdate();
        site.advanceSeconds(1);
        sink.process.resume();

        assertThat(convertAtSink(150)).isEqualTo(new ConvertedCommit(createPosition(150), false, null));
    }

    @Test
    void futureRecordTimestampsDelayAStaleEpochByAtMostFiveMinutes() {
        timestampSkewMs = 86_400_000;
        appendOriginRecords(100);
        origin.electLeader();
        appendOriginRecords(100);

        assertThat(convertAtSink(180)).isEqualTo(new ConvertedCommit(createPosition(180), false, null));
        site.advanceSeconds(300);
        assertThat(convertAtSink(180))
                .isEqualTo(new ConvertedCommit(new OriginPosition(origin.getTopicId(), 1, 180), true, null));
    }

    @Test
    void observedTruncationKeepsTheEpochUntilEveryConsumerHasPolled() {
        appendOriginRecords(150);
        for (int count = 0; count < 4; count++) {
            convertAtSink(120);
        }
        origin.truncate(100);
        appendOriginRecords(100);

        assertThat(convertAtSink(150).position()).isEqualTo(createPosition(150));
        site.advanceSeconds(300);
        assertThat(convertAtSink(180).position()).isEqualTo(new OriginPosition(origin.getTopicId(), 1, 180));
    }

    private ConvertedCommit convertAtSink(long offset) {
        return convertAtSink(ORIGIN, offset);
    }

    private ConvertedCommit convertAtSink(TopicPartition partition, long offset) {
        return convertAtSink(partition, offset, site.scheduler.getCurrentTimeMillis());
    }

    private ConvertedCommit convertAtSink(TopicPartition partition, long offset, long timestampMs) {
        sink.requestUpdate();
        for (int count = 0; count < 5; count++) {
            sink.translator.convertCommit(partition, offset, 0, timestampMs);
            site.advanceSeconds(1);
        }
        return sink.translator.convertCommit(partition, offset, 0, timestampMs);
    }

    private void appendOriginRecords(int count) {
        for (int index = 0; index < count; index++) {
            origin.appendRecords(List.of(new LogRecord(
                    0, site.scheduler.getCurrentTimeMillis() + timestampSkewMs, null, null, new Header[0])));
        }
    }
}
