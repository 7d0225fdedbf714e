package io.sitemirror.worker.kafka;

import static io.sitemirror.worker.testing.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.EmbeddedKafka;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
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
                    .mapToObj(key -> sendRequest(eventLoop, range.getFirstIndex() + key % range.getCount(false)))
                    .toList();

            responses.forEach(response -> assertThat(response).succeedsWithin(Duration.ofSeconds(10)));
        }
    }

    @Test
    void burstLeavesConnectionsToClientsAtTheSameAddress() throws Exception {
        try (EmbeddedKafka kafka = new EmbeddedKafka(1, Map.of("max.connections.per.ip", "100"));
                KafkaEventLoop eventLoop = new KafkaClients(kafka.getClientProperties()).startEventLoop("test")) {
            waitUntil(() -> assertThat(sendRequest(eventLoop, 0)).succeedsWithin(Duration.ofSeconds(10)));
            // The second burst follows the broker's answer about its limits.
            for (int burstCount = 0; burstCount < 2; burstCount++) {
                for (int index : acquireAllConnections(eventLoop)) {
                    assertThat(sendRequest(eventLoop, index)).succeedsWithin(Duration.ofSeconds(10));
                }
                assertThat(sendRequest(eventLoop, 0)).succeedsWithin(Duration.ofSeconds(10));
            }

            List<Admin> clients = Stream.generate(() -> Admin.create(kafka.getClientProperties()))
                    .limit(10)
                    .toList();
            try {
                clients.forEach(client -> assertThat(client.describeCluster().nodes())
                        .as("request of a new client")
                        .succeedsWithin(Duration.ofSeconds(30)));
            } finally {
                clients.forEach(client -> client.close(Duration.ZERO));
            }

            try (Admin client = Admin.create(kafka.getClientProperties())) {
                AlterConfigOp raise =
                        new AlterConfigOp(new ConfigEntry("max.connections.per.ip", "5000"), AlterConfigOp.OpType.SET);
                assertThat(client.incrementalAlterConfigs(
                                        Map.of(new ConfigResource(ConfigResource.Type.BROKER, "0"), List.of(raise)))
                                .all())
                        .succeedsWithin(Duration.ofSeconds(30));
            }
            waitUntil(() -> assertThat(acquireAllConnections(eventLoop)).hasSize(384));
        }
    }

    private static List<Integer> acquireAllConnections(KafkaEventLoop eventLoop) {
        List<Integer> indexes = new ArrayList<>();
        ConnectionPool pool = new ConnectionPool(ConnectionRange.GROUP_WRITE, eventLoop);
        Runnable burst = () -> IntStream.range(0, 600)
                .forEach(key -> pool.acquireConnection(0, key, lease -> indexes.add(lease.connectionIndex())));
        CompletableFuture.runAsync(burst, eventLoop).join();
        return indexes;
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
