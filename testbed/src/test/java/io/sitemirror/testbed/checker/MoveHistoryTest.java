package io.sitemirror.testbed.checker;

import static io.sitemirror.testbed.checker.ScriptedHistory.EAST;
import static io.sitemirror.testbed.checker.ScriptedHistory.HARBOR;
import static io.sitemirror.testbed.checker.ScriptedHistory.NORTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MoveHistoryTest {
    private static final MoveHistory.Partition PARTITION = new MoveHistory.Partition(NORTH, "orders", 0);

    private final ScriptedHistory run = new ScriptedHistory(false);
    private final MoveHistory history = run.checker.createMoveHistory("shipping");

    @BeforeEach
    void commitTenRecordsOfWhichHarborHoldsSix() {
        history.recordStart(NORTH, 0);
        for (int sequence = 0; sequence < 10; sequence++) {
            for (int site : sequence < 6 ? List.of(NORTH, EAST, HARBOR) : List.of(NORTH, EAST)) {
                history.recordRead(PARTITION, site, sequence, sequence, 0);
            }
            history.recordReceipt(PARTITION, NORTH, sequence, 0);
        }
        history.recordCommit(PARTITION, NORTH, 10, 1_000);
        history.recordStop(NORTH, 1_000);
    }

    @ParameterizedTest
    @CsvSource({
        // site, start time, repeats beyond the bound
        "0, 1000, 6",
        "1, 10999, 0",
        "1, 11000, 6",
        "2, 11000, 2"
    })
    void boundsRepeatsByTheDueCommitsThatTheSiteHolds(int site, int startMs, long expectedCount) {
        startAt(site, 4, startMs);

        assertThat(run.finishRun().getOrDefault(ViolationKind.REPEATS_BEYOND_CHECKPOINT, 0L))
                .isEqualTo(expectedCount);
    }

    @Test
    void commitStaysDueInALaterOutage() {
        history.updateDueCounts(EAST, 11_000);
        run.checker.beginOutage(OutageLog.Kind.LINK, NORTH, 11_000);
        startAt(EAST, 9, 30_000);

        assertThat(run.finishRun()).containsOnly(entry(ViolationKind.REPEATS_BEYOND_CHECKPOINT, 1L));
    }

    @Test
    void outageAndLocalConsumerPostponeTheCommit() {
        run.checker.beginOutage(OutageLog.Kind.LINK, HARBOR, 2_000);
        startAt(EAST, 0, 2_000);
        history.recordStop(EAST, 25_000);
        startAt(EAST, 0, 30_000);
        startAt(HARBOR, 0, 30_000);

        assertThat(run.finishRun()).isEmpty();
    }

    @Test
    void laterLowerCommitDoesNotReplaceTheFurthestOne() {
        history.recordCommit(PARTITION, HARBOR, 6, 5_000);
        startAt(EAST, 6, 20_000);

        assertThat(run.finishRun()).containsOnly(entry(ViolationKind.REPEATS_BEYOND_CHECKPOINT, 4L));
    }

    @Test
    void detectsStartBelowTheSitesOwnCommitAtAnyTime() {
        startAt(NORTH, 9, 1_001);

        assertThat(run.finishRun()).containsEntry(ViolationKind.POSITION_REGRESSED, 1L);
    }

    @Test
    void detectsStartBelowAFetchedPositionBeforeItIsDue() {
        history.recordPosition(PARTITION, EAST, 8, 0, 2_000);
        startAt(EAST, 5, 2_001);

        assertThat(run.finishRun()).containsOnly(entry(ViolationKind.POSITION_REGRESSED, 3L));
    }

    @Test
    void latePositionViolatesOnlyTheBoundOnAge() {
        history.updateDueCounts(EAST, 11_000);
        history.recordPosition(PARTITION, EAST, 8, history.getDueCount(PARTITION, EAST), 11_000);
        startAt(EAST, 10, 60_000);

        assertThat(run.finishRun()).containsOnlyKeys(ViolationKind.CHECKPOINT_TOO_OLD);
    }

    @Test
    void acceptsRewindThatArrivesAfterTheFetch() {
        history.recordRewind(PARTITION, NORTH, 2, 20_000);
        history.recordPosition(PARTITION, EAST, 10, 2, 30_000);
        startAt(EAST, 2, 30_100);

        assertThat(run.finishRun()).isEmpty();
    }

    @Test
    void detectsSkip() {
        startAt(EAST, 11, 2_000);

        assertThat(run.finishRun()).containsOnly(entry(ViolationKind.CONSUMER_SKIPPED_RECORDS, 1L));
    }

    @Test
    void detectsLostRewind() {
        history.recordRewind(PARTITION, NORTH, 2, 20_000);
        startAt(EAST, 10, 30_000);

        assertThat(run.finishRun()).containsOnly(entry(ViolationKind.REWIND_LOST, 8L));
    }

    @Test
    void acceptsStartAtTheRewoundPosition() {
        history.updateDueCounts(EAST, 20_000);
        history.recordRewind(PARTITION, NORTH, 2, 20_000);
        startAt(EAST, 2, 30_000);

        assertThat(run.finishRun()).isEmpty();
    }

    private void startAt(int site, int sequence, int nowMs) {
        history.recordStart(site, nowMs);
        history.recordReceipt(PARTITION, site, sequence, nowMs);
    }
}
