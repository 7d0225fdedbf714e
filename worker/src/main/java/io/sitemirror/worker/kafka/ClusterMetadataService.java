package io.sitemirror.worker.kafka;

import io.sitemirror.worker.runtime.Backoff;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Follows the cluster's brokers for all clients of a worker.
 *
 * <p>It polls two brokers for the broker list. One of them is replaced when it fails, when the other omits it, or when
 * the other answers a much later request first. A slow cluster or a pause of this worker therefore replaces neither.
 */
final class ClusterMetadataService {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration SILENCE_TIMEOUT = Duration.ofMillis(300);
    private static final Duration MAX_SILENCE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration TIMEOUT_RESET_DELAY = Duration.ofSeconds(10);
    private static final Duration BOOTSTRAP_TIMEOUT = Duration.ofSeconds(2);
    private static final int POLLED_BROKER_COUNT = 2;

    /** Requests count as queued at a broker if a poll takes this much longer than the shortest one. */
    private static final long MIN_CONTENDED_DELAY_NANOS = Duration.ofMillis(10).toNanos();

    /** The service's requests. No callback runs inside a call. */
    interface BrokerLister {
        /** Returns the bootstrap servers, which have negative IDs, or the brokers that one of them named. */
        List<Node> getKnownNodes();

        void listBrokers(Node node, Consumer<Collection<Node>> onResult, Runnable onFailure);
    }

    private final Scheduler scheduler;
    private final BrokerLister lister;
    private final int bootstrapServerCount;
    private final Set<Node> answeredServers = new HashSet<>();
    private final ObservableValue<ClusterView> view;
    private final CompletableFuture<Optional<List<Node>>> responsiveServers = new CompletableFuture<>();
    private final Map<Node, Long> pendingRequestNanos = new HashMap<>();

    /** The last broker list of each polled broker. The first one is the preferred broker. */
    private final Map<Node, Collection<Node>> polledBrokers = new LinkedHashMap<>();

    /** Grows while preferred brokers are replaced, because each replacement repeats requests in a slow cluster. */
    private final Backoff silenceTimeout = new Backoff(SILENCE_TIMEOUT, MAX_SILENCE_TIMEOUT);

    private final Map<Node, QueueingDelay> delays = new HashMap<>();
    private volatile boolean contended;
    private Cancellable timeoutReset = () -> {};
    private Collection<Node> listedBrokers = List.of();

    ClusterMetadataService(Scheduler scheduler, BrokerLister lister, ObservableValue<ClusterView> view) {
        this.scheduler = scheduler;
        this.lister = lister;
        this.view = view;
        bootstrapServerCount = lister.getKnownNodes().size();
        scheduler.execute(() -> {
            pollBrokers();
            scheduler.scheduleRepeatedly(POLL_INTERVAL, this::pollBrokers);
            scheduler.schedule(BOOTSTRAP_TIMEOUT, () -> responsiveServers.complete(Optional.empty()));
        });
        if (bootstrapServerCount <= POLLED_BROKER_COUNT) {
            responsiveServers.complete(Optional.empty());
        }
    }

    /** Creates the service of an event loop that has not started. */
    static ClusterMetadataService create(KafkaEventLoop eventLoop, ObservableValue<ClusterView> view) {
        return new ClusterMetadataService(eventLoop, createLister(eventLoop), view);
    }

    static BrokerLister createLister(KafkaEventLoop eventLoop) {
        BrokerClient brokers = eventLoop.getBrokerClient();
        return new BrokerLister() {
            @Override
            public List<Node> getKnownNodes() {
                return brokers.getMetadata().fetch().nodes();
            }

            @Override
            public void listBrokers(Node node, Consumer<Collection<Node>> onResult, Runnable onFailure) {
                brokers.sendToNode(
                        node,
                        new MetadataRequest.Builder(List.of(), false),
                        brokers.getRequestTimeoutMs(),
                        (MetadataResponse response) -> onResult.accept(response.brokers()),
                        failure -> onFailure.run());
            }
        };
    }

    /**
     * Completes within 2 s, with the other bootstrap servers if exactly one of at least three is silent. Clients also
     * use the list after an outage, so no more are excluded.
     */
    CompletableFuture<Optional<List<Node>>> getResponsiveServers() {
        return responsiveServers;
    }

