package io.sitemirror.worker.topic.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.catalog.CatalogEntry.DeliveredOffsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** The topic retains 100,000 records of 1,000 bytes, and flows to East and Harbor. */
class SizeMarginEstimatorTest {
    private final List<DeliveredOffsets> catalog = new ArrayList<>();
    private SizeMarginEstimator estimator = new SizeMarginEstimator();
    private OriginTopic topic = createTopic("delete");
    private Map<String, List<Long>> recordSizes = Map.of("clicks", List.of(1_000L));
    private long endOffset = 5_000_000;
    private long nowNanos;
    private long nanoClockOrigin;

    @Test
    void countsOnlyTheRecordsSinceTheDisconnection() {
        assertThat(writeRecords(20_000, 10, "east", "harbor")).isEmpty();

        Map<String, Long> marginsMs = writeRecords(4_000, 10, "east");

        assertThat(marginsMs).containsOnlyKeys("harbor");
        assertThat(marginsMs.get("harbor")).isBetween(5_960_000L, 5_990_000L);
    }

    @Test
    void followsTrafficThatStartsLateInAnOutage() {
        writeRecords(1, 0, "east", "harbor");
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

    @Test
    void newLeaderContinuesTheCountOfAnOutage() {
        writeRecords(100, 10, "east", "harbor");
        writeRecords(4_000, 10, "east");
        restartLeader();

        assertThat(writeRecords(1, 10, "east").get("harbor")).isBetween(5_960_000L, 5_990_000L);

        writeRecords(7_000, 10, "east");
        restartLeader();
        assertThat(writeRecords(100, 0, "east").get("harbor")).isNegative();

        writeRecords(1, 0, "east", "harbor");
        assertThat(catalog).isEmpty();
    }

    @Test
    void targetWithoutAKnownDeliveryMayLackEveryRetainedRecord() {
        assertThat(writeRecords(5, 0, "east")).isEmpty();
        assertThat(writeRecords(100, 0, "east")).containsEntry("harbor", 0L);

        restartLeader();
        endOffset = 40_000;
        assertThat(writeRecords(1_000, 10, "east").get("harbor")).isBetween(4_999_000L, 5_000_000L);
    }

    @Test
    void hasNoMarginWithoutTheLogSizes() {
        recordSizes = null;
        writeRecords(100, 10, "east", "harbor");

        assertThat(writeRecords(20_000, 10, "east")).isEmpty();
    }

    private void restartLeader() {
        estimator = new SizeMarginEstimator();
        nanoClockOrigin -= 1_000_000_000_000_000L;
    }

    private Map<String, Long> writeRecords(int seconds, int recordsPerSecond, String... connectedSites) {
        Map<String, Long> marginsMs = Map.of();
        for (int second = 0; second < seconds; second++) {
            endOffset += recordsPerSecond;
            nowNanos += 1_000_000_000;
            SizeMarginEstimator.Result result = estimator.updateMargins(
                    new SizeMarginEstimator.Observation(
                            Map.of("clicks", topic),
                            Map.of(new TopicPartition("clicks", 0), endOffset),
                            recordSizes,
                            Set.of(connectedSites),
                            List.copyOf(catalog),
                            nowNanos + nanoClockOrigin,
                            nowNanos / 1_000_000),
                    name -> List.of("east", "harbor"));
            catalog.removeAll(result.obsoleteDeliveries());
            catalog.addAll(result.newDeliveries());
            marginsMs = result.marginsMs();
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
