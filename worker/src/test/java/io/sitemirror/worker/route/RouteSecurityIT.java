package io.sitemirror.worker.route;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.TestAuthority;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RouteSecurityIT {
    @ParameterizedTest
    @ValueSource(strings = {"required", "requested"})
    void saslListenerIsRefusedOnlyIfItRequiresACertificate(String clientAuth, @TempDir Path directory)
            throws Exception {
        TestAuthority authority = new TestAuthority();
        TestAuthority.writeBundle(directory, authority);
        authority.issueCertificate(directory, "north", Duration.ofDays(1));
        Path keyStore = Files.writeString(
                directory.resolve("store.pem"),
                Files.readString(directory.resolve("site-key.pem")) + Files.readString(directory.resolve("site.pem")));
        Map<String, String> tlsProperties = Map.of(
                "ssl.keystore.type", "PEM",
                "ssl.keystore.location", keyStore.toString(),
                "ssl.truststore.type", "PEM",
                "ssl.truststore.location", directory.resolve("ca.pem").toString(),
                "ssl.endpoint.identification.algorithm", "");
        Map<String, String> brokerProperties = new HashMap<>(tlsProperties);
        brokerProperties.put("listener.security.protocol.map", "EXTERNAL:SASL_SSL,CONTROLLER:SASL_PLAINTEXT");
        brokerProperties.put("listener.name.external.ssl.client.auth", clientAuth);
        try (EmbeddedKafka kafka = new EmbeddedKafka(1, brokerProperties, SecurityProtocol.SASL_PLAINTEXT)) {
            Map<String, String> properties = new HashMap<>(tlsProperties);
            kafka.getClientProperties().forEach((name, value) -> properties.put(name, value.toString()));
            properties.put("security.protocol", "SASL_SSL");

            assertThat(RouteSecurity.checkClientCertificate(properties, "north").isPresent())
                    .isEqualTo(clientAuth.equals("required"));
        }
    }
}
