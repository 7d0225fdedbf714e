package io.sitemirror.worker.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** PEM files for mutual TLS between workers. The paths are null only if {@code enabled} is false. */
public record TlsConfig(
        @Setting(description = "With false, links are neither encrypted nor authenticated.", defaultValue = "true")
        boolean enabled,

        @Setting(
                description = "PEM certificates of the authorities that sign all sites' certificates.",
                defaultValue = "null")
        @Nullable
        Path ca,

        @Setting(
                description = "This site's PEM certificate chain. The subject CN is the site name.",
                defaultValue = "null")
        @Nullable
        Path certificate,

        @Setting(description = "The certificate's private key in PKCS#8 PEM.", defaultValue = "null") @Nullable
        Path key) {
    public TlsConfig {
        if (enabled && (ca == null || certificate == null || key == null)) {
            throw new IllegalArgumentException(
                    "set 'ca', 'certificate' and 'key', or 'enabled: false' for plaintext links");
        }
    }
}
