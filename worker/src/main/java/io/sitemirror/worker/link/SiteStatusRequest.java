package io.sitemirror.worker.link;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.status.SiteStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** The request of {@link Service#STATUS} for the status of a whole site. */
public final class SiteStatusRequest {
    private static final byte[] BYTES = {1, 1};

    private SiteStatusRequest() {}

    /** Asks the worker at {@code address}, which belongs to the caller's own {@code site}. */
    public static CompletableFuture<SiteStatus> send(
            Transport transport, String site, HostPort address, Duration timeout) {
        return Requests.send(transport, site, address, Service.STATUS, BYTES, timeout)
                .thenApply(json -> {
                    try {
                        return Json.decode(json, SiteStatus.class);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                });
    }

    public static boolean matches(byte[] request) {
        return Arrays.equals(request, BYTES);
    }
}
