package io.sitemirror.testbed.chaos;

import io.sitemirror.testbed.launcher.Role;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.worker.status.SiteStatus;
import java.util.Optional;
import java.util.stream.IntStream;

/** Faults of one site's workers. They suspend no promise, and each ends with all workers running. */
final class WorkerFaults {
    /** Longer than the eviction of a silent worker, so that it resumes after its replacement has started. */
    private static final int MIN_SILENCE_MS = 3_500;

    /** Longer than the bound of P5, so that a missing takeover is a violation. */
    private static final int MAX_SILENCE_MS = 12_000;

    private static final int STORM_RESTART_COUNT = 4;

    private final FaultContext context;
    private final int workerCount;

    WorkerFaults(FaultContext context) {
        this.context = context;
        workerCount = context.testbed.getOptions().workerCount();
    }

    /** Throws if a worker of {@code site} has exited by itself, which the restarts of a later fault would hide. */
    static void requireRunningWorkers(Testbed testbed, String site) {
        long runningCount = testbed.getProcessUsage().stream()
                .filter(process ->
                        process.role() == Role.WORKER && process.site().equals(site))
                .count();
        if (runningCount < testbed.getOptions().workerCount()) {
            throw new IllegalStateException("A worker of " + site + " has exited; its log is in "
                    + testbed.getOptions().directory());
        }
    }

    int drawWorker() {
        return context.random.nextInt(workerCount);
    }

    int findLeader() throws InterruptedException {
        return context.experiment.waitForValue("the workers of " + context.site + " have a leader", this::fetchLeader);
    }

    void killWorker(int index) throws InterruptedException {
        context.printStep("SIGKILL to worker " + index);
        context.testbed.killWorker(context.site, index);
        context.waitRandomTime(0, MAX_SILENCE_MS / 2);
        startWorker(index);
    }

    void pauseWorker(int index) throws InterruptedException {
        context.printStep("SIGSTOP to worker " + index);
        context.testbed.pauseWorker(context.site, index);
        context.waitRandomTime(MIN_SILENCE_MS, MAX_SILENCE_MS);
        context.printStep("SIGCONT to worker " + index);
        context.testbed.resumeWorker(context.site, index);
    }

    void isolateWorker(int index) throws InterruptedException {
        context.printStep("cutting worker " + index + " off from its brokers");
        context.testbed.cutWorker(context.site, index);
        context.waitRandomTime(MIN_SILENCE_MS, MAX_SILENCE_MS);
        context.printStep("reconnecting worker " + index);
        context.testbed.healWorker(context.site, index);
    }

    /** Stops and starts workers without waiting for the rebalances. Without a survivor, that can leave no worker running. */
    void runRebalanceStorm(boolean keepSurvivor) {
        int survivor = drawWorker();
        for (int count = 0; count < STORM_RESTART_COUNT; count++) {
            int index = (survivor + context.random.nextInt(keepSurvivor ? 1 : 0, workerCount)) % workerCount;
            if (context.random.nextBoolean()) {
                context.printStep("SIGTERM to worker " + index);
                context.testbed.stopWorker(context.site, index);
            } else {
                context.printStep("SIGKILL to worker " + index);
                context.testbed.killWorker(context.site, index);
            }
            startWorker(index);
        }
    }

    /** Kills all workers, restarts them at once as a supervisor would, and waits for their assignments. */
    void restartAllWorkers() {
        context.printStep("SIGKILL to all workers");
        IntStream.range(0, workerCount).forEach(index -> context.testbed.killWorker(context.site, index));
        context.testbed.startWorkers(context.site);
        context.printStep("all workers have an assignment");
    }

    private void startWorker(int index) {
        context.testbed.startWorker(context.site, index);
        context.printStep("worker " + index + " has started");
    }

    private Optional<Integer> fetchLeader() {
        Optional<String> address = context.testbed.fetchStatus(context.site).stream()
                .flatMap(status -> status.workers().stream())
                .filter(SiteStatus.Worker::leader)
                .map(SiteStatus.Worker::address)
                .findFirst();
        return IntStream.range(0, workerCount)
                .boxed()
                .filter(index -> address.equals(Optional.of(context.testbed.getWorkerAddress(context.site, index))))
                .findFirst();
    }
}
