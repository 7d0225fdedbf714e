package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.CopyHistory;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MissedTombstoneTest extends LinkedSinkScenario {
    private static final ByteBuffer VALUE = ByteBuffer.allocate(1);
    private static final String INCIDENT = "possible_missed_tombstones";

    @BeforeEach
    void createCompactedTopic() {
        createTopic(Map.of("cleanup.policy", "compact", "delete.retention.ms", "120000"));
        appendRecord(0, VALUE);
    }

    @ParameterizedTest
    @CsvSource({"3, true, 1", "3, false, 0", "1, true, 0"})
    void newOwnerReportsAGapThatIsOlderThanTheTombstoneRetention(int lagMinutes, boolean compacts, int expectedCount) {
        runSink();
        deleteKeyAndWait(lagMinutes, compacts);

        runSink();

        assertThat(getIncidentKinds()).hasSize(expectedCount).allMatch(INCIDENT::equals);
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "1, 0"})
    void ownerMeasuresTheLagFromWhenItWasCaughtUp(int lagMinutes, int expectedCount) {
        target.startOwner();
        target.advanceMillis(Duration.ofMinutes(5).toMillis());
        setPaused(true);
        deleteKeyAndWait(lagMinutes, true);

        setPaused(false);

        assertThat(copy.getRecordHistory()).hasSize(2);
        assertThat(getIncidentKinds()).hasSize(expectedCount).allMatch(INCIDENT::equals);
    }

    @Test
    void newCopyMissesNoTombstone() {
        deleteKeyAndWait(3, true);
        RemoteTopic topic = target.catalog
                .get()
                .remoteTopics()
                .get(SinkFixture.COPY)
                .withHistory(new CopyHistory(false, 0, target.simulation.getCurrentTimeMillis()));
        target.catalog.set(new TopicCatalog(true, Map.of(), Map.of(topic.name(), topic), Map.of()));

        runSink();

        assertThat(copy.getRecordHistory()).hasSize(1);
        assertThat(getIncidentKinds()).isEmpty();
    }

    private void deleteKeyAndWait(int minutes, boolean compacts) {
        appendRecord(0, null);
        appendRecord(1, VALUE);
        target.advanceMillis(Duration.ofMinutes(minutes).toMillis());
        origin.compact(record -> compacts && record.offset() < 2);
    }

    private void setPaused(boolean paused) {
        target.config.set(TestConfigs.createThreeSites("topics: {rules: [{pattern: orders, paused: " + paused + "}]}"));
        target.advanceMillis(5_000);
    }

    private void appendRecord(int key, ByteBuffer value) {
        origin.appendRecords(List.of(new LogRecord(
                0,
                target.simulation.getCurrentTimeMillis(),
                ByteBuffer.wrap(new byte[] {(byte) key}),
                value,
                new Header[0])));
    }

    private List<String> getIncidentKinds() {
        return target.problems.getProblems().stream().map(Problem::kind).toList();
    }
}
