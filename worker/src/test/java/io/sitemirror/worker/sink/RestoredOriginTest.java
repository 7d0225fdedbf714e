package io.sitemirror.worker.sink;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The last copied record does not show whether the origin was restored. Timestamps number the committed records. */
class RestoredOriginTest extends LinkedSinkScenario {
    private long recordCount;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 90, 100})
    void compactionAloneRepeatsAndReportsNothing(int removedCount) {
        copyInitialRecords("compact", 100);
        compactLog(origin, 100 - removedCount, 100);
        appendRecords(1);

        assertEachRecordIsCopiedOnce();
        assertThat(target.problems.getProblems()).isEmpty();
    }

    @Test
    void retentionAloneRepeatsAndReportsNothing() {
        copyInitialRecords("delete", 10);
        origin.deleteRecordsBefore(10);
        copy.deleteRecordsBefore(copy.getEndOffset());
        appendRecords(1);

        assertEachRecordIsCopiedOnce();
        assertThat(target.problems.getProblems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 90})
    void copiesNewRecordsIfCompactionRemovedTheLastOffsetOfTheRestoredOrigin(int removedCount) {
        copyInitialRecords("compact", 100);
        origin.restoreSnapshot(5);
        appendRecords(95 - removedCount);
        appendObsoleteRecords(removedCount);
        appendRecords(1);

        assertEachRecordIsCopiedOnce();
        assertProblem(PartitionProblems.ORIGIN_DIVERGED, "offsets 5 to 99");
    }

    @Test
    void copiesNewRecordsIfCompactionLeftNoCommonOffsetAfterTheSnapshot() {
        copyInitialRecords("compact", 10);
        compactLog(copy, 5, 9);
        origin.restoreSnapshot(5);
        appendRecords(4);
        appendObsoleteRecords(1);

        runSink();

        assertThat(copy.getRecordHistory())
                .extracting(LogRecord::timestamp)
                .containsExactly(0L, 1L, 2L, 3L, 4L, 9L, 10L, 11L, 12L, 13L);
        assertProblem(PartitionProblems.ORIGIN_DIVERGED, "offsets 5 to 9");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void repeatsNothingIfTheCopyStartsInALostTail(boolean tailHasOwnEpoch, boolean sinkRuns) {
        copyInitialRecords("delete", 20);
        if (tailHasOwnEpoch) {
            origin.electLeader();
        }
        appendRecords(10);
        assertEachRecordIsCopiedOnce();
        if (sinkRuns) {
            target.startOwner();
            target.advanceMillis(5_000);
        }
        copy.deleteRecordsBefore(copy.getRecordHistory().get(25).offset());

        origin.truncate(20);
        target.advanceMillis(5_000);
        appendRecords(3);

        assertEachRecordIsCopiedOnce();
    }

    @Test
    void repeatsNothingIfALostTailOfTheSameEpochHasCompactedTheLastCommonRecords() {
        copyInitialRecords("compact", 30);
        compactLog(copy, 15, 22);

        origin.truncate(20);
        appendRecords(3);
        long endOffset = copy.getEndOffset();
        runSink();

        assertThat(getCopiedTimestamps(endOffset)).containsExactly(30L, 31L, 32L);
    }

    @Test
    void repeatsNothingIfTheOriginHasCompactedTheRecordsBeforeTheCopysGap() {
        copyInitialRecords("compact", 9);
        compactLog(copy, 2, 6);
        compactLog(origin, 1, 2);

        origin.truncate(3);
        appendRecords(1);
        long endOffset = copy.getEndOffset();
        runSink();

        assertThat(getCopiedTimestamps(endOffset)).containsExactly(9L);
    }

    @Test
    void repeatsNoValueThatALostTailReplacedIfTheOriginHasCompactedTheLastCommonRecord() {
        copyInitialRecords("compact", 9);
        compactLog(copy, 1, 2);
        compactLog(origin, 2, 3);

        origin.truncate(3);
        appendRecords(1);
        long endOffset = copy.getEndOffset();
        runSink();

        expectFailure(
                "unclean-election-compacted-duplicates",
                "new records",
                () -> assertThat(getCopiedTimestamps(endOffset))
                        .as("new records")
                        .containsExactly(9L));
    }

    /** Both logs have the same offsets and leader epochs as in the previous test. */
    @Test
    void copiesARecordThatARestorePutIntoTheCopysGapBeforeAnElection() {
        copyInitialRecords("compact", 9);
        compactLog(copy, 1, 2);
        origin.restoreSnapshot(1);
        appendRecords(1);
        appendObsoleteRecords(1);

        origin.truncate(3);
        appendRecords(1);
        long endOffset = copy.getEndOffset();
        runSink();

        assertThat(getCopiedTimestamps(endOffset)).containsExactly(9L, 10L);
    }

    @Test
    void copiesNewRecordsIfRetentionEmptiedTheCopy() {
        copyInitialRecords("delete", 10);
        copy.deleteRecordsBefore(copy.getEndOffset());
        origin.restoreSnapshot(0);
        appendRecords(12);

        assertEachRecordIsCopiedOnce();
        assertProblem(PartitionProblems.ORIGIN_DIVERGED, "offsets 0 to 9");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5})
    void copiesNewRecordsThatReuseTheOffsetsOfAnAbortedTransaction(long logStartOffset) {
        copyInitialRecords("delete", 5);
        appendAbortedTransaction();
        runSink();
        origin.restoreSnapshot(5);
        appendRecords(3);
        origin.deleteRecordsBefore(logStartOffset);

        assertEachRecordIsCopiedOnce();
        assertProblem(PartitionProblems.ORIGIN_DIVERGED, "offsets 5 to 6");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void validatesAPositionInALaterEpochThanTheLastRecord(boolean restored) {
        copyInitialRecords("delete", 5);
        origin.electLeader();
        appendAbortedTransaction();
        runSink();
        if (restored) {
            origin.restoreSnapshot(5);
        }
        appendRecords(3);

        assertEachRecordIsCopiedOnce();
        assertThat(target.problems.getProblems()).hasSize(restored ? 1 : 0);
    }

    @Test
    void reportsTheRangeIfRetentionDeletedTheCopyOfTheOriginsLastRecord() {
        copyInitialRecords("compact,delete", 10);
        origin.deleteRecordsBefore(3);
        compactLog(origin, 8, 10);
        copy.deleteRecordsBefore(copy.getEndOffset() - 1);
        appendRecords(1);

        assertEachRecordIsCopiedOnce();
        assertProblem(PartitionProblems.ORIGIN_UNVERIFIED, "offsets 3 to 7");
    }

    @Test
    void reportsTheRangeIfTheOriginsLastRecordIsATombstoneThatTheCopyLacks() {
        copyInitialRecords("compact", 5);
        appendTombstone();
        appendRecords(1);
        assertEachRecordIsCopiedOnce();
        compactLog(copy, 5, 6);
        compactLog(origin, 6, 7);

        runSink();

        assertThat(copy.getRecordHistory()).hasSize(6);
        assertProblem(PartitionProblems.ORIGIN_UNVERIFIED, "offsets 0 to 5");
    }

    @Test
    void reportsNothingIfTheCopyHasExpiredItsLastRecordOfAnEarlierEpoch() {
        copyInitialRecords("compact", 5);
        appendTombstone();
        origin.electLeader();
        appendAbortedTransaction();
        assertEachRecordIsCopiedOnce();

        compactLog(copy, 5, 6);

        runSink();
        assertThat(copy.getRecordHistory()).hasSize(5);
        assertThat(target.problems.getProblems()).isEmpty();
    }

    @Test
    void reportsNothingIfANewReplicaLacksAnEpochThatCompactionEmptied() {
        copyInitialRecords("compact", 5);
        origin.electLeader();
        appendRecords(3);
        assertEachRecordIsCopiedOnce();
        origin.electLeader();
        appendRecords(3);
        origin.removeLeaderEpoch(1);

        assertEachRecordIsCopiedOnce();
        assertThat(target.problems.getProblems()).isEmpty();
    }

    @Test
    void reportsNothingIfAnIdleCopyExpiresBeforeItsOrigin() {
        copyInitialRecords("delete", 5);
        for (int takeover = 0; takeover < 3; takeover++) {
            copy.deleteRecordsBefore(copy.getEndOffset());
            assertEachRecordIsCopiedOnce();
        }
        assertThat(target.problems.getProblems()).isEmpty();
    }

    @Test
    void copiesTheRecordsOfAnEarlierEpochThatReplaceThoseOfACompactedTopic() {
        copyInitialRecords("compact", 5);
        origin.electLeader();
        appendRecords(3);
        assertEachRecordIsCopiedOnce();
        origin.restoreSnapshot(5);
        origin.removeLeaderEpoch(1);
        appendRecords(4);
        origin.electLeader();
        origin.electLeader();
        origin.removeLeaderEpoch(1);

        assertEachRecordIsCopiedOnce();
        assertProblem(PartitionProblems.ORIGIN_DIVERGED, "offsets 5 to 7");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4})
    void repeatsNothingIfALostTailHasCompactedCommonRecordsOutOfTheCopy(int retainedCount) {
        copyInitialRecords("compact", 5);
        origin.electLeader();
        appendRecords(5);
        assertEachRecordIsCopiedOnce();
        compactLog(copy, retainedCount, 5);
        long copyEndOffset = copy.getEndOffset();
        origin.truncate(5);
        origin.removeLeaderEpoch(1);
        appendRecords(1);

        runSink();

        assertThat(getCopiedTimestamps(copyEndOffset)).containsExactly(10L);
        assertThat(target.problems.getProblems())
                .filteredOn(problem -> problem.kind().equals(PartitionProblems.ORIGIN_DIVERGED))
                .extracting(Problem::cause)
                .singleElement()
                .asString()
                .contains("offsets 5 to 9");
    }

    /** An archive from a leader epoch that the copy lacks may describe records that it has lost. */
    @ParameterizedTest
    @CsvSource({"0, 1", "7, 6"})
    void resumesAtTheArchivedEndOfAnEvictedEpochIfTheCopyConfirmsIt(int archiveLeaderEpoch, int expectedCount) {
        target.syncs.epochEndsEvicted = true;
        target.syncs.archiveLeaderEpoch = archiveLeaderEpoch;
        copyInitialRecords("compact", 5);
        origin.electLeader();
        appendRecords(5);
        assertEachRecordIsCopiedOnce();
        compactLog(copy, 0, 5);
        long copyEndOffset = copy.getEndOffset();

        origin.truncate(5);
        origin.removeLeaderEpoch(1);
        appendRecords(1);
        runSink();

        assertThat(getCopiedTimestamps(copyEndOffset)).hasSize(expectedCount).endsWith(10L);
    }

    @Test
    void repeatsAndReportsNothingIfTheOriginWasCompactedUnderAnEarlierPolicy() {
        createTopic("delete");
        for (int index = 0; index < 20; index++) {
            appendKeyedRecord(index < 5 || index == 15 ? index : -1);
        }
        assertEachRecordIsCopiedOnce();
        appendKeyedRecord(-1);
        appendKeyedRecord(-1);
        origin.compactByKey();

        assertEachRecordIsCopiedOnce();
        assertThat(target.problems.getProblems()).isEmpty();
    }

    @Test
    void repeatsNoTombstoneThatTheCopyRemovedUnderAnEarlierPolicy() {
        copyInitialRecords("delete", 5);
        appendTombstone();
        appendRecords(1);
        assertEachRecordIsCopiedOnce();
        compactLog(copy, 5, 6);
        compactLog(origin, 6, 7);
        long copyEndOffset = copy.getEndOffset();

        runSink();

        assertThat(getCopiedTimestamps(copyEndOffset)).isEmpty();
        assertProblem(PartitionProblems.ORIGIN_UNVERIFIED, "offsets 0 to 5");
    }

    @ParameterizedTest
    @CsvSource({"delete,0", "delete,4", "compact,0"})
    void copiesOnceIfARestoreUndoesARecreation(String cleanupPolicy, long logStartOffset) {
        copyInitialRecords(cleanupPolicy, 10);
        origin.deleteRecordsBefore(logStartOffset);
        copyTemporaryIncarnation();
        assertEachRecordIsCopiedOnce();
        appendRecords(2);

        assertEachRecordIsCopiedOnce();
        assertThat(target.problems.getProblems()).extracting(Problem::kind).containsOnly("origin_recreated");
    }

    @ParameterizedTest
    @CsvSource({
        "delete,5,0,true",
        "delete,5,2,true",
        "delete,5,8,true",
        "delete,0,12,true",
        "delete,5,2,false",
        "delete,5,8,false",
        "compact,5,2,true",
        "compact,5,8,true",
        "compact,5,8,false"
    })
    void copiesRewrittenOffsetsIfARestoreUndoesARecreation(
            String cleanupPolicy, long snapshotEndOffset, int newRecordCount, boolean reusesEpoch) {
        copyInitialRecords(cleanupPolicy, 10);
        copyTemporaryIncarnation();
        if (reusesEpoch) {
            origin.restoreSnapshot(snapshotEndOffset);
        } else {
            origin.truncate(snapshotEndOffset);
        }
        appendRecords(newRecordCount);
        assertEachRecordIsCopiedOnce();
        appendRecords(1);

        assertEachRecordIsCopiedOnce();
    }

    /** The second incarnation has another name at the simulated origin, so that the first one's log remains. */
    private void copyTemporaryIncarnation() {
        TopicCatalog backup = target.catalog.get();
        lane.createExportedTopic("recreated", 1);
        for (int index = 0; index < 3; index++) {
            lane.getLog("recreated", 0).appendRecords(createRecord(recordCount++));
        }
        RemoteTopic recreated = new RemoteTopic(
                lane.catalog.get().exportedTopics().get("recreated"),
                SinkFixture.COPY,
                copy.getTopicId(),
                1,
                1_000,
                true);
        target.catalog.set(new TopicCatalog(true, Map.of(), Map.of(SinkFixture.COPY, recreated), Map.of()));
        assertEachRecordIsCopiedOnce();
        target.catalog.set(backup);
    }

    private List<Long> getCopiedTimestamps(long firstCopyOffset) {
        return copy.getRecordHistory().stream()
                .filter(record -> record.offset() >= firstCopyOffset)
                .map(LogRecord::timestamp)
                .toList();
    }

    private void appendKeyedRecord(int key) {
        ByteBuffer bytes = ByteBuffer.wrap(new byte[] {(byte) key});
        origin.appendRecords(List.of(new LogRecord(0, recordCount++, bytes, bytes, new Header[0])));
    }

    private void appendTombstone() {
        origin.appendRecords(List.of(new LogRecord(0, recordCount++, ByteBuffer.allocate(1), null, new Header[0])));
    }

    private void copyInitialRecords(String cleanupPolicy, int count) {
        createTopic(cleanupPolicy);
        appendRecords(count);
        assertEachRecordIsCopiedOnce();
    }

    private static List<LogRecord> createRecord(long timestamp) {
        return List.of(new LogRecord(0, timestamp, null, ByteBuffer.allocate(1), new Header[0]));
    }

    private void appendRecords(int count) {
        for (int index = 0; index < count; index++) {
            origin.appendRecords(createRecord(recordCount++));
        }
    }

    private void appendObsoleteRecords(int count) {
        for (int index = 0; index < count; index++) {
            origin.appendRecords(createRecord(Long.MAX_VALUE));
        }
        origin.compact(record -> record.timestamp() == Long.MAX_VALUE);
    }

    private static void compactLog(SimulatedLog log, long firstTimestamp, long endTimestamp) {
        log.compact(record -> record.timestamp() >= firstTimestamp && record.timestamp() < endTimestamp);
    }

    private void assertEachRecordIsCopiedOnce() {
        runSink();
        assertThat(copy.getRecordHistory())
                .extracting(LogRecord::timestamp)
                .containsExactlyElementsOf(
                        LongStream.range(0, recordCount).boxed().toList());
    }

    private void assertProblem(String kind, String range) {
        assertThat(target.problems.getProblems()).extracting(Problem::kind).containsExactly(kind);
        assertThat(target.problems.getProblems().get(0).cause()).contains(range);
    }
}
