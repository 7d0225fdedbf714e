package io.sitemirror.worker.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkMeterTest {
    private static final long BUSY_NANOS = 10_000_000;

    @ParameterizedTest
    @ValueSource(longs = {0, BUSY_NANOS / 10, 3 * BUSY_NANOS})
    void measuresTheSameRateHoweverLateTheSenderIs(long idleNanos) {
        LinkMeter meter = new LinkMeter();
        for (int index = 0; index < 1000; index++) {
            meter.addPayloadBytes(100_000);
            meter.addInterval(BUSY_NANOS + idleNanos, idleNanos);
        }

        assertThat(meter.estimatePayloadBytes(Duration.ofSeconds(1))).isBetween(9_800_000L, 10_200_000L);
        assertThat(meter.getIdleFraction()).isCloseTo((double) idleNanos / (BUSY_NANOS + idleNanos), within(0.01));
    }
}
