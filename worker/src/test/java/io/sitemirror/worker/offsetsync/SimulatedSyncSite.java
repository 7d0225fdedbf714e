package io.sitemirror.worker.offsetsync;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.kafka.LeaderEpochs;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.search.HeaderCache;
import io.sitemirror.worker.offsetsync.store.BatchingSyncRecorder;
import io.sitemirror.worker.offsetsync.store.SyncStore;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import io.sitemirror.worker.offsetsync.translation.SiteTranslator;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedCluster;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.testing.SimulatedProcess;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;

/** A simulated cluster that holds one origin partition, its copy and the sync topic, with workers that use them. */
final class SimulatedSyncSite {
    static final ProducerIdentity SINK_PRODUCER = new ProducerIdentity("", 500, (short) 1);
    static final TopicPartition ORIGIN = new TopicPartition("orders", 0);
    static final TopicPartition COPY = new TopicPartition("north.orders", 0);
    static final int SHARD = SiteAssignment.getShard(ORIGIN.topic(), 0, SyncTopic.PARTITION_COUNT);
    static final ProducerIdentity PRODUCER = new ProducerIdentity("producer", 1, (short) 0);

    final ManualScheduler scheduler = new ManualScheduler();
    final SimulatedCluster cluster;
    final ObservableValue<TopicCatalog> catalog = new ObservableValue<>(TopicCatalog.NOT_LOADED);
    UnaryOperator<LogReader> readerDecorator = UnaryOperator.identity();
    long copiedEndOffset = Long.MAX_VALUE;
    boolean syncWritesLost;
    boolean legacyTopicExists;

    SimulatedSyncSite(Random random) {
        cluster = new SimulatedCluster(scheduler, random);
        cluster.createTopic(SyncTopic.NAME, SyncTopic.PARTITION_COUNT);
        cluster.createTopic(ORIGIN.topic(), 1);
        recreateTopic(COPY);
    }

    static TopicCatalog createCatalog(TopicIdPartition origin, TopicIdPartition copy) {
        OriginTopic originTopic = new OriginTopic("north", origin.topic(), origin.topicId(), 1, Map.of());
        RemoteTopic remoteTopic = new RemoteTopic(originTopic, copy.topic(), copy.topicId(), 1, 1 << 20, true);
        return new TopicCatalog(true, Map.of(origin.topic(), originTopic), Map.of(copy.topic(), remoteTopic), Map.of());
    }

    void recreateTopic(TopicPartition partition) {
        cluster.createTopic(partition.topic(), 1);
        catalog.set(createCatalog(getIdPartition(ORIGIN), getIdPartition(COPY)));
    }

    TopicIdPartition getIdPartition(TopicPartition partition) {
        return new TopicIdPartition(cluster.getLog(partition).getTopicId(), partition);
    }

    SimulatedLog getSyncLog() {
        return cluster.getLog(new TopicPartition(SyncTopic.NAME, SHARD));
    }

    void compactSyncLog() {
        Map<ByteBuffer, Long> lastOffsets = new HashMap<>();
        getSyncLog().getRecordHistory().forEach(record -> lastOffsets.put(record.key(), record.offset()));
        getSyncLog().compact(record -> record.offset() < lastOffsets.get(record.key()));
    }

    /** Appends one record to the copy and records it, as a sink does, and returns its offset. */
    long copyRecord(PartitionRecorder recorder, OriginHeader header) {
        SimulatedLog log = cluster.getLog(COPY);
        Header[] headers = {new RecordHeader(OriginHeader.KEY, header.encode())};
        long offset = log.appendRecords(
                SINK_PRODUCER, List.of(new LogRecord(0, scheduler.getCurrentTimeMillis(), null, null, headers)));
        recorder.recordAppend(offset, header.leaderEpoch(), header.offset());
        recorder.recordCopyEnd(offset + 1, log.getLeaderEpoch());
        return offset;
    }

    void advanceSeconds(long seconds) {
        scheduler.advanceTime(Duration.ofSeconds(seconds));
    }

    /** Returns the result that a newly started worker has after five seconds. */
    <T> T translate(Function<OffsetTranslator, T> query) {
        Worker worker = startWorker();
        AtomicReference<T> result = new AtomicReference<>(query.apply(worker.translator));
        worker.translator.setChangeListener((partition, invalidated) -> result.set(query.apply(worker.translator)));
        advanceSeconds(5);
        worker.process.kill();
        return result.get();
    }

    Worker startWorker() {
        return new Worker();
    }

    /** One process with the production store, recorder and translator. */
    final class Worker implements SyncTopic, LeaderEpochs {
        final SimulatedProcess process = new SimulatedProcess(scheduler, Duration.ZERO);
        final ProblemRegistry problems = new ProblemRegistry();
        private final LogReader reader = readerDecorator.apply(cluster.createLogReader(process));
        final SyncStore store = new SyncStore(process, reader, this, catalog, problems);
        final OffsetTranslator translator =
                new SiteTranslator(process, reader, this, store, catalog, new HeaderCache.Budget(64, 8), problems);
        private final SyncRecorder recorder = new BatchingSyncRecorder(process, reader, store, problems);
        private final List<Runnable> updateListeners = new ArrayList<>();
        private Map<TopicIdPartition, Integer> leaderEpochs = Map.of();
        private boolean updatePending;
        private long requestNanos;

        /** Appends a fence marker to the copy and opens its recorder. */
        void takeOver(Consumer<PartitionRecorder> onOpen) {
            SimulatedLog log = cluster.getLog(COPY);
            log.appendMarker(PRODUCER, true);
            recorder.open(getIdPartition(COPY), log.getEndOffset() - 1, log.getLeaderEpoch(), copiedEndOffset, onOpen);
        }

        @Override
        public void findTopic(String name, boolean create, Consumer<Uuid> onResult) {
            boolean legacy = name.equals(LEGACY_NAME);
            if (legacy && create && !legacyTopicExists) {
                legacyTopicExists = true;
                cluster.createTopic(name, LEGACY_PARTITION_COUNT);
            }
            onResult.accept(
                    legacy && !legacyTopicExists
                            ? null
                            : cluster.getLog(new TopicPartition(name, 0)).getTopicId());
        }

        @Override
        public void append(TopicPartition partition, byte[] key, byte[] value, Consumer<Exception> onCompletion) {
            if (syncWritesLost) {
                return;
            }
            LogRecord record = new LogRecord(
                    0, 0, ByteBuffer.wrap(key), value == null ? null : ByteBuffer.wrap(value), new Header[0]);
            cluster.sendRequest(
                    process,
                    () -> cluster.getLog(partition).appendRecords(List.of(record)),
                    offset -> onCompletion.accept(null),
                    onCompletion::accept);
        }

        @Override
        public int getLeaderEpoch(TopicIdPartition partition) {
            return leaderEpochs.getOrDefault(partition, -1);
        }

        @Override
        public void requestUpdate() {
            if (!updatePending) {
                updatePending = true;
                long nowNanos = process.getNanoTime();
                process.schedule(Duration.ofMillis(50), () -> {
                    updatePending = false;
                    requestNanos = nowNanos;
                    leaderEpochs = Map.of(
                            getIdPartition(ORIGIN), cluster.getLog(ORIGIN).getLeaderEpoch(),
                            getIdPartition(COPY), cluster.getLog(COPY).getLeaderEpoch());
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
}
