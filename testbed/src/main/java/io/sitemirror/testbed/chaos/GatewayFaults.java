package io.sitemirror.testbed.chaos;

import io.sitemirror.testbed.bench.Experiment;
import io.sitemirror.testbed.bench.GatewayRun;
import io.sitemirror.testbed.launcher.Role;
import io.sitemirror.testbed.launcher.Testbed;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Switches the route and kills gateways in turn, while a round's other faults run. These faults have their own random numbers
 * and are not counted by {@code --faults}, so they do not change what a seed injects otherwise.
 */
final class GatewayFaults {
    private static final int MIN_INTERVAL_MS = 1_000;
    private static final int MAX_INTERVAL_MS = 15_000;

    private final Map<String, Double> faultCounts = new TreeMap<>();
    private final Experiment experiment;
    private final @Nullable GatewayRun clients;
    private final Testbed testbed;
    private final SplittableRandom random;
    private String activeSite = Testbed.NORTH;
    private int faultIndex;

    /** {@code clients} is null if the testbed has no gateway, in which case this injects nothing. */
    GatewayFaults(Experiment experiment, @Nullable GatewayRun clients, long seed) {
        this.clients = clients;
        this.experiment = experiment;
        testbed = experiment.getTestbed();
        random = new SplittableRandom(seed);
    }

    Map<String, Double> getFaultCounts() {
        return faultCounts;
    }

    /** Runs {@code otherFaults}, and meanwhile at least one fault of each kind. All gateways run afterwards. */
    void injectDuring(ConcurrentSteps.Step otherFaults) throws InterruptedException {
        AtomicBoolean ended = new AtomicBoolean();
        ConcurrentSteps.runAll(List.of(
                () -> {
                    otherFaults.run();
                    ended.set(true);
                },
                () -> {
                    for (int count = 0; clients != null && (count < 2 || !ended.get()); count++) {
                        int dueMs = experiment.getTimeMs() + random.nextInt(MIN_INTERVAL_MS, MAX_INTERVAL_MS);
                        experiment.waitUntil(
                                "the next gateway fault is due",
                                Experiment.STEP_TIMEOUT,
                                () -> ended.get() || experiment.getTimeMs() >= dueMs);
                        injectFault();
                    }
                }));
    }

    /** Waits until the clients have all records, so that the next round's restarts cannot hide a stall. */
    void waitForRecovery() throws InterruptedException {
        requireRunningGateways();
        if (clients != null) {
            clients.waitForDelivery();
        }
    }

    private void injectFault() throws InterruptedException {
        requireRunningGateways();
        if (faultIndex++ % 2 == 0) {
            switchRoute(Testbed.getOtherSites(activeSite).get(random.nextInt(Testbed.SITES.size() - 1)));
        } else {
            int index = random.nextInt(testbed.getOptions().gatewayCount());
            printStep("SIGKILL to gateway " + index);
            testbed.killGateway(index);
            experiment.runFor(Duration.ofMillis(random.nextInt(3_000)));
            testbed.startGateway(index);
            faultCounts.merge("kill-gateway", 1.0, Double::sum);
        }
    }

    /** The command fails if the target is dark, and may have stored the generation even then. */
    private void switchRoute(String site) {
        printStep("forcing a switch to " + site);
        try {
            testbed.switchRoute(site, true);
            activeSite = site;
            faultCounts.merge("switch", 1.0, Double::sum);
        } catch (IllegalStateException e) {
            printStep(String.valueOf(e.getMessage()));
            faultCounts.merge("failed-switch", 1.0, Double::sum);
        }
    }

    private void requireRunningGateways() {
        if (testbed.getProcessUsage().stream()
                        .filter(process -> process.role() == Role.GATEWAY)
                        .count()
                < testbed.getOptions().gatewayCount()) {
            throw new IllegalStateException("A gateway has exited; its log is in "
                    + testbed.getOptions().directory());
        }
    }

    private void printStep(String step) {
        experiment.printStep("  " + FaultContext.getLogTime() + " gateways: " + step);
    }
}
