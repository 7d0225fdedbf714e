package io.sitemirror.worker.sink;

import static io.sitemirror.worker.sink.HistoryFixture.COPY;
import static io.sitemirror.worker.sink.HistoryFixture.ORIGIN;
import static io.sitemirror.worker.sink.HistoryFixture.listSerialNumbers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.kafka.LeaderEpochs;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.LocalPosition.Kind;
import io.sitemirror.worker.offsetsync.SimulatedOffsetSyncs;
import io.sitemirror.worker.offsetsync.map.GapHeader;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.SimulatedLog;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts with the records 0 to 4 in leader epoch 0, and a backup of them. */
class HistoryIdTest {
    private final HistoryFixture fixture = new HistoryFixture(1);
    private HistoryFixture.Backup backup;

    @BeforeEach
    void copyFirstRecords() {
        fixture.appendIdentifiedRecords(5);
        backup = fixture.createBackup();
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void bothSitesGiveARecordTheSameIdAndEachEpochAnother() {
        HistoryPosition first = fixture.commitAtOriginEnd();
        copyNextEpoch(5);
        HistoryPosition second = fixture.commitAtOriginEnd();

        assertThat(List.of(HistoryEntry.NO_ID, first.historyId(), second.historyId()))
                .doesNotHaveDuplicates();
        assertThat(fixture.convertOffset(fixture.getCopyTranslator(), COPY, fixture.getCopyOffset(4) + 1))
                .isEqualTo(first);
        assertThat(fixture.convertOffset(fixture.getCopyTranslator(), COPY, fixture.getCopyOffset(9) + 1))
                .isEqualTo(second);
        assertThat(fixture.target.problems.getProblems()).isEmpty();
    }

    @Test
    void idsOutlastCompactionRetentionAndRestarts() {
        copyNextEpoch(5);
        HistoryPosition position = fixture.commitAtOriginEnd();
        Map<ByteBuffer, LogRecord> lastRecords = new HashMap<>();
        fixture.getHistoriesLog().getRecordHistory().forEach(record -> lastRecords.put(record.key(), record));
        lastRecords.values().removeIf(record -> record.value() == null);

        fixture.lane.restartWithHistoryIds(() -> {
            fixture.getHistoriesLog().compact(record -> !record.equals(lastRecords.get(record.key())));
            fixture.origin.deleteRecordsBefore(8);
            fixture.origin.deleteEpochsBeforeStart();
        });

        assertThat(lastRecords).hasSize(1);
        assertThat(fixture.commitAtOriginEnd()).isEqualTo(position);
    }

    @Test
    void reportsARestoreWhoseRecordsRetentionHasDeleted() {
        copyNextEpoch(5);
        fixture.stopSink();
        fixture.restoreBackup(backup);
        fixture.appendRecords(5);
        fixture.origin.deleteRecordsBefore(10);
        fixture.origin.deleteEpochsBeforeStart();
        fixture.startSink();
        fixture.appendIdentifiedRecords(1);

        assertThat(listSerialNumbers(fixture.copy)).containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L, 15L);
        assertThat(fixture.target.problems.getProblems())
                .extracting(Problem::kind)
                .containsExactlyInAnyOrder(PartitionProblems.ORIGIN_DIVERGED, "offsets_deleted");
    }

