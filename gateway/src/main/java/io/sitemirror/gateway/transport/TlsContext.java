package io.sitemirror.gateway.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.sitemirror.worker.link.netty.InMemoryHandshake;
import io.sitemirror.worker.status.ProblemRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.network.ConnectionMode;
import org.apache.kafka.common.security.ssl.SslFactory;

/** Creates TLS engines from Kafka's {@code ssl.*} properties. Thread-safe. */
public final class TlsContext {
    private static final String INVALID_PROBLEM = "tls_files_invalid";
    private static final ConfigDef DEFINITION = new ConfigDef()
            .withClientSslSupport()
            .define("ssl.client.auth", ConfigDef.Type.STRING, "none", ConfigDef.Importance.LOW, "");

    private record Source(Map<String, String> properties, List<ByteBuffer> fileContents) {}

    private final ConnectionMode mode;
    private volatile SslFactory factory;
    private Source loadedSource;

    private TlsContext(ConnectionMode mode, Map<String, String> properties) {
        this.mode = mode;
        loadedSource = readSource(mode, properties);
        factory = createFactory(mode, loadedSource);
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
        return new TlsContext(ConnectionMode.CLIENT, siteProperties);
    }

    public static Set<String> getPropertyNames() {
        return DEFINITION.names();
    }

    /** Applies changed properties and stores to new connections. Unusable ones change nothing, and are a problem of {@code subject}. */
    public synchronized void reloadFiles(
            Supplier<Map<String, String>> properties, String subject, ProblemRegistry problems) {
        try {
            Source source = readSource(mode, properties.get());
            if (!source.equals(loadedSource)) {
                factory = createFactory(mode, source);
                loadedSource = source;
            }
            problems.clear(INVALID_PROBLEM, subject);
        } catch (KafkaException | IllegalArgumentException e) {
            problems.report(
                    INVALID_PROBLEM,
                    subject,
                    "The changed TLS files are unusable: " + ExceptionUtils.getRootCauseMessage(e),
                    "Correct them. The previous ones stay in use.");
        }
    }

    SslHandler createHandler(InetSocketAddress peer) {
        return new SslHandler(factory.createSslEngine(peer.getHostString(), peer.getPort()));
    }

    private static Source readSource(ConnectionMode mode, Map<String, String> allProperties) {
        Map<String, String> properties = new TreeMap<>(allProperties);
        properties.keySet().retainAll(DEFINITION.names());
        if (mode == ConnectionMode.CLIENT) {
            properties.keySet().removeIf(name -> name.startsWith("ssl.key") || name.equals("ssl.engine.factory.class"));
        }
        return new Source(
                properties,
                properties.entrySet().stream()
                        .filter(property -> property.getKey().endsWith(".location"))
                        .map(property ->
                                readFile(property.getKey(), property.getValue().strip()))
                        .toList());
    }

    private static ByteBuffer readFile(String property, String path) {
        try {
            return ByteBuffer.wrap(Files.readAllBytes(Path.of(path)));
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "Cannot read " + property + " " + path + " (" + e.getClass().getSimpleName() + ")");
        }
    }

    private static SslFactory createFactory(ConnectionMode mode, Source source) {
        SslFactory factory = new SslFactory(mode);
        factory.configure(DEFINITION.parse(source.properties()));
        if (mode == ConnectionMode.SERVER) {
            checkHandshake(factory);
        }
        return factory;
    }

    /** Kafka accepts a key store without a key, and a key that belongs to another certificate. */
    private static void checkHandshake(SslFactory factory) {
        SSLEngine server = factory.createSslEngine("localhost", 0);
        server.setNeedClientAuth(false);
        try {
            // Whether clients trust the certificate is unknown here. The signature is verified regardless.
            SslContext client = SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(InsecureTrustManagerFactory.INSTANCE)
                    .endpointIdentificationAlgorithm(null)
                    .protocols(server.getEnabledProtocols())
                    .ciphers(List.of(server.getEnabledCipherSuites()))
                    .build();
            InMemoryHandshake.runHandshake(client.newHandler(ByteBufAllocator.DEFAULT), new SslHandler(server));
        } catch (SSLException | DecoderException e) {
            throw new IllegalArgumentException(
                    "ssl.keystore.* must hold a certificate with its private key, but a handshake fails: "
                            + ExceptionUtils.getRootCauseMessage(e));
        }
    }
}
