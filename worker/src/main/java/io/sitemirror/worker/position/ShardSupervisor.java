package io.sitemirror.worker.position;

import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.position.commit.TransactionScheduler;
import io.sitemirror.worker.position.session.ShardContext;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.session.WriteDelay;
import io.sitemirror.worker.position.shell.MirrorScope;
import io.sitemirror.worker.position.shell.ShardEngine;
import io.sitemirror.worker.position.store.HeapLimitException;
import io.sitemirror.worker.runtime.Backoff;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link PositionShard} for each shard that is assigned to this worker, and replaces those that fail. */
final class ShardSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(ShardSupervisor.class);
    private static final Duration MAX_BACKOFF = Duration.ofMillis(1_600);

    /** A shard that has exceeded the heap is read again after this time even without room, because it may have shrunk. */
    private static final Duration MAX_HEAP_WAIT = Duration.ofMinutes(5);

    /** Bounds how long a shard that cannot start keeps the others from using free heap. */
    private static final long LOAD_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

    /** A broker's failover takes up to 10 s with Kafka's defaults. */
    private static final long PROBLEM_DELAY_NANOS = Duration.ofSeconds(12).toNanos();

    /** A site that a running shard has not imported by then may be unreachable. */
    private static final long FIRST_IMPORT_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

    private static final int FAILURE_COUNT_FOR_PROBLEM = 4;
    private static final long STABLE_RUN_NANOS = Duration.ofSeconds(5).toNanos();

    /** A shard that runs again within this time has seen a coordinator change, not an outage of the site. */
    private static final long CONTINUITY_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

    /** Bounds how long the shards' ticks delay a response, because a translation needs ten or more round trips in a row. */
    private static final long SLICE_NANOS = Duration.ofMillis(10).toNanos();

    /** A longer tick shows that the thread is saturated. */
    private static final long LONG_TICK_NANOS = Duration.ofMillis(250).toNanos();

    /** The tasks that the current tick has yet to run. */
    private final List<Task> dueTasks = new ArrayList<>();

    private final Map<ShardId, Task> tasks = new LinkedHashMap<>();
    private final ShardEngine.Factory engines;
    private final ShardContext context;
    private final Membership membership;
    private final Runnable requestTick;
    private final Consumer<String> onTranslated;
    private final TransactionScheduler transactionScheduler;
    private MirrorScope scope;
    private long sessionCount;
    private long tickStartNanos;
    private long previousTickDurationNanos;
    private @Nullable Duration offsetRetention;
    private boolean assigned;
    private boolean saturated;
    private long firstAssignmentNanos;

    /** When this worker got its first assignment, or one of its shards last found that the site had restarted. */
    private long siteReturnTimeMs;

    private volatile boolean importPending = true;

    ShardSupervisor(
            ShardContext context,
            Membership membership,
            MirrorScope scope,
            ShardEngine.Factory engines,
            Runnable requestTick,
            Consumer<String> onTranslated) {
        this.context = context;
        this.membership = membership;
        this.scope = scope;
        this.engines = engines;
        this.requestTick = requestTick;
        this.onTranslated = onTranslated;
        transactionScheduler = new TransactionScheduler(context.scheduler());
    }

    void setScope(MirrorScope newScope) {
        if (!scope.equals(newScope)) {
            Set<String> changedTopics = newScope.findChangedTopics(scope);
            scope = newScope;
            getShards().forEach(shard -> shard.engine.changeScope(newScope, changedTopics));
        }
    }

    void setOwners(List<WorkerInfo> owners) {
        firstAssignmentNanos =
                assigned ? firstAssignmentNanos : context.scheduler().getNanoTime();
        siteReturnTimeMs = assigned ? siteReturnTimeMs : context.scheduler().getCurrentTimeMillis();
        assigned = true;
        List<ShardId> assignedShards = findAssignedShards(owners);
        for (Task task : List.copyOf(tasks.values())) {
            if (!assignedShards.contains(task.id)) {
                tasks.remove(task.id);
                dueTasks.remove(task);
                task.shard.close();
                task.problem.clearProblem();
            }
        }
        assignedShards.forEach(id -> tasks.computeIfAbsent(id, Task::new));
    }

    /** Returns the assigned shards, including those that are loading or have failed. */
    List<PositionShard> getShards() {
        return tasks.values().stream().map(task -> task.shard).toList();
    }

    /** Queues the waiting positions in {@code changed}, and all positions in {@code invalidated}. */
    void onPartitionsChanged(Set<TopicPartition> changed, Set<TopicPartition> invalidated) {
        changed.forEach(engines::resumePositions);
        tasks.values().forEach(task -> task.shard.engine.invalidatePartitions(invalidated));
    }

    /** Begins or continues a tick, and returns the shards that have run. */
    List<PositionShard> runTickSlice(Duration refreshInterval) {
        transactionScheduler.runTick();
        long startNanos = context.scheduler().getNanoTime();
        saturated = previousTickDurationNanos > LONG_TICK_NANOS;
        List<PositionShard> shards = new ArrayList<>();
        if (dueTasks.isEmpty()) {
            dueTasks.addAll(tasks.values());
            tickStartNanos = startNanos;
        } else {
            saturated |= startNanos - tickStartNanos > LONG_TICK_NANOS;
        }
        long deadlineNanos = context.scheduler().getNanoTime() + SLICE_NANOS;
        while (!dueTasks.isEmpty() && context.scheduler().getNanoTime() - deadlineNanos < 0) {
            List<Task> batch = takeDueTasks();
            List<PositionShard> batchShards =
                    batch.stream().map(task -> task.shard).toList();
            Duration retention = offsetRetention;
            if (retention != null) {
                batchShards.forEach(shard -> shard.engine.setOffsetRetention(retention, refreshInterval));
            }
            PositionShard.runTicks(context.scheduler(), batchShards, refreshInterval, saturated);
            batch.forEach(Task::finishTick);
            shards.addAll(batchShards);
        }
        if (dueTasks.isEmpty()) {
            previousTickDurationNanos = context.scheduler().getNanoTime() - tickStartNanos;
        }
        importPending = !assigned || tasks.values().stream().anyMatch(Task::isImportPending);
        return shards;
    }

    /** Returns whether the current tick or the previous one is long. */
    boolean isSaturated() {
        return saturated;
    }

    boolean isTickFinished() {
        return dueTasks.isEmpty();
    }

    void setOffsetRetention(Duration retention) {
        offsetRetention = retention;
    }

    /** Returns whether a new shard has yet to import the positions of the other sites. Thread-safe. */
    boolean isImportPending() {
        return importPending;
    }

    /** Returns the tasks that run together: one or, on a saturated thread, the largest, so that they take similar times. */
    private List<Task> takeDueTasks() {
        if (saturated) {
            dueTasks.sort(Comparator.comparingInt(task -> -task.shard.engine.countQueuedPositions()));
        }
        List<Task> first = dueTasks.subList(
                0, Math.min(dueTasks.size(), saturated ? context.scheduler().getParallelism() : 1));
        List<Task> batch = List.copyOf(first);
        first.clear();
        return batch;
    }

    private List<ShardId> findAssignedShards(List<WorkerInfo> owners) {
        return IntStream.range(0, owners.size())
                .filter(index -> owners.get(index).equals(membership.getSelf()))
                .mapToObj(index -> new ShardId(index, owners.size()))
                .toList();
    }

    private final class Task {
        private final ShardId id;
        private final ShardProblem problem;
        private final Backoff backoff = new Backoff(Duration.ofMillis(50), MAX_BACKOFF);
        private final Backoff heapBackoff = new Backoff(Duration.ofMillis(500), MAX_HEAP_WAIT);
        private PositionShard shard;

        /** Null unless the shard waits for heap, since {@link #heapFailureNanos}. */
        private @Nullable HeapLimitException heapFailure;

        private long heapFailureNanos;

        /** When the shard was last running, assigned or given free heap. */
        private long loadStartNanos;

        private int failureCount;
        private long notRunningNanos;
        private long continuityDeadlineNanos = Long.MIN_VALUE;

        Task(ShardId id) {
            this.id = id;
            problem = new ShardProblem(context, id);
            long nowNanos = context.scheduler().getNanoTime();
            loadStartNanos = nowNanos;
            if (nowNanos - firstAssignmentNanos > STABLE_RUN_NANOS) {
                // A worker that takes over from another has not been dark.
                continuityDeadlineNanos = nowNanos + CONTINUITY_TIMEOUT_NANOS;
            }
            startShard();
        }

        void finishTick() {
            long nowNanos = context.scheduler().getNanoTime();
            loadStartNanos = shard.isRunning() ? nowNanos : loadStartNanos;
            // Stored groups get the heap before refused ones, and all waiting shards see the same room.
            if (shard.isReplayDeferred()
                    && tasks.values().stream()
                            .noneMatch(task -> task.isLoading(nowNanos) && !task.shard.isRestored())) {
                shard.startReplay();
            } else if (isReadmissionDue(nowNanos)
                    && tasks.values().stream().noneMatch(task -> task.isLoading(nowNanos))) {
                readmitShard(nowNanos);
            }
            if (failureCount < FAILURE_COUNT_FOR_PROBLEM) {
                WriteDelay delay = shard.getLongestDelay();
                if (nowNanos - delay.startNanos() > PROBLEM_DELAY_NANOS) {
                    problem.reportDelay(delay, shard::countGroups);
                } else {
                    problem.clearProblem();
                }
            }
            if (!shard.isRunning()) {
                notRunningNanos = nowNanos;
                return;
            }
            if (!shard.isRestartUnstored()) {
                continuityDeadlineNanos = shard.getCaughtUpNanos() + CONTINUITY_TIMEOUT_NANOS;
            } else {
                siteReturnTimeMs = context.scheduler().getCurrentTimeMillis();
            }
            if (failureCount > 0 && nowNanos - notRunningNanos > STABLE_RUN_NANOS) {
                failureCount = 0;
                backoff.reset();
            }
            if (nowNanos - notRunningNanos > MAX_HEAP_WAIT.toNanos()) {
                heapBackoff.reset();
            }
        }

        boolean isImportPending() {
            return !shard.isRunning()
                    || (context.scheduler().getNanoTime() - notRunningNanos < FIRST_IMPORT_TIMEOUT_NANOS
                            && membership.getAssignments().get().keySet().stream()
                                    .anyMatch(site ->
                                            !site.equals(scope.site()) && shard.getTranslatedNanos(site) == null));
        }

        private boolean isLoading(long nowNanos) {
            return heapFailure == null && !shard.isRunning() && nowNanos - loadStartNanos < LOAD_TIMEOUT_NANOS;
        }

        private boolean isReadmissionDue(long nowNanos) {
            if (heapFailure == null) {
                return shard.isRunning() && shard.engine.hasRegainedRoom();
            }
            long waitNanos = nowNanos - heapFailureNanos;
            return waitNanos > MAX_HEAP_WAIT.toNanos()
                    || (waitNanos > heapBackoff.getDelay().toNanos()
                            && engines.canRestore(heapFailure.getRequiredBytes()));
        }

        private void readmitShard(long nowNanos) {
            if (heapFailure == null) {
                LOG.info(
                        "Reloading the positions of {}, which is below its size limit again", id.getOffsetsPartition());
                shard.close();
            } else {
                heapBackoff.nextDelay();
                heapFailure = null;
            }
            loadStartNanos = nowNanos;
            confirmAndRestart();
        }

        private PositionShard createShard() {
            long ownerId = membership.getSelf().incarnation() + sessionCount++;
            ShardSession session = new ShardSession(context, id, ownerId, this::onFailure);
            return new PositionShard(session, transactionScheduler, scope, engines, requestTick, onTranslated);
        }

        private void startShard() {
            shard = createShard();
            shard.start(continuityDeadlineNanos, () -> siteReturnTimeMs);
        }

        private void onFailure(KafkaException failure) {
            shard.close();
            if (failure instanceof HeapLimitException exceeded) {
                heapFailure = exceeded;
                heapFailureNanos = context.scheduler().getNanoTime();
                failureCount = FAILURE_COUNT_FOR_PROBLEM;
                problem.reportLoadFailure(failure);
                // An empty shard replaces the ended one, which references its groups and records.
                shard = createShard();
                shard.close();
                return;
            }
            if (failure instanceof ProducerFencedException
                    && continuityDeadlineNanos != Long.MIN_VALUE
                    && !shard.isRestartUnstored()) {
                // Another worker has run the shard while this one was paused or cut off, so the next session is a
                // takeover.
                continuityDeadlineNanos = context.scheduler().getNanoTime() + CONTINUITY_TIMEOUT_NANOS;
            }
            if (failureCount == 0) {
                LOG.info("Reloading the positions of {}: {}", id.getOffsetsPartition(), failure.toString());
            }
            if (++failureCount >= FAILURE_COUNT_FOR_PROBLEM) {
                problem.reportLoadFailure(failure);
            }
            context.scheduler().schedule(backoff.nextDelay(), this::confirmAndRestart);
        }

        private void confirmAndRestart() {
            membership.confirmAssignment(context.scheduler(), assignment -> {
                if (!equals(tasks.get(id))) {
                    return;
                }
                if (findAssignedShards(assignment.positionOwners()).contains(id)) {
                    startShard();
                } else {
                    context.scheduler().schedule(MAX_BACKOFF, this::confirmAndRestart);
                }
            });
        }
    }
}
