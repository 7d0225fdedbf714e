package io.sitemirror.worker.link.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.TlsConfig;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.TestAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CredentialsLoaderTest {
    @ParameterizedTest
    @CsvSource({"1, true", "100, false"})
    void reportsAnExpiringIntermediateCertificate(int dayCount, boolean expiring, @TempDir Path directory)
            throws IOException {
        TestAuthority root = new TestAuthority();
        TestAuthority.writeBundle(directory, root);
        root.createIntermediate(Duration.ofDays(dayCount)).issueCertificate(directory, "north");
        TlsConfig config = new TlsConfig(
                true, directory.resolve("ca.pem"), directory.resolve("site.pem"), directory.resolve("site-key.pem"));
        ProblemRegistry problems = new ProblemRegistry();

        new CredentialsLoader("north", config, problems).reloadFiles(config);

        assertThat(problems.getProblems().stream().map(Problem::kind).anyMatch("certificate_expiring"::equals))
                .isEqualTo(expiring);
    }
}
