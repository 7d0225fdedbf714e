package io.sitemirror.worker.position;

import com.google.protobuf.ByteString;
import io.sitemirror.client.ClampedPosition;
import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.LeaderEpochs;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginHistories;
import io.sitemirror.worker.offsetsync.SimulatedOffsetSyncs;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import io.sitemirror.worker.progress.SimulatedProgress;
import io.sitemirror.worker.sink.SimulatedSink;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** A site with brokers and producers, whose workers also run the production sink and offset syncs. */
final class CopyingSite extends AbstractSite {
    static final int BROKER_COUNT = 9;

    /** The local origin topics that a producer writes. */
    final Set<String> producedTopics = new TreeSet<>();

    /** The configs of the origin topics to which a partition is added. */
    Map<String, String> topicConfigs = Map.of();

    /** Applies to the partitions that are created from now on. */
    LeaderEpochs.ElectionPolicy electionPolicy = LeaderEpochs.ElectionPolicy.SINGLE_REPLICA;

    /** Whether a new stream starts at its origin's log start, instead of at offset 0 with a loss. */
    boolean feedStartsAtLogStart;

    /** Whether a stream reports a divergence if its position is beyond the end of its leader epoch. */
    boolean feedValidatesEpoch;

    /** Whether no records arrive, as in a backlog. Checkpoints and history IDs still do. */
    boolean feedStalled;

    /** Whether the leader publishes no new catalog. */
    boolean catalogStalled;

    /** Whether producers, consumers and workers are down. */
    boolean dark;

    /** Runs on the publishing thread when a catalog has been passed to a worker's translator, but not to its position mirror. */
    Runnable catalogPublicationHook = () -> {};

    private final Map<String, OriginTopic> originTopics = new TreeMap<>();
    private final Map<String, RemoteTopic> copies = new TreeMap<>();
    private final Map<OriginPartition, NumberedLog> logs = new LinkedHashMap<>();
    private final Map<String, Map<Integer, AdoptedPrefix>> adoptedPrefixes = new HashMap<>();
    private final SimulatedProgress progress = new SimulatedProgress();
    private final Map<Worker, Supplier<List<CheckpointStatus>>> reportedStatus = new HashMap<>();
    private final Map<Worker, OriginHistories> histories = new HashMap<>();
    private final CopyingMesh mesh;

    CopyingSite(CopyingMesh mesh, String name) {
        super(mesh, name);
        this.mesh = mesh;
        cluster.getBrokers().setBrokerCount(BROKER_COUNT);
        coordinator.storesTopicIds = name.equals("harbor");
    }

    @Override
    OffsetTranslator startRecordPath(Worker worker) {
        SimulatedOffsetSyncs syncs = new SimulatedOffsetSyncs(
                cluster, worker.process, cluster.createLogReader(worker.process), catalog, worker.problems);
        SimulatedSink.start(
                name,
                cluster,
                worker.process,
                new SimulatedFeed(mesh, this, worker.process),
                syncs.recorder,
                worker.membership,
                mesh.config,
                catalog,
                worker.problems);
        syncs.epochMonitor.start(catalog);
        syncs.histories.start();
        syncs.histories.setLeaderCheck(() -> worker.membership.isLeaderOf(name));
        histories.put(worker, syncs.histories);
        // A real client refreshes its metadata when a broker rejects the leader epoch of a periodic lookup.
        worker.process.scheduleRepeatedly(Duration.ofSeconds(5), syncs::requestUpdate);
        reportedStatus.put(
                worker,
                progress.startTracker(name, worker.membership, worker.process, () -> worker.mirror.getStatus()));
        catalog.subscribe(Runnable::run, unused -> catalogPublicationHook.run());
        return syncs.translator;
    }

    /** Returns what the live workers report about each source. */
    List<CheckpointStatus> getReportedStatus() {
        return workers.stream()
                .filter(Worker::isAlive)
                .flatMap(worker -> reportedStatus.get(worker).get().stream())
                .toList();
    }

    /** Returns whether the live workers own all shards. Otherwise {@code status} also uses the ages that others stored. */
    boolean isAssignmentApplied() {
        return workers.stream()
                .filter(Worker::isAlive)
                .allMatch(worker -> createAssignment()
                        .equals(worker.membership.getAssignments().get().get(name)));
    }

    /** Returns the history IDs of a live worker, or null if the site's workers assign none. */
    @Nullable
    OriginHistories findHistories() {
        return workers.stream()
                .filter(Worker::isAlive)
                .findFirst()
                .map(histories::get)
                .orElse(null);
    }

    /** Returns the task that rolls the stored history IDs back to their present state, as a restore of this site does. */
    Runnable backUpHistories() {
        SimulatedLog log = cluster.getLog(SyncTopic.HISTORIES);
        long endOffset = log == null ? 0 : log.getEndOffset();
        return log == null ? () -> {} : () -> log.truncate(endOffset);
    }

    boolean hasLiveWorker() {
        return workers.get(0).isAlive() || workers.get(1).isAlive();
    }

