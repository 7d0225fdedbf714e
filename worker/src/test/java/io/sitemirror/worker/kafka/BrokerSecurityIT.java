package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sitemirror.worker.kafka.ListenerProbe.Result;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.TestAuthority;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.test.JaasUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Renewed credentials and wrong protocols, against one broker with mutual TLS, one with SASL and one with neither. */
class BrokerSecurityIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration VALIDITY = Duration.ofDays(1);
    private static final TestAuthority AUTHORITY = new TestAuthority();

    @TempDir
    static Path directory;

    private static EmbeddedKafka tlsBroker;
    private static EmbeddedKafka saslBroker;

    @BeforeAll
    static void startBrokers() throws IOException {
        TestAuthority.writeBundle(directory, AUTHORITY);
        Map<String, String> properties = createTlsProperties(writeKeyStore("broker.pem", VALIDITY));
        properties.put("listener.security.protocol.map", "EXTERNAL:SSL,CONTROLLER:PLAINTEXT");
        properties.put("ssl.client.auth", "required");
        tlsBroker = new EmbeddedKafka(1, properties);
        saslBroker = new EmbeddedKafka(1, Map.of(), SecurityProtocol.SASL_PLAINTEXT);
    }

    @AfterAll
    static void stopBrokers() throws Exception {
        tlsBroker.close();
        saslBroker.close();
    }

    @Test
    void existingClientsUseAKeyStoreThatWasRenewedInPlace() throws IOException {
        Map<String, Object> properties = createClientProperties("SSL", "SSL");
        properties.putAll(createTlsProperties(writeKeyStore("renewed.pem", VALIDITY.negated())));
        KafkaClients clients = new KafkaClients(properties);
        try (Admin admin = clients.withShortRequestTimeout().createAdmin("test");
                KafkaEventLoop eventLoop = clients.startEventLoop("test")) {
            assertThat(admin.describeCluster().clusterId()).failsWithin(TIMEOUT);

            writeKeyStore("renewed.pem", VALIDITY);
            clients.renewCredentials(properties);

            assertConnected(admin, eventLoop);
        }
    }

    @Test
    void existingClientsUseARenewedPassword() {
        Map<String, Object> properties = new HashMap<>(saslBroker.getClientProperties());
        properties.put("sasl.jaas.config", EmbeddedKafka.createJaasConfig(JaasUtils.KAFKA_PLAIN_ADMIN, "revoked"));
        KafkaClients clients = new KafkaClients(properties);
        try (Admin admin = clients.createAdmin("test");
                KafkaEventLoop eventLoop = clients.startEventLoop("test")) {
            assertThat(admin.describeCluster().clusterId()).failsWithin(TIMEOUT);

            clients.renewCredentials(saslBroker.getClientProperties());

            assertConnected(admin, eventLoop);
        }
    }

    @Test
    void keepsThePreviousPasswordIfTheBrokerRejectsTheNewOne() {
        KafkaClients clients = new KafkaClients(saslBroker.getClientProperties());
        Map<String, Object> properties = new HashMap<>(saslBroker.getClientProperties());
        properties.put("sasl.jaas.config", EmbeddedKafka.createJaasConfig(JaasUtils.KAFKA_PLAIN_ADMIN, "wrong"));

        assertThatThrownBy(() -> clients.renewCredentials(properties))
                .isInstanceOf(KafkaException.class)
                .hasRootCauseInstanceOf(AuthenticationException.class);

        try (Admin admin = clients.createAdmin("test");
                KafkaEventLoop eventLoop = clients.startEventLoop("test")) {
            assertConnected(admin, eventLoop);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "PLAINTEXT, PLAINTEXT,",
        "SASL_PLAINTEXT, SASL_PLAINTEXT,",
        "SSL, SSL,",
        "PLAINTEXT, SSL, SSL or SASL_SSL",
        "SASL_PLAINTEXT, SSL, SSL or SASL_SSL",
        "SASL_SSL, SSL, SSL",
        "PLAINTEXT, SASL_PLAINTEXT, SASL_PLAINTEXT",
        "SASL_SSL, SASL_PLAINTEXT, SASL_PLAINTEXT",
        "SASL_PLAINTEXT, PLAINTEXT, PLAINTEXT",
        "SSL, PLAINTEXT, PLAINTEXT"
    })
    void namesTheListenersProtocol(String configured, String listener, String expectedName) throws IOException {
        Result result = new ListenerProbe(createClientProperties(configured, listener)).probeListeners();

        if (expectedName == null) {
            assertThat(result).isEqualTo(new Result.Match());
        } else {
            assertThat(result).asString().contains("protocol is " + configured + ",", "expects " + expectedName + ".");
        }
    }

    @Test
    void takesAnUntrustedCertificateForNoMismatch() throws IOException {
        Map<String, Object> properties = createClientProperties("SSL", "SSL");
        properties.keySet().removeIf(name -> name.startsWith("ssl."));

        assertThat(new ListenerProbe(properties).probeListeners()).isEqualTo(new Result.Match());
    }

    @Test
    void judgesOnlyTheListenersThatAnswer() throws IOException {
        String closedAddress;
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            closedAddress = "127.0.0.1:" + socket.getLocalPort();
        }
        String tlsAddress = getAddress("SSL");

        assertThat(probePlaintext(closedAddress)).isEqualTo(new Result.Unreachable());
        assertThat(probePlaintext(closedAddress, tlsAddress)).isInstanceOf(Result.Mismatch.class);
        assertThat(probePlaintext(tlsAddress, getAddress("PLAINTEXT"), tlsAddress))
                .isEqualTo(new Result.Match());
    }

    private static Result probePlaintext(String... addresses) {
        return new ListenerProbe(Map.of("bootstrap.servers", String.join(",", addresses))).probeListeners();
    }

    private static void assertConnected(Admin admin, KafkaEventLoop eventLoop) {
        assertThat(admin.describeCluster().clusterId()).succeedsWithin(TIMEOUT);
        await().atMost(TIMEOUT).until(() -> {
            CompletableFuture<Boolean> answered = new CompletableFuture<>();
            eventLoop.execute(() -> eventLoop
                    .getBrokerClient()
                    .send(
                            BrokerClient.ANY_BROKER,
                            0,
                            new MetadataRequest.Builder(List.of(), false),
                            response -> answered.complete(true),
                            failure -> answered.complete(false)));
            return answered.get();
        });
    }

    private static Map<String, Object> createClientProperties(String protocol, String listener) throws IOException {
        Map<String, Object> properties = new HashMap<>(createTlsProperties(writeKeyStore("client.pem", VALIDITY)));
        properties.put("security.protocol", protocol);
        properties.put("bootstrap.servers", getAddress(listener));
        return properties;
    }

    private static String getAddress(String listener) {
        EmbeddedKafka broker = switch (listener) {
            case "SSL" -> tlsBroker;
            case "SASL_PLAINTEXT" -> saslBroker;
            default -> EmbeddedKafka.getShared();
        };
        return broker.getCluster().bootstrapServers();
    }

    private static Map<String, String> createTlsProperties(Path keyStore) {
        return new HashMap<>(Map.of(
                "ssl.keystore.type", "PEM",
                "ssl.keystore.location", keyStore.toString(),
                "ssl.truststore.type", "PEM",
                "ssl.truststore.location", directory.resolve("ca.pem").toString(),
                "ssl.endpoint.identification.algorithm", ""));
    }

    private static Path writeKeyStore(String fileName, Duration validity) throws IOException {
        AUTHORITY.issueCertificate(directory, "north", validity);
        return Files.writeString(
                directory.resolve(fileName),
                Files.readString(directory.resolve("site-key.pem")) + Files.readString(directory.resolve("site.pem")));
    }
}
