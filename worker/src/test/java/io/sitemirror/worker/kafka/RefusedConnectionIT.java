package io.sitemirror.worker.kafka;

import static io.sitemirror.worker.testing.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.EmbeddedKafka;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.Test;

class RefusedConnectionIT {
    @Test
    void openConnectionsServeTheRequestsOfRefusedOnes() throws Exception {
        try (EmbeddedKafka kafka = new EmbeddedKafka(1, Map.of("max.connections.per.ip", "8"));
                KafkaEventLoop eventLoop = new KafkaClients(kafka.getClientProperties()).startEventLoop("test")) {
            waitUntil(() -> assertThat(sendRequest(eventLoop, 0)).succeedsWithin(Duration.ofSeconds(10)));

            ConnectionRange range = ConnectionRange.GROUP_WRITE;
            List<CompletableFuture<MetadataResponse>> responses = IntStream.range(0, 100)
                    .mapToObj(key -> sendRequest(eventLoop, range.getFirstIndex() + key % range.getCount(List.of())))
                    .toList();

            responses.forEach(response -> assertThat(response).succeedsWithin(Duration.ofSeconds(10)));
        }
    }

    private static CompletableFuture<MetadataResponse> sendRequest(KafkaEventLoop eventLoop, int connectionIndex) {
        CompletableFuture<MetadataResponse> result = new CompletableFuture<>();
        eventLoop.execute(() -> eventLoop
                .getBrokerClient()
                .<MetadataResponse>send(
                        0,
                        connectionIndex,
                        new MetadataRequest.Builder(List.of(), false),
                        result::complete,
                        result::completeExceptionally));
        return result;
    }
}
