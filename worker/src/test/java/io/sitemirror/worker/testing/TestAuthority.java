package io.sitemirror.worker.testing;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.UUID;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A certificate authority that writes PEM files. */
public final class TestAuthority {
    private static final Duration DEFAULT_VALIDITY = Duration.ofDays(365);

    private final X500Name name = new X500Name("CN=authority-" + UUID.randomUUID());
    private final KeyPair keys = generateKeys();
    private final X509CertificateHolder certificate;

    public TestAuthority() {
        certificate = signCertificate(name, keys, DEFAULT_VALIDITY, true);
    }

    private TestAuthority(TestAuthority issuer, Duration validity) {
        certificate = issuer.signCertificate(name, keys, validity, true);
    }

    /** Returns an authority whose certificate follows those that it issues. */
    public TestAuthority createIntermediate(Duration validity) {
        return new TestAuthority(this, validity);
    }

    /** Writes {@code ca.pem}. */
    public static void writeBundle(Path directory, TestAuthority... authorities) throws IOException {
        try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(directory.resolve("ca.pem")))) {
            for (TestAuthority authority : authorities) {
                writer.writeObject(authority.certificate);
            }
        }
    }

    /** Writes {@code site.pem} and {@code site-key.pem}. */
    public void issueCertificate(Path directory, String site) throws IOException {
        issueCertificate(directory, site, DEFAULT_VALIDITY);
    }

    public void issueCertificate(Path directory, String site, Duration validity) throws IOException {
        KeyPair siteKeys = generateKeys();
        try (JcaPEMWriter certificateWriter = new JcaPEMWriter(Files.newBufferedWriter(directory.resolve("site.pem")));
                JcaPEMWriter keyWriter = new JcaPEMWriter(Files.newBufferedWriter(directory.resolve("site-key.pem")))) {
            certificateWriter.writeObject(
                    signCertificate(new X500Name("O=Test,CN=" + site), siteKeys, validity, false));
            if (!certificate.getIssuer().equals(name)) {
                certificateWriter.writeObject(certificate);
            }
            keyWriter.writeObject(new JcaPKCS8Generator(siteKeys.getPrivate(), null));
        }
    }

    private X509CertificateHolder signCertificate(
            X500Name subject, KeyPair subjectKeys, Duration validity, boolean authority) {
        Instant now = Instant.now();
        try {
            return new JcaX509v3CertificateBuilder(
                            name,
                            BigInteger.valueOf(System.nanoTime()).abs(),
                            Date.from(now.minus(Duration.ofDays(2))),
                            Date.from(now.plus(validity)),
                            subject,
                            subjectKeys.getPublic())
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(authority))
                    .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()));
        } catch (IOException | OperatorCreationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static KeyPair generateKeys() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(256);
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
