package io.sitemirror.worker.position;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.session.ShardContext;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.SimulatedCluster;
import io.sitemirror.worker.testing.SimulatedProcess;
import io.sitemirror.worker.testing.StaticMembership;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * One site with two workers that run the production classes. Every site has the topic {@code orders} with one
 * partition. A copy's offsets are those of its origin plus a constant, so that an untranslated offset is always wrong.
 */
final class SimulatedSite {
    private static final Uuid TOPIC_ID = new Uuid(1, 1);
    private static final String TOPIC = "orders";

    /** One worker process. */
    final class Worker implements OffsetTranslator {
        final SimulatedProcess process = new SimulatedProcess(mesh.simulation, clockSkew);
        final ProblemRegistry problems = new ProblemRegistry();
        final StaticMembership membership;
        final PositionMirror mirror;
        private final Set<OriginPosition> lookedUpPositions = new HashSet<>();
        private ChangeListener changeListener;

        Worker(int index) {
            WorkerInfo self = new WorkerInfo(new HostPort(name, index + 1), mesh.random.nextLong());
            membership = new StaticMembership(name, self);
            ShardContext context = new ShardContext(
                    process,
                    cluster.createLogReader(process),
                    cluster.createTransactionClient(process),
                    coordinator.createWriter(process),
                    process,
                    coordinator.createWriter(process),
                    mesh.translatorDecorator.apply(this),
                    problems);
            mirror = new PositionMirror(
                    name,
                    context,
                    mesh.network.addWorker(name, self.address(), process),
                    membership,
                    mesh.config,
                    catalog);
            mirror.start();
            mirror.enableShards();
        }

        boolean isAlive() {
            return !process.isKilled() && !process.isPaused();
        }

        @Override
        public @Nullable OriginPosition toOrigin(TopicPartition partition, long offset, int leaderEpoch) {
            String origin = getOrigin(partition);
            long originOffset = offset - getShift(origin);
            return originOffset > endOffsets.get(origin) ? null : new OriginPosition(TOPIC_ID, 0, originOffset);
        }

        @Override
        public @Nullable LocalPosition toLocal(TopicPartition partition, OriginPosition position) {
            if (!lookupDelay.isZero() && !lookedUpPositions.contains(position)) {
                process.schedule(lookupDelay, () -> {
                    lookedUpPositions.add(position);
                    changeListener.onChange(partition, false);
                });
                return null;
            }
            String origin = getOrigin(partition);
            if (position.offset() < startOffset) {
                return new LocalPosition(startOffset + getShift(origin), LocalPosition.Kind.RAISED);
            }
            long offset = Math.min(position.offset(), endOffsets.get(origin));
            return new LocalPosition(
                    offset + getShift(origin),
                    offset < position.offset() ? LocalPosition.Kind.CLAMPED : LocalPosition.Kind.EXACT);
        }

        @Override
        public boolean isTopicCurrent(TopicPartition partition, long nanoTime) {
            return catalogCurrent;
        }

        @Override
        public void setChangeListener(ChangeListener listener) {
            changeListener = listener;
        }
    }

    final String name;
    final SimulatedCluster cluster;
    final SimulatedGroupCoordinator coordinator;
    final ObservableValue<TopicCatalog> catalog;
    final List<Worker> workers = new ArrayList<>();

    /** The first origin offset that this site still holds of every partition. */
    long startOffset;

    /** How long the first translation of each position is pending. */
    Duration lookupDelay = Duration.ZERO;

    private final Map<String, Long> endOffsets = new HashMap<>();
    private final SimulatedMesh mesh;
    private final Duration clockSkew;
    private final int shardCount;
    private boolean catalogCurrent = true;

    SimulatedSite(SimulatedMesh mesh, String name) {
        this.mesh = mesh;
        this.name = name;
        clockSkew = Duration.ofHours(mesh.random.nextInt(3) - 1);
        shardCount = 1 + mesh.random.nextInt(2);
        cluster = new SimulatedCluster(mesh.simulation, mesh.random);
        coordinator =
                new SimulatedGroupCoordinator(cluster, new SimulatedProcess(mesh.simulation, clockSkew), shardCount);
        SimulatedMesh.SITE_NAMES.forEach(origin -> endOffsets.put(origin, 0L));
        catalog = new ObservableValue<>(createCatalog(1));
        workers.addAll(List.of(new Worker(0), new Worker(1)));
    }

    TopicPartition getPartition(String origin) {
        return new OriginPartition(origin, TOPIC, 0).toLocalPartition(name);
    }

    String getOrigin(TopicPartition partition) {
        return partition.topic().equals(TOPIC)
                ? name
                : partition.topic().substring(0, partition.topic().indexOf('.'));
    }

    long getShift(String origin) {
        return origin.equals(name) ? 0 : 1_000L * name.length();
    }

    long getEndOffset(String origin) {
        return endOffsets.get(origin);
    }

