package io.sitemirror.testbed.chaos;

import io.sitemirror.testbed.bench.Experiment;
import io.sitemirror.testbed.bench.ExperimentOptions;
import io.sitemirror.testbed.bench.Measurement;
import io.sitemirror.testbed.bench.Report;
import io.sitemirror.testbed.bench.SiteFaults;
import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.checker.MeasurementWindow;
import io.sitemirror.testbed.launcher.JvmProfile;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.load.LoadOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Upgrades three sites from another build to this one under load, and checks every promise. */
@Command(
        name = "upgrade-test",
        description = "Upgrade three local sites from --worker-build to this checkout, one worker at a time under load,"
                + " and check every promise. The default --scale is 0.01.")
public final class UpgradeCommand implements Callable<Integer> {

    private static final List<Integer> SITES = List.of(0, 1, 2);
    private static final Duration OUTAGE = Duration.ofSeconds(8);
    /** Moves and outages restart the age of positions, so a stall before them needs this long to violate P5. */
    private static final Duration STALL_DETECTION =
            Duration.ofMillis(HistoryChecker.MAX_CHECKPOINT_AGE_MS + LoadOptions.COMMIT_INTERVAL_MS);

    private interface ItemStep<T> {
        void run(T item) throws InterruptedException;
    }

    @Mixin
    ExperimentOptions options = new ExperimentOptions();

    @Mixin
    MoveRounds moves = new MoveRounds();

    @Spec
    CommandSpec spec;

    private final List<GroupDriver> groups = new ArrayList<>();
    private int upgradedWorkerCount;
    private int changeRoundCount;

    @Override
    public Integer call() throws InterruptedException, IOException {
        ChaosCommand.prepareLoad(options);
        if (!spec.commandLine().getParseResult().hasMatchedOption("--worker-build")) {
            throw new IllegalArgumentException(
                    "upgrade-test needs --worker-build with a built checkout of the old version");
        }

        return Experiment.runOnTestbed(options, JvmProfile.SMALL, this::runScenario)
                .print(spec.commandLine().getOut(), options.isJson());
    }

    private void runScenario(Experiment experiment, Report report) throws InterruptedException {
        long seed = options.getLoad().getSeed();
        experiment.getChecker().enableOutageSampling();
        MeasurementWindow wholeRun = experiment.getChecker().startWindow();
        report.put("seed", Long.toString(seed));
        report.put("load", options.getLoad().describeVariant());
        report.putFinal("checkpoint_age_max_s", () -> wholeRun.getMaxCheckpointAgeMs() / 1e3);
        report.putFinal("upgraded_worker_count", () -> upgradedWorkerCount);
        report.putFinal("move_count", moves::getCompletedCount);
        experiment.startLoad(Duration.ZERO, report);
        experiment.waitUntil(
                "every group has its first positions",
                Experiment.STEP_TIMEOUT,
                experiment.getChecker()::hasAllPositions);
        Measurement measurement = new Measurement(experiment);
        try {
            upgradeSites(experiment, seed);
        } finally {
            groups.forEach(GroupDriver::close);
        }
        moves.runRound(experiment, seed);
        Testbed.SITES.forEach(site -> WorkerFaults.requireRunningWorkers(experiment.getTestbed(), site));
        measurement.stop();
        measurement.reportLoad(report);
    }

    private void upgradeSites(Experiment experiment, long seed) throws InterruptedException {
        List<SiteGroups> siteGroups = SITES.stream()
                .map(home -> new SiteGroups(
                        home,
                        createGroup(experiment, "moving", home),
                        createGroup(experiment, "rewinding", home),
                        createGroup(experiment, "idle", home)))
                .toList();
        runForEach(siteGroups, SiteGroups::startGroups);
        moveAllGroups(experiment, siteGroups, List.of());
        List<String> sites = new ArrayList<>(Testbed.SITES);
        Collections.rotate(sites, Math.floorMod(seed, sites.size()));
        for (String site : sites) {
            for (int index = 0; index < options.getWorkerCount(); index++) {
                List<GroupChanges> changes = startGroupChanges(experiment, siteGroups);
                experiment.printStep(FaultContext.getLogTime() + " Upgrading worker " + index + " of " + site);
                experiment.getTestbed().upgradeWorker(site, index);
                upgradedWorkerCount++;
                moveAllGroups(experiment, siteGroups, changes);
                if (index == 0) {
                    injectFaults(experiment, siteGroups, site);
                }
            }
        }
        runForEach(siteGroups, SiteGroups::resumeIdleGroup);
    }

