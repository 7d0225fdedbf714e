package io.sitemirror.worker.link.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sitemirror.worker.config.ConfigReader;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.TestAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Starts transports on loopback that echo the messages of {@link Service#RECORDS}. */
abstract class TransportFixture {
    static final Duration TIMEOUT = Duration.ofSeconds(60);
    static final String TLS = "tls: {ca: ca.pem, certificate: site.pem, key: site-key.pem}\n";
    static final String PLAINTEXT = "tls: {enabled: false}\n";
    static final String LOOPBACK = "127.0.0.1";

    final TestAuthority authority = new TestAuthority();
    final ExecutorService executor = Executors.newSingleThreadExecutor();
    private final List<NettyTransport> transports = new ArrayList<>();

    @TempDir
    Path temporaryDirectory;

    record Node(
            String site,
            Path directory,
            NettyTransport transport,
            ObservableValue<MirrorConfig> config,
            ProblemRegistry problems) {
        HostPort getAddress() {
            return new HostPort(LOOPBACK, transport.getPort());
        }
    }

    /** A connection that records its events. */
    final class Client implements ConnectionHandler {
        final BlockingQueue<byte[]> messages = new LinkedBlockingQueue<>();
        final CompletableFuture<Throwable> closeCause = new CompletableFuture<>();
        final Connection connection;
        volatile boolean opened;

        Client(Node from, Node to) {
            this(from.transport, to.site, to.getAddress(), Service.RECORDS);
        }

        Client(NettyTransport transport, String site, HostPort address, Service service) {
            connection = transport.connect(site, address, service, executor, this);
        }

        void sendBytes(byte[] message) {
            executor.execute(() -> connection.send(Unpooled.wrappedBuffer(message)));
        }

        byte[] receiveBytes() throws InterruptedException {
            return Objects.requireNonNull(
                    messages.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS),
                    () -> "no message; " + closeCause.getNow(null));
        }

        byte[] exchangeBytes(byte[] message) throws InterruptedException {
            sendBytes(message);
            return receiveBytes();
        }

        Throwable awaitClose() {
            return closeCause.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
        }

        @Override
        public void onOpen() {
            opened = true;
        }

        @Override
        public void onMessage(ByteBuf message) {
            messages.add(ByteBufUtil.getBytes(message));
        }

        @Override
        public void onClose(Throwable cause) {
            closeCause.complete(cause);
        }
    }

    @AfterEach
    void closeTransports() {
        transports.forEach(NettyTransport::close);
        executor.shutdownNow();
    }

    static MirrorConfig createConfig(String site, Path directory, String yaml, String northAddressMap) {
        return ConfigReader.parse("""
                sites:
                  north: {bootstrap.servers: "127.0.0.1:1", workers: ["127.0.0.1:11"], address-map: {%s}}
                  east: {bootstrap.servers: "127.0.0.1:2", workers: ["127.0.0.1:12"]}
                  harbor: {bootstrap.servers: "127.0.0.1:3", workers: ["127.0.0.1:13"]}
                """.formatted(northAddressMap) + yaml, directory.resolve("sitemirror.yaml"), site);
    }

    Path createCredentials(String site) throws IOException {
        Path directory = Files.createTempDirectory(temporaryDirectory, site);
        TestAuthority.writeBundle(directory, authority);
        authority.issueCertificate(directory, site);
        return directory;
    }

    Node startNode(String site, String yaml) throws IOException {
        return startNode(site, createCredentials(site), yaml);
    }

    Node startNode(String site, Path directory, String yaml) throws IOException {
        ObservableValue<MirrorConfig> config = new ObservableValue<>(createConfig(site, directory, yaml, ""));
        ProblemRegistry problems = new ProblemRegistry();
        NettyTransport transport = NettyTransport.start(site, config, new HostPort(LOOPBACK, 0), problems);
        transports.add(transport);
        transport.listen(Service.RECORDS, executor, connection -> new ConnectionHandler() {
            @Override
            public void onMessage(ByteBuf message) {
                connection.send(message.retain());
            }

            @Override
            public void onClose(Throwable cause) {}
        });
        return new Node(site, directory, transport, config, problems);
    }
}
