package io.sitemirror.worker.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** PEM files for mutual TLS between workers. The paths are null only if {@code enabled} is false. */
public record TlsConfig(
        boolean enabled,
        @Nullable Path ca,
        @Nullable Path certificate,
        @Nullable Path key) {}
