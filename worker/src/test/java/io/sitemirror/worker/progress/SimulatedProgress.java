package io.sitemirror.worker.progress;

import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.WorkerSample;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** One site's progress topic in memory, which the production {@link ProgressTracker} of each simulated worker uses. */
public final class SimulatedProgress {
    private final Map<ProgressKey, Long> storedTimes = new HashMap<>();

    /** Starts a worker's tracker, and returns the supplier of the checkpoint status that the worker reports. */
    public Supplier<List<CheckpointStatus>> startTracker(
            String site, Membership membership, Scheduler process, Supplier<List<CheckpointStatus>> measured) {
        ProgressTracker tracker =
                new ProgressTracker(site, membership, key -> storedTimes.getOrDefault(key, Long.MAX_VALUE));
        Supplier<List<CheckpointStatus>> reported = () -> tracker.adjustSample(
                        new WorkerSample(0, List.of(), measured.get(), List.of(), List.of()),
                        process.getCurrentTimeMillis())
                .checkpoints();
        process.scheduleRepeatedly(Duration.ofSeconds(2), () -> {
            var unused = reported.get();
            storedTimes.putAll(tracker.getCompleteTimes());
        });
        return reported;
    }
}
