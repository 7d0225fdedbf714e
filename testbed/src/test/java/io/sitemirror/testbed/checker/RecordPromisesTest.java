package io.sitemirror.testbed.checker;

import static io.sitemirror.testbed.checker.ScriptedHistory.EAST;
import static io.sitemirror.testbed.checker.ScriptedHistory.HARBOR;
import static io.sitemirror.testbed.checker.ScriptedHistory.NORTH;
import static io.sitemirror.testbed.checker.ScriptedHistory.createRecord;
import static org.apache.kafka.common.IsolationLevel.READ_COMMITTED;
import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.testbed.checker.OutageLog.Kind;
import io.sitemirror.testbed.checker.Verdict.Outcome;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Test;

class RecordPromisesTest {
    private final ScriptedHistory history = new ScriptedHistory(false);
    private final HistoryChecker checker = history.checker;

    @Test
    void emptyRunExercisesNoPromise() {
        checker.checkLinkTraffic("to_harbor", 10, 1_000, 0);
        assertThat(checker.finish(0)).hasSize(8).extracting(Verdict::outcome).containsOnly(Outcome.NOT_EXERCISED);
    }

    @Test
    void correctRunWithOutageHoldsEveryPromise() {
        checker.beginOutage(Kind.LINK, HARBOR, history.nowMs);
        history.writeRecords(2);
        history.appendRecords(EAST, 0, 1);
        history.nowMs += 60_000;
        assertThat(checker.sampleLag(history.nowMs))
                .isEqualTo(new LagSample(history.nowMs, 2, List.of(0, 0, 60_000), List.of(60_000, 0, 0), 0));
        checker.endOutage(Kind.LINK, HARBOR, history.nowMs);
        SurvivorCheck survivors = checker.startSurvivorCheck(NORTH);
        history.appendRecords(HARBOR, 0, 1);
        survivors.finish(history.nowMs);
        history.commitPosition(2);
        assertThat(checker.countOutstanding()).isEqualTo(2);
        history.observeTranslations(2);
        checker.checkLinkTraffic("to_harbor", 1_000, 1_000, history.nowMs);
        checker.checkTopicNames(EAST, List.of("orders", "north.orders", "north.harbor.heartbeats"), history.nowMs);

        assertThat(checker.countOutstanding()).isZero();
        assertThat(checker.finish(history.nowMs)).extracting(Verdict::outcome).containsOnly(Outcome.HELD);
    }

    @Test
    void detectsARecordThatOnlyOneSurvivorHoldsEvenIfItsOriginDeliversItLater() {
        history.writeRecords(3);
        history.appendRecords(EAST, 0, 1);
        SurvivorCheck survivors = checker.startSurvivorCheck(NORTH);
        history.appendRecords(HARBOR, 0);
        survivors.finish(history.nowMs);
        history.appendRecords(EAST, 2);
        history.appendRecords(HARBOR, 1, 2);
        assertThat(history.finishRun()).containsExactly(Map.entry(ViolationKind.RECORD_ONLY_AT_PEER, 1L));
    }

    @Test
    void detectsFailedWrite() {
        history.partition.recordWriteFailure(new KafkaException("rejected"), 0);
        assertThat(history.finishRun()).containsOnlyKeys(ViolationKind.WRITE_FAILED);
    }

    @Test
    void detectsWriteBlockedByLinkOutageButNotBySiteOutage() {
        checker.beginOutage(Kind.SITE, NORTH, 0);
        checker.endOutage(Kind.SITE, NORTH, 20_000);
        history.partition.recordAcknowledgement(0, 0, 0, 21_000);
        checker.beginOutage(Kind.LINK, NORTH, 30_000);
        checker.endOutage(Kind.LINK, NORTH, 50_000);
        history.partition.recordAcknowledgement(1, 1, 30_000, 51_000);
        assertThat(history.finishRun()).containsEntry(ViolationKind.WRITE_BLOCKED, 1L);
    }

