package io.sitemirror.worker.topic.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.catalog.CatalogEntry.DeliveredOffsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** The shortest retention among the topics that flow to Harbor is 10,000 s. */
class TimeMarginEstimatorTest {
    private static final Map<String, OriginTopic> TOPICS = Map.of(
            "orders", createTopic("orders", 10_000, "delete"),
            "archive", createTopic("archive", 90_000, "delete"),
            "table", createTopic("table", 1, "compact"),
            "private", createTopic("private", 1, "delete"));

    private final Map<String, DeliveredOffsets> catalog = new HashMap<>();
    private final TimeMarginEstimator estimator = new TimeMarginEstimator();
    private List<String> targets = List.of("east", "harbor");
    private long nowMs = 1_000_000_000;
    private int writeCount;

    @Test
    void marginFallsFromTheDisconnectionAlsoAcrossLeaders() {
        assertThat(advanceSeconds(3_000, "east", "harbor")).isEmpty();
        assertThat(advanceSeconds(4_000, "east")).isEqualTo(Map.of("harbor", 5_985_000L));

        estimator.clear();
        assertThat(advanceSeconds(6_000, "east")).isEqualTo(Map.of("harbor", -15_000L));

        assertThat(advanceSeconds(1, "east", "harbor")).isEmpty();
        assertThat(advanceSeconds(100, "east")).isEqualTo(Map.of("harbor", 9_885_000L));
        assertThat(writeCount).isLessThan(40);
    }

    @Test
    void outageThatBeganWithoutALeaderCountsFromTheLastStoredConnection() {
        advanceSeconds(3_000, "east", "harbor");
        estimator.clear();
        nowMs += 4_000_000;

        assertThat(advanceSeconds(1, "east").get("harbor")).isBetween(5_380_000L, 5_985_000L);
    }

    @Test
    void removedSiteHasNoMarginAndNoEntry() {
        advanceSeconds(100, "east");
        targets = List.of("east");

        assertThat(advanceSeconds(1, "east")).isEmpty();
        assertThat(catalog.values()).extracting(DeliveredOffsets::target).containsExactly("east");
    }

    private Map<String, Long> advanceSeconds(int seconds, String... connectedSites) {
        Map<String, Long> marginsMs = Map.of();
        for (int second = 0; second < seconds; second++) {
            nowMs += 1_000;
            SizeMarginEstimator.Observation observation = new SizeMarginEstimator.Observation(
                    TOPICS, Map.of(), null, Set.of(connectedSites), List.copyOf(catalog.values()), 0, nowMs);
            SizeMarginEstimator.Result result =
                    estimator.updateMargins(observation, targets, (target, name) -> !name.equals("private"));
            assertThat(new SizeMarginEstimator()
                            .updateMargins(observation, name -> targets)
                            .obsoleteDeliveries())
                    .isEmpty();
            result.obsoleteDeliveries().forEach(entry -> catalog.remove(entry.getKey()));
            result.newDeliveries().forEach(entry -> catalog.put(entry.getKey(), entry));
            writeCount += result.newDeliveries().size();
            marginsMs = result.marginsMs();
        }
        return marginsMs;
    }

    private static OriginTopic createTopic(String name, long retentionSeconds, String cleanupPolicy) {
        return new OriginTopic(
                "north",
                name,
                Uuid.ONE_UUID,
                1,
                Map.of("retention.ms", Long.toString(retentionSeconds * 1_000), "cleanup.policy", cleanupPolicy));
    }
}
