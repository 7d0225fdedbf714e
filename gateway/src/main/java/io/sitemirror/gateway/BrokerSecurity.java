package io.sitemirror.gateway;

import io.sitemirror.gateway.transport.TlsContext;
import java.util.Map;
import org.apache.kafka.clients.CommonClientConfigs;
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
        SecurityProtocol protocol = SecurityProtocol.forName(
                properties.getOrDefault(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG, SecurityProtocol.PLAINTEXT.name));
        boolean usesTls = protocol == SecurityProtocol.SSL || protocol == SecurityProtocol.SASL_SSL;
        return new BrokerSecurity(
                usesTls ? TlsContext.createForBrokers(properties) : null,
                protocol == SecurityProtocol.SASL_PLAINTEXT || protocol == SecurityProtocol.SASL_SSL);
    }
}
