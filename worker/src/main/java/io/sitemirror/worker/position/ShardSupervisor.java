package io.sitemirror.worker.position;

import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.session.ShardContext;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.position.session.TransactionalIdPair;
import io.sitemirror.worker.position.state.MirrorScope;
import io.sitemirror.worker.position.state.WaitingPositions;
import io.sitemirror.worker.topic.TopicNames;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link PositionShard} for each shard that is assigned to this worker, and replaces those that fail. */
final class ShardSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(ShardSupervisor.class);
    private static final String PROBLEM_KIND = "position_shard_unavailable";
    private static final long INITIAL_BACKOFF_MS = 100;
    private static final int MAX_BACKOFF_EXPONENT = 4;

    /** One broker failover and the broker's return cause several failures in a row. */
    private static final int FAILURES_PER_BACKOFF_STEP = 3;

    private static final int FAILURE_COUNT_FOR_PROBLEM = 4;
    private static final long STABLE_RUN_NANOS = Duration.ofSeconds(5).toNanos();

    /** A shard that runs again within this time has seen a coordinator change, not an outage of the site. */
    private static final long CONTINUITY_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

    private final Map<ShardId, Task> tasks = new LinkedHashMap<>();
    private final WaitingPositions waitingPositions = new WaitingPositions();
    private final ShardContext context;
    private final Membership membership;
    private final Runnable onLoaded;
    private final Consumer<Checkpoint> onTranslated;
    private MirrorScope scope;

    ShardSupervisor(
            ShardContext context,
            Membership membership,
            MirrorScope scope,
            Runnable onLoaded,
            Consumer<Checkpoint> onTranslated) {
        this.context = context;
        this.membership = membership;
        this.scope = scope;
        this.onLoaded = onLoaded;
        this.onTranslated = onTranslated;
    }

    void setScope(MirrorScope newScope) {
        if (!scope.equals(newScope)) {
            scope = newScope;
            getShards().forEach(shard -> shard.state.changeScope(newScope));
        }
    }

    void setOwners(List<WorkerInfo> owners) {
        List<ShardId> assigned = findAssignedShards(owners);
        for (Task task : List.copyOf(tasks.values())) {
            if (!assigned.contains(task.id)) {
                tasks.remove(task.id);
                task.shard.close();
                task.clearProblem();
                task.transactionalIds.close();
            }
        }
        assigned.forEach(id -> tasks.computeIfAbsent(id, Task::new));
    }

    /** Returns the assigned shards, including those that are loading or have failed. */
    List<PositionShard> getShards() {
        return tasks.values().stream().map(task -> task.shard).toList();
    }

    /** Queues the waiting positions in {@code changed}, and all positions in {@code invalidated}. */
    void onPartitionsChanged(Set<TopicPartition> changed, Set<TopicPartition> invalidated) {
        changed.forEach(waitingPositions::resumePositions);
        for (PositionShard shard : getShards()) {
            invalidated.forEach(
                    partition -> shard.state.getPositions(partition).forEach(shard.state::requestEvaluation));
        }
    }

    void runTick(Duration refreshInterval) {
        tasks.values().forEach(task -> task.runTick(refreshInterval));
    }

    private List<ShardId> findAssignedShards(List<WorkerInfo> owners) {
        return IntStream.range(0, owners.size())
                .filter(index -> owners.get(index).equals(membership.getSelf()))
                .mapToObj(index -> new ShardId(index, owners.size()))
                .toList();
    }

    private final class Task {
        private final ShardId id;
        private final TransactionalIdPair transactionalIds;
        private PositionShard shard;
        private int failureCount;
        private long notRunningNanos;
        private long continuityDeadlineNanos = Long.MIN_VALUE;

        Task(ShardId id) {
            this.id = id;
            transactionalIds = new TransactionalIdPair(context, id);
            shard = startShard();
        }

        void runTick(Duration refreshInterval) {
            shard.runTick(refreshInterval);
            long nowNanos = context.scheduler().getNanoTime();
            if (!shard.isRunning()) {
                notRunningNanos = nowNanos;
                return;
            }
            if (!shard.isRestartUnstored()) {
                continuityDeadlineNanos = shard.getCaughtUpNanos() + CONTINUITY_TIMEOUT_NANOS;
            }
            if (failureCount > 0 && nowNanos - notRunningNanos > STABLE_RUN_NANOS) {
                failureCount = 0;
                clearProblem();
            }
        }

        void clearProblem() {
            context.problems().clear(PROBLEM_KIND, id.getOffsetsPartition().toString());
        }

        private PositionShard startShard() {
            PositionShard newShard = new PositionShard(
                    context, id, transactionalIds, scope, waitingPositions, onLoaded, onTranslated, this::onFailure);
            newShard.start(continuityDeadlineNanos);
            return newShard;
        }

        private void onFailure(KafkaException failure) {
            shard.close();
            if (failureCount == 0) {
                LOG.info("Reloading the positions of {}: {}", id.getOffsetsPartition(), failure.toString());
            }
            Duration backoff = Duration.ofMillis(
                    INITIAL_BACKOFF_MS << Math.min(failureCount / FAILURES_PER_BACKOFF_STEP, MAX_BACKOFF_EXPONENT));
            if (++failureCount >= FAILURE_COUNT_FOR_PROBLEM) {
                context.problems()
                        .report(
                                PROBLEM_KIND,
                                id.getOffsetsPartition().toString(),
                                "The positions of this partition's groups are not mirrored: " + failure,
                                "Restore the local brokers. Grant Read on __consumer_offsets, and Read and Write on topics, groups and transactional IDs with the prefix "
                                        + TopicNames.INTERNAL_PREFIX);
            }
            context.scheduler().schedule(backoff, this::confirmAndRestart);
        }

        private void confirmAndRestart() {
            membership.confirmAssignment(context.scheduler(), assignment -> {
                if (!equals(tasks.get(id))) {
                    return;
                }
                if (findAssignedShards(assignment.positionOwners()).contains(id)) {
                    shard = startShard();
                } else {
                    context.scheduler()
                            .schedule(
                                    Duration.ofMillis(INITIAL_BACKOFF_MS << MAX_BACKOFF_EXPONENT),
                                    this::confirmAndRestart);
                }
            });
        }
    }
}