    /** Lets the site's old workers take over from its new one, and then copy a backlog, which exercises P6 and P7. */
    private void injectFaults(Experiment experiment, List<SiteGroups> siteGroups, String site)
            throws InterruptedException {
        Testbed testbed = experiment.getTestbed();
        if (testbed.getOptions().workerCount() > 1) {
            List<GroupChanges> changes = startGroupChanges(experiment, siteGroups);
            experiment.printStep(FaultContext.getLogTime() + " Killing the new worker of " + site);
            testbed.killWorker(site, 0);
            experiment.runFor(STALL_DETECTION);
            runForEach(changes, GroupChanges::finishChanges);
            testbed.startWorkers(site);
        }
        experiment.printStep("Cutting Harbor's link for " + OUTAGE.toSeconds() + " s");
        SiteFaults faults = new SiteFaults(experiment);
        faults.cutSite(Testbed.HARBOR);
        experiment.runFor(OUTAGE);
        faults.healSite(Testbed.HARBOR);
        experiment.waitUntilCopiesAreCurrent();
    }

    private List<GroupChanges> startGroupChanges(Experiment experiment, List<SiteGroups> siteGroups)
            throws InterruptedException {
        int round = changeRoundCount++;
        List<GroupChanges> changes = siteGroups.stream()
                .map(site -> new GroupChanges(experiment, site.idle(), site.home(), round))
                .toList();
        runForEach(changes, GroupChanges::prepareGroups);
        runForEach(changes, GroupChanges::startChanges);
        return changes;
    }

    private static <T> void runForEach(List<T> items, ItemStep<T> step) throws InterruptedException {
        ConcurrentSteps.runAll(items.stream()
                .<ConcurrentSteps.Step>map(item -> () -> step.run(item))
                .toList());
    }

    /** Moves every group to its next site, finishes {@code changes}, and waits until all sites are ready. */
    private void moveAllGroups(Experiment experiment, List<SiteGroups> siteGroups, List<GroupChanges> changes)
            throws InterruptedException {
        List<ConcurrentSteps.Step> steps = new ArrayList<>();
        steps.add(() -> {
            experiment.runFor(STALL_DETECTION);
            runForEach(changes, GroupChanges::finishChanges);
        });
        for (SiteGroups site : siteGroups) {
            int from = (site.home() + upgradedWorkerCount) % SITES.size();
            int to = (from + 1) % SITES.size();
            steps.add(() -> site.moveGroup(from, to));
            steps.add(() -> site.rewindGroup(from, to));
            steps.add(() -> {
                experiment.runFor(STALL_DETECTION);
                experiment.moveGroups(Testbed.SITES.get(site.home()), List.of(Testbed.SITES.get(to)));
            });
        }
        ConcurrentSteps.runAll(steps);
        for (String site : Testbed.SITES) {
            WorkerFaults.requireRunningWorkers(experiment.getTestbed(), site);
            new SiteFaults(experiment).waitUntilReady(site);
        }
        experiment.waitUntilCopiesAreCurrent();
        experiment.getChecker().drainRecentViolations().forEach(experiment::printStep);
    }

    private GroupDriver createGroup(Experiment experiment, String name, int home) {
        GroupDriver group =
                new GroupDriver(experiment, name, home, options.getLoad().getSeed() + groups.size());
        groups.add(group);
        return group;
    }

    /** The stock consumers that start at {@code home}. The idle group's positions are stored only by the old build. */
    private record SiteGroups(int home, GroupDriver moving, GroupDriver rewinding, GroupDriver idle) {
        void startGroups() throws InterruptedException {
            ConcurrentSteps.runAll(List.of(
                    () -> moving.startGroup(home, SITES),
                    () -> rewinding.startGroup(home, SITES),
                    () -> idle.startGroup(home, SITES)));
            idle.stopConsumer(home);
            if (home == 0) {
                idle.rewindGroup(home);
            }
        }

        void moveGroup(int from, int to) throws InterruptedException {
            moving.waitRandomTime(2_000, 3_000);
            moving.waitUntilDue(to);
            moving.moveConsumer(from, to);
            moving.waitUntilCaughtUp(to);
        }

        void rewindGroup(int from, int to) throws InterruptedException {
            rewinding.stopConsumer(from);
            rewinding.rewindGroup(from);
            rewinding.waitUntilDue(to);
            rewinding.startConsumer(to);
            rewinding.waitUntilCaughtUp(to);
        }

        void resumeIdleGroup() throws InterruptedException {
            int site = (home + 1) % SITES.size();
            idle.startConsumer(site);
            idle.waitUntilCaughtUp(site);
        }
    }
}
