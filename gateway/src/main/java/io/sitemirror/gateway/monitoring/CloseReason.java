package io.sitemirror.gateway.monitoring;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Why a gateway has ended a client's connection. */
public enum CloseReason {
    CONNECTION_LIMIT("Run more gateways, or find the client that opens so many connections."),
    UNAUTHENTICATED_LIMIT("Find the host that opens connections without authenticating. Other clients retry."),
    MALFORMED("Check the client's security.protocol, and the certificates that it trusts."),
    OVERSIZED("Make the client's requests smaller."),
    TIMEOUT("Check the client and its network."),
    MEMORY("Give the gateway a larger heap, or run more gateways."),
    BROKER("Check that broker. Its listener must not require a client certificate."),
    /** An idle connection to no particular broker has made room for a new one. */
    IDLE(null),
    /** The client has ended the exchange, or the gateway serves no site, which another problem explains. */
    OTHER(null);

    private final @Nullable String fix;

    CloseReason(@Nullable String fix) {
        this.fix = fix;
    }

    /** Returns null if such a close is no problem by itself. */
    @Nullable
    String getFix() {
        return fix;
    }

    String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
