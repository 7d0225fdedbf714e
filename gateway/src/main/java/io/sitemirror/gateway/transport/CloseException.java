package io.sitemirror.gateway.transport;

import io.sitemirror.gateway.monitoring.CloseReason;
import java.io.IOException;

/** Ends a client's connection for a known reason. */
public final class CloseException extends IOException {
    private static final long serialVersionUID = 1;

    private final CloseReason reason;

    public CloseException(CloseReason reason, String message) {
        super(message);
        this.reason = reason;
    }

    CloseReason getReason() {
        return reason;
    }
}
