package io.sitemirror.worker.sink;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;

class OpenRecordBugsTest extends LinkedSinkScenario {
    private static final ByteBuffer VALUE = ByteBuffer.allocate(1);

    @Test
    void copyOfANonTransactionalTopicHasNoMarker() {
        copyFirstRecord("delete");

        expectFailure(
                "markers-reach-consumers",
                "markers in the copy",
                () -> assertThat(copy.getBatches(0, 100))
                        .as("markers in the copy")
                        .noneMatch(LogBatch::isMarker));
    }

    @Test
    void reportsADeletedRecordAtAnOffsetThatARestoreReused() {
        copyFirstRecord("delete");
        origin.restoreSnapshot(0);
        appendRecord(1, VALUE);
        origin.deleteRecordsBefore(1);

        runSink();

        expectFailure(
                "restore-hidden-by-retention",
                "incidents",
                () -> assertThat(target.problems.getProblems()).as("incidents").isNotEmpty());
    }

    @Test
    void compactedCopyEndsWithTheValueThatItsOriginServesAfterALostTombstone() {
        copyFirstRecord("compact");
        appendRecord(1, null);
        runSink();
        origin.truncate(1);
        appendRecord(2, VALUE);

        runSink();

        assertThat(target.problems.getProblems()).map(Problem::kind).contains("origin_diverged");
        ByteBuffer key = origin.getRecordHistory().get(0).key();
        List<LogRecord> records = copy.getRecordHistory().stream()
                .filter(record -> key.equals(record.key()))
                .toList();
        expectFailure(
                "lost-tail-compacts-live-records",
                "last value of the key",
                () -> assertThat(records.get(records.size() - 1).value())
                        .as("last value of the key")
                        .isEqualTo(VALUE));
    }

    @Test
    void noEntryBeforeABackfilledRecordHasALaterTimestamp() {
        copyFirstRecord("delete");
        long offset = copy.getRecordHistory().get(0).offset();

        // A lookup by timestamp returns the first entry that reaches the timestamp.
        expectFailure(
                "marker-matches-timestamp-lookup",
                "largest timestamp",
                () -> assertThat(copy.getMaxTimestampUpTo(offset))
                        .as("largest timestamp")
                        .isZero());
    }

    @Test
    void copiesHoldAllOrNoneOfATransaction() {
        lane.createExportedTopic("orders", 2);
        SinkFixture sink = new SinkFixture(lane.simulation, new Random(1), 2, 1);
        RemoteTopic topic = new RemoteTopic(
                lane.catalog.get().exportedTopics().get("orders"),
                SinkFixture.COPY,
                sink.getLog(0).getTopicId(),
                2,
                1_000,
                true);
        sink.catalog.set(new TopicCatalog(true, Map.of(), Map.of(topic.name(), topic), Map.of()));
        sink.feedFactory = process -> lane.feed;
        sink.startOwner();
        sink.advanceMillis(2_000);
        ProducerIdentity producer = new ProducerIdentity("application", 1, (short) 0);
        for (int partition = 0; partition < 2; partition++) {
            lane.getLog("orders", partition)
                    .appendTransactionalRecords(producer, List.of(new LogRecord(0, 0, null, VALUE, new Header[0])));
        }

        // The site goes dark between the two markers of the commit.
        lane.getLog("orders", 0).appendMarker(producer, true);
        sink.advanceMillis(5_000);

        expectFailure(
                "partial-transaction",
                "records of partition 0",
                () -> assertThat(sink.getCopiedHeaders(0))
                        .as("records of partition 0")
                        .hasSameSizeAs(sink.getCopiedHeaders(1)));
    }

    private void copyFirstRecord(String cleanupPolicy) {
        createTopic(cleanupPolicy);
        appendRecord(0, VALUE);
        runSink();
        assertThat(copy.getRecordHistory()).hasSize(1);
    }

    /** Timestamps 0 and 1 share a key. */
    private void appendRecord(int timestamp, ByteBuffer value) {
        origin.appendRecords(List.of(new LogRecord(
                0, timestamp, ByteBuffer.wrap(new byte[] {(byte) (timestamp / 2)}), value, new Header[0])));
    }
}