    /** Returns the kinds of the problems that the live workers report for {@code subject}. */
    List<String> getProblemKinds(String subject) {
        return workers.stream()
                .filter(Worker::isAlive)
                .flatMap(worker -> worker.problems.getProblems().stream())
                .filter(problem -> problem.subject().equals(subject))
                .map(Problem::kind)
                .toList();
    }

    /** Returns the local origin partitions and copies. */
    Map<OriginPartition, NumberedLog> getLogs() {
        return logs;
    }

    @Nullable
    NumberedLog findLog(OriginPartition partition) {
        return logs.get(partition);
    }

    /** Adds a partition to the origin topic {@code topic}, which is created if it is missing, and produces to it. */
    void addPartition(String topic) {
        OriginTopic previous = originTopics.get(topic);
        int partitionCount = previous == null ? 1 : previous.partitionCount() + 1;
        Uuid topicId = createPartitions(name, topic, partitionCount);
        originTopics.put(topic, new OriginTopic(name, topic, topicId, partitionCount, topicConfigs));
        producedTopics.add(topic);
    }

    /** Replaces the origin topic {@code topic} by one with an empty partition.  */
    void recreateTopic(String topic) {
        deleteTopic(topic);
        addPartition(topic);
    }

    void deleteTopic(String topic) {
        originTopics.remove(topic);
        logs.values().removeIf(log -> log.partition.topic().equals(topic));
        coordinator.deleteTopic(topic);
    }

    void produceRecords() {
        logs.forEach((partition, log) -> {
            if (!dark
                    && partition.site().equals(name)
                    && producedTopics.contains(partition.topic())
                    && !cluster.getBrokers().isWriteStalled(log.partition)) {
                log.produceRecords(mesh.random);
            }
        });
    }

    /** Returns the origin offset in the last entry for the record filters of {@code group}. */
    long readUnclampedOffset(String group) {
        List<LogRecord> records =
                coordinator.getLog(ClampedPosition.TOPIC, group).getRecordHistory();
        ByteBuffer value = records.get(records.size() - 1).value();
        return ClampedPosition.decodeValue(
                        ByteString.copyFrom(value.duplicate()).toByteArray())
                .unclamped()
                .offset();
    }

    List<String> getCopyNames() {
        return List.copyOf(copies.keySet());
    }

    /** Creates the copy of a single-partition topic with the origin's present records, as MirrorMaker 2 writes them. */
    void adoptCopy(OriginPartition partition) {
        SimulatedLog origin = mesh.getSite(partition.site()).findLog(partition).log;
        createPartitions(partition.site(), partition.topic(), 1);
        NumberedLog copy = findLog(partition);
        origin.getRecordHistory().forEach(record -> copy.log.appendRecords(List.of(record)));
        OriginPosition originEnd =
                new OriginPosition(origin.getTopicId(), OriginPosition.UNKNOWN_EPOCH, origin.getEndOffset());
        adoptedPrefixes.put(copy.partition.topic(), Map.of(0, new AdoptedPrefix(copy.log.getEndOffset(), originEnd)));
    }

    void deleteCopy(String copyName) {
        copies.remove(copyName);
        logs.values().removeIf(log -> log.partition.topic().equals(copyName));
        coordinator.deleteTopic(copyName);
    }

    /** Creates the copies of the topics that reachable sites export, and publishes the catalog, as a site's leader does. */
    void reconcileTopics() {
        if (!hasLiveWorker() || catalogStalled) {
            return;
        }
        for (CopyingSite origin : mesh.sites) {
            if (!origin.equals(this) && origin.hasLiveWorker() && mesh.isConnected(origin, this)) {
                for (OriginTopic topic : origin.catalog.get().exportedTopics().values()) {
                    String copyName = OriginPartition.getRemoteTopicName(origin.name, topic.name());
                    Uuid copyId = createPartitions(origin.name, topic.name(), topic.partitionCount());
                    copies.put(
                            copyName,
                            new RemoteTopic(topic, copyName, copyId, topic.partitionCount(), 1 << 20, true)
                                    .withAdoptedPrefixes(adoptedPrefixes.getOrDefault(copyName, Map.of())));
                }
            }
        }
        TopicCatalog current = new TopicCatalog(true, new TreeMap<>(originTopics), new TreeMap<>(copies), Map.of());
        if (!current.equals(catalog.get())) {
            catalog.set(current);
        }
    }

    @Override
    public String toString() {
        return name;
    }

    /** Creates the missing local partitions of a topic of {@code originSite}, and returns the local topic ID. */
    private Uuid createPartitions(String originSite, String topic, int partitionCount) {
        for (int index = 0; index < partitionCount; index++) {
            logs.computeIfAbsent(new OriginPartition(originSite, topic, index), origin -> {
                TopicPartition partition = origin.toLocalPartition(name);
                if (partition.partition() == 0) {
                    cluster.createTopic(partition.topic(), 1);
                }
                cluster.increasePartitionCount(partition.topic(), partitionCount);
                cluster.getLog(partition).setElectionPolicy(electionPolicy);
                cluster.getLog(partition).setClockSkewMs(clockSkew.toMillis());
                return new NumberedLog(partition, cluster.getLog(partition), mesh.simulation);
            });
        }
        return logs.get(new OriginPartition(originSite, topic, 0)).log.getTopicId();
    }
}