    void setEndOffset(String origin, long originOffset) {
        long previousOffset = endOffsets.put(origin, originOffset);
        if (previousOffset != originOffset) {
            workers.forEach(
                    worker -> worker.changeListener.onChange(getPartition(origin), originOffset < previousOffset));
        }
    }

    void setCatalogCurrent(boolean current) {
        catalogCurrent = current;
        workers.forEach(worker ->
                endOffsets.keySet().forEach(origin -> worker.changeListener.onChange(getPartition(origin), false)));
    }

    void commitPosition(String group, String origin, long originOffset) {
        coordinator.commitOffset(
                group,
                getPartition(origin),
                new OffsetAndMetadata(originOffset + getShift(origin), Optional.of(0), ""));
    }

    /** Returns the origin offset at which a consumer would start here, or -1. */
    long fetchPosition(String group, String origin) {
        GroupRecord.OffsetCommit commit = coordinator.fetchOffset(group, getPartition(origin));
        return commit == null ? -1 : commit.offset() - getShift(origin);
    }

    long joinGroup(String group, List<String> origins) {
        return coordinator.setSubscribedTopics(
                group,
                origins.stream().map(origin -> getPartition(origin).topic()).toList());
    }

    void leaveGroup(String group) {
        joinGroup(group, List.of());
    }

    /** Returns the assignment among the workers that are alive, or null if there are none. */
    @Nullable
    SiteAssignment createAssignment() {
        List<WorkerInfo> alive = workers.stream()
                .filter(Worker::isAlive)
                .map(worker -> worker.membership.getSelf())
                .toList();
        return alive.isEmpty()
                ? null
                : new SiteAssignment(
                        name,
                        1,
                        alive,
                        alive.get(0),
                        List.of(),
                        Map.of(),
                        IntStream.range(0, shardCount)
                                .mapToObj(index -> alive.get(index % alive.size()))
                                .toList());
    }

    void killWorkers() {
        workers.forEach(worker -> worker.process.kill());
    }

    /** Kills the workers and restarts the coordinators. */
    void stopSite() {
        killWorkers();
        IntStream.range(0, shardCount)
                .forEach(index -> cluster.getLog(new TopicPartition(GroupRecord.TOPIC, index))
                        .electLeader());
    }

    /** Leaves the transactions prepared that have a marker which {@code filter} selects by transactional ID and partition. */
    void dropMarkers(BiPredicate<String, TopicPartition> filter) {
        cluster.getCoordinator().setMarkerDropFilter(filter);
    }

    void restoreMarkers() {
        dropMarkers((transactionalId, partition) -> false);
        cluster.getCoordinator().resendDroppedMarkers();
    }

    /** Resumes paused workers and replaces killed ones. */
    void restoreWorkers() {
        for (int index = 0; index < workers.size(); index++) {
            if (workers.get(index).process.isKilled()) {
                workers.set(index, new Worker(index));
            }
            workers.get(index).process.resume();
        }
    }

    List<String> getProblemKinds() {
        return workers.stream()
                .flatMap(worker -> worker.problems.getProblems().stream())
                .map(Problem::kind)
                .toList();
    }

    List<CheckpointStatus> getStatus(String source) {
        return workers.stream()
                .flatMap(worker -> worker.mirror.getStatus().stream())
                .filter(status -> status.source().equals(source))
                .toList();
    }

    boolean hasConflict(String group, String origin) {
        return workers.stream()
                .flatMap(worker -> worker.mirror.getRunningShards().stream())
                .flatMap(shard -> shard.state.getPositions(getPartition(origin)).stream())
                .anyMatch(position -> position.group.name.equals(group) && !position.conflictSites.isEmpty());
    }

    /** Does what {@code failover} asks of the position owners. */
    void resolveConflicts(String group) {
        for (Worker worker : workers) {
            worker.mirror.getRunningShards().stream()
                    .filter(shard -> shard.state.groups.containsKey(group))
                    .forEach(shard ->
                            shard.state.groups.get(group).positions.values().forEach(shard.state::resolveConflict));
        }
    }

    /** Adds partitions, which have the offsets of the first. */
    void setPartitionCount(int partitionCount) {
        catalog.set(createCatalog(partitionCount));
    }

    private TopicCatalog createCatalog(int partitionCount) {
        Map<String, RemoteTopic> copies = new HashMap<>();
        for (String origin : SimulatedMesh.SITE_NAMES) {

            String topic = getPartition(origin).topic();
            copies.put(
                    topic,
                    new RemoteTopic(
                            new OriginTopic(origin, TOPIC, TOPIC_ID, partitionCount, Map.of()),
                            topic,
                            TOPIC_ID,
                            partitionCount,
                            1 << 20,
                            true));
        }
        return new TopicCatalog(true, Map.of(TOPIC, copies.remove(TOPIC).origin()), copies, Map.of());
    }
}
