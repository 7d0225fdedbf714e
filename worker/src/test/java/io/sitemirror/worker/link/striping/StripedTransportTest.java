package io.sitemirror.worker.link.striping;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.Seeds;
import io.sitemirror.worker.testing.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StripedTransportTest {
    private static final HostPort SERVER = new HostPort("server", 1);
    private static final int MESSAGE_COUNT = 200;

    @Test
    void deliversInOrderOverStripesWithDifferentDelays() {
        Seeds.runAll(seed -> {
            Scenario scenario = new Scenario(seed, 4 << 20);

            scenario.sendMessages();

            assertThat(scenario.stripes).hasSize(StripedTransport.MAX_STRIPE_COUNT);
            assertThat(scenario.client.numbers).isEqualTo(createNumbers(MESSAGE_COUNT));
            assertThat(scenario.server.numbers).containsExactly(-1);
        });
    }

    @Test
    void closesBothEndsOnceAndLeavesNoGapWhenAStripeFails() {
        Seeds.runAll(seed -> {
            Scenario scenario = new Scenario(seed, 4 << 20);
            scenario.simulation.schedule(Duration.ofMillis(20 + scenario.random.nextInt(100)), () -> {
                // The client closes a stripe that carries a message without a header.
                scenario.stripes
                        .get(scenario.random.nextInt(scenario.stripes.size()))
                        .socket
                        .send(Unpooled.buffer());
            });

            scenario.sendMessages();

            assertThat(scenario.client.numbers).isEqualTo(createNumbers(scenario.client.numbers.size()));
            assertThat(scenario.client.closeCauses).singleElement().asString().contains("no stripe header");
            assertThat(scenario.server.closeCauses).hasSize(1);
        });
    }

    @Test
    void usesOneSocketForLightTraffic() {
        Scenario scenario = new Scenario(1, 100_000);

        scenario.sendMessages();

        assertThat(scenario.stripes).hasSize(1);
        assertThat(scenario.client.numbers).isEqualTo(createNumbers(MESSAGE_COUNT));
    }

    @Test
    void refusesARepeatedSequenceNumber() {
        Scenario scenario = new Scenario(1, 0);
        scenario.sendMessages();

        scenario.stripes
                .get(0)
                .socket
                .send(Unpooled.buffer().writeInt(0).writeByte(1).writeInt(0));
        scenario.simulation.advanceTime(Duration.ofSeconds(1));

        assertThat(scenario.client.closeCauses).singleElement().asString().contains("received twice");
    }

    private static List<Integer> createNumbers(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    private static final class Recorder implements ConnectionHandler {
        final List<Integer> numbers = new ArrayList<>();
        final List<Throwable> closeCauses = new ArrayList<>();

        @Override
        public void onMessage(ByteBuf message) {
            numbers.add(message.readInt());
        }

        @Override
        public void onClose(Throwable cause) {
            closeCauses.add(cause);
        }
    }

    /** One striped connection. As the server's transport, it gives each stripe a random delay and writability. */
    private static final class Scenario implements Transport {
        final ManualScheduler simulation = new ManualScheduler();
        final Recorder client = new Recorder();
        final Recorder server = new Recorder();
        final List<Stripe> stripes = new ArrayList<>();
        final Random random;
        private final SimulatedNetwork network = new SimulatedNetwork(simulation);
        private final Transport serverTransport = network.addWorker("north", SERVER);
        private final Transport clientTransport = network.addWorker("harbor", new HostPort("client", 1));
        private final List<Connection> accepted = new ArrayList<>();
        private final long inFlightBytes;

        Scenario(long seed, long inFlightBytes) {
            this.inFlightBytes = inFlightBytes;
            random = new Random(seed);
        }

        void sendMessages() {
            Transport transport = new StripedTransport(this);
            transport.listen(Service.RECORDS, simulation, connection -> {
                accepted.add(connection);
                return server;
            });
            transport
                    .connect("north", SERVER, Service.RECORDS, simulation, client)
                    .send(Unpooled.copyInt(-1));
            simulation.advanceTime(Duration.ofMillis(10));
            for (int number = 0; number < MESSAGE_COUNT; number++) {
                accepted.get(0).send(Unpooled.copyInt(number));
                simulation.advanceTime(Duration.ofMillis(1));
            }
            simulation.advanceTime(Duration.ofSeconds(1));
            assertThat(accepted).hasSize(1);
        }

        @Override
        public void listen(Service service, Executor executor, Function<Connection, ConnectionHandler> acceptor) {
            serverTransport.listen(service, executor, socket -> acceptor.apply(new Stripe(socket)));
        }

        @Override
        public Connection connect(
                String site, HostPort address, Service service, Executor executor, ConnectionHandler handler) {
            return clientTransport.connect(site, address, service, executor, handler);
        }

        private final class Stripe implements Connection {
            final Connection socket;
            private final Duration delay = Duration.ofMillis(random.nextInt(30));

            Stripe(Connection socket) {
                this.socket = socket;
                stripes.add(this);
            }

            @Override
            public String getPeerSite() {
                return socket.getPeerSite();
            }

            @Override
            public void send(ByteBuf message) {
                simulation.schedule(delay, () -> socket.send(message));
            }

            @Override
            public boolean isWritable() {
                return random.nextInt(4) == 0;
            }

            @Override
            public long getInFlightBytes() {
                return inFlightBytes;
            }

            @Override
            public void close() {
                socket.close();
            }
        }
    }
}
