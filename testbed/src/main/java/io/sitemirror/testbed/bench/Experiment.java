package io.sitemirror.testbed.bench;

import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.checker.LagSample;
import io.sitemirror.testbed.checker.MoveStatistics;
import io.sitemirror.testbed.checker.Verdict;
import io.sitemirror.testbed.launcher.JvmProfile;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.load.RunClock;
import io.sitemirror.testbed.load.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** One run of a load and its checker, on a testbed of its own or on external clusters. */
public final class Experiment {
    public static final Duration STEP_TIMEOUT = Duration.ofMinutes(3);

    /** A copy is current if it lacks no record older than this. */
    static final int CURRENT_LAG_MS = 1_000;

    /** Lag is sampled precisely from this long before the predicted end of a recovery. The readers need up to 1 s to react. */
    private static final int PRECISE_LAG_MS = 3_000;

    /** It also is once the total backlog is below this many seconds of one flow, because the last partitions drain slowly. */
    private static final int PRECISE_LAG_BACKLOG_S = 30;

    private static final int POLL_INTERVAL_MS = 20;
    private static final int RECOVERY_PROGRESS_TIMEOUT_MS = 120_000;
    private static final Duration MOVE_TIMEOUT = Duration.ofMinutes(2);

    static {
        // Clients log a warning for every failed connection attempt, and outages are part of a run.
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "off");
    }

    /** The steps of a run, from starting the load to adding figures to the report. */
    public interface Scenario {
        void run(Experiment experiment, Report report) throws InterruptedException, IOException;
    }

    interface TestbedTask {
        Report run(Testbed testbed) throws InterruptedException, IOException;
    }

    /** A condition that a scenario waits for did not occur. */
    public static final class StepTimeoutException extends RuntimeException {
        private static final long serialVersionUID = 1;

        public StepTimeoutException(String message) {
            super(message);
        }
    }

    private final ExperimentOptions options;
    private final @Nullable Testbed testbed;
    private final @Nullable HarborLink link;
    private final Progress progress;
    private final RunClock clock = new RunClock();
    private final Workload workload;
    private final Monitor monitor;
    private final Queue<Failure> announcedFailures = new ConcurrentLinkedQueue<>();

    private Experiment(
            ExperimentOptions options, Map<String, String> sites, @Nullable Testbed testbed, Progress progress) {
        this.options = options;
        this.testbed = testbed;
        this.progress = progress;
        link = testbed == null ? null : new HarborLink(testbed, clock);
        workload = new Workload(options.load, sites, clock);
        monitor = new Monitor(workload.getChecker(), clock, link, progress);
    }

    /** Starts a testbed, runs {@code scenario}, checks every promise and stops the testbed. */
    public static Report runOnTestbed(ExperimentOptions options, JvmProfile profile, Scenario scenario)
            throws InterruptedException, IOException {
        Progress progress = createProgress(options);
        options.load.setTopicConfig(SmallIndexes.TOPIC_CONFIG);
        return runInTestbed(options, profile, progress, testbed -> {
            for (String site : Testbed.SITES) {
                SmallIndexes.applyToNewTopics(testbed.getBootstrapServers(site));
            }
            return new Experiment(options, testbed.getBootstrapServers(), testbed, progress).runScenario(scenario);
        });
    }

    /** Starts a testbed without a load, runs {@code task} and stops the testbed. */
    static Report runInTestbed(ExperimentOptions options, JvmProfile profile, Progress progress, TestbedTask task)
            throws InterruptedException, IOException {
        Path directory = options.directory == null ? Files.createTempDirectory("sitemirror-") : options.directory;
        progress.printStep("Starting north, east and harbor; logs are in " + directory);
        Report report;
        try (Testbed testbed = Testbed.start(options.createTestbedOptions(directory, profile))) {
            testbed.setLinkShape(Testbed.HARBOR, options.adjustLinkShape(testbed.getLinkShape(Testbed.HARBOR)));
            report = task.run(testbed);
        }
        if (options.directory == null && report.isSuccessful()) {
            Utils.delete(directory.toFile());
        }
        return report;
    }

    /** Runs {@code scenario} on mirrored clusters elsewhere, whose outages are announced in {@code outageFile}. */
    public static Report runOnSites(
            ExperimentOptions options, Map<String, String> sites, @Nullable Path outageFile, Scenario scenario)
            throws InterruptedException, IOException {
        Experiment experiment = new Experiment(options, sites, null, createProgress(options));
        if (outageFile != null) {
            OutageFile outages = new OutageFile(outageFile, experiment.getChecker(), experiment.announcedFailures::add);
            experiment.monitor.schedule(
                    () -> outages.applyNewLines(experiment.getTimeMs()), Monitor.SAMPLE_INTERVAL_MS);
        }
        return experiment.runScenario(scenario);
    }

    public Workload getWorkload() {
        return workload;
    }

    public HistoryChecker getChecker() {
        return workload.getChecker();
    }

    public boolean hasTestbed() {
        return testbed != null;
    }

    public Testbed getTestbed() {
        return Objects.requireNonNull(testbed, "The experiment runs on external sites");
    }

    public int getTimeMs() {
        return clock.getTimeMs();
    }

    public void printStep(String step) {
        progress.printStep(step);
    }

    /** Starts the records, then the groups once all copies are current, and runs both for {@code warmUp}. */
    public void startLoad(Duration warmUp, Report report) throws InterruptedException {
        printStep(String.format(
                Locale.ROOT,
                "Starting %,.0f records/s over %,d partitions at each site",
                options.load.getRecordRate(),
                options.load.getPartitionCount()));
        int startMs = getTimeMs();
        workload.startRecords();
        report.put("remote_topics_ready_s", (getTimeMs() - startMs) / 1e3);
        monitor.start();
        runFor(Duration.ofMillis(4L * CURRENT_LAG_MS));
        waitUntilCopiesAreCurrent();
        printStep(String.format(Locale.ROOT, "Starting %,d consumer groups", options.load.getGroupCount()));
        workload.startGroups();
        runFor(warmUp);
    }

    public void runFor(Duration duration) throws InterruptedException {
        long endMs = getTimeMs() + duration.toMillis();
        while (getTimeMs() < endMs) {
            waitForNextPoll();
        }
    }

    /** Waits until {@code condition} holds. A timeout ends the scenario and fails the run. */
    public void waitUntil(String description, Duration timeout, BooleanSupplier condition) throws InterruptedException {
        waitUntil(description, timeout, Duration.ofMillis(POLL_INTERVAL_MS), condition);
    }

    public void waitUntil(String description, Duration timeout, Duration pollInterval, BooleanSupplier condition)
            throws InterruptedException {
        long deadlineMs = getTimeMs() + timeout.toMillis();
        while (!condition.getAsBoolean()) {
            if (getTimeMs() > deadlineMs) {
                throw new StepTimeoutException(
                        "Timed out after " + timeout.toSeconds() + " s waiting until " + description);
            }
            runFor(pollInterval);
        }
    }

    public <T> T waitForValue(String description, Supplier<Optional<T>> query) throws InterruptedException {
        List<T> values = new ArrayList<>();
        waitUntil(description, STEP_TIMEOUT, () -> query.get().map(values::add).isPresent());
        return values.get(0);
    }

    /** Waits, while the backlog keeps shrinking, until every copy is within 1 s of its origin; returns that time. */
    public int waitUntilCopiesAreCurrent() throws InterruptedException {
        boolean precise = workload.isLagPrecise();
        try {
            return waitForLowLag();
        } finally {
            workload.setPreciseLag(precise);
        }
    }

    private int waitForLowLag() throws InterruptedException {
        int startMs = getTimeMs();
        LagSample lowest = new LagSample(startMs, Long.MAX_VALUE, List.of(0), List.of(0), 0);
        while (true) {
            waitForNextPoll();
            LagSample sample = getLastSample();
            if (sample.timeMs() < startMs) {
                continue;
            }
            if (sample.maxLagMs() <= CURRENT_LAG_MS) {
                return sample.timeMs();
            }
            long drainedCount =
                    getSamplesSince(sample.timeMs() - PRECISE_LAG_MS).get(0).backlog() - sample.backlog();
            if (sample.backlog()
                    < Math.max((double) drainedCount, PRECISE_LAG_BACKLOG_S * options.load.getRecordRate())) {
                workload.setPreciseLag(true);
            }
            if (sample.backlog() < lowest.backlog()) {
                lowest = sample;
            } else if (sample.timeMs() - lowest.timeMs() > RECOVERY_PROGRESS_TIMEOUT_MS) {
                throw new StepTimeoutException("The backlog of " + sample.backlog() + " records has not shrunk for "
                        + RECOVERY_PROGRESS_TIMEOUT_MS / 1000 + " s");
            }
        }
    }

    public LagSample getLastSample() {
        return monitor.getLastSample();
    }

    /** Moves all groups that started at {@code homeSite} at once, and waits until each has its new positions. */
    public MoveStatistics moveGroups(String homeSite, List<String> targetSites) throws InterruptedException {
        MoveStatistics move = new MoveStatistics();
        int groupCount = workload.moveGroups(homeSite, targetSites, move);
        waitUntil(
                groupCount + " groups have resumed at " + targetSites,
                MOVE_TIMEOUT,
                () -> move.getGroupCount() == groupCount);
        return move;
    }

    /** Returns the failures that the outage file has announced and no scenario has taken. */
    Queue<Failure> getAnnouncedFailures() {
        return announcedFailures;
    }

    ExperimentOptions getOptions() {
        return options;
    }

    RunClock getClock() {
        return clock;
    }

    @Nullable
    HarborLink getLink() {
        return link;
    }

    List<LagSample> getSamplesSince(int timeMs) {
        return monitor.getSamplesSince(timeMs);
    }

    static Progress createProgress(ExperimentOptions options) {
        return new Progress(options.json ? System.err : System.out);
    }

    private Report runScenario(Scenario scenario) throws InterruptedException, IOException {
        Report report = new Report();
        try (workload;
                monitor) {
            try {
                scenario.run(this, report);
            } catch (StepTimeoutException e) {
                printStep("Aborting: " + e.getMessage());
                report.setError(String.valueOf(e.getMessage()));
            }
            printStep("Stopping the load and checking that everything has arrived");
            workload.stop();
            monitor.checkTasks();
            if (link != null) {
                link.checkBudget(getChecker());
            }
            List<Verdict> verdicts = getChecker().finish(getTimeMs());
            report.put("link_peak_ratio", link == null ? Double.NaN : link.getPeakRatio());
            report.setVerdicts(verdicts);
        }
        return report;
    }

    private void waitForNextPoll() throws InterruptedException {
        Thread.sleep(POLL_INTERVAL_MS);
        workload.checkClients();
        monitor.checkTasks();
    }
}
