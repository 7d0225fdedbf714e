package io.sitemirror.worker.budget;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.link.pacing.Pacer;
import org.junit.jupiter.api.Test;

class DemandEstimatorTest {
    private static final long TOTAL_RATE = 50_000_000;
    private static final long SAMPLE_NANOS = 50_000_000;

    @Test
    void doesNotLimitABacklogDuringSlowStartAfterAnOutage() {
        Pacer.Usage idle = new Pacer.Usage(0, 0, 0, 0);
        DemandEstimator estimator = new DemandEstimator(idle, -100 * SAMPLE_NANOS);
        estimator.addSample(idle, TOTAL_RATE, 0);

        for (long index = 1; index <= 40; index++) {
            Pacer.Usage usage = new Pacer.Usage(index * 10_000, index * 10_000, 0, 100_000_000);
            long maxRate =
                    estimator.addSample(usage, TOTAL_RATE, index * SAMPLE_NANOS).maxRate();

            assertThat(maxRate == TOTAL_RATE)
                    .as("unlimited at sample %d", index)
                    .isEqualTo(index < 30);
        }
    }
}
