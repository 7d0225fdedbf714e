package io.sitemirror.worker.budget;

import static io.sitemirror.worker.budget.SimulatedLink.BUDGET;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.budget.SimulatedLink.Worker;
import io.sitemirror.worker.link.pacing.Priority;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Six senders have equal backlogs and live traffic, but some cannot send for a part of the time. */
class DisturbedSendersTest {
    private static final int SEED_COUNT = 3;
    private static final long BACKLOG_BYTES = 6 * BUDGET;
    private static final double LIVE_RATE = 0.03 * BUDGET;

    enum Scenario {
        UNDISTURBED(1.03),
        /** All senders pause for a tenth of the time, as for garbage collections. */
        SHORT_PAUSES(1.05),
        /** The host of one sender also withholds half of its CPU time. */
        SLOW_HOST(1.06),
        /** Two senders lack credit for 40% of the time, and the others for 10%. */
        SLOW_TARGET(1.4),
        /** One sender pauses for half of the time, 150 ms each, and its receipts are 300 ms late, for which its pacer leaves room. */
        LATE_RECEIPTS(1.25),
        SLOW_HOST_AND_TARGET(1.4),
        /** One sender cannot exceed its equal share, so it must not get less either. */
        LIMITED_SENDER(1.05);

        /** The recovery time, relative to that of a link that carries nothing but records at the whole budget. */
        final double maxRatio;

        Scenario(double maxRatio) {
            this.maxRatio = maxRatio;
        }
    }

    @ParameterizedTest
    @EnumSource
    void endsTheBacklogsNearTheLimitOfTheBudget(Scenario scenario) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            assertThat(measureRecovery(scenario, seed)).as("seed %d", seed).isLessThan(scenario.maxRatio);
        }
    }

    /** A sender that has caught up after a pause has overdrawn its lease, which the leader then lowers. */
    @Test
    void staysWithinTheBudgetWhileSharesMove() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SimulatedLink link = new SimulatedLink(seed, 1, ofMillis(seed % 2 == 0 ? 2 : 90));
            List<Worker> senders = List.of(link.north.members.get(0), link.east.members.get(0));
            senders.forEach(sender -> alternateActions(link, sender.process::pause, 60, sender.process::resume, 900));
            for (int step = 0; step < 100; step++) {
                SimulatedLoad load = senders.get(link.random.nextInt(senders.size())).data;
                load.setSteadyRate(0, link.random);
                load.addBytes(link.random.nextLong(link.random.nextBoolean() ? BUDGET : 100 * BUDGET));
                link.simulation.advanceTime(ofMillis(link.random.nextInt(1_500)));
            }

            assertThat(link.inboundWire.getPeakRate()).as("seed %d", seed).isLessThanOrEqualTo(BUDGET);
        }
    }

    /** The largest backlog's target is limited, so that this backlog would end late if it had to wait for the others. */
    @Test
    void endsTheBacklogsOfOneWorkerTogether() {
        SimulatedLink link = new SimulatedLink(1, 1, ofMillis(90));
        Worker worker = link.harbor.members.get(0);
        link.simulation.advanceTime(ofSeconds(3));
        List<SimulatedLoad> loads = Stream.generate(
                        () -> new SimulatedLoad(worker.process, worker.pacer, link.outboundWire, Priority.DATA))
                .limit(4)
                .toList();
        loads.forEach(load -> load.addBytes(3 * BUDGET));
        loads.get(0).addBytes(3 * BUDGET);
        loads.get(0).limitRate(BUDGET * 45 / 100);
        worker.data.setSteadyRate(0.1 * BUDGET, link.random);
        link.simulation.advanceTime(ofSeconds(2));
        worker.data.pollMaxDelay();

        link.simulation.advanceTime(ofMillis(16_500));

        assertThat(loads).allSatisfy(load -> assertThat(load.getQueuedBytes()).isZero());
        assertThat(worker.data.pollMaxDelay()).isLessThan(ofMillis(200));
    }

    private static double measureRecovery(Scenario scenario, int seed) {
        SimulatedLink link = new SimulatedLink(seed, 3, ofMillis(90));
        List<Worker> senders = Stream.concat(link.north.members.stream(), link.east.members.stream())
                .toList();
        senders.forEach(sender -> sender.data.setSteadyRate(LIVE_RATE, link.random));
        link.simulation.advanceTime(ofSeconds(3));
        for (int index = 0; index < senders.size(); index++) {
            disturbSender(link, senders.get(index), index, scenario);
            senders.get(index).data.addBytes(BACKLOG_BYTES);
        }

        long startNanos = link.simulation.getNanoTime();
        for (Worker sender : senders) {
            while (sender.data.getQueuedBytes() > LIVE_RATE) {
                link.simulation.advanceTime(ofMillis(10));
            }
        }

        assertThat(link.inboundWire.getPeakRate()).isLessThanOrEqualTo(BUDGET);
        // The headers add 70 bytes to 1,448.
        double limitSeconds = senders.size() * BACKLOG_BYTES / (BUDGET * 1448.0 / 1518 - senders.size() * LIVE_RATE);
        return (link.simulation.getNanoTime() - startNanos) / 1e9 / limitSeconds;
    }

    private static void disturbSender(SimulatedLink link, Worker sender, int index, Scenario scenario) {
        if (scenario == Scenario.UNDISTURBED) {
            return;
        }
        boolean slowHost = index == 0 && (scenario == Scenario.SLOW_HOST || scenario == Scenario.SLOW_HOST_AND_TARGET);
        if (scenario == Scenario.LATE_RECEIPTS && index == 0) {
            sender.data.setQueueingDelay(0.3);
            alternateActions(link, sender.process::pause, 150, sender.process::resume, 150);
            return;
        }
        alternateActions(link, sender.process::pause, 30, sender.process::resume, slowHost ? 30 : 270);
        if (scenario == Scenario.SLOW_TARGET || scenario == Scenario.SLOW_HOST_AND_TARGET) {
            alternateActions(
                    link,
                    () -> sender.data.setStalled(true),
                    200,
                    () -> sender.data.setStalled(false),
                    index >= 4 ? 300 : 1_800);
        }
        if (scenario == Scenario.LIMITED_SENDER && index == 0) {
            sender.data.limitRate(BUDGET / 6);
        }
    }

    /** Runs each action an exponentially distributed time after the other, with the mean duration of the other's state. */
    private static void alternateActions(
            SimulatedLink link, Runnable first, int firstMeanMillis, Runnable second, int secondMeanMillis) {
        first.run();
        link.simulation.schedule(
                Duration.ofNanos((long) (link.random.nextExponential() * firstMeanMillis * 1e6)),
                () -> alternateActions(link, second, secondMeanMillis, first, firstMeanMillis));
    }
}
