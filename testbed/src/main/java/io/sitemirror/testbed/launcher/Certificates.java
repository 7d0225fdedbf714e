package io.sitemirror.testbed.launcher;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Generates a certificate authority and one certificate per site. */
final class Certificates {
    private static final String AUTHORITY_NAME = "SiteMirror testbed CA";
    private static final Duration VALIDITY = Duration.ofDays(365);

    private Certificates() {}

    /** Writes {@code NAME.pem} and {@code NAME-key.pem} for {@code ca} and for each site. */
    static void writeCertificates(Path directory, List<String> sites) {
        try {
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(256);
            KeyPair authorityKeys = generator.generateKeyPair();
            writeIdentity(directory, "ca", AUTHORITY_NAME, authorityKeys, authorityKeys);
            for (String site : sites) {
                writeIdentity(directory, site, site, generator.generateKeyPair(), authorityKeys);
            }
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("cannot generate certificates in " + directory + ": " + e, e);
        }
    }

    private static void writeIdentity(
            Path directory, String fileName, String commonName, KeyPair keys, KeyPair authorityKeys)
            throws IOException, OperatorCreationException {
        Instant notBefore = Instant.now().minus(Duration.ofHours(1));
        byte[] certificate = new JcaX509v3CertificateBuilder(
                        new X500Name("CN=" + AUTHORITY_NAME),
                        new BigInteger(64, new SecureRandom()),
                        Date.from(notBefore),
                        Date.from(notBefore.plus(VALIDITY)),
                        new X500Name("CN=" + commonName),
                        keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(commonName.equals(AUTHORITY_NAME)))
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate()))
                .getEncoded();
        writePem(directory.resolve(fileName + ".pem"), new PemObject("CERTIFICATE", certificate));
        writePem(
                directory.resolve(fileName + "-key.pem"),
                new PemObject("PRIVATE KEY", keys.getPrivate().getEncoded()));
    }

    private static void writePem(Path file, PemObject content) throws IOException {
        try (PemWriter writer = new PemWriter(Files.newBufferedWriter(file))) {
            writer.writeObject(content);
        }
    }
}