    @Test
    void detectsAcknowledgedWriteMissingAtOrigin() {
        history.partition.recordAcknowledgement(0, 0, 0, 0);
        history.appendRecords(EAST, 0);
        history.appendRecords(HARBOR, 0);
        assertThat(history.finishRun()).containsOnly(entry(ViolationKind.WRITE_LOST, 1L));
    }

    @Test
    void acceptsALateAcknowledgementOnlyWithALowerOffset() {
        history.partition.recordAcknowledgement(2, 2, 0, 0);
        history.partition.recordAcknowledgement(0, 0, 0, 0);
        assertThat(checker.getViolationCount()).isZero();
        history.partition.recordAcknowledgement(1, 2, 0, 0);
        assertThat(checker.getViolationCount()).isOne();
    }

    @Test
    void detectsLateAcknowledgementThatReusesAnEarlierOffset() {
        history.partition.recordAcknowledgement(0, 0, 0, 0);
        history.partition.recordAcknowledgement(2, 2, 0, 0);
        history.partition.recordAcknowledgement(1, 0, 0, 0);
        assertThat(checker.drainRecentViolations()).singleElement().asString().startsWith("WRITE_LOST");
    }

    @Test
    void detectsReusedOriginOffsets() {
        history.writeAndCopyRecords(3);
        history.partition.recordAcknowledgement(3, 1, 0, 0);
        assertThat(checker.getViolationCount()).isEqualTo(2);
    }

    @Test
    void detectsGapAndMissingTailAtBothIsolationLevels() {
        history.writeRecords(4);
        history.appendRecords(EAST, 0, 3);
        history.appendRecords(HARBOR, 0, 1, 2);
        assertThat(history.finishRun()).containsOnly(entry(ViolationKind.RECORD_MISSING, 6L));
    }

    @Test
    void detectsDuplicate() {
        history.writeAndCopyRecords(2);
        history.appendRecords(HARBOR, 1);
        assertThat(history.finishRun()).containsOnlyKeys(ViolationKind.RECORD_DUPLICATED);
    }

    @Test
    void detectsDuplicateThatOnlyReadUncommittedSees() {
        history.writeAndCopyRecords(1);
        checker.recordRead(history.partition, HARBOR, READ_UNCOMMITTED, createRecord(200, new EventId(0, 0)), 0);
        assertThat(history.finishRun()).containsOnlyKeys(ViolationKind.RECORD_DUPLICATED);
        assertThat(checker.getDuplicateCount(READ_UNCOMMITTED)).isOne();
        assertThat(checker.getDuplicateCount(READ_COMMITTED)).isZero();
    }

    @Test
    void detectsReordering() {
        history.writeRecords(2);
        history.appendRecords(EAST, 0, 1);
        history.appendRecords(HARBOR, 1, 0);
        assertThat(history.finishRun())
                .containsKey(ViolationKind.RECORD_REORDERED)
                .doesNotContainKey(ViolationKind.RECORD_DUPLICATED);
    }

    @Test
    void detectsCorruptedRecord() {
        checker.recordRead(history.partition, EAST, READ_COMMITTED, createRecord(0, 1, null, new byte[40]), 0);
        assertThat(history.finishRun()).containsOnlyKeys(ViolationKind.RECORD_CORRUPTED);
    }

    @Test
    void detectsRecordInWrongPartition() {
        history.appendRecord(EAST, new EventId(history.otherNorthPartition.getId(), 0));
        assertThat(history.finishRun()).containsOnlyKeys(ViolationKind.RECORD_IN_WRONG_PARTITION);
    }

    @Test
    void detectsCopiedAbortedRecord() {
        history.appendRecords(EAST, EventId.ABORTED);
        assertThat(history.finishRun()).containsOnlyKeys(ViolationKind.ABORTED_RECORD_COPIED);
    }

    @Test
    void acceptsOnlyTheGapsThatCompactionCanCause() {
        ScriptedHistory compacted = new ScriptedHistory(true);
        compacted.writeRecords(4 + EventId.KEY_PERIOD);
        compacted.appendRecords(EAST, 0, 2, 4);
        assertThat(compacted.checker.getViolationCount()).isZero();
        compacted.appendRecords(HARBOR, 0, 1, 3, 4);
        assertThat(compacted.checker.drainRecentViolations())
                .singleElement()
                .asString()
                .startsWith("RECORD_MISSING");
    }

