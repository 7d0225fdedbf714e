package io.sitemirror.worker.position;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.session.ShardContext;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.position.shell.ShardEngine;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.SimulatedCluster;
import io.sitemirror.worker.testing.SimulatedProcess;
import io.sitemirror.worker.testing.StaticMembership;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One simulated cluster, with two workers that run the production position classes. */
abstract class AbstractSite {
    /** One worker process. */
    final class Worker {
        final SimulatedProcess process = new SimulatedProcess(mesh.simulation, clockSkew);
        final ProblemRegistry problems = new ProblemRegistry();
        final StaticMembership membership;
        final Transport transport;
        final OffsetTranslator translator;
        final PositionMirror mirror;

        Worker(int index) {
            WorkerInfo self = WorkerInfo.create(new HostPort(name, index + 1), mesh.random.nextLong());
            membership = new StaticMembership(name, self);
            transport = mesh.network.addWorker(name, self.address(), process);
            translator = startRecordPath(this);
            ShardContext context = new ShardContext(
                    process,
                    cluster.createLogReader(process),
                    cluster.createTransactionClient(process),
                    coordinator.createWriter(process),
                    process,
                    coordinator.createWriter(process),
                    translator,
                    problems);
            mirror = new PositionMirror(name, context, transport, membership, mesh.config, catalog, heapBytes);
            mirror.start();
            mirror.enableShards();
        }

        boolean isAlive() {
            return !process.isKilled() && !process.isPaused();
        }
    }

    final String name;

    /** By origin, the time since which a scenario lets its copies lag. The others are current. */
    final Map<String, Long> completeUntilMs = new HashMap<>();

    final SimulatedCluster cluster;
    final SimulatedGroupCoordinator coordinator;
    final ObservableValue<TopicCatalog> catalog = new ObservableValue<>(TopicCatalog.NOT_LOADED);
    final List<Worker> workers = new ArrayList<>();

    /** The heap size of the workers that start from now on. */
    long heapBytes = 2L << 30;

    private final AbstractMesh<?> mesh;
    final Duration clockSkew;
    private int shardCount;

    AbstractSite(AbstractMesh<?> mesh, String name) {
        this.mesh = mesh;
        this.name = name;
        clockSkew = Duration.ofHours(mesh.random.nextInt(3) - 1);
        shardCount = 1 + mesh.random.nextInt(2);
        cluster = new SimulatedCluster(mesh.simulation, mesh.random);
        coordinator =
                new SimulatedGroupCoordinator(cluster, new SimulatedProcess(mesh.simulation, clockSkew), shardCount);
    }

    /** Starts what a new worker runs beside its position mirror, and returns its translator. */
    abstract OffsetTranslator startRecordPath(Worker worker);

    void startWorkers() {
        workers.addAll(List.of(new Worker(0), new Worker(1)));
    }

    /** Returns the assignment among the workers that are alive, or null if there are none. */
    @Nullable
    SiteAssignment createAssignment() {
        List<WorkerInfo> alive = workers.stream()
                .filter(Worker::isAlive)
                .map(worker -> worker.membership.getSelf())
                .toList();
        if (alive.isEmpty()) {
            return null;
        }
        List<WorkerInfo> owners = IntStream.range(0, shardCount)
                .mapToObj(index -> alive.get(index % alive.size()))
                .toList();
        // Each origin has another writer, so that a position's owner also translates copies that it does not write.
        List<String> origins = AbstractMesh.SITE_NAMES.stream()
                .filter(origin -> !origin.equals(name))
                .toList();
        Map<String, List<WorkerInfo>> sinkOwners = origins.stream()
                .collect(Collectors.toMap(
                        origin -> origin, origin -> List.of(alive.get(origins.indexOf(origin) % alive.size()))));
        return new SiteAssignment(name, 1, alive, alive.get(0), List.of(), sinkOwners, owners);
    }

    /** Adds a partition to {@code __consumer_offsets} and the state topics. The site must be stopped. */
    void addShard() {
        coordinator.increasePartitionCount(++shardCount);
    }

    void killWorkers() {
        workers.forEach(worker -> worker.process.kill());
    }

    /** Kills the workers and restarts the coordinators and the leaders of the state topics. */
    void stopSite() {
        killWorkers();
        IntStream.range(0, shardCount)
                .forEach(index -> List.of(GroupRecord.TOPIC, ShardId.STATE_TOPIC, ClampedPosition.TOPIC)
                        .forEach(topic ->
                                cluster.getLog(new TopicPartition(topic, index)).electLeader()));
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

    /** Returns the summaries that the running shards give a command at {@code peerSite}, without any delay. */
    List<GroupSummary> queryShards(String peerSite, PositionsRequest request) {
        PositionsResponse.Builder response = PositionsResponse.newBuilder();
        ShardEngine.GroupQuery query = new ShardEngine.GroupQuery(
                peerSite,
                request,
                group -> !request.hasGroup() || request.getGroup().equals(group),
                catalog.get());
        workers.stream()
                .flatMap(worker -> worker.mirror.getRunningShards().stream())
                .forEach(shard -> shard.engine.describeGroups(query, response));
        return response.getGroupsList();
    }

    /** Returns the positions of {@code group} in {@code partition} that the running shards hold. */
    List<HeldPosition> listHeldPositions(String group, TopicPartition partition) {
        return workers.stream()
                .flatMap(worker -> worker.mirror.getRunningShards().stream())
                .flatMap(shard -> Stream.ofNullable(HeldPosition.find(shard.engine, group, partition)))
                .toList();
    }

    /** Returns the lag that {@code status} would report for each origin. */
    Map<String, Long> findLagsMs() {
        long nowMs = mesh.simulation.getCurrentTimeMillis();
        return mesh.sites.stream()
                .collect(Collectors.toMap(
                        site -> site.name, site -> nowMs - completeUntilMs.getOrDefault(site.name, nowMs)));
    }

    /** Omits {@code position_rewound}, which follows every rewind. */
    List<String> getProblemKinds() {
        return getAllProblemKinds().stream()
                .filter(kind -> !kind.equals("position_rewound"))
                .toList();
    }

    List<String> getAllProblemKinds() {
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
}
