package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.feed.OriginFeed;
import io.sitemirror.worker.kafka.TransactionClient;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.SimulatedOffsetSyncs;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.source.CopyStates;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.IgnoredCopyRequirements;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedCluster;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.testing.SimulatedProcess;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.TopicCatalog;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** Sinks of several simulated workers that copy one topic into a {@link SimulatedCluster}. */
final class SinkFixture {
    static final String COPY = "north.orders";
    private static final MirrorConfig DEFAULT_CONFIG = TestConfigs.createThreeSites("");

    record Worker(SimulatedProcess process, ManualMembership membership, SinkTask task) {}

    final ManualScheduler simulation;
    final InMemoryOrigin origin = new InMemoryOrigin();
    final InMemorySyncs syncs = new InMemorySyncs();
    final CompletableFuture<Optional<String>> prefixAudit = new CompletableFuture<>();
    final ProblemRegistry problems = new ProblemRegistry();
    final ObservableValue<MirrorConfig> config = new ObservableValue<>(DEFAULT_CONFIG);
    final ObservableValue<TopicCatalog> catalog = new ObservableValue<>(TopicCatalog.NOT_LOADED);
    final List<WorkerInfo> owners = new ArrayList<>();
    final SimulatedCluster cluster;
    UnaryOperator<SinkContext> contextDecorator = UnaryOperator.identity();
    Function<Scheduler, OriginFeed> feedFactory = origin::createFeed;
    UnaryOperator<LogReader> readerDecorator = UnaryOperator.identity();
    /** If set, workers use the production offset syncs and histories, and add them to this list. */
    List<SimulatedOffsetSyncs> productionSyncs;

    Duration workerClockOffset = Duration.ZERO;

    private final int shardCount;
    private int partitionCount;
    private int workerCount;

    SinkFixture(Random random, int partitionCount, int shardCount) {
        this(new ManualScheduler(random), random, partitionCount, shardCount);
    }

    SinkFixture(ManualScheduler simulation, Random random, int partitionCount, int shardCount) {
        this.simulation = simulation;
        this.shardCount = shardCount;
        cluster = new SimulatedCluster(simulation, random);
        cluster.createTopic(COPY, partitionCount);
        publishCatalog(partitionCount, 1_000);
    }

    static OriginHeader decodeHeader(LogRecord record) {
        return OriginHeader.decode(record.headers()[record.headers().length - 1].value());
    }

    void publishCatalog(int newPartitionCount, int maxMessageBytes) {
        partitionCount = newPartitionCount;
        cluster.increasePartitionCount(COPY, partitionCount);
        IntStream.range(0, partitionCount)
                .forEach(partition -> getLog(partition).setMaxMessageBytes(maxMessageBytes));
        catalog.set(origin.createCatalog(COPY, getLog(0).getTopicId(), partitionCount, maxMessageBytes));
    }

    Worker startWorker() {
        SimulatedProcess process =
                new SimulatedProcess(simulation, workerClockOffset.plusMillis(workerCount % 3 * 200L - 200));
        ManualMembership membership = new ManualMembership(workerCount++, owners);
        LogReader reader = cluster.createLogReader(process);
        SinkContext context = new SinkContext(
                process,
                cluster.createProduceClient(process),
                cluster.createTransactionClient(process),
                readerDecorator.apply(reader),
                feedFactory.apply(process),
                new NoPeers(),
                new CopyStates(process),
                productionSyncs == null ? syncs.createRecorder(reader) : startOffsetSyncs(process, reader).recorder,
                new IgnoredCopyRequirements(),
                (originPartition, copy, prefix) -> prefixAudit,
                membership,
                problems);
        return new Worker(
                process,
                membership,
                new SinkTask(ManualMembership.SITE, contextDecorator.apply(context), config, catalog));
    }

    private SimulatedOffsetSyncs startOffsetSyncs(SimulatedProcess process, LogReader reader) {
        SimulatedOffsetSyncs offsetSyncs = new SimulatedOffsetSyncs(cluster, process, reader, catalog, problems);
        offsetSyncs.histories.start();
        productionSyncs.add(offsetSyncs);
        return offsetSyncs;
    }

    /** Starts a worker and assigns all shards to it without telling their previous owners. */
    Worker startOwner() {
        Worker worker = startWorker();
        owners.clear();
        owners.addAll(Collections.nCopies(shardCount, worker.membership().getSelf()));
        worker.membership().refreshView();
        return worker;
    }

    /**
     * Passes each transaction request's method name and arguments to {@code filter}, which decides whether to send it.
     */
    void interceptTransactions(BiPredicate<String, Object[]> filter) {
        contextDecorator = context -> new SinkContext(
                context.scheduler(),
                context.producer(),
                (TransactionClient) Proxy.newProxyInstance(
                        TransactionClient.class.getClassLoader(),
                        new Class<?>[] {TransactionClient.class},
                        (proxy, method, arguments) -> filter.test(method.getName(), arguments)
                                ? method.invoke(context.transactions(), arguments)
                                : null),
                context.reader(),
                context.feed(),
                context.peers(),
                context.copies(),
                context.syncs(),
                context.requirements(),
                context.prefixAuditor(),
                context.membership(),
                context.problems());
    }

    void advanceMillis(long millis) {
        simulation.advanceTime(Duration.ofMillis(millis));
    }

    /** Appends {@code count} small records with the current time to each origin partition. */
    void appendToAllPartitions(int count) {
        for (int index = 0; index < count * partitionCount; index++) {
            origin.appendRecord(index % partitionCount, simulation.getCurrentTimeMillis(), 10);
        }
    }

    SimulatedLog getLog(int partition) {
        return cluster.getLog(new TopicPartition(COPY, partition));
    }

    List<OriginHeader> getCopiedHeaders(int partition) {
        return getLog(partition).getRecordHistory().stream()
                .filter(record -> record.headers().length > 0)
                .map(SinkFixture::decodeHeader)
                .toList();
    }

    List<OriginHeader> getExpectedHeaders(int partition) {
        return origin.getRecords(partition).stream()
                .map(record -> new OriginHeader(origin.getTopicId(), record.leaderEpoch(), record.offset()))
                .toList();
    }

    void assertCopyComplete(int partition) {
        assertThat(getCopiedHeaders(partition))
                .as("copy of partition %d", partition)
                .containsExactlyElementsOf(getExpectedHeaders(partition));
    }

    void assertCopiesComplete() {
        IntStream.range(0, partitionCount).forEach(this::assertCopyComplete);
    }
}
