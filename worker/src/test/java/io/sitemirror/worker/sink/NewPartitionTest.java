package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.CopyHistory;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.Collections;
import java.util.Map;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first subscription of a partition whose origin has deleted offsets 0 and 1, and still holds 2 and 3. */
class NewPartitionTest extends LinkedSinkScenario {
    @ParameterizedTest
    @CsvSource({
        "earliest, false, 0, 2, 0",
        "earliest, true, 0, 2, 1",
        "earliest, false, 1, 2, 1",
        "latest, true, 0, 0, 0",
        "latest, false, 1, 2, 1"
    })
    void copiesOrReportsEveryOffsetOfANewPartition(
            String start, boolean newTopic, int addedPartitionCount, int recordCount, int incidentCount) {
        createTruncatedTopic();
        RemoteTopic topic = target.catalog
                .get()
                .remoteTopics()
                .get(SinkFixture.COPY)
                .withHistory(new CopyHistory(newTopic, addedPartitionCount));
        target.catalog.set(new TopicCatalog(true, Map.of(), Map.of(topic.name(), topic), Map.of()));
        target.config.set(TestConfigs.createThreeSites("topics: {rules: [{pattern: orders, start: " + start + "}]}"));

        runSink();

        assertThat(copy.getRecordHistory()).hasSize(recordCount);
        assertLossReports(incidentCount);
    }

    @Test
    void reportsTheDeletedOffsetsOfARecreatedOrigin() {
        createTruncatedTopic();
        runSink();
        assertLossReports(0);

        createTruncatedTopic();
        runSink();

        assertLossReports(1);
    }

    private void createTruncatedTopic() {
        createTopic("delete");
        origin.appendRecords(Collections.nCopies(4, new LogRecord(0, 0, null, null, new Header[0])));
        origin.deleteRecordsBefore(2);
    }

    private void assertLossReports(int expectedCount) {
        assertThat(target.problems.getProblems())
                .filteredOn(problem -> problem.cause().contains("deleted offsets 0 to 1"))
                .hasSize(expectedCount);
    }
}
