package io.sitemirror.client;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BrokerGroupStateTest {
    @Test
    void acceptsAnApiTimeoutBelowTheRequestTimeout() throws IOException {
        try (ServerSocket broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                BrokerGroupState state = new BrokerGroupState(
                        Map.of(
                                "bootstrap.servers",
                                "127.0.0.1:" + broker.getLocalPort(),
                                "default.api.timeout.ms",
                                5_000),
                        "billing")) {
            assertThatNoException().isThrownBy(state::getAdmin);
        }
    }
}
