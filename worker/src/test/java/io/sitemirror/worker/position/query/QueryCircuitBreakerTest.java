package io.sitemirror.worker.position.query;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class QueryCircuitBreakerTest {
    private final QueryCircuitBreaker<String> breaker = new QueryCircuitBreaker<>();

    @Test
    void onlyOneQueryWaitsForAFailedAddressUntilItAnswers() {
        assertThat(breaker.<String>sendQuery("north", () -> CompletableFuture.failedFuture(new IOException("timeout"))))
                .isCompletedExceptionally();
        CompletableFuture<String> probe = new CompletableFuture<>();

        assertThat(breaker.sendQuery("north", () -> probe)).isNotDone();
        assertThat(breaker.sendQuery("north", () -> probe)).isCompletedExceptionally();
        assertThat(breaker.sendQuery("east", () -> completedFuture("response"))).isCompletedWithValue("response");

        probe.complete("response");
        assertThat(breaker.<String>sendQuery("north", CompletableFuture::new)).isNotDone();
        assertThat(breaker.<String>sendQuery("north", CompletableFuture::new)).isNotDone();
    }
}
