package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** MirrorMaker 2 has copied 200 records with the timestamp 100. */
class AdoptionAfterRecreationTest extends LinkedSinkScenario {
    @BeforeEach
    void adoptCopy() {
        createTopic("delete");
        setMigration("");
        copy.appendRecords(createRecords(200, 100));
        OriginPosition progress = new OriginPosition(origin.getTopicId(), OriginPosition.UNKNOWN_EPOCH, 200);
        RemoteTopic topic = target.catalog
                .get()
                .remoteTopics()
                .get(SinkFixture.COPY)
                .withAdoptedPrefixes(Map.of(0, new AdoptedPrefix(200, progress, 100)));
        target.catalog.set(new TopicCatalog(true, Map.of(), Map.of(topic.name(), topic), Map.of()));
        target.syncs.storeProgress(new TopicIdPartition(copy.getTopicId(), 0, SinkFixture.COPY), progress);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 150, 200, 208})
    void copiesARecreatedOriginFromItsStart(int recordCount) {
        origin.appendRecords(createRecords(recordCount, 101));

        runSink();
        runSink();

        assertThat(target.getCopiedHeaders(0)).hasSize(recordCount);
        assertThat(target.problems.getProblems())
                .extracting(Problem::kind)
                .containsExactly(PartitionProblems.ORIGIN_RECREATED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesTheSameOriginAtTheProgress(boolean hasNewerAbortedRecord) {
        if (hasNewerAbortedRecord) {
            appendAbortedTransaction();
        }
        origin.appendRecords(createRecords(200 - (int) origin.getEndOffset(), 100));
        origin.appendRecords(createRecords(2, 101));

        runSink();

        assertThat(target.getCopiedHeaders(0)).hasSize(2);
        assertThat(target.problems.getProblems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 198})
    void doesNotCopyAgainIfTheCopyHasDeletedARecordWithALaterTimestamp(int offset) {
        for (int index = 0; index < 202; index++) {
            origin.appendRecords(createRecords(1, index == offset ? 500 : 100));
        }
        copy.deleteRecordsBefore(offset + 1);

        assertWaitsForChoice("resume", 2);
    }

    @Test
    void copiesARecreatedOriginWithOlderTimestampsFromItsStart() {
        origin.appendRecords(createRecords(208, 99));

        runSink();

        assertThat(target.getCopiedHeaders(0)).hasSize(208);
    }

    @Test
    void copiesARecreatedOriginWithTheSameTimestampsFromItsStart() {
        origin.appendRecords(
                Collections.nCopies(208, new LogRecord(0, 100, null, ByteBuffer.allocate(1), new Header[0])));

        runSink();

        assertThat(target.getCopiedHeaders(0)).hasSize(208);
    }

    /** MirrorMaker 2 was killed 1,000 records after its last progress. */
    @Test
    void findsTheLastRecordFarBeforeTheAdoptedEnd() {
        origin.appendRecords(createRecords(200, 100));
        origin.appendRecords(createRecords(1_000, 150));
        copy.appendRecords(createRecords(1_000, 150));
        setPrefix(1_200, 150);

        runSink();

        assertThat(target.getCopiedHeaders(0)).hasSize(1_000);
        assertThat(target.problems.getProblems()).isEmpty();
    }

    @Test
    void continuesARemoteTopicWithAppendTimes() {
        origin.appendRecords(createRecords(202, 90));
        setPrefix(200, 100 + 3_600_000);

        runSink();

        assertThat(target.getCopiedHeaders(0)).hasSize(2);
    }

    @Test
    void waitsIfCompactionHasRemovedTheLastTombstoneFromTheRemoteTopic() {
        List<LogRecord> tombstone = List.of(new LogRecord(0, 50, ByteBuffer.allocate(1), null, new Header[0]));
        origin.appendRecords(createRecords(199, 100));
        origin.appendRecords(tombstone);
        origin.appendRecords(createRecords(2, 100));
        copy.appendRecords(tombstone);
        copy.compact(record -> record.key() != null);
        setPrefix(201, 100);

        assertWaitsForChoice("resume", 2);
    }

    /** The origin is the same or recreated, and its producers choose the timestamps. */
    @ParameterizedTest
    @CsvSource({"99, recopy, 208", "99, resume, 8", "9000000, recopy, 208", "9000000, resume, 8"})
    void waitsIfRetentionHasEmptiedTheRemoteTopic(long timestamp, String choice, int expectedCount) {
        origin.appendRecords(createRecords(208, timestamp));
        copy.deleteRecordsBefore(200);
        setPrefix(200, -1);

        assertWaitsForChoice(choice, expectedCount);
    }

    @Test
    void continuesAnEmptiedRemoteTopicIfTheOriginHasDeletedTheSameRecords() {
        origin.appendRecords(createRecords(208, 100));
        origin.deleteRecordsBefore(200);
        copy.deleteRecordsBefore(200);
        setPrefix(200, -1);

        runSink();

        assertThat(target.getCopiedHeaders(0)).hasSize(8);
    }

    @Test
    void continuesAnIdleCopyAfterTheMigrationHasEnded() {
        target.config.set(TestConfigs.createThreeSites(""));
        origin.appendRecords(createRecords(208, 100));
        copy.deleteRecordsBefore(200);

        runSink();

        assertThat(target.getCopiedHeaders(0)).hasSize(8);
    }

    @Test
    void copiesARecreatedOriginWithTheKeysOfACompactedRemoteTopicFromItsStart() {
        ByteBuffer key = ByteBuffer.allocate(1);
        origin.appendRecords(
                Collections.nCopies(208, new LogRecord(0, 100, key, ByteBuffer.allocate(1), new Header[0])));
        copy.appendRecords(List.of(new LogRecord(0, 100, key, ByteBuffer.allocate(2), new Header[0])));
        copy.compact(record -> record.offset() == 5);
        setPrefix(201, 100);

        runSink();

        assertThat(target.getCopiedHeaders(0)).hasSize(208);
    }

    /** The origin was reloaded with earlier records and the adopted ones, or MirrorMaker 2 started at offset 100. */
    @ParameterizedTest
    @CsvSource({"true, recopy, 300", "false, recopy, 300", "false, resume, 100"})
    void waitsIfTheOriginsFirstRecordWasNotAdopted(boolean equalContent, String choice, int expectedCount) {
        origin.appendRecords(equalContent ? createRecords(100, 50) : createEarlierRecords(100));
        origin.appendRecords(createRecords(200, 100));

        assertWaitsForChoice(choice, expectedCount);
    }

    @Test
    void continuesAfterACleanStopOfAMirrorMakerThatStartedLate() {
        target.config.set(TestConfigs.createThreeSites(
                "migration: {adopt-topics: true}\ntopics: {rules: [{pattern: orders, start: latest}]}"));
        origin.appendRecords(createEarlierRecords(100));
        origin.appendRecords(createRecords(99, 100));
        origin.appendRecords(createRecords(3, 110));
        copy.appendRecords(createRecords(1, 110));
        setPrefix(201, 110);
        runSink();
        assertThat(target.getCopiedHeaders(0)).hasSize(2);
    }

    /** MirrorMaker 2 copied the whole new origin after the former one, and was killed. */
    @Test
    void continuesIfTheRemoteTopicStartsWithAFormerOrigin() {
        origin.appendRecords(createEarlierRecords(202));
        copy.appendRecords(createEarlierRecords(202));
        setPrefix(402, 100);
        runSink();
        assertThat(target.getCopiedHeaders(0)).hasSize(2);
    }

    /** It copied from offset 100 on, stored the progress 200, and was killed at offset 202. A reload leaves the same logs. */
    @ParameterizedTest
    @CsvSource({"0, resume, 2", "0, recopy, 202", "50, recopy, 152"})
    void waitsAfterAKillIfTheOriginsFirstRecordWasNotAdopted(long logStartOffset, String choice, int expectedCount) {
        origin.appendRecords(createEarlierRecords(100));
        origin.appendRecords(createRecords(99, 100));
        for (long timestamp : List.of(101L, 10_000L, 30_000L)) {
            origin.appendRecords(createRecords(1, timestamp));
            copy.appendRecords(createRecords(1, timestamp));
        }
        origin.deleteRecordsBefore(logStartOffset);
        setPrefix(203, 30_000);

        assertWaitsForChoice(choice, expectedCount);
    }

    @Test
    void continuesAfterACleanStopIfTheOriginsFirstRecordsHaveExpired() {
        origin.appendRecords(createEarlierRecords(100));
        origin.appendRecords(createRecords(200, 100));
        origin.deleteRecordsBefore(100);

        runSink();

        assertThat(target.getCopiedHeaders(0)).hasSize(100);
        assertThat(target.problems.getProblems()).isEmpty();
    }

    /** MirrorMaker 2 continued at offset 150 of a new origin, whose first records are newer than the former one's. */
    @ParameterizedTest
    @CsvSource({"0, 30", "10, 0", "10, 30"})
    void waitsIfRetentionDoesNotExplainTheAbsenceOfTheOriginsFirstRecord(long originStartOffset, long copyStartOffset) {
        origin.appendRecords(createRecords(150, 110));
        origin.appendRecords(createRecords(50, 120));
        copy.appendRecords(createRecords(50, 120));
        setPrefix(250, 120);
        origin.deleteRecordsBefore(originStartOffset);
        copy.deleteRecordsBefore(copyStartOffset);

        assertWaitsForChoice("recopy", 200 - (int) originStartOffset);
    }

    @Test
    void waitsIfOnlyTheOriginRetainsItsFirstRecord() {
        origin.appendRecords(createEarlierRecords(1));
        origin.appendRecords(createRecords(201, 100));
        copy.deleteRecordsBefore(1);

        assertWaitsForChoice("resume", 2);
    }

    @ParameterizedTest
    @CsvSource({"recopy, 202", "resume, 2"})
    void waitsIfTheAdoptedRecordsLackOneBetweenTheOriginsFirstAndLast(String choice, int expectedCount) {
        origin.appendRecords(createRecords(100, 100));
        origin.appendRecords(createEarlierRecords(1));
        origin.appendRecords(createRecords(101, 100));

        assertWaitsForChoice(choice, expectedCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {100_000, 100_001})
    void waitsOnlyAboveTheLimitOfTheComparison(int adoptedCount) {
        extendPrefix(adoptedCount);
        target.prefixAudit.complete(Optional.of("The adopted records lack origin offset 7"));

        if (adoptedCount > 100_000) {
            assertWaitsForChoice("resume", 2);
        } else {
            runSink();
            assertThat(target.getCopiedHeaders(0)).hasSize(2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void largePrefixResumesAfterItsAuditOrTheOperatorsChoice(boolean operatorDecides) {
        extendPrefix(100_001);
        target.startOwner();
        target.advanceMillis(20_000);
        assertThat(target.getCopiedHeaders(0)).isEmpty();
        assertThat(target.problems.getProblems()).extracting(Problem::kind).containsExactly("adoption_deferred");

        if (operatorDecides) {
            setMigration("resume: [" + SinkFixture.COPY + "]");
        } else {
            target.prefixAudit.complete(Optional.empty());
        }
        target.advanceMillis(20_000);

        assertThat(target.getCopiedHeaders(0)).hasSize(2);
        assertThat(target.problems.getProblems()).isEmpty();
        assertThat(target.prefixAudit.isCancelled()).isEqualTo(operatorDecides);
    }

    private void extendPrefix(int adoptedCount) {
        for (int remainingCount = adoptedCount - 200; remainingCount > 0; remainingCount -= 1_000) {
            origin.appendRecords(createRecords(Math.min(remainingCount, 1_000), 100));
            copy.appendRecords(createRecords(Math.min(remainingCount, 1_000), 100));
        }
        origin.appendRecords(createRecords(202, 100));
        OriginPosition progress = new OriginPosition(origin.getTopicId(), OriginPosition.UNKNOWN_EPOCH, adoptedCount);
        RemoteTopic topic = target.catalog
                .get()
                .remoteTopics()
                .get(SinkFixture.COPY)
                .withAdoptedPrefixes(Map.of(0, new AdoptedPrefix(adoptedCount, progress, 100)));
        target.catalog.set(new TopicCatalog(true, Map.of(), Map.of(topic.name(), topic), Map.of()));
        target.syncs.storeProgress(new TopicIdPartition(copy.getTopicId(), 0, SinkFixture.COPY), progress);
    }

    private void assertWaitsForChoice(String choice, int expectedCount) {
        target.startOwner();
        target.advanceMillis(20_000);
        assertThat(target.getCopiedHeaders(0)).isEmpty();
        assertThat(target.problems.getProblems()).extracting(Problem::kind).containsExactly("adoption_ambiguous");

        setMigration(choice + ": [" + SinkFixture.COPY + "]");
        target.advanceMillis(20_000);

        assertThat(target.getCopiedHeaders(0)).hasSize(expectedCount);
        assertThat(target.problems.getProblems()).extracting(Problem::kind).doesNotContain("adoption_ambiguous");
    }

    private void setMigration(String settings) {
        target.config.set(TestConfigs.createThreeSites("migration: {adopt-topics: true, " + settings + "}"));
    }

    private void setPrefix(long copyEndOffset, long maxTimestamp) {
        RemoteTopic topic = target.catalog.get().remoteTopics().get(SinkFixture.COPY);
        AdoptedPrefix prefix =
                new AdoptedPrefix(copyEndOffset, topic.adoptedPrefixes().get(0).originEnd(), maxTimestamp);
        target.catalog.set(new TopicCatalog(
                true, Map.of(), Map.of(topic.name(), topic.withAdoptedPrefixes(Map.of(0, prefix))), Map.of()));
    }

    private static List<LogRecord> createRecords(int count, long timestamp) {
        return Collections.nCopies(count, new LogRecord(0, timestamp, null, null, new Header[0]));
    }

    private static List<LogRecord> createEarlierRecords(int count) {
        return Collections.nCopies(count, new LogRecord(0, 50, null, ByteBuffer.allocate(1), new Header[0]));
    }
}
