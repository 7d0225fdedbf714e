package io.sitemirror.worker.link;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedNetwork;
import java.lang.reflect.Proxy;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReconnectingConnectionTest {
    private static final HostPort SERVER = new HostPort("server", 1);

    private record Recorder(List<String> events) implements ConnectionHandler {
        @Override
        public void onOpen() {
            events.add("open");
        }

        @Override
        public void onMessage(ByteBuf message) {
            events.add("message");
        }

        @Override
        public void onClose(Throwable cause) {
            events.add("close");
        }
    }

    private final ManualScheduler simulation = new ManualScheduler();
    private final SimulatedNetwork network = new SimulatedNetwork(simulation);
    private final List<String> clientEvents = new ArrayList<>();
    private final List<String> serverEvents = new ArrayList<>();
    private final ReconnectingConnection connection = new ReconnectingConnection(
            network.addWorker("north", new HostPort("client", 1)),
            simulation,
            "harbor",
            () -> SERVER,
            Service.RECORDS,
            new Recorder(clientEvents));

    ReconnectingConnectionTest() {
        network.setDelay("north", "harbor", ofMillis(90));
        network.addWorker("harbor", SERVER).listen(Service.RECORDS, simulation, accepted -> new Recorder(serverEvents));
    }

    @Test
    void reopensWithinOneAttemptIntervalAndARoundTripOfAnOutage() {
        simulation.advanceTime(ofSeconds(1));
        network.cut("north", "harbor");
        simulation.advanceTime(ofSeconds(60));
        connection.send(Unpooled.wrappedBuffer(new byte[1]));
        assertThat(connection.getLastFailure()).isInstanceOf(SocketTimeoutException.class);

        network.healAll();
        simulation.advanceTime(ofMillis(100 + 180));

        assertThat(clientEvents).containsExactly("open", "close", "open");
        assertThat(serverEvents).doesNotContain("message");
    }

    @Test
    void keepsOneSessionWhenTheHandshakeOutlastsManyAttempts() {
        network.setDelay("north", "harbor", ofSeconds(1));

        simulation.advanceTime(ofSeconds(10));

        assertThat(clientEvents).containsExactly("open");
        assertThat(countOpenServerConnections()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"0, 30", "100, 5", "1000, 2"})
    void dialsLessOftenWhileTheTransportIsBusy(long queueDelayMs, int expectedAttemptCount) {
        UnansweredTransport transport = new UnansweredTransport(ofMillis(queueDelayMs), false);

        dialForThreeSeconds(transport);

        assertThat(transport.attemptCount).isEqualTo(expectedAttemptCount);
    }

    @Test
    void keepsTwoAttemptsInAProxyThatAcceptsThemDuringAnOutage() {
        UnansweredTransport transport = new UnansweredTransport(Duration.ZERO, true);

        dialForThreeSeconds(transport);

        assertThat(transport.openAttemptIndexes).containsExactly(0, 5);
    }

    @Test
    void stopsDialingWhenClosed() {
        simulation.advanceTime(ofMillis(100));

        connection.close();
        simulation.advanceTime(ofSeconds(10));

        assertThat(clientEvents).isEmpty();
        assertThat(countOpenServerConnections()).isZero();
    }

    private int countOpenServerConnections() {
        return Collections.frequency(serverEvents, "open") - Collections.frequency(serverEvents, "close");
    }

    private void dialForThreeSeconds(Transport transport) {
        ReconnectingConnection dialing = new ReconnectingConnection(
                transport, simulation, "harbor", () -> SERVER, Service.RECORDS, new Recorder(new ArrayList<>()));
        simulation.advanceTime(ofMillis(2_999));
        assertThat(dialing.isOpen()).isFalse();
    }

    private final class UnansweredTransport implements Transport {
        private final Set<Integer> openAttemptIndexes = new TreeSet<>();
        private final Duration queueDelay;
        private final boolean proxied;
        private int attemptCount;

        UnansweredTransport(Duration queueDelay, boolean proxied) {
            this.queueDelay = queueDelay;
            this.proxied = proxied;
        }

        @Override
        public void listen(Service service, Executor executor, Function<Connection, ConnectionHandler> acceptor) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Connection connect(
                String site, HostPort address, Service service, Executor executor, ConnectionHandler handler) {
            int index = attemptCount++;
            openAttemptIndexes.add(index);
            if (proxied) {
                executor.execute(() -> handler.onHandshakeStage(HandshakeStage.CONNECTED));
            }
            return (Connection) Proxy.newProxyInstance(
                    Connection.class.getClassLoader(),
                    new Class<?>[] {Connection.class},
                    (proxy, method, arguments) -> {
                        assertThat(method.getName()).isEqualTo("close");
                        return openAttemptIndexes.remove(index);
                    });
        }

        @Override
        public void runAfterPendingEvents(Executor executor, Runnable task) {
            simulation.schedule(queueDelay, task);
        }
    }
}
