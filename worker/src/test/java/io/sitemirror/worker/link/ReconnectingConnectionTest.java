package io.sitemirror.worker.link;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedNetwork;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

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
}
