package io.sitemirror.worker.sink;

import io.netty.buffer.ByteBuf;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.feed.Compression;
import io.sitemirror.worker.feed.FrameEncoder;
import io.sitemirror.worker.feed.LinkFeed;
import io.sitemirror.worker.feed.Payload;
import io.sitemirror.worker.feed.PayloadWriter;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginHistories;
import io.sitemirror.worker.offsetsync.SimulatedOffsetSyncs;
import io.sitemirror.worker.proto.FeedEvent;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.source.CopyStates;
import io.sitemirror.worker.source.SettingsVerifier;
import io.sitemirror.worker.source.SimulatedSettingsReader;
import io.sitemirror.worker.source.SourceContext;
import io.sitemirror.worker.source.SourceServer;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.IgnoredCopyRequirements;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedCluster;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.testing.SimulatedNetwork;
import io.sitemirror.worker.testing.SimulatedProcess;
import io.sitemirror.worker.testing.StaticMembership;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.CopyHistory;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** North's topic and its copies at East and Harbor, with the production source, feed, sink and offset syncs. */
final class ThreeSiteFixture implements AutoCloseable {
    static final String TOPIC = "orders";
    static final String COPY = "north.orders";
    private static final int WORKER_COUNT = 2;
    private static final MirrorConfig CONFIG = TestConfigs.createThreeSites("");

    final ManualScheduler simulation;
    final SimulatedNetwork network;
    final Site north;
    final Site east;
    final Site harbor;
    private final Map<String, SiteAssignment> assignments = new HashMap<>();
    private final Random random;
    private final int partitionCount;
    private final String cleanupPolicy;
    private final boolean assignsHistoryIds;
    private Site south;

    ThreeSiteFixture(Random random, int partitionCount, String cleanupPolicy, boolean assignsHistoryIds) {
        this.assignsHistoryIds = assignsHistoryIds;
        this.random = random;
        this.partitionCount = partitionCount;
        this.cleanupPolicy = cleanupPolicy;
        simulation = new ManualScheduler(random);
        network = new SimulatedNetwork(simulation);
        network.setDelay("north", "harbor", Duration.ofMillis(45));
        network.setDelay("east", "harbor", Duration.ofMillis(45));
        north = new Site("north");
        east = new Site("east");
        harbor = new Site("harbor");
        createOriginTopic();
        for (Site site : List.of(east, harbor)) {
            site.cluster.createTopic(COPY, partitionCount);
            site.receiveTopicList();
        }
        getSites().forEach(site -> IntStream.range(0, site.workers.length).forEach(site::startWorker));
        getSites().forEach(site -> site.assignShards(0, site.workers.length - 1));
    }

    List<Site> getSites() {
        return south == null ? List.of(north, east, harbor) : List.of(north, east, harbor, south);
    }

    /** Adds a third target. */
    Site addSouth() {
        Site site = new Site("south");
        south = site;
        MirrorConfig fourSites = TestConfigs.createSites("north", "east", "harbor", "south");
        getSites().forEach(configured -> configured.config.set(fourSites));
        site.cluster.createTopic(COPY, partitionCount);
        site.receiveTopicList();
        IntStream.range(0, WORKER_COUNT).forEach(site::startWorker);
        site.assignShards(0, 1);
        return site;
    }

    /** Creates or recreates the origin topic. The other sites learn of it in {@link Site#receiveTopicList}. */
    void createOriginTopic() {
        Uuid topicId = north.cluster.createTopic(TOPIC, partitionCount);
        OriginTopic topic =
                new OriginTopic("north", TOPIC, topicId, partitionCount, Map.of("cleanup.policy", cleanupPolicy));
        north.catalog.set(new TopicCatalog(true, Map.of(TOPIC, topic), Map.of(), Map.of()));
    }

    void deleteOriginTopic() {
        north.cluster.deleteTopic(TOPIC);
        north.catalog.set(new TopicCatalog(true, Map.of(), Map.of(), Map.of()));
    }

    void cut(Site first, Site second) {
        network.cut(first.name, second.name);
    }

    void heal(Site first, Site second) {
        network.heal(first.name, second.name);
    }

    void isolate(Site site) {
        getSites().stream().filter(other -> !other.equals(site)).forEach(other -> cut(site, other));
    }

    void advanceMillis(long millis) {
        simulation.advanceTime(Duration.ofMillis(millis));
    }

    @Override
    public void close() {
        getSites().forEach(site -> IntStream.range(0, site.workers.length).forEach(site::killWorker));
    }

    record Worker(
            SimulatedProcess process,
            StaticMembership membership,
            Transport transport,
            LinkFeed feed,
            SourceServer server,
            SinkTask sink,
            OffsetTranslator translator) {}

