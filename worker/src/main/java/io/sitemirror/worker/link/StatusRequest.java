package io.sitemirror.worker.link;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.status.SiteStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** A request of {@link Service#STATUS}: a version byte (1) and the {@code scope} byte. The response is a {@code type} as JSON. */
public record StatusRequest<T>(int scope, Class<T> type) {
    /** The status of a whole site, which only that site's own workers and commands may read. */
    public static final StatusRequest<SiteStatus> SITE_STATUS = new StatusRequest<>(1, SiteStatus.class);

    /** Asks the worker of {@code site} at {@code address}. */
    public CompletableFuture<T> send(Transport transport, String site, HostPort address, Duration timeout) {
        return Requests.send(transport, site, address, Service.STATUS, encodeRequest(), timeout)
                .thenApply(json -> {
                    try {
                        return Json.decode(json, type);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                });
    }

    public boolean matches(byte[] request) {
        return Arrays.equals(request, encodeRequest());
    }

    private byte[] encodeRequest() {
        return new byte[] {1, (byte) scope};
    }
}
