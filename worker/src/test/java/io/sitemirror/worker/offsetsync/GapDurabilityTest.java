package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.map.GapHeader;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import io.sitemirror.worker.testing.SimulatedLog;
import java.util.List;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gaps that no header shows outlast the faults of their shard of the offset syncs. */
class GapDurabilityTest extends SyncScenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitAfterALossHasItsGapWithoutTheSyncs(boolean deleted) {
        copyAfterALoss();
        if (deleted) {
            loseSyncs();
        } else {
            site.getSyncLog().setHealth(SimulatedLog.Health.LEADERLESS);
        }

        assertCommitHasTheLoss();
    }

    @Test
    void lossDuringAnOutageOfTheSyncsIsInCommits() {
        site.getSyncLog().setHealth(SimulatedLog.Health.LEADERLESS);
        copyAfterALoss();

        assertCommitHasTheLoss();
    }

    @Test
    void lossAfterATakeoverDuringAnOutageOfTheSyncsIsInCommits() {
        site.getSyncLog().setHealth(SimulatedLog.Health.LEADERLESS);
        sink.process.kill();
        takeOver();
        site.advanceSeconds(3);
        copyAfterALoss();

        assertCommitHasTheLoss();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "2000, false", "2000, true"})
    void lossDuringAnOutageOfBothTopicsIsInCommits(int laterRecordCount, boolean ownerCrashes) {
        failBothTopics();
        copyRecords(110, 111);
        recorder.recordLoss(createPosition(200));
        copyRecords(200, 210);
        if (ownerCrashes) {
            sink.process.kill();
            takeOver();
            site.advanceSeconds(3);
        }
        copyRecords(210, 210 + laterRecordCount);

        assertThat(convertCommitAfter(COPY, 16, -1, createOriginCommit(105)).gaps())
                .containsExactly(new OriginGap(createPosition(111), createPosition(200)));
    }

    @Test
    void divergenceSurvivesACrashInAnOutageOfBothTopics() {
        failBothTopics();
        recorder.recordStart(createPosition(104));
        site.copyRecord(recorder, new OriginHeader(origin.getTopicId(), 1, 112));
        sink.process.kill();
        site.advanceSeconds(2);
        site.getSyncLog().setHealth(SimulatedLog.Health.WRITABLE);
        site.cluster.getLog(SyncTopic.GAPS).setHealth(SimulatedLog.Health.WRITABLE);
        takeOver();

        ConvertedCommit commit = new ConvertedCommit(new OriginPosition(origin.getTopicId(), 1, 113), true, List.of());
        assertThat(translateCommit(COPY, commit).offset()).isEqualTo(5);
    }

    @Test
    void recordsCarryGapsOnlyWhileNeitherTopicHasThem() {
        failBothTopics();
        copyAfterALoss();
        assertThat(recorder.findUnstoredGaps()).isNotNull();

        site.cluster.getLog(SyncTopic.GAPS).setHealth(SimulatedLog.Health.WRITABLE);
        site.advanceSeconds(3);

        assertThat(recorder.findUnstoredGaps()).isNull();
    }

    @Test
    void forwardedGapHeaderIsAnOrdinaryHeader() {
        failBothTopics();
        copyAfterALoss();
        Header[] headers = copy.getRecordHistory().get(10).headers();
        Header[] forwarded = {headers[0], copy.getRecordHistory().get(11).headers()[1]};

        assertThat(GapHeader.countAddedHeaders(headers)).isEqualTo(2);
        assertThat(GapHeader.countAddedHeaders(forwarded)).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void divergenceSurvivesAPowerLossOfTheSyncs(int gapTopicOutageSeconds) {
        long durableEndOffset = site.getSyncLog().getEndOffset();
        recorder.recordStart(createPosition(104));
        site.copyRecord(recorder, new OriginHeader(origin.getTopicId(), 1, 112));
        site.advanceSeconds(1);
        sink.process.kill();
        site.getSyncLog().truncate(durableEndOffset);

        site.cluster.getLog(SyncTopic.GAPS).setHealth(SimulatedLog.Health.LEADERLESS);
        takeOver();
        site.advanceSeconds(gapTopicOutageSeconds);
        site.cluster.getLog(SyncTopic.GAPS).setHealth(SimulatedLog.Health.WRITABLE);
        site.advanceSeconds(3);

        ConvertedCommit commit = new ConvertedCommit(new OriginPosition(origin.getTopicId(), 1, 113), true, List.of());
        assertThat(translateCommit(COPY, commit).offset()).isEqualTo(5);
    }

    /** The gap is then stored as one of an earlier release is. */
    @Test
    void syncsAreStoredWithoutTheGapTopicWhichGetsTheGapLater() {
        site.cluster.getLog(SyncTopic.GAPS).setHealth(SimulatedLog.Health.LEADERLESS);
        sink.process.kill();
        takeOver();
        site.advanceSeconds(16);
        copyAfterALoss();
        assertThat(recorder.isGapUnstored()).isTrue();
        assertCommitHasTheLoss();

        sink.process.kill();
        site.cluster.getLog(SyncTopic.GAPS).setHealth(SimulatedLog.Health.WRITABLE);
        takeOver();
        loseSyncs();
        assertCommitHasTheLoss();
    }

    @Test
    void onlyANewGapIsFlushed() {
        assertThat(site.cluster.getLog(SyncTopic.GAPS).getEndOffset()).isZero();
        copyAfterALoss();
        site.advanceSeconds(20);
        takeOver();

        assertThat(site.cluster.getLog(SyncTopic.GAPS).getEndOffset()).isEqualTo(1);
    }

    private void failBothTopics() {
        site.writesGapHeaders = true;
        site.getSyncLog().setHealth(SimulatedLog.Health.LEADERLESS);
        site.cluster.getLog(SyncTopic.GAPS).setHealth(SimulatedLog.Health.LEADERLESS);
    }

    private void copyAfterALoss() {
        recorder.recordLoss(createPosition(200));
        copyRecords(200, 210);
        site.advanceSeconds(1);
    }

    private void assertCommitHasTheLoss() {
        assertThat(convertCommitAfter(COPY, 16, -1, createOriginCommit(105)).gaps())
                .as("gaps")
                .containsExactly(new OriginGap(createPosition(110), createPosition(200)));
    }
}
