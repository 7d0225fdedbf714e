package io.sitemirror.worker.budget;

import static io.sitemirror.worker.budget.SimulatedLink.BUDGET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.budget.SimulatedLink.Site;
import io.sitemirror.worker.budget.SimulatedLink.Worker;
import io.sitemirror.worker.testing.Seeds;
import io.sitemirror.worker.testing.WireRecorder;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random faults and loads. No second may exceed the budget, and a backlog must fill it once the faults have ended. */
class BudgetSimulationTest {
    private static final String PEAK_DESCRIPTION = "bytes in the worst second";
    private static final int FAULT_COUNT = 5;
    private static final int MAX_FAULT_MILLIS = 9_000;

    @Test
    void staysWithinTheBudgetAndFillsIt() {
        Seeds.runAll(seed -> runSimulation(seed, link -> {}));
    }

    /** Workers return to a leader that has missed its successor's term; a delayed request recreates an expired lease. */
    @ParameterizedTest
    @ValueSource(longs = {2_529, 90_864, 29_010})
    void passesSeedsWithRareInterleavings(long seed) {
        runSimulation(seed, link -> {});
    }

    @Test
    void detectsTheRemovalOfLeaseExpiry() {
        assertBudgetIsExceeded(link -> link.simulation.scheduleRepeatedly(Duration.ofMillis(20), () -> {
            for (Worker worker : link.workers) {
                worker.process.execute(() -> worker.pacer.setLease(
                        worker.pacer.getRate(),
                        worker.process.getNanoTime() + Duration.ofDays(1).toNanos()));
            }
        }));
    }

    @Test
    void detectsTheRemovalOfCoordinatorConfirmation() {
        assertBudgetIsExceeded(link -> link.confirmsStaleAssignments = true);
    }

    private static void assertBudgetIsExceeded(Consumer<SimulatedLink> mutation) {
        assertThatThrownBy(() -> LongStream.range(0, 200).forEach(seed -> runSimulation(seed, mutation)))
                .hasMessageContaining(PEAK_DESCRIPTION);
    }

    private static void runSimulation(long seed, Consumer<SimulatedLink> mutation) {
        SimulatedLink link = new SimulatedLink(seed, 1 + (int) (seed % 3), Duration.ofMillis(seed % 2 == 0 ? 90 : 180));
        mutation.accept(link);
        shuffleLoads(link);
        link.simulation.advanceTime(Duration.ofSeconds(2));
        long faultsEndNanos = 0;
        for (int index = 0; index < FAULT_COUNT; index++) {
            Duration duration = Duration.ofMillis(link.random.nextInt(MAX_FAULT_MILLIS));
            faultsEndNanos = Math.max(faultsEndNanos, link.simulation.getNanoTime() + duration.toNanos());
            link.simulation.schedule(duration, injectFault(link, duration));
            link.simulation.advanceTime(Duration.ofMillis(link.random.nextInt(2_500)));
            shuffleLoads(link);
        }
        link.simulation.advanceTime(Duration.ofNanos(Math.max(0, faultsEndNanos - link.simulation.getNanoTime())));
        shuffleLoads(link);
        link.simulation.advanceTime(Duration.ofSeconds(8));

        List<WireRecorder> wires = List.of(link.inboundWire, link.outboundWire);
        for (WireRecorder wire : wires) {
            assertThat(wire.getPeakRate()).as(PEAK_DESCRIPTION).isLessThanOrEqualTo(BUDGET);
        }
        for (WireRecorder wire : wires) {
            assertThat(wire.getRecentRate(Duration.ofSeconds(3)) / BUDGET)
                    .as("utilization")
                    .isGreaterThanOrEqualTo(0.95);
        }
    }

    /** Makes each worker idle, steady or backlogged, with at least one backlog per direction. */
    private static void shuffleLoads(SimulatedLink link) {
        for (WireRecorder wire : List.of(link.inboundWire, link.outboundWire)) {
            List<Worker> senders = link.workers.stream()
                    .filter(worker -> worker.site.wire.equals(wire) && !worker.process.isKilled())
                    .toList();
            for (Worker sender : senders) {
                sender.data.setSteadyRate(link.random.nextInt(3) * 0.3 * BUDGET / senders.size(), link.random);
            }
            for (int count = 1 + link.random.nextInt(2); count > 0 && !senders.isEmpty(); count--) {
                selectElement(senders, link.random).data.startBacklog();
            }
        }
    }

    /** Starts a fault that lasts for {@code duration}, and returns the action that ends it. */
    private static Runnable injectFault(SimulatedLink link, Duration duration) {
        Site site = link.random.nextBoolean() ? link.harbor : selectElement(link.sites, link.random);
        if (site.members.isEmpty()) {
            return () -> {};
        }
        Worker worker = link.random.nextBoolean() ? site.members.get(0) : selectElement(site.members, link.random);
        Runnable eviction = () -> link.simulation.schedule(
                Duration.ofMillis(Math.min(duration.toMillis(), link.random.nextInt(2_000))),
                () -> site.evictMember(worker));
        switch (link.random.nextInt(6)) {
            case 0 -> {
                worker.process.kill();
                eviction.run();
                return () -> site.startWorker().data.startBacklog();
            }
            case 1 -> {
                worker.process.pause();
                eviction.run();
                return () -> {
                    worker.process.resume();
                    site.addMember(worker);
                };
            }
            case 2 -> {
                // An evicted leader keeps running, and some workers of other sites keep following it.
                worker.coordinatorUnreachable = true;
                link.workers.forEach(follower -> follower.directoryUnreachable = link.random.nextBoolean());
                eviction.run();
                if (site.members.size() == 1) {
                    site.startWorker().data.startBacklog();
                }
                return () -> {
                    worker.coordinatorUnreachable = false;
                    link.workers.forEach(follower -> follower.directoryUnreachable = false);
                    site.addMember(worker);
                };
            }
            case 3 -> {
                site.coordinatorOutageCount++;
                return () -> site.coordinatorOutageCount--;
            }
            case 4 -> {
                return cutRoute(link, site.name, selectElement(link.sites, link.random).name);
            }
            default -> {
                return cutRoute(
                        link,
                        worker.getSelf().address(),
                        selectElement(link.workers, link.random).getSelf().address());
            }
        }
    }

    private static <T> Runnable cutRoute(SimulatedLink link, T from, T to) {
        link.network.cutOneWay(from, to);
        if (link.random.nextBoolean()) {
            link.network.cutOneWay(to, from);
        }
        return () -> link.network.heal(from, to);
    }

    private static <T> T selectElement(List<T> elements, Random random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
