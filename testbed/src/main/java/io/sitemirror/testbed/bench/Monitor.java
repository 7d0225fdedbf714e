package io.sitemirror.testbed.bench;

import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.checker.LagSample;
import io.sitemirror.testbed.load.RunClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A thread that samples lag, checks the link budget and prints the status line. */
final class Monitor implements AutoCloseable {
    static final int SAMPLE_INTERVAL_MS = 100;

    private static final int STATUS_INTERVAL_MS = 1_000;

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final List<Future<?>> tasks = new ArrayList<>();
    private final List<LagSample> samples = new ArrayList<>();
    private final HistoryChecker checker;
    private final RunClock clock;
    private final @Nullable HarborLink link;
    private final Progress progress;

    Monitor(HistoryChecker checker, RunClock clock, @Nullable HarborLink link, Progress progress) {
        this.checker = checker;
        this.clock = clock;
        this.link = link;
        this.progress = progress;
    }

    void start() {
        addSample();
        schedule(this::addSample, SAMPLE_INTERVAL_MS);
        schedule(this::reportStatus, STATUS_INTERVAL_MS);
    }

    void schedule(Runnable task, int intervalMs) {
        tasks.add(executor.scheduleWithFixedDelay(task, intervalMs, intervalMs, TimeUnit.MILLISECONDS));
    }

    /** Throws if a task has ended with an exception, after which samples and checks would be incomplete. */
    void checkTasks() throws InterruptedException {
        for (Future<?> task : tasks) {
            try {
                if (task.isDone()) {
                    task.get();
                }
            } catch (ExecutionException e) {
                throw new IllegalStateException("Monitoring failed: " + e.getMessage(), e);
            }
        }
    }

    synchronized LagSample getLastSample() {
        return samples.get(samples.size() - 1);
    }

    synchronized List<LagSample> getSamplesSince(int timeMs) {
        int startIndex = samples.size();
        while (startIndex > 0 && samples.get(startIndex - 1).timeMs() >= timeMs) {
            startIndex--;
        }
        return List.copyOf(samples.subList(startIndex, samples.size()));
    }

    @Override
    public void close() {
        executor.shutdown();
        try {
            executor.awaitTermination(STATUS_INTERVAL_MS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        progress.eraseStatus();
    }

    private void addSample() {
        LagSample sample = checker.sampleLag(clock.getTimeMs());
        synchronized (this) {
            samples.add(sample);
        }
    }

    private void reportStatus() {
        int sinceMs = clock.getTimeMs() - STATUS_INTERVAL_MS;
        LagSample sample = getLastSample();
        int checkpointAgeMs = getSamplesSince(sinceMs).stream()
                .mapToInt(LagSample::checkpointAgeMs)
                .max()
                .orElse(0);
        String status = String.format(
                Locale.ROOT,
                "lag %5.1fs  backlog %,9d  checkpoint age %4.1fs",
                sample.maxLagMs() / 1e3,
                sample.backlog(),
                checkpointAgeMs / 1e3);
        if (link != null) {
            link.checkBudget(checker);
            status += String.format(
                    Locale.ROOT,
                    "  link %5.1f Mbit/s",
                    link.getTraffic(HarborLink.Direction.TO_HARBOR, sinceMs)
                                    .getPeakBytes(Duration.ofMillis(STATUS_INTERVAL_MS))
                            * 8
                            / 1e6);
        }
        progress.printStatus(checker.getViolationCount() == 0 ? status : status + " !");
    }
}
