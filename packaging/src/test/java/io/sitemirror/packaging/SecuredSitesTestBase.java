package io.sitemirror.packaging;

import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.sitemirror.testbed.launcher.JvmProfile;
import io.sitemirror.testbed.launcher.Replicator;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.launcher.TestbedOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The extracted release, and three clusters with TLS, SASL and an authorizer, but without workers. */
abstract class SecuredSitesTestBase {
    static final ObjectMapper JSON = new ObjectMapper();

    final List<SecuredSite> sites = new ArrayList<>();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    Release release;
    Testbed testbed;
    SecuredSite north;
    SecuredSite east;
    SecuredSite harbor;

    @BeforeEach
    void startClusters() throws Exception {
        assumeTrue(
                System.getenv("CI") != null
                        || !Release.runProgram(directory, 0, "sh", "-c", "command -v openssl || true")
                                .isEmpty(),
                "openssl is not installed");
        release = Release.extractInto(directory);
        Release.runProgram(directory, 0, "sh", "-ec", release.readExample("install.md", "sh") + """
                openssl req -x509 $key_options -subj /CN=broker -addext subjectAltName=IP:127.0.0.1 -keyout broker.pem -out kafka-ca.pem
                cat kafka-ca.pem >> broker.pem
                """);
        testbed = Testbed.start(TestbedOptions.builder(directory.resolve("testbed"))
                .replicator(Replicator.NONE)
                .jvmProfile(JvmProfile.SMALL)
                .brokerVersion(Testbed.EAST, TestbedOptions.OLDEST_BROKER_VERSION)
                .brokerProperty("authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer")
                .brokerProperty("super.users", "User:ANONYMOUS")
                .brokerProperty("listener.name.secure.ssl.keystore.type", "PEM")
                .brokerProperty(
                        "listener.name.secure.ssl.keystore.location",
                        directory.resolve("broker.pem").toString())
                .brokerProperty("listener.name.secure.sasl.enabled.mechanisms", "PLAIN,SCRAM-SHA-512")
                .brokerProperty(
                        "listener.name.secure.scram-sha-512.sasl.jaas.config",
                        ScramLoginModule.class.getName() + " required;")
                .brokerProperty(
                        "listener.name.secure.plain.sasl.jaas.config",
                        PlainLoginModule.class.getName() + " required user_sitemirror=\"secret-of-harbor\";")
                .build());
        // The testbed starts no workers, so their reserved ports are free.
        for (String site : Testbed.SITES) {
            sites.add(new SecuredSite(
                    release,
                    directory.resolve(site),
                    testbed.getBootstrapServers(site),
                    testbed.getWorkerHttpUri(site, 0).getPort()));
        }
        north = sites.get(0);
        east = sites.get(1);
        harbor = sites.get(2);
    }

    @AfterEach
    void stopClusters() {
        sites.forEach(SecuredSite::close);
        if (testbed != null) {
            testbed.close();
        }
    }

    static void waitUntil(ThrowingRunnable assertions) {
        await().atMost(Duration.ofMinutes(3)).pollInSameThread().untilAsserted(assertions);
    }
}
