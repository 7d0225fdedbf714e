package io.sitemirror.testbed.shaper;

import static io.sitemirror.testbed.shaper.FlowCounter.INTERVAL_NANOS;
import static io.sitemirror.testbed.shaper.StallDetector.TICK_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TrafficAccountingTest {
    @Test
    void distributesBytesInProportionToTime() {
        FlowCounter counter = new FlowCounter();
        counter.addBytes(900, 1000);
        counter.attributeBytes(0, INTERVAL_NANOS * 5 / 2);
        counter.addBytes(0, 7);
        counter.attributeBytes(INTERVAL_NANOS * 5 / 2, INTERVAL_NANOS * 3);
        assertThat(LongStream.range(0, 3).map(counter::getIntervalBytes)).containsExactly(400L, 400L, 207L);
        assertThat(counter.getTotals()).isEqualTo(new ByteCounts(900, 1007));
    }

    @Test
    void overwritesIntervalsOlderThanOneHour() {
        FlowCounter counter = new FlowCounter();
        counter.addBytes(0, 1000);
        counter.attributeBytes(0, INTERVAL_NANOS);
        counter.attributeBytes(INTERVAL_NANOS, (FlowCounter.MAX_INTERVAL_COUNT + 1) * INTERVAL_NANOS);
        assertThat(counter.getIntervalBytes(FlowCounter.MAX_INTERVAL_COUNT)).isZero();
    }

    @Test
    void peakWindowSpansSecondBoundaries() {
        TrafficSeries series = new TrafficSeries(0, 500, new long[] {0, 60, 70, 0, 100});
        assertThat(series.getPeakBytes(Duration.ofSeconds(1))).isEqualTo(130);
    }

    @Test
    void stallLastsFromALateTickUntilTheBuffersCanHaveDrained() {
        StallDetector detector = new StallDetector(TICK_NANOS);
        detector.onTick(TICK_NANOS);
        assertThat(detector.isStalled(2 * TICK_NANOS)).isFalse();
        assertThat(detector.isStalled(101 * TICK_NANOS)).isTrue();
        for (long tickIndex = 101; tickIndex < 130; tickIndex++) {
            detector.onTick(tickIndex * TICK_NANOS);
            assertThat(detector.isStalled(tickIndex * TICK_NANOS)).isEqualTo(tickIndex < 126);
        }
    }
}
