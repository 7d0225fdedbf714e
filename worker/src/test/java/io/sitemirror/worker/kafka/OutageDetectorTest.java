package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutageDetectorTest {
    @ParameterizedTest
    @CsvSource({"true, PT2S, 1", "true, PT0.5S, 0", "false, PT60S, 0"})
    void reportsOnlyALongSilenceWithAFailedRequest(boolean requestFails, Duration silence, int expectedCount) {
        AtomicInteger outageCount = new AtomicInteger();
        OutageDetector detector = new OutageDetector();
        detector.setListener(outageCount::incrementAndGet);
        detector.recordResponse(0);
        if (requestFails) {
            detector.recordFailure();
        }

        detector.recordResponse(silence.toNanos());
        detector.recordResponse(2 * silence.toNanos());

        assertThat(outageCount).hasValue(expectedCount);
    }
}
