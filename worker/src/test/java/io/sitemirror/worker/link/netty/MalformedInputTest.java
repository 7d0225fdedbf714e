package io.sitemirror.worker.link.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Service;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;

/** Plays the peer with raw sockets. */
class MalformedInputTest extends TransportFixture {
    private static final byte[] PLAINTEXT_PREAMBLE = new Preamble(false, Service.RECORDS, "harbor").encode();
    private static final byte[] TLS_PREAMBLE = new Preamble(true, Service.RECORDS, "harbor").encode();
    private static final byte[] CLOSE_FRAME = createFrame(Frames.CLOSE, new byte[0]);

    private final AtomicInteger acceptedCount = new AtomicInteger();
    private final BlockingQueue<Throwable> closeCauses = new LinkedBlockingQueue<>();

    @Test
    void acceptsOnlyAClientWhoseCertificateProvesItsClaim() throws Exception {
        Node north = startServer(TLS);

        connectAsHarbor(north, "east", "TLSv1.3", TLS_PREAMBLE);
        connectAsHarbor(north, "harbor", "TLSv1.2", TLS_PREAMBLE);
        connectAsHarbor(north, "harbor", "TLSv1.3", new Preamble(true, Service.STATUS, "harbor").encode());
        assertThat(getAcceptedCount()).isZero();

        connectAsHarbor(north, "harbor", "TLSv1.3", TLS_PREAMBLE);
        assertThat(getAcceptedCount()).isOne();
    }

    @Test
    void refusesAServerWhoseCertificateContradictsItsClaim() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Path directory = createCredentials("east");
            Client client = new Client(
                    startNode("north", TLS).transport(),
                    "harbor",
                    new HostPort(LOOPBACK, server.getLocalPort()),
                    Service.RECORDS);
            try (SSLSocket socket = startTls(server.accept(), directory)) {
                socket.setUseClientMode(false);
                sendUntilClosed(socket, createFrame(Frames.OPEN, TLS_PREAMBLE));
            }

