package io.sitemirror.gateway.site;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.sitemirror.gateway.log.SearchingLookup;
import io.sitemirror.gateway.numbering.Namespace;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.link.netty.NettyTransport;
import io.sitemirror.worker.proto.GatewayAnswer;
import io.sitemirror.worker.proto.GatewayQuery;
import io.sitemirror.worker.route.Route;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.ProblemRegistry;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Owns the gateway's own connections to the brokers and workers of the site that serves a route. */
public final class ActiveSite implements AutoCloseable {
    /** Producers need no worker, so a site is served after this time without one. */
    private static final long WORKER_TIMEOUT_MS = 1_000;

    /** Bounds the rate of status queries, which visit all workers. */
    private static final long PEER_CHECK_DELAY_MS = 1_000;

    private final NettyTransport transport;
    private final BrokerAccess brokers;
    private final WorkerClient workers;
    private final OriginAdmission admission;
    private final CompletableFuture<SiteContext> context;

    /** Starts to load the state of the route's active site. */
    public ActiveSite(Deployment deployment, Route route, GatewayMemory memory, ProblemRegistry problems)
            throws IOException {
        long startNanos = System.nanoTime();
        String site = route.activeSite();
        Namespace namespace = new Namespace(route.slots(), site);
        transport = NettyTransport.startClient(site, deployment.observeConfig(site), problems);
        MirrorConfig config = deployment.getConfig(site);
        brokers = new BrokerAccess(deployment.getClients(site));
        workers = new WorkerClient(
                transport, brokers.getScheduler(), site, config.getSite(site).workers());
        WorkerProvenance.Source source = new WorkerProvenance.Source(
                site, namespace.getLocalSlot(), memory.getWitness(), this::sendOriginQuery, workers);
        ProvenanceFactory provenances = (partition, leaderEpoch) ->
                new WorkerProvenance(source, partition, namespace.isCopy(partition.topic()), leaderEpoch);
        admission = new OriginAdmission(
                site,
                route.name(),
                memory.getEvidence(site),
                new RestoreCheck(brokers, provenances)::isUninterrupted,
                () -> checkPeerConnection(config, site));
        MetadataPoller poller = new MetadataPoller(brokers, site);
        PartitionDirectory partitions = new PartitionDirectory(namespace, provenances, poller::requestRefresh);
        context = CompletableFuture.allOf(
                        poller.start(partitions),
                        workers.getConnected().copy().completeOnTimeout(null, WORKER_TIMEOUT_MS, TimeUnit.MILLISECONDS))
                .thenApply(unused -> new SiteContext(
                        namespace,
                        partitions,
                        new SearchingLookup(brokers),
                        workers,
                        memory.getMembers(),
                        memory.getResets(),
                        new ClientPositions(Runtime.getRuntime().maxMemory() / 2),
                        new MovedConsumers(),
                        new KnownProducers(brokers::describeProducers),
                        startNanos));
    }

    /** Completes when the site's state is loaded. */
    public CompletableFuture<SiteContext> getContext() {
        return context;
    }

    /** Without a worker, consumers get neither their offsets nor the records of a new leader epoch. */
    public boolean hasResponsiveWorker() {
        return workers.hasResponsiveWorker();
    }

    /** Returns why consumers get none of the site's own records, or null. */
    public @Nullable String findOriginRefusal() {
        return admission.findRefusal();
    }

    @Override
    public void close() {
        context.completeExceptionally(new IOException("The gateway has left this site"));
        workers.close();
        transport.close();
        brokers.close();
    }

    private CompletableFuture<GatewayAnswer> sendOriginQuery(GatewayQuery.Builder query) {
        return admission
                .fetchRefusal()
                .thenCompose(refusal ->
                        refusal == null ? workers.sendQuery(query) : failedFuture(new KafkaException(refusal)));
    }

    /** A peer's workers send the history entries that the site has lost when they request its records. */
    private CompletableFuture<Boolean> checkPeerConnection(MirrorConfig config, String site) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (SiteReadiness readiness = new SiteReadiness(config, site)) {
                        return readiness.fetchStatus().checkpoints().stream()
                                .anyMatch(CheckpointStatus::hasCurrentPositions);
                    } catch (IOException e) {
                        return false;
                    } catch (InterruptedException e) {
                        Thread.currentThread().interrupt();
                        return false;
                    }
                },
                CompletableFuture.delayedExecutor(PEER_CHECK_DELAY_MS, TimeUnit.MILLISECONDS));
    }
}
