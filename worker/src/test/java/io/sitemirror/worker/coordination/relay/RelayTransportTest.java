package io.sitemirror.worker.coordination.relay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.proto.RelayRequest;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedNetwork;
import io.sitemirror.worker.testing.SimulatedProcess;
import io.sitemirror.worker.testing.StaticMembership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RelayTransportTest {
    private static final String RESPONSE = "target received request from north";

    private final ManualScheduler simulation = new ManualScheduler();
    private final SimulatedNetwork network = new SimulatedNetwork(simulation);
    private final List<Worker> workers = new ArrayList<>();
    private final List<String> events = new ArrayList<>();
    private final Worker client = new Worker("north", "client");
    private final Worker localRelay = new Worker("north", "local-relay");
    private final Worker target = new Worker("harbor", "target");
    private final Worker remoteRelay = new Worker("harbor", "remote-relay");

    @BeforeEach
    void configureSites() {
        network.setDelay("north", "harbor", ofMillis(90));
        publishAssignments();
    }

    @Test
    void usesAWorkerOfTheTargetsSiteIfNoLocalWorkerReachesTheTarget() {
        Stream.of(client, localRelay).forEach(worker -> network.cut(worker.address, target.address));

        sendRequest();

        assertThat(events).containsExactly("open", RESPONSE);
    }

    @Test
    void usesALocalWorkerIfTheClientReachesNoWorkerOfTheTargetsSite() {
        Stream.of(target, remoteRelay).forEach(worker -> network.cut(client.address, worker.address));

        sendRequest();

        assertThat(events).containsExactly("open", RESPONSE);
    }

    @Test
    void intactPathDependsOnNoOtherWorker() {
        sendRequest();
        localRelay.process.kill();
        remoteRelay.process.kill();
        simulation.advanceTime(ofSeconds(5));

        assertThat(events).containsExactly("open", RESPONSE);
        assertThat(target.connectionCount).isOne();
    }

    @Test
    void dialsNoRelayForADarkSite() {
        network.cut("north", "harbor");

        sendRequest();

        assertThat(events).containsExactly("close");
        assertThat(network.getSentBytes("north", "north")).isZero();
    }

    @Test
    void failsOnceIfTheTargetIsDown() {
        target.process.kill();

        sendRequest();

        assertThat(events).containsExactly("close");
    }

    @Test
    void closingReachesTheTarget() {
        network.cut(client.address, target.address);
        Connection connection = sendRequest();
        assertThat(target.connectionCount).isOne();

        connection.close();
        simulation.advanceTime(ofSeconds(1));

        assertThat(target.connectionCount).isZero();
    }

    @Test
    void closesWhenTheRelayIsEvicted() {
        network.cut(client.address, target.address);
        sendRequest();

        workers.remove(remoteRelay);
        publishAssignments();
        simulation.advanceTime(ofSeconds(1));

        assertThat(events).containsExactly("open", RESPONSE, "close");
        assertThat(target.connectionCount).isZero();
    }

    @Test
    void refusesAClientSiteFromAnotherSite() {
        assertRefused(RelayRequest.newBuilder().setTargetSite("harbor").setClientSite("east"));
    }

    @Test
    void refusesToForwardAnotherSitesMessagesOutOfItsSite() {
        assertRefused(RelayRequest.newBuilder().setTargetSite("north").setTargetAddress(localRelay.address.toString()));
    }

    @Test
    void refusesATargetThatIsNotAMember() {
        Worker unassigned = new Worker("harbor", "unassigned");

        assertRefused(
                RelayRequest.newBuilder().setTargetSite("harbor").setTargetAddress(unassigned.address.toString()));
    }

    private void assertRefused(RelayRequest.Builder request) {
        client.transport
                .connect("harbor", remoteRelay.address, Service.CHECKPOINTS_RELAY, client.process, new EventRecorder())
                .send(request.build());
        simulation.advanceTime(ofSeconds(1));

        assertThat(events).containsExactly("open", "close");
        assertThat(workers).allMatch(worker -> worker.connectionCount == 0);
    }

    private Connection sendRequest() {
        Connection connection = client.transport.connect(
                "harbor", target.address, Service.CHECKPOINTS, client.process, new EventRecorder());
        connection.send(Unpooled.copiedBuffer("request", UTF_8));
        simulation.advanceTime(ofSeconds(4));
        return connection;
    }

    private void publishAssignments() {
        Map<String, SiteAssignment> assignments =
                Map.of("north", createAssignment("north"), "harbor", createAssignment("harbor"));
        workers.forEach(worker -> worker.membership.getAssignments().set(assignments));
    }

    private SiteAssignment createAssignment(String site) {
        List<WorkerInfo> members = workers.stream()
                .filter(worker -> worker.site.equals(site))
                .map(worker -> worker.membership.getSelf())
                .toList();
        return new SiteAssignment(site, 1, members, members.get(0), List.of(), Map.of(), List.of());
    }

    private final class Worker {
        final SimulatedProcess process = new SimulatedProcess(simulation, Duration.ZERO);
        final String site;
        final HostPort address;
        final StaticMembership membership;
        final Transport transport;
        int connectionCount;

        Worker(String site, String host) {
            this.site = site;
            address = new HostPort(host, 1);
            membership = new StaticMembership(site, WorkerInfo.create(address, 0));
            membership.followReachability(network);
            transport = new RelayTransport(site, network.addWorker(site, address, process), process, membership);
            transport.listen(Service.CHECKPOINTS, process, this::acceptConnection);
            workers.add(this);
        }

        private ConnectionHandler acceptConnection(Connection connection) {
            connectionCount++;
            return new ConnectionHandler() {
                @Override
                public void onMessage(ByteBuf message) {
                    String response = "%s received %s from %s"
                            .formatted(address.host(), message.toString(UTF_8), connection.getPeerSite());
                    connection.send(Unpooled.copiedBuffer(response, UTF_8));
                }

                @Override
                public void onClose(Throwable cause) {
                    connectionCount--;
                }
            };
        }
    }

    private final class EventRecorder implements ConnectionHandler {
        @Override
        public void onOpen() {
            events.add("open");
        }

        @Override
        public void onMessage(ByteBuf message) {
            events.add(message.toString(UTF_8));
        }

        @Override
        public void onClose(Throwable cause) {
            events.add("close");
        }
    }
}
