package io.sitemirror.gateway;

import io.sitemirror.gateway.transport.TlsContext;
import io.sitemirror.worker.route.RouteSecurity;
import java.util.Map;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.jspecify.annotations.Nullable;

/**
 * How the connections of clients reach one site's brokers.
 *
 * @param tls null for plaintext
 */
public record BrokerSecurity(@Nullable TlsContext tls, boolean requiresSasl) {
    /** Takes the protocol and the trusted authorities from a site's Kafka properties, but none of its credentials. */
    public static BrokerSecurity fromProperties(Map<String, String> properties) {
        SecurityProtocol protocol = RouteSecurity.getProtocol(properties);
        return new BrokerSecurity(
                RouteSecurity.usesTls(protocol) ? TlsContext.createForBrokers(properties) : null,
                RouteSecurity.usesSasl(protocol));
    }
}
