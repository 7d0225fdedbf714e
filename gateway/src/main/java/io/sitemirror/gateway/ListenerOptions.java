package io.sitemirror.gateway;

import io.sitemirror.gateway.api.ListenerRole;
import io.sitemirror.gateway.numbering.VirtualNodes;
import io.sitemirror.gateway.transport.TlsContext;
import io.sitemirror.worker.config.HostPort;
import org.jspecify.annotations.Nullable;

/**
 * One range of ports.
 *
 * @param bindAddress the address of the bootstrap port. The nodes' ports follow it.
 * @param tls null for plaintext
 */
public record ListenerOptions(
        ListenerRole role,
        HostPort bindAddress,
        VirtualNodes nodes,
        @Nullable TlsContext tls) {}