    @Test
    void detectsGapAtTheLatestRecordOfACompactedKey() {
        ScriptedHistory compacted = new ScriptedHistory(true);
        compacted.writeRecords(1 + EventId.KEY_PERIOD);
        compacted.appendRecords(EAST, 0, 2);
        assertThat(compacted.checker.drainRecentViolations())
                .singleElement()
                .asString()
                .startsWith("RECORD_MISSING");
    }

    @Test
    void detectsRecordReturnedToOrigin() {
        history.writeAndCopyRecords(1);
        history.appendRecords(NORTH, 0);
        history.appendRecord(EAST, new EventId(history.eastPartition.getId(), 0));
        checker.checkTopicNames(NORTH, List.of("north.orders"), 0);
        assertThat(history.finishRun()).containsOnly(entry(ViolationKind.RECORD_RETURNED_TO_ORIGIN, 4L));
    }

    @Test
    void exactCopyOfAProducersRetryIsNoDuplicate() {
        checker.expectProducerRetries();
        history.writeAndCopyRecords(1);
        for (int site : List.of(NORTH, EAST, HARBOR)) {
            history.appendRecords(site, 0);
        }

        assertThat(history.finishRun()).isEmpty();
    }

    @Test
    void detectsCopiesWithMoreOrFewerRetriesThanTheirOrigin() {
        checker.expectProducerRetries();
        history.writeAndCopyRecords(2);
        history.appendRecords(NORTH, 1);
        history.appendRecords(EAST, 0, 1, 1);

        assertThat(history.finishRun())
                .containsOnly(entry(ViolationKind.RECORD_DUPLICATED, 4L), entry(ViolationKind.RECORD_MISSING, 2L));
    }

    @Test
    void recordWithAnOriginHeaderIsNoRetryAtItsOrigin() {
        checker.expectProducerRetries();
        history.writeAndCopyRecords(1);
        ConsumerRecord<byte[], byte[]> record = createRecord(1, new EventId(0, 0));
        record.headers().add(OriginHeader.KEY, new byte[1]);
        checker.recordRead(history.partition, NORTH, READ_COMMITTED, record, 0);

        assertThat(history.finishRun()).containsOnlyKeys(ViolationKind.RECORD_RETURNED_TO_ORIGIN);
    }

    @Test
    void detectsCopyOfCopy() {
        history.appendRecord(HARBOR, new EventId(history.eastPartition.getId(), 0));
        checker.checkTopicNames(HARBOR, List.of("east.north.orders"), 0);
        assertThat(history.finishRun()).containsOnly(entry(ViolationKind.COPY_OF_COPY, 3L));
    }

    @Test
    void detectsOneByteOverBudget() {
        checker.checkLinkTraffic("to_harbor", 1_001, 1_000, 0);
        assertThat(history.finishRun()).containsOnlyKeys(ViolationKind.BUDGET_EXCEEDED);
    }

    @Test
    void detectsDelayedRecordThatNeverArrives() {
        history.writeRecords(2);
        history.appendRecords(EAST, 0, 1);
        history.appendRecords(HARBOR, 0);
        checker.beginOutage(Kind.SITE, NORTH, 1_000);
        checker.endOutage(Kind.SITE, NORTH, 2_000);
        history.writeAndCopyRecords(1);
        assertThat(history.finishRun()).containsEntry(ViolationKind.DELAYED_RECORD_LOST, 1L);
    }

    @Test
    void measuresLagAfterTrimmingAcknowledgementTimes() {
        history.writeAndCopyRecords(2_000);
        history.nowMs += 20_000;
        history.writeRecords(1);
        assertThat(checker.sampleLag(history.nowMs + 300).maxLagMs()).isEqualTo(300);
        history.partition.recordLagProbe(EAST, 2_000, history.nowMs + 7);
        assertThat(history.window.getCopyLagMs(NORTH, EAST, 99)).isEqualTo(7);
        assertThat(history.window.getMaxLagMs(history.partition, HARBOR)).isEqualTo(300);
    }
}