    final class Site {
        final String name;
        final SimulatedCluster cluster = new SimulatedCluster(simulation, random);
        final ObservableValue<TopicCatalog> catalog = new ObservableValue<>(TopicCatalog.NOT_LOADED);
        final ObservableValue<MirrorConfig> config = new ObservableValue<>(CONFIG);
        final ProblemRegistry problems = new ProblemRegistry();
        final SimulatedSettingsReader.Settings brokerSettings = new SimulatedSettingsReader.Settings();
        final Worker[] workers;
        private long createdMs = simulation.getCurrentTimeMillis();
        private Map<Integer, AdoptedPrefix> adoptedPrefixes = Map.of();
        private int generation;

        Site(String name) {
            this.name = name;
            workers = new Worker[name.equals("north") ? 1 : WORKER_COUNT];
        }

        /** Returns the origin's partition at North, and its copy elsewhere. */
        SimulatedLog getLog(int partition) {
            return cluster.getLog(new TopicPartition(equals(north) ? TOPIC : COPY, partition));
        }

        List<String> getProblemKinds() {
            return problems.getProblems().stream().map(Problem::kind).distinct().toList();
        }

        /** Updates the catalog to North's current topic. */
        void receiveTopicList() {
            OriginTopic exported = north.catalog.get().exportedTopics().get(TOPIC);
            OriginTopic origin = exported != null
                    ? exported
                    : catalog.get().remoteTopics().get(COPY).origin();
            setCopy(origin, exported != null);
        }

        /** Updates the catalog as after the move of North to {@code lost-sites}. */
        void declareOriginLost() {
            setCopy(catalog.get().remoteTopics().get(COPY).origin(), false);
        }

        /** Adopts the first {@code recordCount} records of partition 0, which has no gaps. The sink must not have started. */
        void adoptRecords(int recordCount) {
            List<LogRecord> records = north.getLog(0).getRecordHistory().subList(0, recordCount);
            records.forEach(record -> getLog(0).appendRecords(List.of(record)));
            OriginPosition end =
                    new OriginPosition(north.getLog(0).getTopicId(), OriginPosition.UNKNOWN_EPOCH, recordCount);
            adoptedPrefixes = Map.of(
                    0,
                    new AdoptedPrefix(
                            recordCount, end, records.get(recordCount - 1).timestamp()));
            receiveTopicList();
        }

        void restartWorkers() {
            IntStream.range(0, workers.length).forEach(index -> restartWorker(index, () -> {}));
            assignShards(0, workers.length - 1);
        }

        /** Deletes the copy, and creates an empty one for the last known state of the origin. */
        void recreateCopy() {
            RemoteTopic copy = catalog.get().remoteTopics().get(COPY);
            catalog.set(new TopicCatalog(true, Map.of(), Map.of(), Map.of()));
            cluster.deleteTopic(COPY);
            adoptedPrefixes = Map.of();
            advanceMillis(1_000);
            cluster.createTopic(COPY, partitionCount);
            createdMs = simulation.getCurrentTimeMillis();
            setCopy(copy.origin(), copy.exported());
        }

        /** Such a copy passes each gap at which its peer is unreachable, until the next topic list. */
        void limitOriginSize() {
            setOriginConfig("retention.bytes", "1000000000000");
        }

        void setTombstoneRetention(Duration retention) {
            setOriginConfig("delete.retention.ms", Long.toString(retention.toMillis()));
        }

        void setOriginConfig(String configName, String value) {
            OriginTopic origin = catalog.get().remoteTopics().get(COPY).origin();
            Map<String, String> configs = Map.of("cleanup.policy", cleanupPolicy, configName, value);
            setCopy(new OriginTopic("north", TOPIC, origin.topicId(), partitionCount, configs), true);
        }

        private void setCopy(OriginTopic origin, boolean exported) {
            RemoteTopic copy = new RemoteTopic(origin, COPY, getLog(0).getTopicId(), partitionCount, 1_000, exported)
                    .withHistory(new CopyHistory(true, 0, createdMs))
                    .withAdoptedPrefixes(adoptedPrefixes);
            catalog.set(new TopicCatalog(true, Map.of(), Map.of(COPY, copy), Map.of()));
        }

        /** Assigns each shard to the worker with the given index. */
        void assignShards(int... workerIndexes) {
            List<WorkerInfo> members = Arrays.stream(workers)
                    .map(worker -> worker.membership().getSelf())
                    .toList();
            List<WorkerInfo> owners =
                    Arrays.stream(workerIndexes).mapToObj(members::get).toList();
            assignments.put(
                    name,
                    new SiteAssignment(
                            name,
                            ++generation,
                            members,
                            members.get(0),
                            owners,
                            equals(north) ? Map.of() : Map.of("north", owners),
                            List.of()));
            for (Site site : getSites()) {
                Arrays.stream(site.workers)
                        .forEach(worker -> worker.membership().getAssignments().set(Map.copyOf(assignments)));
            }
        }

