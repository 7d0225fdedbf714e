package io.sitemirror.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.feed.FeedListener;
import io.sitemirror.worker.feed.FeedSubscription;
import io.sitemirror.worker.feed.LinkFeed;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.OriginHistories;
import io.sitemirror.worker.offsetsync.SimulatedOffsetSyncs;
import io.sitemirror.worker.offsetsync.store.HistoryAssigner;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.status.UnsentStatus;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedCluster;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.testing.SimulatedNetwork;
import io.sitemirror.worker.testing.SimulatedProcess;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;

/** Two source workers at north and one feed at harbor, 90 ms apart, in virtual time. */
public final class DataLaneFixture implements AutoCloseable {
    static final HostPort TARGET_ADDRESS = new HostPort("target", 7400);
    private static final Duration COMPRESSION_TIME = Duration.ofMillis(1);
    private static final MirrorConfig CONFIG =
            TestConfigs.createThreeSites("topics: {rules: [{pattern: billing, priority: 5}]}");

    public final ManualScheduler simulation;
    public final SimulatedNetwork network;
    public final ObservableValue<TopicCatalog> catalog = new ObservableValue<>(TopicCatalog.NOT_LOADED);
    final ObservableValue<MirrorConfig> config = new ObservableValue<>(CONFIG);
    final ProblemRegistry problems = new ProblemRegistry();
    final SimulatedProcess[] processes = new SimulatedProcess[2];
    final WorkerInfo[] workers = new WorkerInfo[2];
    final SimulatedCluster cluster;
    private final ObservableValue<Map<String, SiteAssignment>> assignments = new ObservableValue<>(Map.of());
    private final SourceServer[] servers = new SourceServer[2];
    private final SimulatedOffsetSyncs[] offsetSyncs = new SimulatedOffsetSyncs[2];
    private final Random random;
    private final UnaryOperator<LogReader> readerDecorator;
    public final LinkFeed feed;
    boolean originPositionsBehind;
    private boolean assignsHistoryIds;

    public DataLaneFixture(Random random, UnaryOperator<LogReader> readerDecorator) {
        this.random = random;
        this.readerDecorator = readerDecorator;
        simulation = new ManualScheduler(random);
        network = new SimulatedNetwork(simulation);
        cluster = new SimulatedCluster(simulation, random);
        network.setDelay("north", "harbor", Duration.ofMillis(45));
        feed = LinkFeed.start("harbor", simulation, network.addWorker("harbor", TARGET_ADDRESS), assignments, problems);
        startWorker(0);
        startWorker(1);
        assignShards(0);
    }

    /** Replaces a worker. The peer's connections are not closed, as after a crash of the worker's host. */
    public void restartWorker(int index) {
        network.cut(workers[index].address(), TARGET_ADDRESS);
        stopWorker(index);
        startWorker(index);
        network.heal(workers[index].address(), TARGET_ADDRESS);
    }

    public void assignShards(int... workerIndexes) {
        List<WorkerInfo> owners =
                Arrays.stream(workerIndexes).mapToObj(index -> workers[index]).toList();
        assignments.set(Map.of(
                "north", new SiteAssignment("north", 1, List.of(workers), workers[0], owners, Map.of(), List.of())));
    }

    public void createExportedTopic(String topic, int partitionCount) {
        exportTopic(topic, cluster.createTopic(topic, partitionCount), partitionCount);
    }

    void exportTopic(String topic, Uuid topicId, int partitionCount) {
        Map<String, OriginTopic> topics = new HashMap<>(catalog.get().exportedTopics());
        topics.put(topic, new OriginTopic("north", topic, topicId, partitionCount, Map.of()));
        catalog.set(new TopicCatalog(true, topics, Map.of(), Map.of()));
    }

    public List<UnsentStatus> getUnsent(int workerIndex) {
        return servers[workerIndex].getUnsent();
    }

    public SimulatedLog getLog(String topic, int partition) {
        return cluster.getLog(new TopicPartition(topic, partition));
    }

    /** Returns a record that its timestamp identifies. */
    static List<LogRecord> createRecord(long timestamp, byte[] value) {
        return List.of(new LogRecord(0, timestamp, null, ByteBuffer.wrap(value), new Header[0]));
    }

    /** Appends one-record batches whose timestamps are their offsets. */
    void appendRecords(String topic, int partition, int recordCount, byte[] value) {
        SimulatedLog log = getLog(topic, partition);
        for (int index = 0; index < recordCount; index++) {
            log.appendRecords(createRecord(log.getEndOffset(), value));
        }
    }

    Subscriber subscribe(String topic, int partition) {
        return subscribe(topic, partition, StartPosition.EARLIEST);
    }

