package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ResponseMemoryTest {
    private static final int RESPONSE_SIZE = 5 << 20;
    private static final int CONNECTION_COUNT = 6;

    private record Response(SocketChannel socket, ByteBuffer bytes) {}

    private final List<Response> responses = new ArrayList<>();
    private final List<Integer> receivedSizes = new ArrayList<>();
    private final Metrics metrics = new Metrics();
    private final BrokerSelector selector = new BrokerSelector(
            new AdminClientConfig(Map.of("bootstrap.servers", "127.0.0.1:1")),
            new RenewedChannelBuilder(() -> Map.of("bootstrap.servers", "127.0.0.1:1")),
            metrics,
            Time.SYSTEM,
            new ResponseMemoryPool(new BufferRecycler(), 2L * RESPONSE_SIZE),
            new LogContext());

    @AfterEach
    void closeConnections() throws IOException {
        selector.close();
        metrics.close();
        for (Response response : responses) {
            response.socket().close();
        }
    }

    @Test
    void receivesLargeResponsesInTurnAndSmallOnesAtOnce() throws IOException {
        startLargeResponses();
        assertThat(getReceivingChannels()).hasSize(2);

        startResponse(10).clear();
        pollUntil(() -> receivedSizes.contains(10));

        finishResponses();
        pollUntil(() -> receivedSizes.size() == CONNECTION_COUNT + 1);
    }

    @Test
    void closedConnectionFreesItsShare() throws IOException {
        startLargeResponses();

        getReceivingChannels().forEach(channel -> selector.close(channel.id()));
        pollUntil(() -> getReceivingChannels().size() == 2);
    }

    private void startLargeResponses() throws IOException {
        for (int index = 0; index < CONNECTION_COUNT; index++) {
            startResponse(RESPONSE_SIZE);
        }
        pollUntil(() -> selector.channels().stream()
                .map(KafkaChannel::currentReceive)
                .allMatch(receive -> receive != null && receive.requiredMemoryAmountKnown()));
    }

    /** Returns the response, whose limit is what the server may send. */
    private ByteBuffer startResponse(int size) throws IOException {
        try (ServerSocketChannel server = ServerSocketChannel.open()) {
            server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            selector.connect(
                    Integer.toString(responses.size()),
                    (InetSocketAddress) server.getLocalAddress(),
                    Selectable.USE_DEFAULT_BUFFER_SIZE,
                    Selectable.USE_DEFAULT_BUFFER_SIZE);
            SocketChannel socket = server.accept();
            socket.configureBlocking(false);
            ByteBuffer bytes =
                    ByteBuffer.allocate(Integer.BYTES + size).putInt(0, size).limit(Integer.BYTES + 1);
            responses.add(new Response(socket, bytes));
            return bytes;
        }
    }

    private void finishResponses() {
        responses.forEach(response -> response.bytes().limit(response.bytes().capacity()));
    }

    private List<KafkaChannel> getReceivingChannels() {
        return selector.channels().stream()
                .filter(channel -> channel.currentReceive() != null
                        && channel.currentReceive().memoryAllocated())
                .toList();
    }

    private void pollUntil(BooleanSupplier condition) throws IOException {
        while (!condition.getAsBoolean()) {
            for (Response response : responses) {
                if (response.bytes().hasRemaining()) {
                    response.socket().write(response.bytes());
                }
            }
            selector.poll(10);
            for (NetworkReceive receive : selector.completedReceives()) {
                receivedSizes.add(receive.payload().limit());
            }
        }
    }
}