    @Test
    void reportsATruncationWhoseEpochEndRetentionHasDeleted() {
        fixture.stopSink();
        fixture.origin.truncate(2);
        fixture.appendIdentifiedRecords(3);
        fixture.origin.deleteRecordsBefore(5);
        fixture.origin.deleteEpochsBeforeStart();
        fixture.startSink();

        assertThat(fixture.target.problems.getProblems())
                .extracting(Problem::kind)
                .containsExactlyInAnyOrder(PartitionProblems.ORIGIN_DIVERGED, "offsets_deleted");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void repeatsNothingAfterACompactedOriginLosesManyEpochs(int lastCommonEpoch) {
        // The topic was not compacted when its sink started, so the copy has no archive of its ranges.
        for (int epoch = 1; epoch <= 12; epoch++) {
            fixture.origin.electLeader();
            for (int index = 0; index < 6; index++) {
                fixture.origin.appendMarker(new ProducerIdentity("application", 1, (short) 0), true);
                fixture.appendRecords(1);
            }
            fixture.advanceSeconds(1);
        }
        fixture.copy.compact(record -> record.timestamp() < 5 + 6 * lastCommonEpoch);
        long endOffset = fixture.copy.getEndOffset();

        fixture.origin.truncate(fixture.origin.findEpochEnd(lastCommonEpoch).offset());
        fixture.appendIdentifiedRecords(1);

        assertThat(fixture.copy.getRecordHistory().stream().filter(record -> record.offset() >= endOffset))
                .extracting(LogRecord::timestamp)
                .containsExactly(77L);
    }

    @Test
    void lossOfTheStoredIdsRepeatsAndReportsNothing() {
        copyNextEpoch(5);
        HistoryPosition position = fixture.commitAtOriginEnd();
        fixture.lane.restartWithHistoryIds(fixture.lane::deleteHistories);
        fixture.appendIdentifiedRecords(1);

        assertThat(listSerialNumbers(fixture.copy)).isEqualTo(listSerialNumbers(fixture.origin));
        assertThat(fixture.target.problems.getProblems()).isEmpty();
        assertThat(fixture.translateInCopy(position, 0))
                .isEqualTo(new LocalPosition(fixture.getCopyOffset(10), Kind.EXACT));
        assertThat(fixture.translateAtOrigin(position, 0)).isEqualTo(new LocalPosition(10, Kind.EXACT));
    }

    @Test
    void copiesWhileTheHistoriesHaveNoLeader() {
        fixture.getHistoriesLog().setHealth(SimulatedLog.Health.LEADERLESS);
        fixture.stopSink();
        fixture.startSink();
        copyNextEpoch(5);

        assertThat(listSerialNumbers(fixture.copy)).hasSize(10);
        assertThat(fixture.commitAtOriginEnd().historyId()).isEqualTo(HistoryEntry.NO_ID);
    }

    @Test
    void commitThatOvertakesTheDivergencePassesNoLostRecord() {
        copyNextEpoch(5);
        fixture.stopSink();
        fixture.restoreBackup(backup);
        fixture.appendIdentifiedRecords(3);
        HistoryPosition position = fixture.commitAtOriginEnd();

        assertThat(fixture.translateInCopy(position, 2)).isEqualTo(new LocalPosition(2, Kind.UNVALIDATED));

        fixture.getCopyTranslator()
                .addHistoryEntries(
                        COPY, fixture.getOriginTranslator().findHistory(ORIGIN).chain());
        fixture.advanceSeconds(1);
        assertThat(fixture.translateInCopy(position, 2).offset()).isEqualTo(fixture.getCopyOffset(5));

        fixture.startSink();
        assertThat(fixture.translateInCopy(position, 2))
                .isEqualTo(new LocalPosition(fixture.getCopyOffset(5), Kind.BEFORE_GAP));
    }

    @Test
    void positionBeyondAReplacementWithoutRecordsPassesNoLostRecord() {
        copyNextEpoch(5);
        fixture.copy.setHealth(SimulatedLog.Health.BELOW_MIN_ISR);
        fixture.restoreBackup(backup);
        fixture.appendIdentifiedRecords(3);

        assertThat(fixture.translateInCopy(fixture.commitAtOriginEnd(), 2))
                .isEqualTo(new LocalPosition(fixture.getCopyOffset(5), Kind.BEFORE_GAP));
    }

    @Test
    void equalCoordinatesInALostTailAndItsReplacementTranslateExactly() {
        copyNextEpoch(3);
        HistoryPosition inTail = fixture.commitAtOriginEnd();
        fixture.appendIdentifiedRecords(2);
        fixture.restoreBackup(backup);
        fixture.appendIdentifiedRecords(3);
        HistoryPosition inReplacement = fixture.commitAtOriginEnd();
        fixture.appendIdentifiedRecords(2);

        assertThat(inReplacement.toOriginPosition()).isEqualTo(inTail.toOriginPosition());
        assertThat(fixture.translateInCopy(inTail, 0))
                .isEqualTo(new LocalPosition(fixture.getCopyOffset(8), Kind.EXACT));
        assertThat(fixture.translateInCopy(inReplacement, fixture.getCopyOffset(10)))
                .isEqualTo(new LocalPosition(fixture.getCopyOffset(13), Kind.EXACT));
        assertThat(fixture.translateAtOrigin(inTail, 0)).isEqualTo(new LocalPosition(5, Kind.DIVERGED));
    }

    @Test
    void restoredOriginPassesNoRecordForAnIdThatNoPeerHasExplained() {
        copyNextEpoch(3);
        HistoryPosition inTail = fixture.commitAtOriginEnd();
        fixture.stopSink();
        fixture.restoreBackup(backup);
        fixture.appendIdentifiedRecords(5);

        assertThat(fixture.translateAtOrigin(inTail, 2)).isEqualTo(new LocalPosition(2, Kind.UNVALIDATED));
    }

    @Test
    void unknownIdOfATopicThatNoLogHasTranslatesToTheLogStart() {
        HistoryPosition position = new HistoryPosition(new Uuid(7, 7), 0, 3, 99);

        assertThat(fixture.translateAtOrigin(position, 2)).isEqualTo(new LocalPosition(0, Kind.DIVERGED));
        assertThat(fixture.translateInCopy(position, 2)).isEqualTo(new LocalPosition(0, Kind.DIVERGED));
    }

    @Test
    void stalledCopyFollowsAPositionAfterACleanElectionWithoutAVerdict() {
        fixture.copy.setHealth(SimulatedLog.Health.BELOW_MIN_ISR);
        copyNextEpoch(5);
        HistoryPosition position = fixture.commitAtOriginEnd();
        LocalPosition copyEnd = new LocalPosition(fixture.copy.getEndOffset(), Kind.CLAMPED);

        assertThat(fixture.translateInCopy(position, 2)).isEqualTo(copyEnd);
        assertThat(fixture.getCopyTranslator().toLocal(COPY, position.toOriginPosition(), null, 2))
                .isEqualTo(copyEnd);
    }

    @Test
    void incarnationRisesWithARestoreAndWithARecreationAtARebuiltOrigin() {
        copyNextEpoch(1);
        fixture.restoreBackup(backup);
        fixture.appendIdentifiedRecords(1);
        assertThat(getCopyHead().incarnation()).isEqualTo(1);

        fixture.lane.restartWithHistoryIds(() -> {
            fixture.getHistoriesLog().truncate(0);
            fixture.createTopic();
        });
        fixture.appendIdentifiedRecords(1);

        assertThat(getCopyHead().topicId()).isEqualTo(fixture.origin.getTopicId());
        assertThat(getCopyHead().incarnation()).isEqualTo(2);
    }

    @Test
    void commitWithAStaleEpochIsExactBeforeTheWorkersNextMetadataUpdate() {
        fixture.origin.setElectionPolicy(LeaderEpochs.ElectionPolicy.CLEAN_ONLY);
        SimulatedOffsetSyncs other = fixture.lane.getOffsetSyncs(1);
        other.histories.setLeaderCheck(() -> false);
        fixture.commitAtOriginEnd();
        fixture.waitForResult(() -> other.translator.convertCommit(ORIGIN, 5, 0, 1));
        fixture.origin.electLeader();
        fixture.appendRecords(5);
        fixture.advanceSeconds(1);

        ConvertedCommit commit = fixture.waitForResult(() -> other.translator.convertCommit(ORIGIN, 9, 0, 1));

        assertThat(commit.position()).isEqualTo(new OriginPosition(fixture.origin.getTopicId(), 1, 9));
    }

    @Test
    void sinkWritesALossIntoTheCopyWhileItCannotStoreIt() {
        fixture.lane.restartWithHistoryIds(() -> {
            fixture.target.cluster.getPartitions().stream()
                    .filter(partition -> !partition.equals(COPY))
                    .forEach(partition ->
                            fixture.target.cluster.getLog(partition).setHealth(SimulatedLog.Health.LEADERLESS));
            fixture.appendRecords(3);
            fixture.origin.deleteRecordsBefore(7);
        });
        fixture.advanceSeconds(30);

        assertThat(GapHeader.find(fixture.copy.getRecordHistory().get(5).headers())
                        .losses())
                .singleElement()
                .satisfies(loss -> assertThat(List.of(
                                loss.gap().start().offset(), loss.gap().end().offset()))
                        .containsExactly(5L, 7L));
    }

    private HistoryEntry getCopyHead() {
        return fixture.getCopyTranslator().findHistory(COPY).getHead();
    }

    private void copyNextEpoch(int recordCount) {
        fixture.origin.electLeader();
        fixture.appendIdentifiedRecords(recordCount);
    }

    /** The two chains then have no common ID, and their leader epochs give only an upper bound of the common records. */
    @Test
    void returnsToTheLastCommonRecordAfterARestoreToBeforeTheFirstId() {
        copyNextEpoch(5);
        copyNextEpoch(5);
        fixture.lane.network.cut("north", "harbor");
        fixture.restoreBackup(new HistoryFixture.Backup(2, 0, 0));
        fixture.appendIdentifiedRecords(2);
        fixture.lane.network.healAll();

        fixture.origin.electLeader();
        fixture.appendIdentifiedRecords(8);

        assertThat(listSerialNumbers(fixture.copy))
                .isEqualTo(LongStream.range(0, 25).boxed().toList());
        assertThat(fixture.target.problems.getProblems())
                .singleElement()
                .extracting(Problem::cause, STRING)
                .startsWith("The origin lost offsets 2 to 14.");
    }

    /** A backup of several brokers is not atomic. */
    @ParameterizedTest
    @ValueSource(ints = {2, 5})
    void repeatsNothingIfTheBackupOfTheIdsIsLaterThanThatOfTheLog(int restoredEndOffset) {
        copyNextEpoch(5);
        copyNextEpoch(5);
        long historiesEndOffset = fixture.createBackup().historiesEndOffset();
        fixture.restoreBackup(new HistoryFixture.Backup(restoredEndOffset, 0, historiesEndOffset));
        fixture.advanceSeconds(10);
        fixture.appendIdentifiedRecords(15);
        fixture.crashSinkAfter(0);

        assertThat(listSerialNumbers(fixture.copy))
                .isEqualTo(LongStream.range(0, 30).boxed().toList());
    }

    /** The log and its replacement have the same first leader epoch, and no common record. */
    @Test
    void positionInALostLogPassesNoRecordOfItsReplacement() {
        HistoryPosition position = fixture.commitAtOriginEnd();
        fixture.lane.restartWithHistoryIds(() -> {
            fixture.origin.restoreSnapshot(0, 0);
            fixture.getHistoriesLog().truncate(0);
        });
        fixture.appendIdentifiedRecords(10);

        assertThat(fixture.translateAtOrigin(position, 0).offset()).isZero();
        assertThat(getCopyHead().incarnation()).isEqualTo(1);
        assertThat(listSerialNumbers(fixture.copy)).hasSize(15).doesNotHaveDuplicates();
    }
}
