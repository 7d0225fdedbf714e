package io.sitemirror.worker.position.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.ManualScheduler;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TransactionTimeoutTest {
    @Test
    void initialTimeoutLastsUntilAfterTheFirstTransaction() {
        ManualScheduler clock = new ManualScheduler();
        TransactionTimeout timeout = new TransactionTimeout(clock);

        clock.advanceTime(Duration.ofMinutes(1));
        assertThat(timeout.getValue()).hasSeconds(12);

        timeout.recordTransaction(Duration.ofMillis(100).toNanos());
        clock.advanceTime(Duration.ofSeconds(5));
        timeout.recordTransaction(Duration.ofMillis(100).toNanos());
        assertThat(timeout.getValue()).hasSeconds(12);

        clock.advanceTime(Duration.ofSeconds(2));
        assertThat(timeout.getValue()).hasSeconds(6);
    }
}
