package io.sitemirror.testbed.bench;

import static io.sitemirror.testbed.launcher.Testbed.EAST;
import static io.sitemirror.testbed.launcher.Testbed.HARBOR;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;

import io.sitemirror.testbed.checker.OutageLog;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** An outage of all of North, during which its consumer groups run at the other sites. */
public final class NorthOutage {
    private NorthOutage() {}

    /** Kills and restarts North, with {@code stepInterval} of undisturbed load after each move. */
    public static void runOnTestbed(Experiment experiment, Duration stepInterval, Report report)
            throws InterruptedException {
        experiment.printStep("Killing all of North");
        new SiteFaults(experiment).stopSite(NORTH);
        runAfterStop(experiment, stepInterval, report);
    }

    /** Like {@link #runOnTestbed}, when North is already dark. */
    public static void runAfterStop(Experiment experiment, Duration stepInterval, Report report)
            throws InterruptedException {
        SiteFaults faults = new SiteFaults(experiment);
        moveGroupsAway(experiment, report);
        experiment.runFor(stepInterval);

        experiment.printStep("Restarting North");
        report.put("coordinator_load_s", faults.startSiteAndLoadGroups(NORTH) / 1e3);
        experiment.printStep("North's brokers have loaded their groups; waiting for positions and records");
        if (experiment.getTestbed().getOptions().replicator().isMirrorMaker()) {
            // MirrorMaker 2 has no readiness endpoint.
            experiment.waitUntilCopiesAreCurrent();
        } else {
            faults.waitUntilReady(NORTH);
        }
        moveGroupsBack(experiment, report);
        experiment.runFor(stepInterval);
    }

    /** Follows an outage that the outage file announces. {@code workerUri} is the HTTP address of a worker at North. */
    static void runOnSites(Experiment experiment, URI workerUri, Report report) throws InterruptedException {
        OutageLog outages = experiment.getChecker().getOutages();
        int north = experiment.getChecker().getSites().indexOf(NORTH);
        experiment.printStep("Waiting for 'begin site north' and 'end site north' in the outage file");
        experiment.waitUntil(
                "the outage of North begins", Benchmark.EXTERNAL_OUTAGE_TIMEOUT, () -> outages.isDark(north));
        int harbor = experiment.getChecker().getSites().indexOf(HARBOR);
        experiment.waitUntil(
                "Harbor's link is up",
                Benchmark.EXTERNAL_OUTAGE_TIMEOUT,
                () -> outages.getEndMs(OutageLog.Kind.LINK, harbor) != OutageLog.NEVER);
        SurvivorFill fill = SurvivorFill.waitForRecords(experiment, NORTH);
        experiment.printStep("East and Harbor filled each other in: " + fill.describe());
        fill.addTo(report);
        moveGroupsAway(experiment, report);
        experiment.waitUntil(
                "the outage of North ends", Benchmark.EXTERNAL_OUTAGE_TIMEOUT, () -> !outages.isDark(north));
        SiteFaults.waitUntilReady(experiment, workerUri);
        report.put(
                "ready_after_return_s", (experiment.getTimeMs() - outages.getEndMs(OutageLog.Kind.SITE, north)) / 1e3);
        moveGroupsBack(experiment, report);
        experiment.runFor(Benchmark.LOAD_PERIOD);
    }

    private static void moveGroupsAway(Experiment experiment, Report report) throws InterruptedException {
        experiment.printStep("Moving North's consumers to East and Harbor by changing their bootstrap address");
        report.putMove("failover", experiment.moveGroups(NORTH, List.of(EAST, HARBOR)));
    }

    private static void moveGroupsBack(Experiment experiment, Report report) throws InterruptedException {
        experiment.printStep("North is ready; moving its consumers back");
        report.putMove("failback", experiment.moveGroups(NORTH, List.of(NORTH)));
        experiment.waitUntilCopiesAreCurrent();
    }
}
