package io.sitemirror.gateway.site;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.ReconnectingConnection;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.position.gateway.GatewayServer;
import io.sitemirror.worker.proto.GatewayAnswer;
import io.sitemirror.worker.proto.GatewayQuery;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Sends queries to the workers of one site, on one lasting connection to each. Its public methods are thread-safe. */
final class WorkerClient implements Workers, AutoCloseable {
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_QUEUED_QUERY_COUNT = 50_000;

    private record PendingQuery(GatewayQuery query, CompletableFuture<GatewayAnswer> result) {}

    private final Map<HostPort, Peer> peers = new LinkedHashMap<>();
    private final CompletableFuture<Void> connected = new CompletableFuture<>();
    private final Transport transport;
    private final Scheduler scheduler;
    private final String site;
    private final List<HostPort> seeds;
    private List<HostPort> owners = List.of();
    private long nextQueryId;
    private boolean closed;
    private volatile boolean anyResponsive;

    /** {@code transport} must have the certificate of {@code site}. */
    WorkerClient(Transport transport, Scheduler scheduler, String site, List<HostPort> seeds) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.site = site;
        this.seeds = seeds;
        scheduler.execute(this::updatePeers);
    }

    /** Completes when a worker has answered for the first time. */
    CompletableFuture<Void> getConnected() {
        return connected;
    }

    /** Returns whether a worker has answered on a connection that is still open. */
    boolean hasResponsiveWorker() {
        return anyResponsive;
    }

    @Override
    public CompletableFuture<GatewayAnswer> sendQuery(GatewayQuery.Builder query) {
        // The timeout also covers a scheduler that has stopped.
        CompletableFuture<GatewayAnswer> result =
                new CompletableFuture<GatewayAnswer>().orTimeout(QUERY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        scheduler.execute(() -> {
            Peer peer = selectPeer(query);
            if (peer == null) {
                result.completeExceptionally(new KafkaException(describeUnreachableWorkers()));
            } else {
                peer.addQuery(query, result);
            }
        });
        return result;
    }

    @Override
    public void close() {
        scheduler.execute(() -> {
            closed = true;
            updatePeers();
        });
    }

    /** Without a connection to a group's owner, another worker answers with the current owners. */
    private @Nullable Peer selectPeer(GatewayQuery.Builder query) {
        Peer owner = query.hasGroup() && !owners.isEmpty()
                ? peers.get(owners.get(
                        ClampedPosition.getGroupPartition(query.getGroup().getGroup(), owners.size())))
                : null;
        if (owner != null && owner.responsive) {
            return owner;
        }
        List<Peer> candidates =
                peers.values().stream().filter(peer -> peer.responsive).toList();
        // A worker keeps the lookups that a partition's previous query has started.
        int hash = query.getLog().getTopic().hashCode() + query.getLog().getPartition();
        return candidates.isEmpty() ? null : candidates.get(Math.floorMod(hash, candidates.size()));
    }

    private String describeUnreachableWorkers() {
        return "No worker of site " + site + " answers gateways; they must run, in the gateway's version: "
                + peers.entrySet().stream()
                        .map(entry -> entry.getKey() + ": "
                                + entry.getValue().connection.getLastFailure())
                        .toList();
    }

    private void updatePeers() {
        Set<HostPort> addresses = new LinkedHashSet<>();
        if (!closed) {
            addresses.addAll(seeds);
            addresses.addAll(owners);
        }
        List<Peer> removed = new ArrayList<>();
        peers.entrySet().removeIf(entry -> !addresses.contains(entry.getKey()) && removed.add(entry.getValue()));
        addresses.forEach(address -> peers.computeIfAbsent(address, Peer::new));
        for (Peer peer : removed) {
            peer.connection.close();
            peer.onClose(new IOException("The gateway has closed the connection"));
        }
    }

    private final class Peer implements ConnectionHandler {
        private final Map<Long, PendingQuery> sentQueries = new HashMap<>();
        private final Queue<PendingQuery> queuedQueries = new ArrayDeque<>();
        private final HostPort address;
        private final ReconnectingConnection connection;
        private Cancellable timer = () -> {};

        /** Whether the worker has answered on this connection. */
        private boolean responsive;

        Peer(HostPort address) {
            this.address = address;
            connection = new ReconnectingConnection(transport, scheduler, site, () -> address, Service.GATEWAY, this);
        }

        void addQuery(GatewayQuery.Builder query, CompletableFuture<GatewayAnswer> result) {
            if (queuedQueries.size() >= MAX_QUEUED_QUERY_COUNT) {
                result.completeExceptionally(
                        new KafkaException(MAX_QUEUED_QUERY_COUNT + " queries are waiting for worker " + address));
                return;
            }
            queuedQueries.add(new PendingQuery(query.setId(nextQueryId++).build(), result));
            sendQueuedQueries();
        }

        @Override
        public void onOpen() {
            addQuery(GatewayQuery.newBuilder(), new CompletableFuture<>());
        }

        @Override
        public void onMessage(ByteBuf message) throws IOException {
            GatewayAnswer answer = GatewayAnswer.parseFrom(ByteBufUtil.getBytes(message));
            PendingQuery pending = sentQueries.remove(answer.getId());
            responsive = true;
            anyResponsive = true;
            restartTimer();
            sendQueuedQueries();
            if (answer.getPositionOwnersCount() > 0) {
                owners = answer.getPositionOwnersList().stream()
                        .map(HostPort::parse)
                        .toList();
                updatePeers();
            }
            connected.complete(null);
            if (pending != null && answer.hasFailure()) {
                pending.result().completeExceptionally(new KafkaException(answer.getFailure()));
            } else if (pending != null) {
                pending.result().complete(answer);
            }
        }

        @Override
        public void onClose(Throwable cause) {
            responsive = false;
            anyResponsive = peers.values().stream().anyMatch(peer -> peer.responsive);
            timer.cancel();
            List<PendingQuery> failed = new ArrayList<>(sentQueries.values());
            failed.addAll(queuedQueries);
            sentQueries.clear();
            queuedQueries.clear();
            KafkaException failure = new KafkaException("The connection to worker " + address + " ended: " + cause);
            failed.forEach(pending -> pending.result().completeExceptionally(failure));
        }

        private void sendQueuedQueries() {
            while (sentQueries.size() < GatewayServer.MAX_PENDING_QUERY_COUNT && !queuedQueries.isEmpty()) {
                PendingQuery pending = queuedQueries.remove();
                if (!pending.result().isDone()) {
                    sentQueries.put(pending.query().getId(), pending);
                    connection.send(pending.query());
                    if (sentQueries.size() == 1) {
                        restartTimer();
                    }
                }
            }
        }

        /** The transport's keep-alives continue while a worker's position thread is stalled. */
        private void restartTimer() {
            timer.cancel();
            if (!sentQueries.isEmpty()) {
                timer = scheduler.schedule(QUERY_TIMEOUT, () -> {
                    connection.reconnect();
                    onClose(new IOException("It has not answered for " + QUERY_TIMEOUT.toSeconds() + " s"));
                });
            }
        }
    }
}
