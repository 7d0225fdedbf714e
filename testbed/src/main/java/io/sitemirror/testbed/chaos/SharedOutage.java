package io.sitemirror.testbed.chaos;

import io.sitemirror.testbed.bench.Experiment;
import io.sitemirror.testbed.bench.SiteFaults;
import io.sitemirror.testbed.launcher.Testbed;
import java.util.concurrent.BrokenBarrierException;
import java.util.concurrent.CyclicBarrier;
import java.util.function.Consumer;

/** One outage of a site's links that concurrent moves share. Each stage begins when all of them wait for it or a later one. */
final class SharedOutage {
    enum Stage {
        CONNECTED,
        /** Only the path to one peer is cut. */
        PATH_CUT,
        SITE_CUT,
        HEALED
    }

    private final Experiment experiment;
    private final String site;
    private final String peer;
    private final CyclicBarrier barrier;
    private final Consumer<AutomaticSwitches.SiteFault> onSiteFault;
    private volatile Stage stage = Stage.CONNECTED;
    private long siteCutTimeMs;

    SharedOutage(
            Experiment experiment,
            int site,
            int peer,
            int moveCount,
            Consumer<AutomaticSwitches.SiteFault> onSiteFault) {
        this.experiment = experiment;
        this.onSiteFault = onSiteFault;
        this.site = Testbed.SITES.get(site);
        this.peer = Testbed.SITES.get(peer);
        barrier = new CyclicBarrier(Math.max(1, moveCount), this::beginNextStage);
    }

    void waitForStage(Stage expected) throws InterruptedException {
        try {
            while (stage.compareTo(expected) < 0) {
                barrier.await();
            }
        } catch (BrokenBarrierException e) {
            throw new IllegalStateException("Another move failed before stage " + expected, e);
        }
    }

    /** Also ends the outage of an aborted round, whose delayed records would otherwise count as lost. */
    void healLinks() {
        if (stage == Stage.PATH_CUT || stage == Stage.SITE_CUT) {
            experiment.printStep("Healing the links of " + site);
            new SiteFaults(experiment).healSite(site);
        }
        if (stage == Stage.SITE_CUT) {
            onSiteFault.accept(new AutomaticSwitches.SiteFault(site, siteCutTimeMs, System.currentTimeMillis()));
        }
        stage = Stage.HEALED;
    }

    private void beginNextStage() {
        switch (stage) {
            case CONNECTED -> {
                experiment.printStep("Cutting the path between " + site + " and " + peer);
                experiment
                        .getChecker()
                        .getOutages()
                        .beginPathCut(Testbed.SITES.indexOf(site), Testbed.SITES.indexOf(peer), experiment.getTimeMs());
                experiment.getTestbed().cutDirection(site, peer);
                experiment.getTestbed().cutDirection(peer, site);
                stage = Stage.PATH_CUT;
            }
            case PATH_CUT -> {
                experiment.printStep("Cutting all links of " + site);
                siteCutTimeMs = System.currentTimeMillis();
                new SiteFaults(experiment).cutSite(site);
                stage = Stage.SITE_CUT;
            }
            default -> healLinks();
        }
    }
}
