package io.sitemirror.worker.coordination;

import io.sitemirror.worker.runtime.FaultHandler;
import io.sitemirror.worker.status.WorkerSample;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Raises a newly started worker's capacity in steps, because code that is not yet compiled cannot load and carry a full
 * share at once. A step ends when the worker has caught up with its shards.
 */
public final class WarmUp {
    static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

    static final int FULL_CAPACITY_PERCENT = 100;

    /** In the first step the worker connects to its brokers and the other sites, and obtains its leases. */
    private static final List<Integer> STEP_PERCENTAGES = List.of(0, 5, 20, 40, 60, 80, FULL_CAPACITY_PERCENT);

    private static final long MIN_STEP_MS = 2_500;

    /** Ends a step in which the worker cannot catch up, as when another site is dark. */
    private static final long STEP_TIMEOUT_MS = 8_000;

    /** After this part of a step, the samples include the step's new shards. */
    private static final long HANDOVER_MS = 1_000;

    private static final long BACKLOG_LAG_MS = 10_000;

    private volatile int stepIndex;
    private volatile boolean copyingBacklog;
    private volatile BooleanSupplier isKeepingUp = () -> true;
    private long stepStartMs;

    /** Makes the current step begin anew whenever the thread-safe {@code condition} is false. */
    void setKeepingUpCondition(BooleanSupplier condition) {
        isKeepingUp = condition;
    }

    /** Returns the percentage of an equal share that this worker can take over from running ones. Thread-safe. */
    int getCapacityPercent() {
        return STEP_PERCENTAGES.get(stepIndex);
    }

    /** Returns whether the last sample has a backlog from a connected site. Thread-safe. */
    boolean isCopyingBacklog() {
        return copyingBacklog;
    }

    /** Samples the worker on {@code executor}. The first step begins when {@code assigned} is true. */
    public void start(ScheduledExecutorService executor, Supplier<WorkerSample> sampler, BooleanSupplier assigned) {
        executor.scheduleWithFixedDelay(
                FaultHandler.guardTask(() -> addSample(sampler.get(), assigned.getAsBoolean())),
                0,
                SAMPLE_INTERVAL.toMillis(),
                TimeUnit.MILLISECONDS);
    }

    void addSample(WorkerSample sample, boolean assigned) {
        copyingBacklog = sample.flows().stream()
                .anyMatch(flow -> flow.lagMs() > BACKLOG_LAG_MS && sample.isConnectedTo(flow.origin()));
        long elapsedMs = sample.uptimeMs() - stepStartMs;
        int nextIndex = Math.min(stepIndex + 1, STEP_PERCENTAGES.size() - 1);
        if (!assigned || !isKeepingUp.getAsBoolean()) {
            stepStartMs = sample.uptimeMs();
        } else if (elapsedMs >= (hasCaughtUp(sample, elapsedMs - HANDOVER_MS) ? MIN_STEP_MS : STEP_TIMEOUT_MS)) {
            stepStartMs = sample.uptimeMs();
            stepIndex = nextIndex;
        }
    }

    private static boolean hasCaughtUp(WorkerSample sample, long sinceHandoverMs) {
        return sample.flows().stream()
                        .allMatch(flow ->
                                flow.activePartitionCount() + flow.blockedPartitionCount() >= flow.partitionCount())
                && sample.checkpoints().stream().allMatch(source -> source.computeImportAgeMs() <= sinceHandoverMs);
    }
}
