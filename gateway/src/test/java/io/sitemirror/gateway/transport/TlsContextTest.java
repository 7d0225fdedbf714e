package io.sitemirror.gateway.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.gateway.monitoring.Monitor;
import io.sitemirror.gateway.testing.RawClient;
import io.sitemirror.gateway.testing.TlsProperties;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.ProblemRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.network.ConnectionMode;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.test.TestSslUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsContextTest {
    @Test
    void clientConnectionsNeverPresentTheGatewaysCertificate(@TempDir Path directory) throws Exception {
        Map<String, String> properties =
                TlsProperties.toStrings(new TestSslUtils.SslConfigsBuilder(ConnectionMode.SERVER)
                        .createNewTrustStore(
                                Files.createFile(directory.resolve("trust.jks")).toFile())
                        .build());
        assertThat(relayRequest(properties, "none").authBytes()).hasSize(7);
        assertThatThrownBy(() -> relayRequest(properties, "required")).isInstanceOf(IOException.class);
    }

    @Test
    void keyOfAnotherCertificateIsRefusedAtTheStartAndAtAReload() throws Exception {
        Map<String, String> valid = createPemProperties();
        Map<String, String> mismatched = createPemProperties();
        mismatched.put("ssl.keystore.key", valid.get("ssl.keystore.key"));
        TlsContext context = TlsContext.createForListener(valid);
        ProblemRegistry problems = new ProblemRegistry();

        context.reloadFiles(() -> mismatched, "listener", problems);

        assertThat(problems.getProblems()).extracting(Problem::kind).containsExactly("tls_files_invalid");
        assertThatThrownBy(() -> TlsContext.createForListener(mismatched)).hasMessageContaining("private key");
    }

    @Test
    void listenerWithoutAKeyIsRefused() {
        assertThatThrownBy(() -> TlsContext.createForListener(Map.of())).hasMessageContaining("private key");
    }

    private static Map<String, String> createPemProperties() throws Exception {
        return TlsProperties.toStrings(new TestSslUtils.SslConfigsBuilder(ConnectionMode.SERVER)
                .usePem(true)
                .build());
    }

    /** The broker and the gateway have the same certificate, which the broker trusts. */
    private static SaslAuthenticateResponseData relayRequest(
            Map<String, String> properties, String clientAuthentication) throws IOException {
        Map<String, String> brokerProperties = new HashMap<>(properties);
        brokerProperties.put("ssl.client.auth", clientAuthentication);
        HostPort anyPort = new HostPort("127.0.0.1", 0);
        try (EventLoops loops = new EventLoops(1, Limits.DEFAULT, new Monitor(System::nanoTime))) {
            int brokerPort = loops.listen(
                    anyPort,
                    TlsContext.createForListener(brokerProperties),
                    client -> completedFuture(new Responder(
                            request -> completedFuture(new SaslAuthenticateResponseData().setAuthBytes(new byte[7])))));
            int gatewayPort = loops.listen(
                    anyPort,
                    null,
                    client -> client.connectBroker(
                                    new HostPort("localhost", brokerPort),
                                    TlsContext.createForBrokers(properties),
                                    () -> {})
                            .thenApply(broker -> new Responder(request -> broker.sendRequest(request, 2, "test"))));
            try (RawClient client = RawClient.connect(gatewayPort)) {
                return client.sendRequest(new SaslAuthenticateRequestData(), 2, SaslAuthenticateResponseData.class);
            }
        }
    }

    private record Responder(Function<ApiMessage, CompletableFuture<ApiMessage>> answer) implements RequestHandler {
        @Override
        public CompletableFuture<Reply> handleRequest(Request request) {
            return answer.apply(request.body()).thenApply(request::createReply);
        }

        @Override
        public boolean isAuthenticated() {
            return true;
        }

        @Override
        public void close() {}
    }
}
