package io.sitemirror.worker.link.pacing;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.WireRecorder;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Backlogged connections that share a pacer and an unbounded FIFO queue, measured where they leave that queue. */
class CongestedPathTest {
    private static final long BUDGET = 50_000_000;
    private static final long LEASED_RATE = 48_750_000;
    private static final long LINE_RATE = 125_000_000;
    private static final int CONNECTION_COUNT = 12;

    private record Segment(Flow flow, int size, long enqueuedNanos) {}

    private final ManualScheduler simulation = new ManualScheduler();
    private final WireRecorder wire = new WireRecorder(simulation);
    private final Pacer pacer = new Pacer(simulation);
    private final Queue<Segment> queue = new ArrayDeque<>();
    private Duration roundTrip = ofMillis(90);
    private long capacity = LINE_RATE;
    private long serviceCredit;
    private long maxQueueingNanos;

    @BeforeEach
    void startConnections() {
        pacer.setReserve(BUDGET / 100);
        pacer.setLease(LEASED_RATE, Duration.ofDays(1).toNanos());
        for (int index = 0; index < CONNECTION_COUNT; index++) {
            Flow flow = new Flow();
            pacer.addFlow(flow);
            pacer.requestTransmission(flow);
            simulation.scheduleRepeatedly(Duration.ofNanos(DeliveryWindow.RECEIPT_INTERVAL_NANOS), flow::sendReceipt);
        }
        simulation.scheduleRepeatedly(ofMillis(1), this::serveQueue);
        simulation.advanceTime(ofSeconds(3));
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 25, 40, 60, 100, 300, 1_000, 2_900})
    void staysWithinTheBudgetWhenAStalledPathReleasesItsQueue(int stallMillis) {
        for (int round = 0; round < 10; round++) {
            capacity = 0;
            simulation.advanceTime(ofMillis(stallMillis));
            capacity = LINE_RATE;
            simulation.advanceTime(ofMillis(3_037));

            assertThat(wire.getRecentRate(ofSeconds(1))).isGreaterThan(0.97 * BUDGET);
        }
        assertThat(wire.getPeakRate()).isLessThanOrEqualTo(BUDGET);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.8, 0.5, 0.1})
    void boundsTheQueueingDelayWhenCrossTrafficLeavesLessThanTheBudget(double remainingFraction) {
        capacity = (long) (BUDGET * remainingFraction);
        simulation.advanceTime(ofSeconds(10));
        maxQueueingNanos = 0;

        simulation.advanceTime(Duration.ofMinutes(2));
        assertThat(Duration.ofNanos(maxQueueingNanos)).isLessThan(ofMillis(300));
        assertThat(wire.getRecentRate(Duration.ofMinutes(2))).isGreaterThan(0.95 * capacity);

        capacity = LINE_RATE;
        simulation.advanceTime(ofSeconds(3));
        assertThat(wire.getRecentRate(ofSeconds(1))).isGreaterThan(0.97 * BUDGET);
        assertThat(wire.getPeakRate()).isLessThanOrEqualTo(BUDGET);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 560, 700, 1_200})
    void regainsTheRateOnALongerRoute(int roundTripMillis) {
        roundTrip = ofMillis(roundTripMillis);

        simulation.advanceTime(ofSeconds(15));

        assertThat(wire.getRecentRate(ofSeconds(2))).isGreaterThan(0.97 * BUDGET);
        assertThat(wire.getPeakRate()).isLessThanOrEqualTo(BUDGET);
    }

    /** The path stalls about five times per second, as a software router on a busy machine does. */
    @ParameterizedTest
    @CsvSource({"25, 0.94", "50, 0.91"})
    void keepsMostOfTheRateThroughFrequentStalls(int stallMillis, double minUtilization) {
        for (int round = 0; round < 100; round++) {
            capacity = 0;
            simulation.advanceTime(ofMillis(stallMillis));
            capacity = LINE_RATE;
            simulation.advanceTime(ofMillis(187));
        }

        assertThat(wire.getRecentRate(ofSeconds(15))).isGreaterThan(minUtilization * BUDGET);
        assertThat(wire.getPeakRate()).isLessThanOrEqualTo(BUDGET);
    }

    @ParameterizedTest
    @ValueSource(ints = {90, 180})
    void staysWithinTheBudgetAtRandomCapacities(int roundTripMillis) {
        roundTrip = ofMillis(roundTripMillis);
        Random random = new Random(1);
        for (int step = 0; step < 400; step++) {
            capacity = random.nextInt(3) == 0 ? 0 : random.nextLong(BUDGET);
            simulation.advanceTime(ofMillis(random.nextInt(random.nextBoolean() && capacity > 0 ? 4_000 : 100)));
            capacity = LINE_RATE;
            simulation.advanceTime(ofMillis(random.nextInt(2_000)));
        }

        assertThat(wire.getPeakRate()).isLessThanOrEqualTo(BUDGET);
    }

    /** The minimum windows alone queue for 1.2 s. */
    @Test
    void takesNoGrowingQueueForALongerRoute() {
        capacity = BUDGET / 100;
        simulation.advanceTime(Duration.ofMinutes(1));
        maxQueueingNanos = 0;

        simulation.advanceTime(Duration.ofMinutes(5));

        assertThat(Duration.ofNanos(maxQueueingNanos)).isLessThan(ofSeconds(2));
    }

    private void serveQueue() {
        serviceCredit = Math.min(0, serviceCredit) + capacity / 1_000;
        while (serviceCredit > 0 && !queue.isEmpty()) {
            Segment segment = queue.remove();
            serviceCredit -= WireSize.addHeaders(segment.size);
            wire.recordBytes(WireSize.addHeaders(segment.size));
            maxQueueingNanos = Math.max(maxQueueingNanos, simulation.getNanoTime() - segment.enqueuedNanos);
            segment.flow.receivedOffset += segment.size;
            segment.flow.receivedNanos = simulation.getNanoTime();
        }
    }

    private final class Flow implements PacedFlow {
        private final DeliveryWindow window = new DeliveryWindow(true);
        private long receivedOffset;
        private long receivedNanos;
        private long confirmedOffset;

        void sendReceipt() {
            if (receivedOffset - confirmedOffset < DeliveryWindow.RECEIPT_BYTES) {
                return;
            }
            confirmedOffset = receivedOffset;
            long offset = receivedOffset;
            long holdNanos = simulation.getNanoTime() - receivedNanos;
            simulation.schedule(roundTrip, () -> {
                try {
                    window.onReceipt(offset, holdNanos, simulation.getNanoTime());
                } catch (ProtocolException e) {
                    throw new UncheckedIOException(e);
                }
                pacer.requestTransmission(this);
            });
        }

        @Override
        public Priority getPriority() {
            return Priority.DATA;
        }

        @Override
        public long getSendableBytes() {
            return Math.min(Integer.MAX_VALUE, window.getAvailableBytes(simulation.getNanoTime()));
        }

        @Override
        public long getBacklogBytes() {
            return Integer.MAX_VALUE;
        }

        @Override
        public int transmit(int maxBytes) {
            window.recordTransmission(maxBytes, simulation.getNanoTime());
            queue.add(new Segment(this, maxBytes, simulation.getNanoTime()));
            return maxBytes;
        }

        @Override
        public long sampleDelayedBytes() {
            return window.getDelayedBytes(simulation.getNanoTime());
        }
    }
}
