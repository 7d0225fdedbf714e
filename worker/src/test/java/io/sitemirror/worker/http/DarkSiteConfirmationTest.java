package io.sitemirror.worker.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.CatchUpStatus;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.FlowStatus;
import io.sitemirror.worker.status.PeerTraffic;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.status.WorkerReporter;
import io.sitemirror.worker.status.WorkerSample;
import io.sitemirror.worker.testing.StaticMembership;
import io.sitemirror.worker.testing.TestConfigs;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** East has not reached North for a minute, and is connected to Harbor. */
class DarkSiteConfirmationTest {
    private static final WorkerInfo WORKER = new WorkerInfo(new HostPort("127.0.0.1", 13), 1);

    private final DirectTransport transport = new DirectTransport();

    /** Harbor closes the connection of a request with a higher scope byte. */
    private volatile int maxScope = Byte.MAX_VALUE;

    private boolean brokersAnswer = true;

    @Test
    void siteWhoseOwnBrokersDoNotAnswerIsNotReady() {
        brokersAnswer = false;

        assertThat(listFailuresAtEast("north")).singleElement().asString().contains("broker", "does not answer");
    }

    @Test
    void siteThatAPeerReachesIsAwaitedUnlessItIsIgnored() {
        startHarbor(1);

        assertThat(listFailuresAtEast()).singleElement().asString().contains("harbor reaches it", "ignore=north");
        assertThat(listFailuresAtEast("north")).isEmpty();
    }

    @Test
    void ignoredPeerIsAskedIfNoOtherIsReachable() {
        startHarbor(1);
        assertThat(listFailuresAtEast("harbor")).singleElement().asString().contains("harbor reaches it");
        assertThat(listFailuresAtEast("harbor", "north")).isEmpty();

        startHarbor(0);
        assertThat(listFailuresAtEast("harbor")).isEmpty();
    }

    @Test
    void siteThatNoPeerReachesIsNotAwaited() {
        startHarbor(0);

        assertThat(listFailuresAtEast()).isEmpty();
    }

    @Test
    void peerThatDoesNotAnswerConfirmsNothing() {
        startHarbor(0);
        maxScope = -1;

        assertThat(listFailuresAtEast()).singleElement().asString().contains("has not confirmed");
    }

    @Test
    void peerOfAnEarlierReleaseDoesNotPreventReadiness() {
        startHarbor(0);
        maxScope = 2;

        assertThat(listFailuresAtEast()).isEmpty();
    }

    private void startHarbor(int northConnectionCount) {
        List<PeerTraffic> traffic = List.of(createTraffic("north", northConnectionCount), createTraffic("east", 1));
        createService("harbor", new WorkerSample(0, List.of(), List.of(), traffic, List.of()))
                .serve(Runnable::run, (peerSite, request) -> {
                    throw new IOException("Unknown status request");
                });
    }

    private List<String> listFailuresAtEast(String... ignoredSites) {
        WorkerSample sample = new WorkerSample(
                0,
                List.of(createFlow("north", 10), createFlow("harbor", 0)),
                List.of(
                        new CheckpointStatus("north", 5, 0, 0, 0, 60_000, true),
                        new CheckpointStatus("harbor", 5, 0, 0, 0, 500, true)),
                List.of(createTraffic("harbor", 1)),
                List.of());
        return createService("east", sample)
                .assessReadiness(List.of(ignoredSites), Set.of())
                .getFailures();
    }

    private StatusService createService(String site, WorkerSample sample) {
        Membership membership = new StaticMembership(site, WORKER) {
            @Override
            public void confirmAssignment(Executor executor, Consumer<SiteAssignment> callback) {
                if (brokersAnswer) {
                    super.confirmAssignment(executor, callback);
                }
            }
        };
        membership.getAssignments().set(Map.of("east", createAssignment("east"), "harbor", createAssignment("harbor")));
        return new StatusService(
                site,
                new ObservableValue<>(TestConfigs.createThreeSites("")),
                transport,
                membership,
                new WorkerReporter(() -> sample, new ProblemRegistry()));
    }

    private static SiteAssignment createAssignment(String site) {
        return new SiteAssignment(site, 1, List.of(WORKER), WORKER, List.of(WORKER), Map.of(), List.of(WORKER));
    }

    private static FlowStatus createFlow(String origin, int laggingCount) {
        return new FlowStatus(
                origin, 10, 10, 0, 0, 0, 0, 0, 0, false, Long.MAX_VALUE, new CatchUpStatus(laggingCount, 60_000, 0));
    }

    private static PeerTraffic createTraffic(String site, int connectionCount) {
        return new PeerTraffic(site, "records", connectionCount, 0, 0);
    }

    /** Connects East to the only listener, on the caller's thread. */
    private final class DirectTransport implements Transport {
        private Function<Connection, ConnectionHandler> acceptor;

        @Override
        public void listen(Service service, Executor executor, Function<Connection, ConnectionHandler> newAcceptor) {
            acceptor = newAcceptor;
        }

        @Override
        public Connection connect(
                String site, HostPort address, Service service, Executor executor, ConnectionHandler handler) {
            ConnectionHandler server = acceptor.apply(new DirectConnection("east", handler, handler, Byte.MAX_VALUE));
            return new DirectConnection(site, server, handler, maxScope);
        }
    }

    private record DirectConnection(String peerSite, ConnectionHandler receiver, ConnectionHandler client, int maxScope)
            implements Connection {
        @Override
        public String getPeerSite() {
            return peerSite;
        }

        @Override
        public void send(ByteBuf message) {
            try {
                if (message.getByte(1) > maxScope) {
                    throw new IOException("Unknown status request");
                }
                receiver.onMessage(message);
            } catch (IOException e) {
                client.onClose(e);
            } finally {
                message.release();
            }
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void close() {}
    }
}
