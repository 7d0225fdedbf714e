package io.sitemirror.testbed.chaos;

import io.sitemirror.testbed.bench.Experiment;
import io.sitemirror.testbed.checker.OutageLog;
import io.sitemirror.testbed.launcher.Testbed;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** What the steps of one fault share. */
final class FaultContext {

    final Experiment experiment;
    final Testbed testbed;
    final String site;
    final SplittableRandom random;
    private final FaultKind kind;

    FaultContext(Experiment experiment, Fault fault) {
        this.experiment = experiment;
        testbed = experiment.getTestbed();
        site = fault.site();
        random = new SplittableRandom(fault.seed());
        kind = fault.kind();
    }

    /** Returns the time of day as the brokers and workers log it. */
    static LocalTime getLogTime() {
        return LocalTime.now(ZoneId.systemDefault()).truncatedTo(ChronoUnit.MILLIS);
    }

    List<String> getOtherSites() {
        return Testbed.getOtherSites(site);
    }

    void printStep(String step) {
        experiment.printStep("  " + getLogTime() + " " + kind + " at " + site + ": " + step);
    }

    void beginOutage(OutageLog.Kind outage) {
        experiment.getChecker().beginOutage(outage, Testbed.SITES.indexOf(site), experiment.getTimeMs());
    }

    void endOutage(OutageLog.Kind outage) {
        experiment.getChecker().endOutage(outage, Testbed.SITES.indexOf(site), experiment.getTimeMs());
    }

    void waitRandomTime(int minMs, int maxMs) throws InterruptedException {
        experiment.runFor(Duration.ofMillis(random.nextInt(minMs, maxMs)));
    }

    void waitUntil(String description, BooleanSupplier condition) throws InterruptedException {
        experiment.waitUntil(description + " (" + kind + " at " + site + ")", Experiment.STEP_TIMEOUT, condition);
    }
}
