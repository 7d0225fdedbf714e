package io.sitemirror.worker.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.StubCluster;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;

class BatchedLookupTest {
    @Test
    void reportsUnreachableBrokersInsteadOfAMissingTopic() throws Exception {
        int closedPort;
        try (ServerSocket socket = new ServerSocket(0)) {
            closedPort = socket.getLocalPort();
        }
        CompletableFuture<KafkaException> failure = new CompletableFuture<>();
        try (KafkaEventLoop eventLoop = new KafkaClients(Map.of("bootstrap.servers", "127.0.0.1:" + closedPort))
                .startEventLoop("unreachable-client")) {
            eventLoop.execute(() -> new BrokerLogReader(eventLoop, Duration.ZERO)
                    .listOffsetByTopicId(
                            new TopicIdPartition(StubCluster.TOPIC_ID, 0, StubCluster.TOPIC),
                            ListOffsetsRequest.LATEST_TIMESTAMP,
                            IsolationLevel.READ_UNCOMMITTED,
                            offset -> {},
                            failure::complete));

            assertThat(failure.get(20, TimeUnit.SECONDS)).hasMessage("No broker answers metadata requests");
        }
    }

    @Test
    void sendsALookupAndBothProbesOfItsTopicIdBeforeAnyResponse() throws Exception {
        try (StubCluster cluster = new StubCluster(false);
                KafkaEventLoop eventLoop = cluster.startEventLoop()) {
            eventLoop.execute(() -> new BrokerLogReader(eventLoop, Duration.ZERO)
                    .listOffsetByTopicId(
                            new TopicIdPartition(StubCluster.TOPIC_ID, 0, StubCluster.TOPIC),
                            ListOffsetsRequest.LATEST_TIMESTAMP,
                            IsolationLevel.READ_UNCOMMITTED,
                            offset -> {},
                            error -> {}));

            assertThat(cluster.takeRequest().apiKey()).isEqualTo(ApiKeys.FETCH);
            assertThat(cluster.takeRequest().apiKey()).isEqualTo(ApiKeys.LIST_OFFSETS);
            assertThat(cluster.takeRequest().apiKey()).isEqualTo(ApiKeys.FETCH);
        }
    }
}
