package io.sitemirror.worker.link.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** North has bound Harbor to the cluster {@code former}. */
class ClusterIdCheckTest extends TransportFixture {
    private static final byte[] MESSAGE = {1};

    @ParameterizedTest
    @ValueSource(strings = {TLS, PLAINTEXT})
    void deliversNoMessageOnceTheServerHasAnotherCluster(String yaml) throws Exception {
        Node harbor = startNode("harbor", yaml);
        Node north = startNorth(yaml);
        Client earlyClient = new Client(north, harbor);
        assertThat(earlyClient.exchangeBytes(MESSAGE)).isEqualTo(MESSAGE);

        harbor.transport().setStoredClusterIds(site -> "rebuilt");

        for (Client client : List.of(earlyClient, new Client(north, harbor))) {
            client.sendBytes(MESSAGE);
            await().atMost(TIMEOUT).until(() -> client.closeCause.isDone() || !client.messages.isEmpty());
            assertThat(client.messages).isEmpty();
            assertThat(client.awaitClose())
                    .hasMessageContaining("bound to Kafka cluster former, but its worker uses rebuilt");
        }
    }

    @Test
    void deliversTheMessagesOfTheBoundClusterAndServesAnyOther() throws Exception {
        Node harbor = startNode("harbor", TLS);
        Node north = startNorth(TLS);

        harbor.transport().setStoredClusterIds(Map.of("harbor", "former")::get);
        assertThat(new Client(north, harbor).exchangeBytes(MESSAGE)).isEqualTo(MESSAGE);

        harbor.transport().setStoredClusterIds(Map.of("harbor", "rebuilt")::get);
        assertThat(new Client(harbor, north).exchangeBytes(MESSAGE)).isEqualTo(MESSAGE);
    }

    private Node startNorth(String yaml) throws IOException {
        Node north = startNode("north", yaml);
        north.transport().setStoredClusterIds(Map.of("north", "own", "harbor", "former")::get);
        return north;
    }
}
