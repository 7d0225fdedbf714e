package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.Test;

/** Requests wait at brokers that accept connections but never answer. */
class FencedBrokerTest {
    @Test
    void failsStalledRequestsOnlyAfterTheirBrokerIsFenced() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            String host = socket.getInetAddress().getHostAddress();
            Node slow = new Node(0, host, socket.getLocalPort());
            Node frozen = new Node(2, host, socket.getLocalPort());
            List<String> failedIds = new ArrayList<>();
            BrokerClient client =
                    new BrokerClient(() -> Map.of("bootstrap.servers", host + ":" + slow.port()), Runnable::run);
            try {
                client.applyView(new ClusterView(Set.of(0, 2), slow));
                for (Node node : List.of(slow, frozen, ConnectionRouter.getConnection(frozen, 2))) {
                    client.sendToNode(
                            node,
                            MetadataRequest.Builder.allTopics(),
                            60_000,
                            response -> {},
                            error -> failedIds.add(node.idString()));
                }
                client.poll(10);
                client.applyView(new ClusterView(Set.of(0, 1, 2), slow));
                client.poll(10);
                assertThat(failedIds).isEmpty();

                client.applyView(new ClusterView(Set.of(0, 1), slow));
                client.poll(10);
                assertThat(failedIds).containsExactlyInAnyOrder("2", "002");
            } finally {
                client.close();
            }
        }
    }
}
