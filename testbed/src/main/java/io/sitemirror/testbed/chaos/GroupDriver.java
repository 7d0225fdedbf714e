package io.sitemirror.testbed.chaos;

import io.sitemirror.testbed.bench.Experiment;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.load.AdminGroup;
import io.sitemirror.testbed.load.ScriptedConsumer;
import io.sitemirror.testbed.load.ScriptedGroup;
import io.sitemirror.testbed.load.ScriptedTopics;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.GroupProtocol;

/** The blocking steps from which the moves of one {@link ScriptedGroup} are composed. */
final class GroupDriver implements AutoCloseable {
    /** Not 0, so that a start at the beginning of the log counts as repeats. */
    private static final int REWIND_RECORD_COUNT = 2;

    private static final Duration POSITION_POLL_INTERVAL = Duration.ofMillis(300);

    private final Experiment experiment;
    private final String name;
    private final SplittableRandom random;
    private final ScriptedGroup group;
    private final Map<Integer, ScriptedConsumer> consumers = new HashMap<>();

    GroupDriver(Experiment experiment, String name, int index, long seed) {
        this.experiment = experiment;
        this.name = name;
        random = new SplittableRandom(seed);
        group = experiment.getWorkload().createScriptedGroup(name, index);
    }

    ScriptedTopics getTopics() {
        return group.getTopics();
    }

    AdminGroup createAdminGroup(String suffix) {
        return group.createAdminGroup(suffix);
    }

    /** Creates the topic at {@code origins}, starts consuming at {@code site}, and waits for a position at every site. */
    void startGroup(int site, List<Integer> origins) throws InterruptedException {
        for (int origin : origins) {
            getTopics().createTopic(origin, "");
        }
        waitUntilCopied();
        startConsumer(site);
        waitUntilCaughtUp(site);
        experiment.waitUntil(
                name + " has its first positions",
                Experiment.STEP_TIMEOUT,
                POSITION_POLL_INTERVAL,
                group::hasAllPositions);
    }

    /** Starts a classic or, where the brokers support it, a KIP-848 consumer, and waits for its first commit. */
    void startConsumer(int site) throws InterruptedException {
        boolean classic = random.nextBoolean()
                || experiment
                        .getTestbed()
                        .getOptions()
                        .getBrokerVersion(Testbed.SITES.get(site))
                        .startsWith("3.");
        GroupProtocol protocol = classic ? GroupProtocol.CLASSIC : GroupProtocol.CONSUMER;
        printStep("starting a consumer with protocol " + protocol, site);
        ScriptedConsumer consumer = group.startConsumer(site, protocol);
        consumers.put(site, consumer);
        waitUntil("a consumer commits", consumer::hasCommitted);
    }

    void stopConsumer(int site) throws InterruptedException {
        ScriptedConsumer consumer = getConsumer(site);
        consumer.requestStop();
        waitUntil("a consumer stops", consumer::hasStopped);
        printStep("the consumer has stopped", site);
    }

    void moveConsumer(int fromSite, int toSite) throws InterruptedException {
        stopConsumer(fromSite);
        startConsumer(toSite);
    }

    void suspendConsumer(int site) {
        getConsumer(site).suspendPolling();
    }

    void rewindGroup(int site) throws InterruptedException {
        printStep("rewinding", site);
        group.resetOffsets(site, REWIND_RECORD_COUNT);
    }

    void waitRandomTime(int minMs, int maxMs) throws InterruptedException {
        experiment.runFor(Duration.ofMillis(random.nextInt(minMs, maxMs)));
    }

    /** Waits until P5 requires {@code site} to reflect everything that has happened so far. A late position violates P5, and a frozen one ends the run. */
    void waitUntilDue(int site) throws InterruptedException {
        int eventMs = experiment.getTimeMs();
        waitUntil("the checkpoints are due", () -> group.getHistory().isDue(site, eventMs, experiment.getTimeMs()));
        experiment.waitUntil(
                "the due commits of " + name + " are translated at " + Testbed.SITES.get(site),
                Experiment.STEP_TIMEOUT,
                POSITION_POLL_INTERVAL,
                group.createTranslatedCondition(site));
    }

    void waitUntilCopied() throws InterruptedException {
        waitUntil("all records are copied", getTopics().createCopiedCondition(REWIND_RECORD_COUNT + 1));
    }

    /** A skip shows only when the consumer receives a later record, so every scenario ends with this. */
    void waitUntilCaughtUp(int site) throws InterruptedException {
        waitUntil("a consumer has read every partition", getConsumer(site).createCaughtUpCondition());
    }

    @Override
    public void close() {
        group.close();
        group.getHistory().getFirstViolations().forEach((kind, example) -> experiment.printStep(kind + ": " + example));
    }

    private ScriptedConsumer getConsumer(int site) {
        return Objects.requireNonNull(consumers.get(site));
    }

    private void waitUntil(String description, BooleanSupplier condition) throws InterruptedException {
        experiment.waitUntil(description + " (" + name + ")", Experiment.STEP_TIMEOUT, condition);
    }

    private void printStep(String step, int site) {
        experiment.printStep(
                "  " + FaultContext.getLogTime() + " " + name + " at " + Testbed.SITES.get(site) + ": " + step);
    }
}
