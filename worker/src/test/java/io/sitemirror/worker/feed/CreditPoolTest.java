package io.sitemirror.worker.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sitemirror.worker.testing.ManualScheduler;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CreditPoolTest {
    @ParameterizedTest
    @CsvSource({"500, 500, 1", "1000, 500, 2", "1000, 1, 3"})
    void dividesScarceCreditBySubscriptions(int firstCount, int secondCount, double expectedRatio)
            throws ProtocolException {
        ManualScheduler simulation = new ManualScheduler();
        CreditPool pool = new CreditPool(simulation);
        List<CreditPool.Window> windows = Stream.of(firstCount, secondCount)
                .map(count -> pool.openWindow(() -> count, () -> {}))
                .toList();

        for (CreditPool.Window window : windows) {
            window.consumeCredit(FeedProtocol.MAX_WINDOW_BYTES);
            window.releaseCredit(FeedProtocol.MAX_WINDOW_BYTES);
        }
        simulation.advanceTime(Duration.ofMillis(300));

        assertThat(windows.get(0).getSize() + windows.get(1).getSize()).isEqualTo(FeedProtocol.MAX_WINDOW_BYTES);
        assertThat((double) windows.get(0).getSize() / windows.get(1).getSize()).isCloseTo(expectedRatio, within(0.01));
    }
}
