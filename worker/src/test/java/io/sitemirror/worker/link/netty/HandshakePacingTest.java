package io.sitemirror.worker.link.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.ReconnectingConnection;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.runtime.Scheduler;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A worker without a lease opens all its connections at once, as it does after a start or an outage. */
class HandshakePacingTest extends TransportFixture {
    private static final String CONFIG = TLS + "links: {uplink: {site: harbor, peers: [north, east], budget: 4Mbit}}\n";

    private record OpenRecorder(Service service, List<Service> openedServices) implements ConnectionHandler {
        @Override
        public void onOpen() {
            openedServices.add(service);
        }

        @Override
        public void onMessage(ByteBuf message) {}

        @Override
        public void onClose(Throwable cause) {}
    }

    @Test
    void dialsASilentWorkerOncePerTimeoutWhileItsSiteIsConnected() throws IOException {
        Node north = startNode("north", CONFIG);
        Node harbor = startNode("harbor", CONFIG);
        List<Service> openedServices = new CopyOnWriteArrayList<>();
        OpenRecorder handler = new OpenRecorder(Service.CHECKPOINTS, openedServices);
        harbor.transport().listen(Service.CHECKPOINTS, executor, connection -> handler);
        north.transport().connect("harbor", harbor.getAddress(), Service.CHECKPOINTS, executor, handler);
        await().atMost(TIMEOUT).until(() -> openedServices.size() == 2);

        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            List<Long> dialNanos = new CopyOnWriteArrayList<>();
            Supplier<HostPort> addresses = () -> {
                dialNanos.add(System.nanoTime());
                return new HostPort("127.0.0.1", silent.getLocalPort());
            };
            Scheduler scheduler = north.transport().getPacers().getScheduler();
            scheduler.execute(() -> new ReconnectingConnection(
                    north.transport(), scheduler, "harbor", addresses, Service.BUDGET, handler));

            await().atMost(TIMEOUT)
                    .until(() -> IntStream.range(1, dialNanos.size())
                            .anyMatch(index -> dialNanos.get(index) - dialNanos.get(index - 1) > 2_500_000_000L));
        }
    }

    @Test
    void startsAControlHandshakeWithoutThePostQuantumKeyShare() throws IOException {
        Node north = startNode("north", TLS);
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            north.transport()
                    .connect(
                            "harbor",
                            new HostPort("127.0.0.1", server.getLocalPort()),
                            Service.CHECKPOINTS,
                            executor,
                            new OpenRecorder(Service.CHECKPOINTS, new ArrayList<>()));

            try (Socket socket = server.accept()) {
                DataInputStream input = new DataInputStream(socket.getInputStream());
                // A TLS record starts with its type and version.
                input.skipNBytes(new Preamble(true, Service.CHECKPOINTS, "north").encode().length + 3L);
                assertThat(input.readUnsignedShort())
                        .as("size of the ClientHello")
                        .isBetween(100, 600);
            }
        }
    }

    @Test
    void opensControlConnectionsBeforeDataConnectionsWithinTheReserve() throws IOException {
        Node north = startNode("north", CONFIG);
        Node harbor = startNode("harbor", CONFIG);
        for (Node node : List.of(north, harbor)) {
            node.transport()
                    .getPacers()
                    .getScheduler()
                    .execute(() -> node.transport().getPacers().setWorkerCount(3));
        }
        List<Service> controlServices =
                List.of(Service.CHECKPOINTS, Service.CHECKPOINTS, Service.CHECKPOINTS, Service.DIRECTORY);
        for (Service service : List.of(Service.CHECKPOINTS, Service.DIRECTORY)) {
            harbor.transport().listen(service, executor, connection -> new OpenRecorder(service, new ArrayList<>()));
        }
        List<Service> services = new ArrayList<>(Collections.nCopies(12, Service.RECORDS));
        services.addAll(controlServices);
        List<Service> openedServices = new CopyOnWriteArrayList<>();
        Scheduler scheduler = north.transport().getPacers().getScheduler();

        scheduler.execute(() -> services.forEach(service -> new ReconnectingConnection(
                north.transport(),
                scheduler,
                "harbor",
                harbor::getAddress,
                service,
                new OpenRecorder(service, openedServices))));

        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(openedServices)
                        .filteredOn(service -> service != Service.RECORDS)
                        .containsExactlyInAnyOrderElementsOf(controlServices));
        assertThat(openedServices.lastIndexOf(Service.CHECKPOINTS)).isLessThan(services.size() - 1);
        assertThat(openedServices.indexOf(Service.DIRECTORY)).isLessThan(services.size() / 2);
    }
}
