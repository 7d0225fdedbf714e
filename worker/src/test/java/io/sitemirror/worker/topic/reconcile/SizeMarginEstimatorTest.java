package io.sitemirror.worker.topic.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.topic.OriginTopic;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** The topic retains 100,000 records of 1,000 bytes, and flows to East and Harbor. */
class SizeMarginEstimatorTest {
    private final SizeMarginEstimator estimator = new SizeMarginEstimator();
    private OriginTopic topic = createTopic("delete");
    private Map<String, List<Long>> recordSizes = Map.of("clicks", List.of(1_000L));
    private long endOffset = 5_000_000;
    private long nowNanos;

    @Test
    void countsOnlyTheRecordsSinceTheDisconnection() {
        assertThat(writeRecords(20_000, 10, "east", "harbor")).isEmpty();

        Map<String, Long> marginsMs = writeRecords(4_000, 10, "east");

        assertThat(marginsMs).containsOnlyKeys("harbor");
        assertThat(marginsMs.get("harbor")).isBetween(5_960_000L, 5_990_000L);
    }

    @Test
    void followsTrafficThatStartsLateInAnOutage() {
        assertThat(writeRecords(200_000, 0, "east")).containsEntry("harbor", Long.MAX_VALUE);

        assertThat(writeRecords(4_000, 10, "east").get("harbor")).isBetween(5_999_000L, 6_000_000L);
    }

    @Test
    void staysNegativeAfterABurstThatPrecededTheConnectionTimeout() {
        writeRecords(100, 0, "east", "harbor");
        writeRecords(2, 60_000, "east", "harbor");
        recordSizes = Map.of();

        assertThat(writeRecords(10_000, 0, "east").get("harbor")).isNegative();
    }

    @Test
    void ignoresTheSizeLimitOfATopicThatIsOnlyCompacted() {
        topic = createTopic("compact");

        assertThat(writeRecords(100, 60_000)).isEmpty();
    }

    private Map<String, Long> writeRecords(int seconds, int recordsPerSecond, String... connectedSites) {
        Map<String, Long> marginsMs = Map.of();
        for (int second = 0; second < seconds; second++) {
            endOffset += recordsPerSecond;
            nowNanos += 1_000_000_000;
            marginsMs = estimator.updateMargins(
                    Map.of("clicks", topic),
                    Map.of(new TopicPartition("clicks", 0), endOffset),
                    recordSizes,
                    name -> List.of("east", "harbor"),
                    Set.of(connectedSites),
                    nowNanos);
        }
        return marginsMs;
    }

    private static OriginTopic createTopic(String cleanupPolicy) {
        return new OriginTopic(
                "north",
                "clicks",
                Uuid.ONE_UUID,
                1,
                Map.of("retention.bytes", "100000000", "cleanup.policy", cleanupPolicy));
    }
}
