package io.sitemirror.gateway;

import io.sitemirror.gateway.api.ListenerRole;
import io.sitemirror.gateway.numbering.VirtualNodes;
import io.sitemirror.worker.config.HostPort;
import java.util.Map;

/**
 * One range of ports.
 *
 * @param bindAddress the address of the bootstrap port. The nodes' ports follow it.
 * @param tlsProperties Kafka's {@code ssl.*} properties of a server; empty for plaintext
 */
public record ListenerOptions(
        ListenerRole role, HostPort bindAddress, VirtualNodes nodes, Map<String, String> tlsProperties) {
    /** Omits the properties, which include secrets. */
    @Override
    public String toString() {
        return "ListenerOptions[role=" + role + ", bindAddress=" + bindAddress + ", nodes=" + nodes + "]";
    }
}
