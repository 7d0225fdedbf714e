package io.sitemirror.worker.link.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProtocols;
import io.sitemirror.worker.config.TlsConfig;
import io.sitemirror.worker.link.Lane;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * A site's certificate and key with the authorities that it trusts, for mutual TLS 1.3. A certificate names its site in
 * the subject's only CN; host names play no part. Netty uses BoringSSL if its library loads, and otherwise the JDK.
 */
final class TlsCredentials {
    /** The contents of the PEM files. */
    record PemFiles(String ca, String certificate, String key) {
        private static final int MAX_FILE_SIZE = 1 << 20;

        static PemFiles read(TlsConfig config) throws IOException {
            return new PemFiles(
                    readFile("tls.ca", config.ca()),
                    readFile("tls.certificate", config.certificate()),
                    readFile("tls.key", config.key()));
        }

        private static String readFile(String setting, @Nullable Path path) throws IOException {
            byte[] content;
            try (InputStream input = Files.newInputStream(Objects.requireNonNull(path))) {
                content = input.readNBytes(MAX_FILE_SIZE + 1);
            } catch (IOException e) {
                throw new IOException(
                        setting + ": cannot read " + path + " (" + e.getClass().getSimpleName() + ")", e);
            }
            if (content.length > MAX_FILE_SIZE) {
                throw new IOException(setting + ": " + path + " exceeds " + MAX_FILE_SIZE + " bytes");
            }
            return new String(content, StandardCharsets.UTF_8).replace("\uFEFF", "");
        }

        @Override
        public String toString() {
            return "PemFiles[redacted]";
        }
    }

    /** Without the post-quantum key share, a handshake takes half as much of a reserve. */
    private static final String[] CONTROL_KEY_EXCHANGE_GROUPS = {"x25519", "secp256r1"};

    private final List<X509Certificate> certificates;
    private final X509TrustManager trustManager;
    private final SslContext controlClientContext;
    private final SslContext dataClientContext;
    private final SslContext serverContext;

    /** Throws an exception that names the faulty setting unless {@code files} authenticate {@code site}. */
    TlsCredentials(PemFiles files, String site) throws IOException {
        certificates = parseCertificates("tls.certificate", files.certificate);
        checkSite("tls.certificate", certificates.get(0), site);
        trustManager = createTrustManager(parseCertificates("tls.ca", files.ca));
        try {
            SslContextBuilder clientBuilder =
                    SslContextBuilder.forClient().keyManager(openText(files.certificate), openText(files.key));
            dataClientContext = buildContext(clientBuilder);
            controlClientContext =
                    buildContext(clientBuilder.option(OpenSslContextOption.GROUPS, CONTROL_KEY_EXCHANGE_GROUPS));
            serverContext = buildContext(SslContextBuilder.forServer(openText(files.certificate), openText(files.key)));
        } catch (IllegalArgumentException | SSLException e) {
            throw new IOException(
                    "tls.key must be an unencrypted PKCS#8 key (BEGIN PRIVATE KEY) for tls.certificate", e);
        }
        checkHandshake();
    }

    /** Returns the peer's certificate chain, or throws if it does not name {@code expectedSite}. */
    static List<X509Certificate> authenticatePeer(SslHandler handler, String expectedSite) throws SSLException {
        List<X509Certificate> chain = Arrays.stream(
                        handler.engine().getSession().getPeerCertificates())
                .map(X509Certificate.class::cast)
                .toList();
        checkSite("the peer's certificate", chain.get(0), expectedSite);
        return chain;
    }

    /** Returns the message of the innermost cause, which is the specific one in a failed handshake. */
    static String describeFailure(Throwable failure) {
        return failure.getCause() == null
                ? Objects.requireNonNullElse(failure.getMessage(), failure.toString())
                : describeFailure(failure.getCause());
    }

    SslHandler createHandler(boolean client, Lane lane) {
        SslContext clientContext = lane == Lane.CONTROL ? controlClientContext : dataClientContext;
        SslHandler handler = (client ? clientContext : serverContext).newHandler(ByteBufAllocator.DEFAULT);
        // Session applies the timeout.
        handler.setHandshakeTimeoutMillis(0);
        return handler;
    }

    void checkTrust(List<X509Certificate> chain) throws CertificateException {
        trustManager.checkClientTrusted(
                chain.toArray(X509Certificate[]::new),
                chain.get(0).getPublicKey().getAlgorithm());
    }

    /** Returns the earliest expiry in the chain of {@code tls.certificate}. */
    Instant getExpiryTime() {
        return Collections.min(certificates.stream()
                .map(certificate -> certificate.getNotAfter().toInstant())
                .toList());
    }

    private SslContext buildContext(SslContextBuilder builder) throws SSLException {
        return builder.trustManager(trustManager)
                .clientAuth(ClientAuth.REQUIRE)
                .protocols(SslProtocols.TLS_v1_3)
                .endpointIdentificationAlgorithm(null)
                .build();
    }

    /** Connects the credentials to themselves, which finds a wrong key, an unknown issuer, expiry and wrong key usage. */
    private void checkHandshake() throws IOException {
        try {
            InMemoryHandshake.runHandshake(createHandler(true, Lane.CONTROL), createHandler(false, Lane.CONTROL));
        } catch (DecoderException e) {
            throw new IOException(
                    "tls.certificate must be valid now for client and server authentication, be issued by tls.ca and match tls.key: "
                            + describeFailure(e),
                    e);
        }
    }

    private static void checkSite(String description, X509Certificate certificate, String site) throws SSLException {
        List<String> names;
        try {
            names = new LdapName(certificate.getSubjectX500Principal().getName())
                    .getRdns().stream()
                            .filter(name -> name.getType().equalsIgnoreCase("CN"))
                            .map(name -> name.getValue().toString().replaceAll("\\P{Print}", "?"))
                            .toList();
        } catch (InvalidNameException e) {
            throw new SSLException(description + " has an invalid subject", e);
        }
        if (names.size() != 1 || !names.get(0).equalsIgnoreCase(site)) {
            throw new SSLPeerUnverifiedException(
                    description + " must have the subject CN '" + site + "', found " + names);
        }
    }

    private static List<X509Certificate> parseCertificates(String setting, String pem) throws IOException {
        try {
            List<X509Certificate> certificates =
                    CertificateFactory.getInstance("X.509").generateCertificates(openText(pem.strip())).stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (certificates.isEmpty()) {
                throw new CertificateException("the file is empty");
            }
            return certificates;
        } catch (CertificateException e) {
            throw new IOException(setting + " must contain PEM certificates: " + e.getMessage(), e);
        }
    }

    private static X509TrustManager createTrustManager(List<X509Certificate> authorities) throws IOException {
        try {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (X509Certificate authority : authorities) {
                store.setCertificateEntry(Integer.toString(store.size()), authority);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(store);
            return (X509TrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException e) {
            throw new IOException("tls.ca is not usable: " + e.getMessage(), e);
        }
    }

    private static InputStream openText(String text) {
        return new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8));
    }
}
