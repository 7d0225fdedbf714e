package io.sitemirror.worker.link.netty;

import io.sitemirror.worker.config.TlsConfig;
import io.sitemirror.worker.status.ProblemRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps the last usable credentials, so that a partly finished rotation breaks nothing. Thread-safe. */
final class CredentialsLoader {
    private static final String INVALID_PROBLEM = "tls_files_invalid";
    private static final String EXPIRY_PROBLEM = "certificate_expiring";
    private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(7);

    private final String site;
    private final ProblemRegistry problems;
    private TlsCredentials.@Nullable PemFiles loadedFiles;
    private volatile @Nullable TlsCredentials credentials;

    CredentialsLoader(String site, TlsConfig config, ProblemRegistry problems) throws IOException {
        this.site = site;
        this.problems = problems;
        loadFiles(config);
    }

    /** Returns null if TLS is disabled. */
    @Nullable
    TlsCredentials getCredentials() {
        return credentials;
    }

    /** Reads the files again, and returns whether the credentials have changed. */
    synchronized boolean reloadFiles(TlsConfig config) {
        boolean changed = false;
        try {
            changed = loadFiles(config);
            problems.clear(INVALID_PROBLEM, site);
        } catch (IOException e) {
            problems.report(
                    INVALID_PROBLEM,
                    site,
                    e.getMessage() + ".",
                    "Correct the files. The previous credentials stay in use.");
        }
        TlsCredentials current = credentials;
        if (current != null && current.getExpiryTime().isBefore(Instant.now().plus(EXPIRY_WARNING_PERIOD))) {
            problems.report(
                    EXPIRY_PROBLEM,
                    site,
                    "A certificate in tls.certificate "
                            + (current.getExpiryTime().isBefore(Instant.now()) ? "expired" : "expires") + " at "
                            + current.getExpiryTime() + ".",
                    "Replace the certificate and key files. No restart is needed.");
        } else {
            problems.clear(EXPIRY_PROBLEM, site);
        }
        return changed;
    }

    private boolean loadFiles(TlsConfig config) throws IOException {
        TlsCredentials.PemFiles files = config.enabled() ? TlsCredentials.PemFiles.read(config) : null;
        if (Objects.equals(files, loadedFiles)) {
            return false;
        }
        credentials = files == null ? null : new TlsCredentials(files, site);
        loadedFiles = files;
        return true;
    }
}
