package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker has copied origin offsets 0 to 4, but stored only 0 and 1, and the copy's records are deleted. A timestamp equals its offset. */
class DeletedTailTest extends LinkedSinkScenario {
    private long baseTimestamp;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesAfterTheRecordsThatTheProducerStateCounts(boolean recent) {
        baseTimestamp = recent ? target.simulation.getCurrentTimeMillis() : 0;
        copyAndDelete("delete");
        appendRecords(5, 10);

        runSink();
        runSink();

        assertCopiedOffsets(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
        assertThat(target.problems.getProblems()).isEmpty();
    }

    @Test
    void countsThemOnceAcrossTakeovers() {
        copyAndDelete("delete");
        runSink();
        copy.deleteRecordsBefore(Long.MAX_VALUE);
        for (int index = 0; index < 3; index++) {
            appendRecords(4, 5);
        }

        runSink();

        assertCopiedOffsets(0, 1, 2, 3, 4, 5, 6, 7);
    }

    @Test
    void skipsNothingOfAnOriginThatWasRestoredAmongThem() {
        copyAndDelete("delete");
        origin.restoreSnapshot(3);
        appendRecords(13, 16);

        runSink();

        assertCopiedOffsets(0, 1, 2, 3, 4, 2, 3, 4, 5);
        assertThat(target.problems.getProblems())
                .extracting(Problem::kind)
                .containsExactly(PartitionProblems.POSSIBLE_DUPLICATES);
    }

    @Test
    void continuesIfTheOriginHasFewerRecords() {
        copyAndDelete("delete");
        origin.restoreSnapshot(3);

        runSink();

        assertCopiedOffsets(0, 1, 2, 3, 4, 2);
    }

    @Test
    void skipsNothingIfTheOriginHasDeletedOneOfThem() {
        copyAndDelete("delete");
        appendRecords(4, 5);
        origin.deleteRecordsBefore(3);

        runSink();

        assertThat(target.getCopiedHeaders(0)).extracting(OriginHeader::offset).endsWith(5L);
    }

    @Test
    void skipsNothingIfTheOriginHasCompactedOneOfThem() {
        copyAndDelete("compact,delete");
        appendRecords(4, 5);
        origin.compact(record -> record.offset() == 3);

        runSink();

        assertThat(target.getCopiedHeaders(0)).extracting(OriginHeader::offset).endsWith(5L);
    }

    @Test
    void copiesAnOriginThatIsRecreatedDuringTheTakeover() {
        copyAndDelete("delete");
        lane.catalog.set(new TopicCatalog(true, Map.of(), Map.of(), Map.of()));
        target.startOwner();
        target.advanceMillis(5_000);

        createTopic("delete");
        appendRecords(0, 2);
        target.advanceMillis(20_000);

        assertCopiedOffsets(0, 1, 2, 3, 4, 0, 1);
    }

    private void copyAndDelete(String cleanupPolicy) {
        createTopic(cleanupPolicy);
        SinkFixture.Worker owner = target.startOwner();
        appendRecords(0, 2);
        target.advanceMillis(5_000);
        Runnable discardProgress = target.syncs.createRollback();
        appendRecords(2, 5);
        target.advanceMillis(1_000);
        owner.task().close();
        discardProgress.run();
        copy.deleteRecordsBefore(Long.MAX_VALUE);
    }

    private void appendRecords(long firstTimestamp, long endTimestamp) {
        LongStream.range(firstTimestamp, endTimestamp)
                .forEach(timestamp -> origin.appendRecords(
                        List.of(new LogRecord(0, baseTimestamp + timestamp, null, null, new Header[0]))));
    }

    private void assertCopiedOffsets(long... expectedOffsets) {
        assertThat(target.getCopiedHeaders(0).stream()
                        .mapToLong(OriginHeader::offset)
                        .toArray())
                .containsExactly(expectedOffsets);
    }
}
