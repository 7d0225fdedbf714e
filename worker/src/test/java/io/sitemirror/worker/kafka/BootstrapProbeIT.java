package io.sitemirror.worker.kafka;

import static io.sitemirror.worker.testing.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.EmbeddedKafka;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BootstrapProbeIT {
    private final String broker = EmbeddedKafka.getShared()
            .getClientProperties()
            .get("bootstrap.servers")
            .toString();
    private final String port = broker.substring(broker.lastIndexOf(':'));
    private final List<String> aliases = List.of("127.0.0.1" + port, "localhost" + port);

    @Test
    void excludesOneSilentServerOnlyIfTwoOthersAnswer() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            String silent = "127.0.0.1:" + socket.getLocalPort();

            // The probe has a timeout, which a JVM that is still loading its classes can exceed.
            waitUntil(() -> assertThat(
                            probeServers(silent, aliases.get(0), aliases.get(1)).orElse(List.of()))
                    .containsExactlyInAnyOrderElementsOf(aliases));
            assertThat(probeServers(silent, broker)).isEmpty();
        }
    }

    private static Optional<List<String>> probeServers(String... servers) {
        return BootstrapProbe.findResponsiveServers(
                new KafkaClients(Map.of("bootstrap.servers", String.join(",", servers))));
    }
}
