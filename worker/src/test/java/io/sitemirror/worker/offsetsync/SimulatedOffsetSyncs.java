package io.sitemirror.worker.offsetsync;

import io.sitemirror.worker.kafka.LeaderEpochs;
import io.sitemirror.worker.kafka.LeaderEpochs.ElectionPolicy;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.log.EpochMonitor;
import io.sitemirror.worker.offsetsync.search.HeaderCache;
import io.sitemirror.worker.offsetsync.store.BatchingSyncRecorder;
import io.sitemirror.worker.offsetsync.store.HistoryAssigner;
import io.sitemirror.worker.offsetsync.store.SyncStore;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import io.sitemirror.worker.offsetsync.translation.SiteTranslator;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.SimulatedCluster;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.testing.SimulatedProcess;
import io.sitemirror.worker.topic.TopicCatalog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;

/** One worker's production store, recorder and translator on a {@link SimulatedCluster}. */
public class SimulatedOffsetSyncs implements SyncTopic, LeaderEpochs {
    public final OffsetTranslator translator;
    public final SyncRecorder recorder;
    public final EpochMonitor epochMonitor;
    public final HistoryAssigner histories;
    final SimulatedProcess process;
    final ProblemRegistry problems;
    final SyncStore store;

    private final SimulatedCluster cluster;
    private final List<Runnable> updateListeners = new ArrayList<>();
    private final Map<TopicIdPartition, Integer> leaderEpochs = new HashMap<>();
    private boolean updatePending;
    private long requestNanos;

    public SimulatedOffsetSyncs(
            SimulatedCluster cluster,
            SimulatedProcess process,
            LogReader reader,
            ObservableValue<TopicCatalog> catalog,
            ProblemRegistry problems) {
        this.cluster = cluster;
        this.process = process;
        requestNanos = process.getNanoTime();
        this.problems = problems;
        store = new SyncStore(process, reader, this, catalog, problems);
        epochMonitor = new EpochMonitor(process, reader, this);
        histories =
                new HistoryAssigner(process, reader, this, store.getHistories(), catalog, cluster.createIdGenerator());
        translator = new SiteTranslator(
                process,
                reader,
                this,
                epochMonitor,
                store,
                histories,
                catalog,
                new HeaderCache.Budget(64, 8),
                problems);
        recorder = new BatchingSyncRecorder(process, reader, store, problems);
    }

    @Override
    public void findTopic(String name, boolean create, Consumer<Uuid> onResult) {
        TopicPartition firstPartition = new TopicPartition(name, 0);
        if (create && cluster.getLog(firstPartition) == null) {
            cluster.createTopic(name, SyncTopic.getPartitionCount(name));
        }
        SimulatedLog log = cluster.getLog(firstPartition);
        onResult.accept(log == null ? null : log.getTopicId());
    }

    @Override
    public void append(TopicPartition partition, byte[] key, byte[] value, Consumer<Exception> onCompletion) {

        LogRecord record =
                new LogRecord(0, 0, ByteBuffer.wrap(key), value == null ? null : ByteBuffer.wrap(value), new Header[0]);
        cluster.sendWrite(
                process,
                partition,
                () -> cluster.getLog(partition).appendRecords(List.of(record)),
                offset -> onCompletion.accept(null),
                onCompletion::accept);
    }

    @Override
    public int getLeaderEpoch(TopicIdPartition partition) {
        return leaderEpochs.getOrDefault(partition, -1);
    }

    @Override
    public ElectionPolicy findElectionPolicy(TopicIdPartition partition) {
        SimulatedLog log = cluster.getLog(partition.topicPartition());
        return log == null ? null : log.getElectionPolicy();
    }

    @Override
    public void requestUpdate() {
        if (!updatePending) {
            updatePending = true;
            long nowNanos = process.getNanoTime();
            process.schedule(Duration.ofMillis(50), () -> {
                updatePending = false;
                requestNanos = nowNanos;
                leaderEpochs.clear();
                for (TopicPartition partition : cluster.getPartitions()) {
                    SimulatedLog log = cluster.getLog(partition);
                    leaderEpochs.put(new TopicIdPartition(log.getTopicId(), partition), log.getLeaderEpoch());
                }
                updateListeners.forEach(Runnable::run);
            });
        }
    }

    @Override
    public long getRequestNanos() {
        return requestNanos;
    }

    @Override
    public void addUpdateListener(Runnable listener) {
        updateListeners.add(listener);
    }

    @Override
    public void removeTopic(String topic) {}
}
