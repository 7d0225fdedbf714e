package io.sitemirror.worker.offsetsync;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.map.GapHeader;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import io.sitemirror.worker.position.shell.DetachedShard;
import io.sitemirror.worker.position.shell.MirrorScope;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedCluster;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.testing.SimulatedProcess;
import io.sitemirror.worker.testing.TestConfigs;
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
    boolean writesGapHeaders;
    ProducerIdentity sinkProducer = SINK_PRODUCER;
    final List<Worker> workers = new ArrayList<>();
    private final Map<ProducerIdentity, Integer> recordCounts = new HashMap<>();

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
        Header originHeader = new RecordHeader(OriginHeader.KEY, header.encode());
        byte[] gaps = writesGapHeaders ? recorder.findUnstoredGaps() : null;
        Header[] headers = gaps == null
                ? new Header[] {originHeader}
                : new Header[] {
                    new RecordHeader(GapHeader.KEY, GapHeader.createValue(header.encode(), gaps)), originHeader
                };
        LogRecord record = new LogRecord(0, scheduler.getCurrentTimeMillis(), null, null, headers);
        int sequence = recordCounts.merge(sinkProducer, 1, Integer::sum) - 1;
        long offset = log.appendRecords(sinkProducer, sequence, List.of(record));

        recorder.recordAppend(offset, header.leaderEpoch(), header.offset());
        recorder.recordLastRecord(
                offset,
                sinkProducer.producerId(),
                sinkProducer.epoch(),
                sequence + 1,
                RecordFingerprint.of(header, record));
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

    /** Returns the checkpoint of a commit of {@code offset} by a group whose checkpoint at North was {@code previous}. */
    ConvertedCommit convertGroupCommit(
            TopicPartition partition, long offset, int leaderEpoch, ConvertedCommit previous) {
        Worker worker = startWorker();
        DetachedShard shard = new DetachedShard(
                MirrorScope.of("east", TestConfigs.createThreeSites(""), catalog.get()), scheduler, worker.translator);
        shard.commitAfter("north", previous, partition, offset, leaderEpoch);
        worker.translator.setChangeListener((changed, invalidated) -> shard.convertCommit(partition));
        shard.convertCommit(partition);
        advanceSeconds(5);
        worker.process.kill();
        return shard.convertCommit(partition);
    }

    Worker startWorker() {
        Worker worker = new Worker(new SimulatedProcess(scheduler, Duration.ZERO));
        workers.add(worker);
        return worker;
    }

    /** One process with the production store, recorder and translator. */
    final class Worker extends SimulatedOffsetSyncs {
        Worker(SimulatedProcess process) {
            super(
                    cluster,
                    process,
                    readerDecorator.apply(cluster.createLogReader(process)),
                    catalog,
                    new ProblemRegistry());
        }

        /** Appends a fence marker to the copy and opens its recorder. */
        void takeOver(Consumer<PartitionRecorder> onOpen) {
            takeOver(null, onOpen);
        }

        void takeOver(SyncRecorder.DeletedRecord deletedRecord, Consumer<PartitionRecorder> onOpen) {
            SimulatedLog log = cluster.getLog(COPY);
            log.appendMarker(SINK_PRODUCER, true);
            recorder.open(
                    getIdPartition(COPY),
                    log.getEndOffset() - 1,
                    log.getLeaderEpoch(),
                    copiedEndOffset,
                    deletedRecord,
                    Map.of(),
                    onOpen);
        }

        @Override
        public void append(TopicPartition partition, byte[] key, byte[] value, Consumer<Exception> onCompletion) {
            if (!syncWritesLost) {
                super.append(partition, key, value, onCompletion);
            }
        }
    }
}
