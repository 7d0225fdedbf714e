package io.sitemirror.worker.link.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.TestAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransportAuthenticationTest extends TransportFixture {
    private static final byte[] MESSAGE = {1, 2, 3};

    private final TestAuthority otherAuthority = new TestAuthority();

    @Test
    void refusesACertificateOfAnUnknownAuthorityInBothRoles() throws Exception {
        Node north = startNode("north", TLS);
        Node harbor = startWithBothAuthorities("harbor", otherAuthority);

        for (Client client : List.of(new Client(north, harbor), new Client(harbor, north))) {
            assertThat(client.awaitClose()).isInstanceOf(IOException.class);
            assertThat(client.opened).isFalse();
        }
        assertThat(getProblemKinds(north)).containsExactly("link_handshake_failed");
    }

    @Test
    void refusesAWorkerOfAnotherSiteThanTheDialedOne() throws Exception {
        Node north = startNode("north", TLS);

        Client client =
                new Client(north.transport(), "harbor", startNode("east", TLS).getAddress(), Service.RECORDS);

        assertThat(client.awaitClose()).hasMessage("expected a worker of site 'harbor', found 'east'");
        assertThat(getProblemKinds(north)).containsExactly("link_handshake_failed");
        new Client(north, startNode("harbor", TLS)).exchangeBytes(MESSAGE);
        assertThat(getProblemKinds(north)).isEmpty();
    }

    @Test
    void neverFallsBackToPlaintext() throws Exception {
        Node north = startNode("north", TLS);
        Node harbor = startNode("harbor", PLAINTEXT);

        for (Client client : List.of(new Client(north, harbor), new Client(harbor, north))) {
            assertThat(client.awaitClose()).hasMessageContaining("tls.enabled is");
            assertThat(client.opened).isFalse();
        }
    }

    @Test
    void namesTheFaultySettingAtStartup() throws Exception {
        Path directory = createCredentials("east");
        assertStartupFailure(directory, "tls.certificate must have the subject CN 'north', found [east]");

        authority.issueCertificate(directory, "north", Duration.ofDays(-1));
        assertStartupFailure(directory, "NotAfter");

        otherAuthority.issueCertificate(directory, "north");
        assertStartupFailure(directory, "issued by tls.ca");

        authority.issueCertificate(directory, "north");
        Files.copy(
                createCredentials("north").resolve("site-key.pem"),
                directory.resolve("site-key.pem"),
                StandardCopyOption.REPLACE_EXISTING);
        assertStartupFailure(directory, "tls.key");

        Files.writeString(directory.resolve("site-key.pem"), "text");
        assertStartupFailure(directory, "PKCS#8");

        Files.writeString(directory.resolve("ca.pem"), "");
        assertStartupFailure(directory, "tls.ca must contain PEM certificates");
    }

    @Test
    void acceptsPemFilesWithAByteOrderMarkAndCrlf() throws Exception {
        Path directory = createCredentials("North");
        for (String name : List.of("ca.pem", "site.pem", "site-key.pem")) {
            Files.writeString(
                    directory.resolve(name),
                    "\uFEFF" + Files.readString(directory.resolve(name)).replace("\n", "\r\n") + "\r\n");
        }
        Node north = startNode("north", directory, TLS);

        assertThat(new Client(north, north).exchangeBytes(MESSAGE)).isEqualTo(MESSAGE);
    }

    @Test
    void rotatesTheCertificateAndTheAuthorityWithoutARestart() throws Exception {
        Node north = startWithBothAuthorities("north", authority);
        Node east = startWithBothAuthorities("east", otherAuthority);
        Node harbor = startWithBothAuthorities("harbor", authority);
        Client rotatedPeer = new Client(east, north);
        Client outdatedPeer = new Client(harbor, north);
        rotatedPeer.exchangeBytes(MESSAGE);
        outdatedPeer.exchangeBytes(MESSAGE);

        TestAuthority.writeBundle(north.directory(), otherAuthority);
        await().atMost(TIMEOUT).until(() -> getProblemKinds(north).equals(List.of("tls_files_invalid")));
        assertThat(new Client(harbor, north).exchangeBytes(MESSAGE)).isEqualTo(MESSAGE);
        otherAuthority.issueCertificate(north.directory(), "north", Duration.ofDays(1));

        assertThat(outdatedPeer.awaitClose()).isInstanceOf(IOException.class);
        assertThat(getProblemKinds(north)).containsExactly("certificate_expiring");
        assertThat(rotatedPeer.exchangeBytes(MESSAGE)).isEqualTo(MESSAGE);
        TestAuthority.writeBundle(east.directory(), otherAuthority);
        assertThat(new Client(startNode("east", east.directory(), TLS), north).exchangeBytes(MESSAGE))
                .isEqualTo(MESSAGE);
    }

    @Test
    void reportsACertificateThatExpiresWhileInUse() throws Exception {
        Path directory = createCredentials("north");
        authority.issueCertificate(directory, "north", Duration.ofSeconds(4));
        Node north = startNode("north", directory, TLS);

        await().atMost(TIMEOUT)
                .untilAsserted(() ->
                        assertThat(north.problems().getProblems().toString()).contains("tls.certificate expired at"));
    }

    private Node startWithBothAuthorities(String site, TestAuthority issuer) throws IOException {
        Path directory = createCredentials(site);
        TestAuthority.writeBundle(directory, authority, otherAuthority);
        issuer.issueCertificate(directory, site);
        return startNode(site, directory, TLS);
    }

    private void assertStartupFailure(Path directory, String expectedText) {
        assertThatThrownBy(() -> startNode("north", directory, TLS))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(expectedText);
    }

    private static List<String> getProblemKinds(Node node) {
        return node.problems().getProblems().stream().map(Problem::kind).toList();
    }
}
