package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.store.HistoryStore;
import io.sitemirror.worker.offsetsync.store.SyncStore;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;

class ExcludedTopicHistoryTest {
    private final SimulatedSyncSite site = new SimulatedSyncSite(new Random(0));

    /** A new history for the same records would look like a restore once the topic is included again. */
    @Test
    void historyStaysUntilItsTopicIsDeleted() {
        site.cluster.getLog(ORIGIN).appendRecords(List.of(new LogRecord(0, 0, null, null, new Header[0])));
        SimulatedSyncSite.Worker worker = site.startWorker();
        worker.histories.setLeaderCheck(() -> true);
        worker.histories.start();
        site.advanceSeconds(30);
        HistoryStore store = worker.store.getHistories();
        OriginHistory history = store.findHistory(ORIGIN);
        assertThat(history).isNotNull().isNotEqualTo(OriginHistory.EMPTY);

        site.catalog.set(new TopicCatalog(true, Map.of(), Map.of(), Map.of(ORIGIN.topic(), "excluded")));
        site.scheduler.advanceTime(SyncStore.CLEANUP_INTERVAL.multipliedBy(3));
        assertThat(store.findHistory(ORIGIN)).isEqualTo(history);

        site.catalog.set(new TopicCatalog(true, Map.of(), Map.of(), Map.of()));
        site.scheduler.advanceTime(SyncStore.CLEANUP_INTERVAL.multipliedBy(3));
        assertThat(store.findHistory(ORIGIN)).isEqualTo(OriginHistory.EMPTY);
    }
}
