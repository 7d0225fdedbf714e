package io.sitemirror.worker.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.ProblemRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrokerCredentialsReloaderTest {
    private final ProblemRegistry problems = new ProblemRegistry();
    private final List<Map<String, String>> logins = new ArrayList<>();
    private long nowNanos;
    private boolean rejected;
    private Path keyStore;
    private Path passwordFile;
    private ConfigReloader configReloader;
    private BrokerCredentialsReloader reloader;

    @BeforeEach
    void createReloaders(@TempDir Path directory) throws IOException {
        keyStore = Files.writeString(directory.resolve("client.p12"), "first key");
        passwordFile = Files.writeString(directory.resolve("password"), "first");
        Files.setLastModifiedTime(passwordFile, FileTime.fromMillis(1_000));
        Path file = Files.writeString(directory.resolve("sitemirror.yaml"), """
                sites:
                  north:
                    bootstrap.servers: a:1
                    workers: a:2
                    ssl.keystore.location: %s
                    ssl.keystore.password: ${file:password}
                  east: {bootstrap.servers: "b:1", workers: "b:2"}
                tls: {enabled: false}
                """.formatted(keyStore));
        ObservableValue<MirrorConfig> config = new ObservableValue<>(ConfigReader.read(file, "north"));
        configReloader = new ConfigReloader(file, "north", config, problems, () -> nowNanos);
        reloader = new BrokerCredentialsReloader("north", config::get, problems, () -> nowNanos);
    }

    @Test
    void renewsAChangedKeyStoreOnceItIsWritten() throws IOException {
        pollForSeconds(5);
        Files.writeString(keyStore, "sec");
        pollForSeconds(1);
        Files.writeString(keyStore, "second key");
        pollForSeconds(1);
        assertThat(logins).isEmpty();

        pollForSeconds(5);

        assertThat(logins).hasSize(1);
    }

    @Test
    void renewsAReferencedPasswordWithoutARestart() throws IOException {
        Files.writeString(passwordFile, "second");

        pollForSeconds(5);

        assertThat(logins)
                .map(properties -> properties.get("ssl.keystore.password"))
                .containsExactly("second");
        assertThat(problems.getProblems()).isEmpty();
    }

    @Test
    void reportsAndRetriesARejectedLoginWithBackoff() throws IOException {
        rejected = true;
        Files.writeString(keyStore, "second key");
        pollForSeconds(60);
        assertThat(problems.getProblems()).extracting(Problem::kind).containsExactly("broker_credentials_rejected");
        assertThat(logins).hasSizeBetween(6, 10);

        rejected = false;
        pollForSeconds(10);

        assertThat(problems.getProblems()).isEmpty();
    }

    private void pollForSeconds(int durationS) {
        for (int second = 0; second < durationS; second++) {
            nowNanos += Duration.ofSeconds(1).toNanos();
            configReloader.pollFile();
            reloader.pollCredentials(properties -> {
                logins.add(properties);
                if (rejected) {
                    throw new SaslAuthenticationException("Authentication failed");
                }
            });
        }
    }
}
