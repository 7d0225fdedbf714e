package io.sitemirror.gateway.transport;

import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.network.ConnectionMode;
import org.apache.kafka.common.security.ssl.SslFactory;

/** Creates TLS engines from Kafka's {@code ssl.*} properties. */
public final class TlsContext {
    private static final ConfigDef DEFINITION = new ConfigDef()
            .withClientSslSupport()
            .define("ssl.client.auth", ConfigDef.Type.STRING, "none", ConfigDef.Importance.LOW, "");

    private final SslFactory factory;

    private TlsContext(ConnectionMode mode, Map<String, ?> properties) {
        factory = new SslFactory(mode);
        factory.configure(DEFINITION.parse(properties));
    }

    /** Returns the context of a listener, whose certificate is in {@code ssl.keystore.*}. */
    public static TlsContext createForListener(Map<String, String> properties) {
        return new TlsContext(ConnectionMode.SERVER, properties);
    }

    /**
     * Returns the context for the broker connections of clients. It omits the key in {@code siteProperties}, which would
     * give every client the gateway's principal.
     */
    public static TlsContext createForBrokers(Map<String, String> siteProperties) {
        Map<String, String> properties = new HashMap<>(siteProperties);
        properties.keySet().removeIf(name -> name.startsWith("ssl.key") || name.equals("ssl.engine.factory.class"));
        return new TlsContext(ConnectionMode.CLIENT, properties);
    }

    SslHandler createHandler(InetSocketAddress peer) {
        return new SslHandler(factory.createSslEngine(peer.getHostString(), peer.getPort()));
    }
}