            assertThat(client.awaitClose()).hasMessageContaining("must have the subject CN 'harbor', found [east]");
            assertThat(client.opened).isFalse();
        }
    }

    @Test
    void refusesUnknownSitesAndVersionsAndEarlyMessages() throws Exception {
        Node north = startServer(PLAINTEXT);

        for (Preamble preamble : List.of(
                new Preamble(false, Service.RECORDS, "west"), new Preamble(2, 3, false, Service.RECORDS, "harbor"))) {
            sendUntilClosed(openSocket(north), preamble.encode(), createFrame(Frames.OPEN, preamble.encode()));
        }
        sendUntilClosed(openSocket(north), PLAINTEXT_PREAMBLE, createFrame(Frames.MESSAGE, new byte[1]));

        assertThat(getAcceptedCount()).isZero();
    }

    @Test
    void closesOnMalformedFrames() throws Exception {
        Node north = startServer(PLAINTEXT);

        assertCloseCause(north, "exceeds", new byte[] {Frames.MESSAGE, -1, -1, -1});
        assertCloseCause(
                north,
                "fragmented message exceeds",
                createFrame(Frames.FRAGMENT, new byte[Connection.MAX_MESSAGE_SIZE]),
                createFrame(Frames.MESSAGE, new byte[1]));
        assertCloseCause(north, "unexpected frame of type 99", createFrame(99, new byte[0]));
        assertCloseCause(north, "unexpected frame of type 4 and size 3", createFrame(Frames.RECEIPT, new byte[3]));
        assertCloseCause(
                north,
                "receipt offset 5",
                createFrame(
                        Frames.RECEIPT,
                        ByteBuffer.allocate(Frames.RECEIPT_SIZE).putLong(5).array()));
    }

    @Test
    void closesASilentConnectionAndKeepsAnIdleOne() throws Exception {
        Node east = startNode("east", PLAINTEXT);
        Client idleClient = new Client(east, east);
        idleClient.exchangeBytes(new byte[1]);

        assertCloseCause(startServer(PLAINTEXT), "nothing received for 3000 ms");

        assertThat(idleClient.exchangeBytes(new byte[1])).hasSize(1);
    }

    @Test
    void survivesRandomBytesAtEachStage() throws Exception {
        Node plaintextNode = startNode("north", PLAINTEXT);
        Node tlsNode = startNode("north", TLS);
        byte[] openFrame = createFrame(Frames.OPEN, PLAINTEXT_PREAMBLE);
        Random random = new Random(1);

        for (int round = 0; round < 100; round++) {
            byte[] input = new byte[random.nextInt(2_000)];
            random.nextBytes(input);
            byte[] mutatedPreamble = PLAINTEXT_PREAMBLE.clone();
            mutatedPreamble[random.nextInt(mutatedPreamble.length)] = (byte) random.nextInt();
            sendAndEndOutput(tlsNode, input);
            sendAndEndOutput(tlsNode, TLS_PREAMBLE, input);
            sendAndEndOutput(plaintextNode, mutatedPreamble, openFrame, input);
            sendAndEndOutput(
                    plaintextNode, PLAINTEXT_PREAMBLE, openFrame, createFrame(random.nextInt(6), input), input);
        }

        for (Node node : List.of(plaintextNode, tlsNode)) {
            await().atMost(TIMEOUT)
                    .until(() ->
                            node.transport().getTraffic().stream().allMatch(traffic -> traffic.connectionCount() == 0));
            assertThat(new Client(node, node).exchangeBytes(new byte[1])).hasSize(1);
        }
    }

    @Test
    void servesPeersWhileUnauthenticatedSocketsExceedTheirLimit() throws Exception {
        Node north = startNode("north", TLS);
        List<Socket> sockets = new ArrayList<>();
        try {
            while (sockets.size() <= SessionRegistry.MAX_PENDING_HANDSHAKES) {
                sockets.add(openSocket(north));
            }

            assertThat(new Client(north, north).exchangeBytes(new byte[1])).hasSize(1);
            assertThat(sockets.get(0).getInputStream().read()).isEqualTo(-1);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private Node startServer(String yaml) throws IOException {
        Node node = startNode("north", yaml);
        node.transport().listen(Service.RECORDS, executor, connection -> {
            acceptedCount.incrementAndGet();
            return new ConnectionHandler() {
                @Override
                public void onMessage(ByteBuf message) {}

                @Override
                public void onClose(Throwable cause) {
                    closeCauses.add(cause);
                }
            };
        });
        return node;
    }

    private int getAcceptedCount() throws Exception {
        return executor.submit(acceptedCount::get).get();
    }

    private void assertCloseCause(Node node, String expectedText, byte[]... frames) throws Exception {
        Socket socket = openSocket(node);
        socket.getOutputStream().write(PLAINTEXT_PREAMBLE);
        socket.getOutputStream().write(createFrame(Frames.OPEN, PLAINTEXT_PREAMBLE));
        sendUntilClosed(socket, frames);
        assertThat(closeCauses.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).hasMessageContaining(expectedText);
    }

    private void connectAsHarbor(Node node, String certificateSite, String protocol, byte[] repeatedPreamble)
            throws IOException {
        Path directory = createCredentials(certificateSite);
        SSLSocket socket = startTls(openSocket(node), directory);
        socket.setEnabledProtocols(new String[] {protocol});
        sendUntilClosed(socket, createFrame(Frames.OPEN, repeatedPreamble), CLOSE_FRAME);
    }

    /** Exchanges preambles with North as Harbor, and layers the JDK's TLS with the credentials in {@code directory}. */
    private static SSLSocket startTls(Socket socket, Path directory) throws IOException {
        socket.getOutputStream().write(TLS_PREAMBLE);
        byte[] expected = new Preamble(true, Service.RECORDS, "north").encode();
        assertThat(socket.getInputStream().readNBytes(expected.length)).isEqualTo(expected);
        JdkSslContext context = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(directory.resolve("ca.pem").toFile())
                .keyManager(
                        directory.resolve("site.pem").toFile(),
                        directory.resolve("site-key.pem").toFile())
                .build();
        return (SSLSocket) context.context().getSocketFactory().createSocket(socket, LOOPBACK, socket.getPort(), true);
    }

    private static Socket openSocket(Node node) throws IOException {
        Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), node.transport().getPort());
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        return socket;
    }

    private static void sendAndEndOutput(Node node, byte[]... parts) throws IOException {
        sendUntilClosed(openSocket(node), true, parts);
    }

    private static void sendUntilClosed(Socket socket, byte[]... parts) {
        sendUntilClosed(socket, false, parts);
    }

    /** Sends {@code parts}, and waits until the transport closes or resets the socket. */
    private static void sendUntilClosed(Socket socket, boolean endOutput, byte[][] parts) {
        try (socket) {
            for (byte[] part : parts) {
                socket.getOutputStream().write(part);
            }
            if (endOutput) {
                socket.shutdownOutput();
            }
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            assertThat(e).isNotInstanceOf(SocketTimeoutException.class);
        }
    }

    private static byte[] createFrame(int type, byte[] payload) {
        return ByteBufUtil.getBytes(Frames.createFrame(type, payload));
    }
}
