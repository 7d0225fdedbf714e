package io.sitemirror.worker.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kafka Connect's config topic can have any name. */
class PrivateRecordTest {
    private final DataLaneFixture lane = new DataLaneFixture(new Random(1), UnaryOperator.identity());

    @AfterEach
    void closeLane() {
        lane.close();
    }

    @ParameterizedTest
    @CsvSource({"connector-db,properties", "task-db-0,properties", "session-key,key"})
    void sendsAConfigRecordOnlyIfItsTopicIsNamed(String key, String firstField) {
        Uuid topicId = lane.cluster.createTopic("etl", 1);
        OriginTopic topic = new OriginTopic("north", "etl", topicId, 1, Map.of("cleanup.policy", "compact"));
        lane.catalog.set(new TopicCatalog(true, Map.of("etl", topic), Map.of(), Map.of()));
        DataLaneFixture.Subscriber subscriber = lane.subscribe("etl", 0);
        lane.getLog("etl", 0)
                .appendRecords(List.of(
                        createRecord(0, key, "{\"amount\":1}"), createRecord(1, key, "{\"" + firstField + "\":{}}")));
        lane.advanceMillis(25_000);

        assertThat(subscriber.timestamps).containsExactly(0L);
        assertThat(lane.problems.getProblems())
                .anySatisfy(problem -> assertThat(problem.cause()).contains("offset 1 is a config of Kafka Connect"));

        lane.config.set(TestConfigs.createThreeSites("topics: {include: ['.*', etl]}"));
        lane.advanceMillis(15_000);

        assertThat(subscriber.timestamps).containsExactly(0L, 1L);
        assertThat(lane.problems.getProblems()).isEmpty();
    }

    private static LogRecord createRecord(long timestamp, String key, String value) {
        return new LogRecord(0, timestamp, UTF_8.encode(key), UTF_8.encode(value), new Header[0]);
    }
}
