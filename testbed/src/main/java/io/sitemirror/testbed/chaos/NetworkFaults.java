package io.sitemirror.testbed.chaos;

import io.sitemirror.testbed.bench.Experiment;
import io.sitemirror.testbed.bench.SiteFaults;
import io.sitemirror.testbed.bench.SurvivorFill;
import io.sitemirror.testbed.checker.OutageLog;
import java.time.Duration;
import java.util.List;

/** Faults that separate one site from one or both of the others. */
final class NetworkFaults {
    private static final int MIN_OUTAGE_MS = 3_000;
    private static final int MAX_OUTAGE_MS = 20_000;
    private static final int FLAP_COUNT = 5;
    private static final int MIN_FLAP_MS = 100;
    private static final int MAX_FLAP_MS = 3_000;

    private final FaultContext context;
    private final SiteFaults outages;

    NetworkFaults(FaultContext context) {
        this.context = context;
        outages = new SiteFaults(context.experiment);
    }

    void runLinkOutage() throws InterruptedException {
        cutLinks();
        context.waitRandomTime(MIN_OUTAGE_MS, MAX_OUTAGE_MS);
        healLinks();
    }

    void runOneWayOutage() throws InterruptedException {
        boolean outbound = context.random.nextBoolean();
        context.printStep("dropping " + (outbound ? "outbound" : "inbound") + " traffic");
        context.beginOutage(OutageLog.Kind.LINK);
        for (String peer : context.getOtherSites()) {
            context.testbed.cutDirection(outbound ? context.site : peer, outbound ? peer : context.site);
        }
        context.waitRandomTime(MIN_OUTAGE_MS, MAX_OUTAGE_MS);
        healLinks();
    }

    void flapLinks() throws InterruptedException {
        for (int count = 0; count < FLAP_COUNT; count++) {
            cutLinks();
            context.waitRandomTime(MIN_FLAP_MS, MAX_FLAP_MS);
            healLinks();
            context.waitRandomTime(MIN_FLAP_MS, MAX_FLAP_MS);
        }
    }

    /** A dark site drops packets silently, so a cut link is the same to the starting workers. */
    void startWorkersInIsolation() throws InterruptedException {
        cutLinks();
        new WorkerFaults(context).restartAllWorkers();
        context.waitRandomTime(0, MIN_OUTAGE_MS);
        healLinks();
    }

    void runSiteOutage() throws InterruptedException {
        waitForFirstPositions();
        context.printStep("killing the site and moving its groups");
        outages.stopSite(context.site);
        moveGroupsAndRestartSite();
    }

    /** The site stays dark until its two copies are equal. It then restarts only because the run continues. */
    void loseSite() throws InterruptedException {
        waitForFirstPositions();
        String laggingSite = drawPeer();
        context.printStep("cutting off " + laggingSite + ", and killing the site before that outage ends");
        Duration lag = Duration.ofMillis(context.random.nextInt(MIN_OUTAGE_MS, MAX_OUTAGE_MS / 2));
        context.printStep(SurvivorFill.loseSite(context.experiment, context.site, laggingSite, lag)
                .describe());
        moveGroupsAndRestartSite();
    }

    /** The path stays cut until the records of both its ends have crossed the third site. It suspends no promise. */
    void cutPath() throws InterruptedException {
        String peer = drawPeer();
        context.printStep("cutting the path to " + peer);
        context.testbed.cutDirection(context.site, peer);
        context.testbed.cutDirection(peer, context.site);
        context.waitRandomTime(MIN_OUTAGE_MS, 2 * MIN_OUTAGE_MS);
        for (String origin : List.of(context.site, peer)) {
            context.printStep(origin + ": "
                    + SurvivorFill.waitForRecords(context.experiment, origin).describe());
        }
        context.waitRandomTime(0, MAX_OUTAGE_MS / 2);
        context.printStep("healing the path");
        context.testbed.healSite(peer);
    }

    private String drawPeer() {
        return context.getOtherSites().get(context.random.nextInt(2));
    }

    private void waitForFirstPositions() throws InterruptedException {
        // No replicator can move a position that never left its site.
        context.experiment.waitUntil(
                "every group has its first positions",
                Experiment.STEP_TIMEOUT,
                context.experiment.getChecker()::hasAllPositions);
    }

    private void moveGroupsAndRestartSite() throws InterruptedException {
        context.experiment.moveGroups(context.site, context.getOtherSites());
        context.waitRandomTime(0, 2 * MIN_OUTAGE_MS);
        context.printStep("starting the site");
        outages.startSite(context.site);
        context.printStep("the site has started");
        outages.waitUntilReady(context.site);
        context.printStep("the site is ready; moving its groups back");
        context.experiment.moveGroups(context.site, List.of(context.site));
    }

    private void cutLinks() {
        context.printStep("cutting the links");
        outages.cutSite(context.site);
    }

    private void healLinks() {
        context.printStep("healing the links");
        outages.healSite(context.site);
    }
}