    /** Returns whether requests queue on their way to every polled broker. One slow broker does not count. Thread-safe. */
    boolean isContended() {
        return contended;
    }

    private void pollBrokers() {
        Set<Node> nodes = new HashSet<>(polledBrokers.keySet());
        if (nodes.size() < POLLED_BROKER_COUNT
                || nodes.stream().allMatch(node -> isSilentAt(node, scheduler.getNanoTime()))) {
            nodes.addAll(listedBrokers);
        }
        if (polledBrokers.isEmpty()) {
            nodes.addAll(lister.getKnownNodes());
        }
        sendRequests(nodes);
    }

    private void sendRequests(Collection<Node> nodes) {
        // The first to answer is chosen, so the order spreads the workers over the brokers.
        List<Node> shuffledNodes = new ArrayList<>(nodes);
        Collections.shuffle(shuffledNodes);
        long nowNanos = scheduler.getNanoTime();
        for (Node node : shuffledNodes) {
            if (pendingRequestNanos.putIfAbsent(node, nowNanos) == null) {
                lister.listBrokers(node, brokers -> onResponse(node, nowNanos, brokers), () -> onFailure(node));
            }
        }
    }

    private void onResponse(Node node, long requestNanos, Collection<Node> brokers) {
        pendingRequestNanos.remove(node);
        listedBrokers = brokers;
        if (node.id() < 0) {
            answeredServers.add(node);
            checkBootstrapServers();
            sendRequests(polledBrokers.isEmpty() ? brokers : List.of());
            return;
        }
        if (polledBrokers.keySet().removeIf(other -> isSilentAt(other, requestNanos))
                && !polledBrokers.containsKey(view.get().preferredBroker())) {
            silenceTimeout.nextDelay();
            timeoutReset.cancel();
            timeoutReset = scheduler.schedule(TIMEOUT_RESET_DELAY, silenceTimeout::reset);
        }
        if (polledBrokers.containsKey(node) || polledBrokers.size() < POLLED_BROKER_COUNT) {
            polledBrokers.put(node, brokers);
            // A fenced broker that is cut off from the controller still lists itself.
            if (isListedByAll(node)) {
                polledBrokers.keySet().retainAll(brokers);
            } else {
                polledBrokers.remove(node);
            }
        }
        recordLatency(node, scheduler.getNanoTime() - requestNanos);
        publishView();
    }

    private void recordLatency(Node node, long latencyNanos) {
        delays.computeIfAbsent(node, unused -> new QueueingDelay()).addLatency(latencyNanos);
        delays.keySet().retainAll(polledBrokers.keySet());
        long delayNanos = delays.values().stream()
                .mapToLong(QueueingDelay::getNanos)
                .min()
                .orElse(0);
        contended = delayNanos >= MIN_CONTENDED_DELAY_NANOS;
    }

    private boolean isSilentAt(Node node, long nanoTime) {
        return nanoTime - pendingRequestNanos.getOrDefault(node, nanoTime)
                >= silenceTimeout.getDelay().toNanos();
    }

    private void onFailure(Node node) {
        pendingRequestNanos.remove(node);
        polledBrokers.remove(node);
        if (node.id() < 0) {
            responsiveServers.complete(Optional.empty());
        }
        publishView();
    }

    private void checkBootstrapServers() {
        List<Node> answered = List.copyOf(answeredServers);
        if (answered.size() == bootstrapServerCount) {
            responsiveServers.complete(Optional.empty());
        } else if (answered.size() == bootstrapServerCount - 1) {
            scheduler.schedule(SILENCE_TIMEOUT, () -> responsiveServers.complete(Optional.of(answered)));
        }
    }

    private boolean isListedByAll(Node broker) {
        return polledBrokers.values().stream().allMatch(brokers -> brokers.contains(broker));
    }

    private void publishView() {
        Node preferred = polledBrokers.keySet().stream().findFirst().orElse(null);
        ClusterView current = new ClusterView(
                preferred == null
                        ? view.get().brokerIds()
                        : polledBrokers.getOrDefault(preferred, List.of()).stream()
                                .filter(this::isListedByAll)
                                .map(Node::id)
                                .collect(Collectors.toUnmodifiableSet()),
                preferred);
        if (!current.equals(view.get())) {
            view.set(current);
        }
    }
}
