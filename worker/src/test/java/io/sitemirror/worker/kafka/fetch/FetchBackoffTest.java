package io.sitemirror.worker.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class FetchBackoffTest {
    private final FetchBackoff backoff = new FetchBackoff();

    @Test
    void ignoresAConstantRoundTripAndSingleOutliers() {
        assertThat(getPauseMsAfterProbes(30, 31, 900, 30, 33, 30)).isZero();
    }

    @Test
    void followsTheQueueingDelayUpToALimitAndBack() {
        assertThat(getPauseMsAfterProbes(2, 17, 17, 17)).isEqualTo(30);
        assertThat(getPauseMsAfterProbes(900, 900, 900)).isEqualTo(80);
        assertThat(getPauseMsAfterProbes(2, 3, 2)).isZero();
    }

    private long getPauseMsAfterProbes(long... latenciesMs) {
        for (long latencyMs : latenciesMs) {
            backoff.recordProbe(Duration.ofMillis(latencyMs).toNanos());
        }
        return Duration.ofNanos(backoff.getPauseNanos()).toMillis();
    }
}
