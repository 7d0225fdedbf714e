package io.sitemirror.testbed.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sitemirror.testbed.shaper.TrafficSeries;
import org.junit.jupiter.api.Test;

class LinkPhasesTest {
    private static final TrafficSeries SERIES =
            new TrafficSeries(0, 100, new long[] {0, 50, 100, 40, 100, 70, 10, 10, 100});

    @Test
    void includesGapsAndIgnoresTrafficAfterTheRecovery() {
        LinkPhases phases = LinkPhases.fromSeries(SERIES, 0.8, 1000);

        assertThat(new double[] {phases.rampSeconds(), phases.utilization(), phases.tailSeconds()})
                .containsExactly(new double[] {0.2, 0.8, 0.3}, within(1e-9));
    }

    @Test
    void findsNoPhaseOnAMostlyIdleLink() {
        assertThat(LinkPhases.fromSeries(SERIES, 0.8, 2000).utilization()).isNaN();
    }
}
