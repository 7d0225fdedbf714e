package io.sitemirror.worker.topic.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.CopyHistory;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.catalog.CatalogEntry;
import io.sitemirror.worker.topic.catalog.CatalogState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class CopyHistoryTrackerTest {
    private final Map<String, CatalogEntry> entries = new HashMap<>();
    private long nowMs = 1_000;
    private CopyHistoryTracker tracker =
            new CopyHistoryTracker((config, topic) -> !topic.name().equals("excluded"));
    private Map<String, String> originConfigs = Map.of();

    @Test
    void countsThePartitionsThatAreYoungerThanTheCopy() {
        assertThat(storeCopy("orders", 1, 1, 2).addedPartitionCount()).isZero();
        assertThat(storeCopy("orders", 1, 1, 5).addedPartitionCount()).isEqualTo(3);
        assertThat(storeCopy("orders", 1, 1, 5).addedPartitionCount()).isEqualTo(3);
        assertThat(storeCopy("orders", 2, 1, 5).addedPartitionCount()).isEqualTo(5);
        assertThat(storeCopy("orders", 2, 2, 5).addedPartitionCount()).isZero();
    }

    @Test
    void marksATopicAsNewUnlessItIsInTheFirstListOrWasExcluded() {
        tracker.recordConfig(TestConfigs.createThreeSites(""), 0);

        assertThat(storeCopy("orders", 1, 1, 1).newTopic()).isFalse();
        assertThat(storeCopy("returns", 2, 2, 1).newTopic()).isTrue();
        assertThat(storeCopy("returns", 2, 2, 1).newTopic()).isTrue();
        assertThat(storeCopy("excluded", 3, 3, 1).newTopic()).isFalse();
    }

    @Test
    void remembersALateStartUntilTheCopyIsRecreated() {
        tracker.recordConfig(TestConfigs.createThreeSites("topics: {rules: [{pattern: orders, start: latest}]}"), 0);
        assertThat(storeCopy("orders", 1, 1, 1).lateStart()).isTrue();
        assertThat(storeCopy("returns", 2, 2, 1).lateStart()).isFalse();

        tracker.recordConfig(TestConfigs.createThreeSites(""), 1);
        assertThat(storeCopy("orders", 1, 1, 1).lateStart()).isTrue();
        assertThat(storeCopy("orders", 1, 3, 1).lateStart()).isFalse();
    }

    @Test
    void tellsANewTopicFromANewlyIncludedOneAfterARestartWithAnotherFilter() {
        String filter = "topics: {exclude: [audit.*]}";
        restartLeader(filter, 0);
        storeCopy("orders", 1, 1, 1);
        restartLeader(filter, 1);
        assertThat(storeCopy("returns", 2, 2, 1).newTopic()).isTrue();

        restartLeader("", 2);
        assertThat(storeCopy("audit", 3, 3, 1).newTopic()).isFalse();
        restartLeader("", 30);
        assertThat(storeCopy("payments", 4, 4, 1).newTopic()).isTrue();
        assertThat(storeCopy("audit-2", 6, 6, 1).newTopic()).isFalse();
        restartLeader("", 63);
        assertThat(storeCopy("audit-3", 5, 5, 1).newTopic()).isTrue();
    }

    @Test
    void marksNoTopicAsNewForAnHourIfOnlyTheFormerFiltersHashIsStored() {
        CatalogEntry entry = new CatalogEntry.TopicFilter(1, 0, List.of());
        entries.put(entry.getKey(), entry);
        storeCopy("orders", 1, 1, 1);

        restartLeader("", 2);
        restartLeader("", 30);
        assertThat(storeCopy("audit", 3, 3, 1).newTopic()).isFalse();
        restartLeader("", 63);
        assertThat(storeCopy("invoices", 5, 5, 1).newTopic()).isTrue();
    }

    @Test
    void storesWhenACopyReplacedADeletedOne() {
        int reservationId = 0;
        storeCopy("orders", 1, reservationId, 1);
        assertThat(storeCopy("orders", 1, 1, 1).replacedMs()).isZero();

        storeCopy("orders", 1, reservationId, 1);
        nowMs = 2_000;
        assertThat(storeCopy("orders", 1, 2, 1).replacedMs()).isEqualTo(2_000);
        nowMs = 3_000;
        assertThat(storeCopy("orders", 1, 2, 4).replacedMs()).isEqualTo(2_000);
        assertThat(storeCopy("orders", 1, 3, 4).replacedMs()).isEqualTo(3_000);
    }

    @Test
    void storesWhenTheOriginTopicStoppedCompacting() {
        originConfigs = Map.of("cleanup.policy", "compact");
        assertThat(storeCopy("orders", 1, 1, 1).compactionEndedMs()).isZero();

        originConfigs = Map.of("cleanup.policy", "delete");
        nowMs = 2_000;
        storeCopy("orders", 1, 1, 1);
        nowMs = 3_000;

        assertThat(storeCopy("orders", 1, 1, 1).compactionEndedMs()).isEqualTo(2_000);
        assertThat(storeCopy("orders", 2, 1, 1).compactionEndedMs()).isZero();
    }

    private void restartLeader(String yaml, int minute) {
        tracker = new CopyHistoryTracker((config, topic) -> config.topics().isIncluded(topic.name()));
        CatalogEntry entry = tracker.recordFilter(
                new CatalogState(entries), TestConfigs.createThreeSites(yaml), 1_000_000_000L + minute * 60_000L);
        entries.put(entry.getKey(), entry);
    }

    @Test
    void countsTheSurplusPartitionsOfAnAdoptedCopyAsAdded() {
        storeCopy("orders", 1, 1, 1, 4);

        assertThat(storeCopy("orders", 1, 1, 2, 4).addedPartitionCount()).isEqualTo(3);
    }

    private CopyHistory storeCopy(String name, int originId, int copyId, int partitionCount) {
        return storeCopy(name, originId, copyId, partitionCount, partitionCount);
    }

    private CopyHistory storeCopy(String name, int originId, int copyId, int partitionCount, int copyPartitionCount) {
        OriginTopic origin = new OriginTopic("north", name, new Uuid(1, originId), partitionCount, originConfigs);
        CatalogEntry entry = tracker.addHistories(
                        new CatalogState(entries),
                        List.of(CatalogEntry.Copy.create(origin, new Uuid(0, copyId), copyPartitionCount, 1_000, true)),
                        nowMs)
                .get(0);
        entries.put(entry.getKey(), entry);
        return ((CatalogEntry.Copy) entry).topic().history();
    }
}
