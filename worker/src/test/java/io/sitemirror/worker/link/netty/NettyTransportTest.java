package io.sitemirror.worker.link.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.ReconnectingConnection;
import io.sitemirror.worker.link.Requests;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.pacing.LinkPacers;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.PeerTraffic;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NettyTransportTest extends TransportFixture {
    private static final String LINK = "links: {uplink: {site: harbor, peers: [north], budget: 400Mbit}}\n";

    @ParameterizedTest
    @ValueSource(strings = {TLS, PLAINTEXT, TLS + LINK, PLAINTEXT + LINK})
    void deliversMessagesOfAllSizesInOrder(String yaml) throws Exception {
        Node north = startNode("north", yaml);
        Node harbor = startNode("harbor", yaml);
        setLease(north, 48_000_000);
        setLease(harbor, 48_000_000);
        List<byte[]> messages = IntStream.of(0, 1, 1_448, 16_380, 16_384, 0, Connection.MAX_MESSAGE_SIZE, 7, 100_000)
                .mapToObj(NettyTransportTest::createMessage)
                .toList();

        Client client = new Client(north, harbor);
        messages.forEach(client::sendBytes);

        for (byte[] expected : messages) {
            assertThat(client.receiveBytes()).isEqualTo(expected);
        }
        long payloadSize =
                messages.stream().mapToLong(message -> message.length).sum();
        PeerTraffic traffic = north.transport().getTraffic().get(0);
        assertThat(traffic)
                .extracting(PeerTraffic::site, PeerTraffic::service, PeerTraffic::connectionCount)
                .containsExactly("harbor", "records", 1);
        assertThat(List.of(traffic.sentBytes(), traffic.receivedBytes()))
                .allSatisfy(
                        wireSize -> assertThat((double) wireSize / payloadSize).isBetween(1.05, 1.5));
    }

    @Test
    void defersATaskWhileItsThreadIsBusy() throws IOException {
        NettyTransport transport = startNode("north", PLAINTEXT).transport();
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        CompletableFuture<Boolean> ranAfterRelease = new CompletableFuture<>();
        transport.getPacers().getScheduler().execute(released::join);

        transport.runAfterPendingEvents(Runnable::run, () -> ranAfterRelease.complete(released.isDone()));
        released.complete(true);

        assertThat(ranAfterRelease).succeedsWithin(TIMEOUT).isEqualTo(true);
    }

    @Test
    void pacesAConnectionWhoseLinkIsAddedLater() throws Exception {
        Node north = startNode("north", TLS);
        Client client = new Client(north, startNode("harbor", TLS));
        client.exchangeBytes(createMessage(1_000_000));

        north.config().set(createConfig("north", north.directory(), TLS + LINK, ""));
        long startNanos = System.nanoTime();
        setLease(north, 5_000_000);

        assertThat(client.exchangeBytes(createMessage(3_000_000))).hasSize(3_000_000);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(550));
    }

    @Test
    void isIdleOnlyWhileNoMessageWaitsForTheBudget() throws Exception {
        Node north = startNode("north", TLS + LINK);
        Client client = new Client(north, startNode("harbor", TLS));
        client.exchangeBytes(createMessage(1));

        client.sendBytes(createMessage(Connection.MAX_MESSAGE_SIZE));
        assertThat(executor.submit(client.connection::getIdleNanos).get()).isZero();

        setLease(north, 48_000_000);
        client.receiveBytes();
        assertThat(executor.submit(client.connection::getIdleNanos).get()).isPositive();
    }

    @Test
    void resumesABulkSenderAndClosesAfterItsLastMessage() throws Exception {
        Node harbor = startNode("harbor", TLS);
        harbor.transport().listen(Service.RECORDS, executor, connection -> new ConnectionHandler() {
            private int remainingCount = 100;

            @Override
            public void onOpen() {
                onWritable();
            }

            @Override
            public void onWritable() {
                while (connection.isWritable()) {
                    connection.send(Unpooled.wrappedBuffer(new byte[200_000]));
                    if (--remainingCount == 0) {
                        connection.close();
                    }
                }
            }

            @Override
            public void onMessage(ByteBuf message) {}

            @Override
            public void onClose(Throwable cause) {}
        });

        Client client = new Client(startNode("north", TLS), harbor);

        assertThat(client.awaitClose()).hasMessage("closed by the peer");
        assertThat(client.messages.size()).isEqualTo(100);
    }

    @Test
    void closesAConnectionWhoseSenderIgnoresWritability() throws Exception {
        Client client = new Client(startNode("north", PLAINTEXT + LINK), startNode("harbor", PLAINTEXT));
        byte[] message = new byte[Connection.MAX_MESSAGE_SIZE];

        IntStream.range(0, 20).forEach(index -> client.sendBytes(message));

        assertThat(client.awaitClose()).hasMessageContaining("bytes are queued for harbor");
    }

    @Test
    void dialsTheMappedAddress() throws Exception {
        Node harbor = startNode("harbor", TLS);
        HostPort advertised = startNode("east", TLS).getAddress();
        String addressMap = "'%s': '%s'".formatted(advertised, harbor.getAddress());

        try (NettyTransport transport = NettyTransport.startClient(
                "north", createConfig("north", createCredentials("north"), TLS, addressMap))) {
            assertThat(new Client(transport, "harbor", advertised, Service.RECORDS).exchangeBytes(new byte[3]))
                    .hasSize(3);
        }
    }

    @Test
    void namesAServiceThatIsNotRunning() throws Exception {
        Node north = startNode("north", TLS);

        Client client = new Client(north.transport(), "north", north.getAddress(), Service.STATUS);

        assertThat(client.awaitClose()).hasMessageContaining("service STATUS is not running");
        assertThat(client.opened).isFalse();
    }

    @Test
    void closesAConnectionWhoseHandlerRejectsAMessage() throws Exception {
        Node north = startNode("north", PLAINTEXT);
        Requests.serve(north.transport(), Service.RECORDS, executor, (site, request) -> {
            throw new IOException("malformed request");
        });
        Client client = new Client(north, north);

        client.sendBytes(new byte[1]);

        assertThat(client.awaitClose()).isInstanceOf(IOException.class);
        await().atMost(TIMEOUT)
                .until(() -> north.transport().getTraffic().get(0).connectionCount() == 0);
    }

    @Test
    void startsOnlyOneSessionEarlyWithAPeerThatNowRefuses() throws Exception {
        Node north = startNode("north", TLS);
        Node accepting = startNode("harbor", TLS);
        Node refusing = startNode("harbor", TLS);
        Requests.serve(accepting.transport(), Service.STATUS, executor, (site, request) -> {
            throw new IOException("malformed request");
        });
        AtomicInteger sessionCount = new AtomicInteger();
        AtomicInteger refusedDialCount = new AtomicInteger();
        Scheduler scheduler = north.transport().getPacers().getScheduler();

        class RequestingHandler implements ConnectionHandler {
            private final Connection connection = new ReconnectingConnection(
                    north.transport(), scheduler, "harbor", this::selectAddress, Service.STATUS, this);

            private HostPort selectAddress() {
                if (sessionCount.get() > 1) {
                    refusedDialCount.incrementAndGet();
                }
                return (sessionCount.get() == 0 ? accepting : refusing).getAddress();
            }

            @Override
            public void onOpen() {
                sessionCount.incrementAndGet();
                connection.send(Unpooled.wrappedBuffer(new byte[1]));
            }

            @Override
            public void onMessage(ByteBuf message) {}

            @Override
            public void onClose(Throwable cause) {}
        }
        scheduler.execute(RequestingHandler::new);

        await().atMost(TIMEOUT).until(() -> refusedDialCount.get() > 3);
        assertThat(sessionCount).hasValue(2);
    }

    @Test
    void reportsAPortInUse() throws Exception {
        Node north = startNode("north", PLAINTEXT);

        assertThatThrownBy(() -> NettyTransport.start("north", north.config(), north.getAddress(), north.problems()))
                .hasMessageContaining("cannot listen on " + north.getAddress());
    }

    private static void setLease(Node node, long rate) {
        LinkPacers pacers = node.transport().getPacers();
        pacers.getScheduler()
                .execute(() -> pacers.getPacer("uplink").setLease(rate, System.nanoTime() + TIMEOUT.toNanos()));
    }

    private static byte[] createMessage(int size) {
        byte[] message = new byte[size];
        new Random(size).nextBytes(message);
        return message;
    }
}