        /** Replaces a worker, which has no shards until {@link #assignShards}. */
        void restartWorker(int index, Runnable whileStopped) {
            killWorker(index);
            advanceMillis(10);
            whileStopped.run();
            startWorker(index);
            workers[index].membership().getAssignments().set(Map.copyOf(assignments));
        }

        /** Restarts the workers after the loss of all topics except the copy. */
        void restartWithoutOffsetSyncs() {
            IntStream.range(0, workers.length).forEach(this::killWorker);
            advanceMillis(100);
            cluster.getPartitions().stream()
                    .map(TopicPartition::topic)
                    .filter(topic -> !topic.equals(COPY))
                    .distinct()
                    .forEach(cluster::deleteTopic);
            IntStream.range(0, workers.length).forEach(this::startWorker);
            assignShards(0, 1);
        }

        /** Answers new data-lane connections only with heartbeats, which announce no copies, as 023d4171 does. */
        void serveAsEarlierRelease() {
            for (Worker worker : workers) {
                worker.transport().listen(Service.RECORDS, worker.process(), connection -> new ConnectionHandler() {
                    @Override
                    public void onMessage(ByteBuf request) {
                        PayloadWriter writer = new PayloadWriter();
                        writer.writeEvent(FeedEvent.newBuilder()
                                .setHeartbeat(FeedEvent.Heartbeat.getDefaultInstance())
                                .build());
                        Payload payload = writer.getPayload();
                        try (FrameEncoder encoder = new FrameEncoder()) {
                            encoder.encodeFrames(
                                            new FrameEncoder.Input(payload, 0, payload.getSize(), false),
                                            Compression.NONE)
                                    .forEach(connection::send);
                        }
                    }

                    @Override
                    public void onClose(Throwable cause) {}
                });
            }
        }

        private void startWorker(int index) {
            SimulatedProcess process = new SimulatedProcess(simulation, Duration.ofMillis(random.nextInt(-200, 200)));
            StaticMembership membership =
                    new StaticMembership(name, WorkerInfo.create(new HostPort(name, 7400 + index), random.nextLong()));
            Transport transport = network.addWorker(name, membership.getSelf().address(), process);
            LogReader reader = cluster.createLogReader(process);
            SimulatedOffsetSyncs syncs = new SimulatedOffsetSyncs(cluster, process, reader, catalog, problems);
            if (assignsHistoryIds) {
                syncs.histories.start();
                syncs.histories.setLeaderCheck(() -> index == 0);
            }
            CopyStates copies = new CopyStates(process);
            LinkFeed feed = LinkFeed.start(name, process, transport, membership.getAssignments(), problems);
            catalog.subscribe(process, current -> feed.setAppliedSettings(current::getAppliedSettings));
            SourceServer server = SourceServer.start(
                    new SourceContext(
                            name,
                            process,
                            process,
                            cluster.createLogReader(process),
                            new SettingsVerifier(process, new SimulatedSettingsReader(process, brokerSettings)),
                            copies,
                            config,
                            catalog,
                            assignsHistoryIds ? syncs.histories : OriginHistories.NONE,
                            problems,
                            () -> false),
                    transport);
            SinkTask sink = null;
            if (equals(north)) {
                copies.getInquiryForwarder().setPeers(feed.createPeerFeed(config::get));
            } else {
                SinkContext context = new SinkContext(
                        process,
                        cluster.createProduceClient(process),
                        cluster.createTransactionClient(process),
                        reader,
                        feed,
                        feed.createPeerFeed(config::get),
                        copies,
                        syncs.recorder,
                        new IgnoredCopyRequirements(),
                        (originPartition, copyPartition, prefix) -> new CompletableFuture<>(),
                        membership,
                        problems);
                sink = new SinkTask(name, context, config, catalog);
            }
            workers[index] = new Worker(process, membership, transport, feed, server, sink, syncs.translator);
        }

        /** Also frees the worker's native zstd contexts. Its sink is not closed, so it stores no final offset map. */
        private void killWorker(int index) {
            Worker worker = workers[index];
            worker.process().resume();
            worker.server().close();
            worker.feed().close();
            advanceMillis(0);
            worker.process().kill();
            // The workers share one registry, to which the running ones report this problem again.
            problems.getProblems().stream()
                    .filter(problem -> problem.kind().equals(LongerCopyReporter.LONGER_COPY_AT_PEER))
                    .forEach(problem -> problems.clear(problem.kind(), problem.subject()));
        }
    }
}
