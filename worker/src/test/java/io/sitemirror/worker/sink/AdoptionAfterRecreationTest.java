package io.sitemirror.worker.sink;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** MirrorMaker 2 has copied 200 records with the timestamp 100. */
class AdoptionAfterRecreationTest extends LinkedSinkScenario {
    @BeforeEach
    void adoptCopy() {
        createTopic("delete");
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
    void continuesIfTheCopyHasDeletedARecordWithALaterTimestamp(int offset) {
        for (int index = 0; index < 202; index++) {
            origin.appendRecords(createRecords(1, index == offset ? 500 : 100));
        }

        runSink();

        assertThat(target.getCopiedHeaders(0)).hasSize(2);
        assertThat(target.problems.getProblems()).isEmpty();
    }

    @Test
    void copiesARecreatedOriginWithOlderTimestampsFromItsStart() {
        origin.appendRecords(createRecords(208, 99));

        runSink();

        expectFailure(
                "adoption-after-recreation",
                "copied records",
                () -> assertThat(target.getCopiedHeaders(0))
                        .as("copied records")
                        .hasSize(208));
    }

    private static List<LogRecord> createRecords(int count, long timestamp) {
        return Collections.nCopies(count, new LogRecord(0, timestamp, null, null, new Header[0]));
    }
}
