package io.sitemirror.testbed.checker;

import static io.sitemirror.testbed.checker.ScriptedHistory.COPY_START;
import static io.sitemirror.testbed.checker.ScriptedHistory.EAST;
import static io.sitemirror.testbed.checker.ScriptedHistory.HARBOR;
import static io.sitemirror.testbed.checker.ScriptedHistory.NORTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.sitemirror.testbed.checker.OutageLog.Kind;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PositionPromisesTest {
    private final ScriptedHistory history = new ScriptedHistory(false);

    @BeforeEach
    void copyTenRecordsAndTranslateFirstCommit() {
        history.writeAndCopyRecords(10);
        history.commitPosition(2);
        history.observeTranslations(2);
        history.nowMs += 20_000;
    }

    @Test
    void lateObservationViolatesTheBoundAlthoughTheConfirmedAgeIsLow() {
        history.observeTranslations(2);
        MeasurementWindow window = history.checker.startWindow();
        history.commitPosition(5);
        int commitMs = history.nowMs;
        history.nowMs += 700;
        history.observeOffset(HARBOR, COPY_START + 5);

        history.group.recordObservation(EAST, new long[] {COPY_START + 2}, commitMs + 1_000, commitMs + 3_000);
        history.nowMs = commitMs + 11_000;
        history.group.recordObservation(EAST, new long[] {COPY_START + 5}, commitMs + 4_000, history.nowMs);

        assertThat(window.getMaxConfirmedCheckpointAgeMs()).isEqualTo(1_000);
        assertThat(window.getMaxObservationLatenessMs()).isEqualTo(7_000);
        assertThat(window.getMaxCheckpointAgeMs()).isEqualTo(11_000);
        assertThat(history.finishRun()).containsOnlyKeys(ViolationKind.CHECKPOINT_TOO_OLD);
    }

    @Test
    void hasAllPositionsOnlyOnceEveryTargetHasShownOne() {
        ScriptedHistory newHistory = new ScriptedHistory(false);
        newHistory.writeAndCopyRecords(2);
        newHistory.commitPosition(2);
        newHistory.observeOffset(EAST, COPY_START + 2);
        assertThat(newHistory.checker.hasAllPositions()).isFalse();
        newHistory.observeOffset(HARBOR, COPY_START + 2);
        assertThat(newHistory.checker.hasAllPositions()).isTrue();
    }

    @Test
    void progressConditionsWaitForEarlierWritesAndCommitsOnly() {
        history.commitPosition(5);
        history.partition.recordSend(10);
        Map<String, BooleanSupplier> conditions = new HashMap<>(history.checker.createProgressConditions());
        history.commitPosition(9);
        history.partition.recordSend(11);
        history.observeOffset(EAST, COPY_START + 5);
        history.observeOffset(HARBOR, COPY_START + 4);

        conditions.values().removeIf(BooleanSupplier::getAsBoolean);
        assertThat(conditions)
                .containsOnlyKeys(
                        "the writes to orders-0 at north are acknowledged",
                        "the commits of group billing are translated at harbor");

        history.writeRecords(1);
        history.observeOffset(HARBOR, COPY_START + 5);
        assertThat(conditions.values()).allMatch(BooleanSupplier::getAsBoolean);
    }

    @Test
    void detectsMoveBelowAnObservedPositionAtAnyTime() {
        history.commitPosition(5);
        history.observeTranslations(5);
        history.moveGroup(EAST, COPY_START + 2);
        assertThat(history.finishRun()).containsOnly(entry(ViolationKind.POSITION_REGRESSED, 3L));
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 1"})
    void cutPathSuspendsTheBoundOnlyBetweenItsSites(int peer, long expectedCount) {
        history.checker.getOutages().beginPathCut(NORTH, peer, history.nowMs);
        history.commitPosition(5);
        history.nowMs += 10_001;
        history.observeOffset(EAST, COPY_START + 2);
        assertThat(history.checker.getViolationCount()).isEqualTo(expectedCount);
    }

    @Test
    void outageSamplingObservesAStalePositionEverySecond() {
        history.checker.enableOutageSampling();
        history.checker.beginOutage(Kind.LINK, HARBOR, history.nowMs);
        history.commitPosition(5);
        history.observeOffset(HARBOR, COPY_START + 2);
        assertThat(history.group.isObservationDue(HARBOR, history.nowMs + 1_000))
                .isTrue();
    }

    @Test
    void acceptsAgeAtTheBound() {
        history.commitPosition(5);
        history.nowMs += 10_000;
        history.observeTranslations(5);
        assertThat(history.finishRun()).isEmpty();
        assertThat(history.window.getCheckpointAgeMs(99)).isEqualTo(10_000);
        assertThat(history.window.getMaxTranslationError()).isZero();
    }

    @Test
    void observesAStalePositionOnceMoreJustBelowTheBound() {
        history.commitPosition(5);
        int commitMs = history.nowMs;
        history.nowMs += 9_200;
        history.observeTranslations(2);
        assertThat(history.group.isObservationDue(EAST, commitMs + 9_849)).isFalse();
        assertThat(history.group.isObservationDue(EAST, commitMs + 9_850)).isTrue();

        history.nowMs = commitMs + 9_850;
        history.observeTranslations(2);
        history.nowMs = commitMs + 10_001;
        history.observeTranslations(5);
        assertThat(history.finishRun()).containsOnlyKeys(ViolationKind.CHECKPOINT_TOO_OLD);
    }

    @Test
    void measuresAgeFromTheOldestUntranslatedCommit() {
        history.commitPosition(5);
        history.nowMs += 9_000;
        history.commitPosition(6);
        history.nowMs += 1_001;
        history.observeTranslations(6);
        assertThat(history.finishRun()).containsOnlyKeys(ViolationKind.CHECKPOINT_TOO_OLD);
    }

    @Test
    void countsPositionThatNeverArrives() {
        history.commitPosition(5);
        history.nowMs += 30_000;
        assertThat(history.finishRun()).containsOnlyKeys(ViolationKind.CHECKPOINT_TOO_OLD);
        assertThat(history.window.getMaxCheckpointAgeMs()).isEqualTo(30_000);
    }

    @Test
    void keepsTheOldestCommitWhenTheHistoryIsFull() {
        history.writeAndCopyRecords(100);
        for (int recordCount = 3; recordCount < 103; recordCount++) {
            history.commitPosition(recordCount);
            history.nowMs += 5_000;
        }
        history.observeTranslations(102);
        assertThat(history.window.getMaxCheckpointAgeMs()).isEqualTo(500_000);
    }

    @Test
    void unacknowledgedCommitMayArriveButNeedNot() {
        history.group.recordCommit(new int[] {5});
        history.nowMs += 30_000;
        history.observeOffset(EAST, COPY_START + 5);
        assertThat(history.finishRun()).isEmpty();
    }

    @Test
    void outageRestartsTheAgeOnlyForItsOwnSite() {
        history.checker.beginOutage(Kind.LINK, HARBOR, history.nowMs);
        history.commitPosition(5);
        history.nowMs += 60_000;
        history.observeOffset(HARBOR, COPY_START + 2);
        history.checker.endOutage(Kind.LINK, HARBOR, history.nowMs);
        history.nowMs += 4_000;
        history.observeOffset(HARBOR, COPY_START + 5);
        assertThat(history.window.getMaxCheckpointAgeMs()).isEqualTo(4_000);

        history.observeOffset(EAST, COPY_START + 5);
        assertThat(history.finishRun()).containsOnly(entry(ViolationKind.CHECKPOINT_TOO_OLD, 1L));
    }

    @ParameterizedTest
    @CsvSource({
        // failed site, offsets replica, data replica, time after the failover, violations
        "2, true, false, 3000, 0",
        "2, false, true, 3000, 0",
        "0, true, false, 3000, 0",
        "2, true, true, 3001, 1",
        "2, false, false, 0, 1",
        "0, false, false, 0, 1",
        "1, true, true, 0, 1"
    })
    void failoverExtendsTheBoundOnlyForPositionsWithAReplicaOnTheBroker(
            int site, boolean offsetsReplica, boolean dataReplica, int delayMs, long expectedCount) {
        FailureScope scope = new FailureScope(site, group -> offsetsReplica, partition -> dataReplica);
        history.commitPosition(5);
        history.observeOffset(EAST, COPY_START + 5);
        history.nowMs += 7_000;
        history.checker.beginFailover(scope, history.nowMs);
        history.nowMs += 9_000;
        history.checker.endOutage(Kind.BROKER, site, history.nowMs);
        history.nowMs += delayMs;
        history.observeOffset(HARBOR, COPY_START + 5);

        assertThat(history.window.getMaxCheckpointAgeMs()).isEqualTo(16_000L + delayMs);
        assertThat(history.finishRun())
                .isEqualTo(expectedCount == 0 ? Map.of() : Map.of(ViolationKind.CHECKPOINT_TOO_OLD, expectedCount));
    }

    @Test
    void judgesAnUnaffectedPositionDuringTheFailover() {
        FailureScope scope = FailureScope.ofSite(HARBOR);
        MeasurementWindow window = history.checker.startWindow(scope);
        history.checker.beginFailover(scope, history.nowMs);
        history.checker.beginFailover(new FailureScope(EAST, group -> false, partition -> false), history.nowMs);
        history.commitPosition(5);
        history.nowMs += 10_001;
        history.observeOffset(EAST, COPY_START + 5);
        history.nowMs += 1_000;
        history.observeOffset(HARBOR, COPY_START + 5);

        assertThat(window.getMaxUnaffectedCheckpointAgeMs()).isEqualTo(10_001);
        assertThat(window.getDelayedGroupCount()).isOne();
        assertThat(history.finishRun()).containsOnly(entry(ViolationKind.CHECKPOINT_TOO_OLD, 1L));
    }

    @Test
    void deductsConcurrentFailoversOnce() {
        history.commitPosition(5);
        history.observeOffset(EAST, COPY_START + 5);
        history.checker.beginFailover(FailureScope.ofSite(NORTH), history.nowMs);
        history.checker.beginFailover(FailureScope.ofSite(HARBOR), history.nowMs + 1_000);
        history.checker.endOutage(Kind.BROKER, NORTH, history.nowMs + 9_000);
        history.checker.endOutage(Kind.BROKER, HARBOR, history.nowMs + 10_000);
        history.nowMs += 20_001;

        assertThat(history.finishRun()).containsOnly(entry(ViolationKind.CHECKPOINT_TOO_OLD, 1L));
    }

    @Test
    void ageRunsFromTheReturnOfTheGroupsOwnCoordinator() {
        history.checker.beginOutage(Kind.SITE, HARBOR, history.nowMs);
        history.commitPosition(5);
        history.observeOffset(EAST, COPY_START + 5);
        history.nowMs += 60_000;
        history.group.recordCoordinatorReturn(HARBOR, history.nowMs);
        history.nowMs += 10_001;
        history.checker.endOutage(Kind.SITE, HARBOR, history.nowMs);
        history.observeOffset(HARBOR, COPY_START + 5);

        assertThat(history.window.getMaxCheckpointAgeMs()).isEqualTo(10_001);
        assertThat(history.finishRun()).containsOnly(entry(ViolationKind.CHECKPOINT_TOO_OLD, 1L));
    }

    @Test
    void earlierCoordinatorReturnDoesNotEndALaterOutage() {
        history.group.recordCoordinatorReturn(HARBOR, history.nowMs - 1);
        history.checker.beginOutage(Kind.SITE, HARBOR, history.nowMs);
        history.commitPosition(5);
        history.observeOffset(EAST, COPY_START + 5);
        history.nowMs += 60_000;

        assertThat(history.finishRun()).isEmpty();
    }

    @Test
    void clampedPositionAgesFromTheArrivalOfTheNextRecord() {
        history.writeRecords(2);
        history.commitPosition(12);
        history.observeTranslations(10);
        history.nowMs += 60_000;
        history.observeTranslations(10);
        history.appendRecords(EAST, 10, 11);
        history.appendRecords(HARBOR, 10, 11);
        history.nowMs += 3_000;
        history.observeOffset(EAST, COPY_START + 12);
        assertThat(history.window.getMaxCheckpointAgeMs()).isEqualTo(3_000);
        assertThat(history.window.getMaxTranslationError()).isZero();

        history.nowMs += 8_000;
        assertThat(history.finishRun()).containsOnly(entry(ViolationKind.CHECKPOINT_TOO_OLD, 1L));
    }

    @Test
    void backlogDoesNotExcusePositionBelowTheEndOfTheCopy() {
        history.writeRecords(2);
        history.commitPosition(12);
        history.nowMs += 11_000;
        assertThat(history.finishRun()).containsKey(ViolationKind.CHECKPOINT_TOO_OLD);
    }

    @Test
    void detectsPositionOverwrittenByOlderCommit() {
        history.commitPosition(5);
        history.observeTranslations(5);
        history.nowMs += 11_000;
        history.observeTranslations(2);
        assertThat(history.finishRun()).containsOnlyKeys(ViolationKind.CHECKPOINT_TOO_OLD);
    }

    @Test
    void measuresTranslationError() {
        history.commitPosition(8);
        history.observeTranslations(5);
        assertThat(history.window.getMaxTranslationError()).isEqualTo(3);
        assertThat(history.window.getMaxTranslationErrorPosition())
                .isEqualTo("group billing on north.orders-0 at east is after 5 records at 21.0 s");
    }

    @Test
    void lateClampInABacklogViolatesTheAgeButIsNoTranslationError() {
        observeLateClamp();
        for (int second = 0; second < 200; second++) {
            history.nowMs += 1_000;
            history.writeAndCopyRecords(1);
            history.observeTranslations(10);
        }
        history.observeTranslations(1_000);

        assertThat(history.finishRun()).containsOnlyKeys(ViolationKind.CHECKPOINT_TOO_OLD);
        assertThat(history.window.getMaxLateClampDistance()).isEqualTo(990);
        assertThat(history.window.getMaxTranslationError()).isZero();
    }

    @Test
    void clampThatNeverAdvancesIsATranslationError() {
        observeLateClamp();

        assertThat(history.finishRun()).containsOnlyKeys(ViolationKind.CHECKPOINT_TOO_OLD);
        assertThat(history.window.getMaxTranslationError()).isEqualTo(990);
    }

    /** The positions stay at the copies' former end for 11 s after a backlog of 990 records has arrived. */
    private void observeLateClamp() {
        history.writeRecords(990);
        history.commitPosition(1_000);
        history.observeTranslations(10);
        history.nowMs += 60_000;
        history.appendRecords(EAST, IntStream.range(10, 1_000).toArray());
        history.appendRecords(HARBOR, IntStream.range(10, 1_000).toArray());
        history.nowMs += 11_000;
        history.observeTranslations(10);
    }

    @Test
    void detectsSkipOfOneRecord() {
        history.observeOffset(EAST, COPY_START + 3);
        assertThat(history.finishRun()).containsOnly(entry(ViolationKind.POSITION_SKIPS_RECORDS, 1L));
    }

    @Test
    void detectsSkipOnceTheReaderReachesThePosition() {
        history.commitPosition(10);
        history.observeOffset(EAST, COPY_START + 11);
        history.writeAndCopyRecords(1);
        history.commitPosition(11);
        assertThat(history.finishRun()).containsOnly(entry(ViolationKind.POSITION_SKIPS_RECORDS, 1L));
    }

    @Test
    void acceptsPositionAfterTransactionMarker() {
        history.commitPosition(10);
        history.observeOffset(EAST, COPY_START + 11);
        history.partition.recordReadOffset(EAST, COPY_START + 11);
        assertThat(history.finishRun()).isEmpty();
    }

    @Test
    void detectsPositionPastTheEndOffset() {
        history.partition.checkPositionWithinLog(EAST, 110, 110, 0);
        history.partition.checkPositionWithinLog(EAST, 111, 110, 0);
        assertThat(history.finishRun()).containsOnly(entry(ViolationKind.POSITION_PAST_END, 1L));
    }

    @Test
    void detectsPositionThatTheCopyNeverReaches() {
        history.observeOffset(EAST, COPY_START + 50);
        assertThat(history.finishRun()).containsOnlyKeys(ViolationKind.POSITION_PAST_END);
    }

    @Test
    void detectsRemovedPosition() {
        history.observeOffset(EAST, GroupHistory.ABSENT);
        assertThat(history.finishRun()).containsKey(ViolationKind.POSITION_MISSING);
    }

    @Test
    void detectsMoveWithoutPosition() {
        ScriptedHistory untranslated = new ScriptedHistory(false);
        untranslated.commitPosition(0);
        untranslated.moveGroup(EAST, GroupHistory.ABSENT);
        assertThat(untranslated.finishRun()).containsOnlyKeys(ViolationKind.POSITION_MISSING);
    }

    @Test
    void countsRepeatsWithinTheLastCheckpoint() {
        history.commitPosition(5);
        history.checker.beginOutage(Kind.SITE, NORTH, history.nowMs + 1_000);
        history.nowMs += 60_000;
        MoveStatistics move = history.moveGroup(EAST, COPY_START + 2);
        assertThat(history.finishRun()).isEmpty();
        assertThat(move.getRepeatCount()).isEqualTo(3);
        assertThat(move.getSkipCount()).isZero();
    }

    @Test
    void repeatedCommitThatATargetAlreadyShowsHasNoAge() {
        history.commitPosition(5);
        history.observeOffset(HARBOR, COPY_START + 5);
        history.moveGroup(EAST, COPY_START + 2);
        history.commitPosition(5);
        history.observeOffset(NORTH, 5);
        history.observeOffset(HARBOR, COPY_START + 5);
        history.nowMs += 20_000;

        assertThat(history.finishRun()).isEmpty();
    }

    @Test
    void commitBelowTheProgressOfTheFormerSiteHasNoAge() {
        history.commitPosition(5);
        history.observeOffset(HARBOR, COPY_START + 5);
        history.moveGroup(EAST, COPY_START + 2);
        history.commitPosition(3);
        history.observeOffset(NORTH, 5);
        history.nowMs += 20_000;

        assertThat(history.finishRun()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"12, 10000, false", "12, 10001, true", "11, 0, true"})
    void clampedCommitMustBeStoredWithinTheBound(long storedOffset, int delayMs, boolean expectedViolation) {
        history.checker.enableUnclampedAge();
        history.writeRecords(2);
        history.appendRecords(EAST, 10, 11);
        history.commitPosition(12);
        history.observeOffset(EAST, COPY_START + 12);
        history.observeOffset(HARBOR, COPY_START + 10);
        history.nowMs += delayMs;
        history.group.recordUnclampedOffset(HARBOR, history.partition, storedOffset, history.nowMs);
        history.nowMs += 30_000;
        history.observeOffset(HARBOR, COPY_START + 10);
        history.appendRecords(HARBOR, 10, 11);
        history.observeOffset(HARBOR, COPY_START + 12);

        assertThat(history.finishRun())
                .isEqualTo(expectedViolation ? Map.of(ViolationKind.CHECKPOINT_TOO_OLD, 1L) : Map.of());
    }

    @Test
    void reportedMaximumIncludesTheAgeOfAnUnclampedValue() {
        history.checker.enableUnclampedAge();
        history.writeRecords(2);
        history.appendRecords(EAST, 10, 11);
        history.commitPosition(12);
        history.observeOffset(EAST, COPY_START + 12);
        history.observeOffset(HARBOR, COPY_START + 10);
        history.nowMs += 7_000;
        history.group.recordUnclampedOffset(HARBOR, history.partition, 12, history.nowMs);

        assertThat(history.window.getMaxCheckpointAgeMs()).isEqualTo(7_000);
    }

    @Test
    void detectsARewindThatNeverArrives() {
        history.commitPosition(5);
        history.observeTranslations(5);
        history.commitPosition(3);
        history.nowMs += 10_001;
        history.observeTranslations(5);

        assertThat(history.finishRun()).containsOnly(entry(ViolationKind.CHECKPOINT_TOO_OLD, 1L));
    }

    @Test
    void earlyCoordinatorReturnDoesNotReduceTheAgeOfAClampedPosition() {
        history.checker.beginOutage(Kind.SITE, HARBOR, history.nowMs);
        history.writeRecords(1);
        history.appendRecords(EAST, 10);
        history.commitPosition(11);
        history.observeOffset(EAST, COPY_START + 11);
        history.nowMs += 60_000;
        history.group.recordCoordinatorReturn(HARBOR, history.nowMs);
        history.observeOffset(HARBOR, COPY_START + 10);
        history.nowMs += 5_000;
        history.checker.endOutage(Kind.SITE, HARBOR, history.nowMs);
        history.nowMs += 900;
        history.appendRecords(HARBOR, 10);
        history.nowMs += 9_101;
        history.observeOffset(HARBOR, COPY_START + 11);

        assertThat(history.finishRun()).containsOnly(entry(ViolationKind.CHECKPOINT_TOO_OLD, 1L));
    }

    @Test
    void detectsFailbackBeforePositionsAreImported() {
        history.checker.beginOutage(Kind.SITE, NORTH, history.nowMs);
        history.moveGroup(EAST, COPY_START + 2);
        history.commitPosition(9);
        history.nowMs += 30_000;
        history.checker.endOutage(Kind.SITE, NORTH, history.nowMs);
        history.moveGroup(NORTH, 2);
        assertThat(history.finishRun()).containsOnlyKeys(ViolationKind.REPEATS_BEYOND_CHECKPOINT);
    }

    @Test
    void countsWhatAConsumerSkipsAndRepeats() {
        for (int sequence = 0; sequence < 4; sequence++) {
            history.group.recordReceipt(0, sequence, history.nowMs);
        }
        MoveStatistics move = history.moveGroup(EAST, COPY_START + 2);
        for (int sequence : new int[] {2, 3, 4, 7, 8}) {
            history.group.recordReceipt(0, sequence, history.nowMs);
        }
        assertThat(history.finishRun()).containsOnly(entry(ViolationKind.CONSUMER_SKIPPED_RECORDS, 3L));
        assertThat(move.getConsumerRepeatCount()).isEqualTo(2);
        assertThat(move.getConsumerSkipCount()).isEqualTo(3);
    }
}