    Subscriber subscribe(String topic, int partition, StartPosition start) {
        Subscriber subscriber = new Subscriber(new OriginPartition("north", topic, partition));
        subscriber.subscription =
                feed.start(subscriber.partition, getLog(topic, partition).getTopicId(), start, subscriber);
        return subscriber;
    }

    void advanceMillis(long durationMs) {
        simulation.advanceTime(Duration.ofMillis(durationMs));
    }

    @Override
    public void close() {
        feed.close();
        stopWorker(0);
        stopWorker(1);
    }

    /** Replaces the origin's workers with ones that assign history IDs. {@code whileStopped} runs in between. */
    public void restartWithHistoryIds(Runnable whileStopped) {
        assignsHistoryIds = true;
        stopWorker(0);
        stopWorker(1);
        whileStopped.run();
        startWorker(0);
        startWorker(1);
        assignShards(0);
    }

    public void deleteHistories() {
        cluster.deleteTopic(SyncTopic.HISTORIES.topic());
    }

    public SimulatedOffsetSyncs getOffsetSyncs(int workerIndex) {
        return offsetSyncs[workerIndex];
    }

    private OriginHistories startHistoryAssigner(int index) {
        SimulatedProcess process = processes[index];
        offsetSyncs[index] =
                new SimulatedOffsetSyncs(cluster, process, cluster.createLogReader(process), catalog, problems);
        HistoryAssigner assigner = offsetSyncs[index].histories;
        assigner.start();
        // Both workers poll, so that their updates compete.
        assigner.setLeaderCheck(() -> true);
        return assigner;
    }

    private void startWorker(int index) {
        SimulatedProcess process = new SimulatedProcess(simulation, Duration.ofSeconds(random.nextInt(-1000, 1000)));
        processes[index] = process;
        workers[index] = WorkerInfo.create(new HostPort("origin", 7400 + index), random.nextLong());
        LogReader reader = readerDecorator.apply(cluster.createLogReader(process));
        servers[index] = SourceServer.start(
                new SourceContext(
                        "north",
                        process,
                        job -> process.schedule(COMPRESSION_TIME, job),
                        reader,
                        new SettingsVerifier(
                                process, new SimulatedSettingsReader(process, new SimulatedSettingsReader.Settings())),
                        new CopyStates(process),
                        config,
                        catalog,
                        assignsHistoryIds ? startHistoryAssigner(index) : OriginHistories.NONE,
                        problems,
                        () -> originPositionsBehind),
                network.addWorker("north", workers[index].address(), process));
    }

    /** Frees the worker's native zstd contexts, as the end of a process would. */
    private void stopWorker(int index) {
        processes[index].resume();
        servers[index].close();
        advanceMillis(0);
        processes[index].kill();
    }

    /** Records a stream and checks that it is contiguous. */
    final class Subscriber implements FeedListener {
        final List<Long> timestamps = new ArrayList<>();
        final List<String> events = new ArrayList<>();
        final OriginPartition partition;
        FeedSubscription subscription;
        OriginPosition position;
        OriginRecord lastRecord;
        int[] replicaIds = {};
        boolean blocked;
        int heldCredit;

        private Subscriber(OriginPartition partition) {
            this.partition = partition;
        }

        void unblock() {
            blocked = false;
            subscription.releaseCredit(heldCredit);
            heldCredit = 0;
        }

        void resubscribe() {
            if (position != null) {
                subscription.cancel();
                heldCredit = 0;
                subscription = feed.resume(partition, position, this);
            }
        }

        @Override
        public int[] getReplicaIds() {
            return replicaIds;
        }

        @Override
        public RecordFingerprint getLastRecord() {
            return lastRecord == null
                    ? null
                    : RecordFingerprint.selectForPosition(
                            position, RecordFingerprint.of(position.topicId(), lastRecord));
        }

        @Override
        public void onStart(OriginPosition start) {
            assertThat(position).isNull();
            position = start;
        }

        @Override
        public void onBlock(RecordBlock block) {
            long nextOffset = position.offset();
            for (OriginRecord record : block.records()) {
                assertThat(record.offset())
                        .isBetween(nextOffset, block.nextPosition().offset() - 1);
                nextOffset = record.offset() + 1;
                timestamps.add(record.timestamp());
                lastRecord = record;
            }
            position = block.nextPosition();
            heldCredit += block.size();
            if (!blocked) {
                unblock();
            }
        }

        @Override
        public void onRecordsLost(long firstLostOffset, OriginPosition nextPosition) {
            events.add("lost " + firstLostOffset + " to " + nextPosition.offset());
            position = nextPosition;
        }

        @Override
        public void onDivergence(long previousOffset, OriginPosition divergence) {
            events.add("diverged " + previousOffset + " to " + divergence.offset());
            position = divergence;
        }
    }
}
