package io.sitemirror.worker.topic.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.export.SiteExports;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CreationPacerIT {
    private final ReconcilerFixture harbor = new ReconcilerFixture();

    @AfterAll
    void stopBroker() throws Exception {
        harbor.close();
    }

    @Test
    void slowBrokerGetsOneBatchOfCopiesPerCycle() {
        harbor.exports.put("north", new SiteExports(createOrigins(60, 30, 60), Set.of(), false));
        harbor.clockStep = Duration.ofSeconds(2);

        harbor.runCyclesUntil(
                () -> assertThat(harbor.getCatalog().remoteTopics()).isNotEmpty());
        assertThat(harbor.getCatalog().remoteTopics()).containsOnlyKeys("north.topic-0", "north.topic-1");

        harbor.runCyclesUntil(
                () -> assertThat(harbor.getCatalog().remoteTopics()).hasSize(3));
    }

    @Test
    void refusedTopicsDoNotKeepLaterOnesFromBeingCreated() {
        List<Set<String>> batches = new ArrayList<>();

        CreationPacer.createInBatches(harbor.createContextWithManualClock(), createOrigins(500, 60, 60), batch -> {
            batches.add(Set.copyOf(batch.keySet()));
            harbor.clockOffset = harbor.clockOffset.plusSeconds(2);
            return Set.of();
        });

        assertThat(batches).containsExactly(Set.of("topic-0"), Set.of("topic-1"), Set.of("topic-2"));
    }

    private static Map<String, OriginTopic> createOrigins(int... partitionCounts) {
        Map<String, OriginTopic> origins = new TreeMap<>();
        for (int partitionCount : partitionCounts) {
            String name = "topic-" + origins.size();
            origins.put(name, new OriginTopic("north", name, Uuid.randomUuid(), partitionCount, Map.of()));
        }
        return origins;
    }
}
