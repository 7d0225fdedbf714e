package io.sitemirror.worker.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.sitemirror.worker.proto.DigestResponse;
import io.sitemirror.worker.proto.DigestResult;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class OpenTransactionWaiterTest {
    @Test
    void waitsOnlyForTransactionsThatWereOpenAtTheCall() throws Exception {
        Iterator<DigestResult> results =
                List.of(createResult(5, 10), createResult(10, 20)).iterator();

        waitUntilStable(results, Duration.ofMinutes(1));

        assertThat(results).isExhausted();
    }

    @Test
    void namesThePartitionOfATransactionThatStaysOpen() {
        assertThatIOException()
                .isThrownBy(() -> waitUntilStable(List.of(createResult(5, 10)).iterator(), Duration.ZERO))
                .withMessageContaining("orders-0 from offset 5");
    }

    @Test
    void refusesAResponseWithoutAHighWatermark() {
        DigestResult result = DigestResult.newBuilder().setLastStableOffset(5).build();

        assertThatIOException()
                .isThrownBy(() -> waitUntilStable(List.of(result).iterator(), Duration.ZERO))
                .withMessageContaining("earlier release");
    }

    private static DigestResult createResult(long lastStableOffset, long highWatermark) {
        return DigestResult.newBuilder()
                .setLastStableOffset(lastStableOffset)
                .setHighWatermark(highWatermark)
                .build();
    }

    private static void waitUntilStable(Iterator<DigestResult> results, Duration timeout) throws Exception {
        new OpenTransactionWaiter(
                        "north",
                        request -> DigestResponse.newBuilder()
                                .addResults(results.next())
                                .build(),
                        timeout)
                .waitUntilStable(List.of(new TopicPartition("orders", 0)));
    }
}
