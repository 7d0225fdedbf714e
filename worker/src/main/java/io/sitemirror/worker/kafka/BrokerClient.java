package io.sitemirror.worker.kafka;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Asynchronous requests to the brokers of one site, confined to one {@link KafkaEventLoop}.
 *
 * <p>Each request gets exactly one callback, never from inside {@link #send}. Nothing is retried here.
 */
public final class BrokerClient {
    /** The broker ID that selects the least loaded broker. */
    public static final int ANY_BROKER = -1;

    private static final long CONNECTION_POLL_TIMEOUT_MS = 20;

    private record UnsentRequest(ClientRequest request, Consumer<KafkaException> onFailure) {}

    /** NetworkClient keys connections by ID string and parses it as an integer, so leading zeros add a connection. */
    private static final class AdditionalConnection extends Node {
        AdditionalConnection(Node broker, int connectionIndex) {
            super(
                    broker.id(),
                    broker.host(),
                    broker.port(),
                    broker.rack(),
                    false,
                    getConnectionId(broker.id(), connectionIndex));
        }
    }

    private record SendQueue(Node node, ArrayDeque<UnsentRequest> requests) {}

    private final Map<String, SendQueue> sendQueues = new HashMap<>();
    private final OutageDetector outageDetector = new OutageDetector();
    private final Map<Integer, Node> unlistedBrokers = new HashMap<>();
    private final Metrics metrics = new Metrics();
    private final BufferRecycler buffers = new BufferRecycler();
    private final ResponsiveBrokers responsiveBrokers;
    private final Executor callbackExecutor;
    private final TopicMetadata metadata;
    private final NetworkClient client;
    private final StallMonitor stallMonitor;
    private final int requestTimeoutMs;

    BrokerClient(Map<String, Object> clientProperties, ResponsiveBrokers responsiveBrokers, Executor callbackExecutor) {
        this.responsiveBrokers = responsiveBrokers;
        this.callbackExecutor = callbackExecutor;
        AdminClientConfig config = new AdminClientConfig(clientProperties);
        LogContext logContext = new LogContext();
        requestTimeoutMs = config.getInt(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG);
        metadata = new TopicMetadata(logContext);
        client = NetworkClients.createClient(config, metadata, metrics, buffers, responsiveBrokers, logContext);
        stallMonitor = new StallMonitor(client, metadata);
        metadata.addUpdateListener(unlistedBrokers::clear);
    }

    public TopicMetadata getMetadata() {
        return metadata;
    }

    public OutageDetector getOutageDetector() {
        return outageDetector;
    }

    /** Returns the source of all response buffers. */
    public BufferRecycler getBuffers() {
        return buffers;
    }

    /** Makes a broker that a response named usable at once, if it has returned since the last metadata update. */
    void addBroker(Node broker) {
        if (metadata.fetch().nodeById(broker.id()) == null) {
            unlistedBrokers.put(broker.id(), broker);
            metadata.requestUpdate(true);
        }
    }

    /** Returns whether the broker has answered any event loop of this worker during the last second. */
    boolean isResponsive(int brokerId) {
        return responsiveBrokers.isResponsive(brokerId, Time.SYSTEM.milliseconds());
    }

    /** Returns the configured {@code request.timeout.ms}. */
    public int getRequestTimeoutMs() {
        return requestTimeoutMs;
    }

    /** Sends a request with the configured timeout. */
    public <R extends AbstractResponse> void send(
            int brokerId,
            int connectionIndex,
            AbstractRequest.Builder<?> request,
            Consumer<R> onResponse,
            Consumer<KafkaException> onFailure) {
        send(brokerId, connectionIndex, request, requestTimeoutMs, onResponse, onFailure);
    }

    /**
     * Sends a request.
     *
     * @param connectionIndex selects one of several connections to the broker, which handles the requests of one
     *     connection serially; 0 is shared with metadata requests
     * @param onResponse receives the response, including one with error codes
     * @param onFailure receives a disconnect, timeout, authentication or version error; after the first two, the
     *     request may still take effect
     */
    public <R extends AbstractResponse> void send(
            int brokerId,
            int connectionIndex,
            AbstractRequest.Builder<?> request,
            int timeoutMs,
            Consumer<R> onResponse,
            Consumer<KafkaException> onFailure) {
        Node node = findNode(brokerId, connectionIndex, Time.SYSTEM.milliseconds());
        if (node == null) {
            fail(
                    onFailure,
                    new DisconnectException(
                            brokerId == ANY_BROKER
                                    ? "No broker is reachable"
                                    : "Broker " + brokerId + " is not in the cluster metadata"));
            return;
        }
        sendToNode(node, request, timeoutMs, onResponse, onFailure);
    }

    /** Like {@link #send}, also for a bootstrap server, whose negative ID can equal {@link #ANY_BROKER}. */
    <R extends AbstractResponse> void sendToNode(
            Node node,
            AbstractRequest.Builder<?> request,
            int timeoutMs,
            Consumer<R> onResponse,
            Consumer<KafkaException> onFailure) {
        long nowMs = Time.SYSTEM.milliseconds();
        ClientRequest clientRequest = client.newClientRequest(
                node.idString(),
                request,
                nowMs,
                true,
                timeoutMs,
                response -> complete(response, onResponse, onFailure));
        stallMonitor.onRequestQueued(node.idString(), nowMs);
        sendQueues
                .computeIfAbsent(node.idString(), id -> new SendQueue(node, new ArrayDeque<>()))
                .requests()
                .add(new UnsentRequest(clientRequest, onFailure));
    }

    /** Closes one connection, which fails its in-flight requests without waiting for their timeout. */
    public void disconnect(int brokerId, int connectionIndex) {
        client.disconnect(getConnectionId(brokerId, connectionIndex));
    }

    /** Returns whether a connection has ended since its last response. If it has not, a request that is sent in the same task uses that connection or fails. */
    public boolean isDisconnected(int brokerId, int connectionIndex) {
        Node node = findNode(brokerId, connectionIndex, Time.SYSTEM.milliseconds());
        return node == null || client.connectionFailed(node);
    }

    private static String getConnectionId(int brokerId, int connectionIndex) {
        return "0".repeat(connectionIndex) + brokerId;
    }

    void poll(long timeoutMs) {
        long nowMs = Time.SYSTEM.milliseconds();
        long pollTimeoutMs = timeoutMs;
        for (Iterator<SendQueue> queues = sendQueues.values().iterator(); queues.hasNext(); ) {
            SendQueue queue = queues.next();
            while (!queue.requests().isEmpty() && client.ready(queue.node(), nowMs)) {
                stallMonitor.onRequestDequeued(queue.node().idString());
                client.send(queue.requests().remove().request(), nowMs);
            }
            if (queue.requests().isEmpty()) {
                queues.remove();
            } else {
                pollTimeoutMs = Math.min(pollTimeoutMs, CONNECTION_POLL_TIMEOUT_MS);
            }
        }
        client.poll(pollTimeoutMs, nowMs);
        stallMonitor.checkConnections(Time.SYSTEM.milliseconds());
        sendQueues.values().removeIf(queue -> failUnsendableRequests(queue, nowMs));
        metadata.takeListenersToNotify().forEach(callbackExecutor::execute);
    }

    /** Returns whether no request is queued, and at least {@code minCount} are in flight. */
    boolean isOnlyAwaitingResponses(int minCount) {
        return sendQueues.isEmpty() && client.inFlightRequestCount() >= minCount;
    }

    void wakeUp() {
        client.wakeup();
    }

    void close() {
        client.close();
        metrics.close();
    }

    private @Nullable Node findNode(int brokerId, int connectionIndex, long nowMs) {
        if (brokerId == ANY_BROKER) {
            return metadata.fetch().nodes().isEmpty()
                    ? null
                    : client.leastLoadedNode(nowMs).node();
        }
        Node listedBroker = metadata.fetch().nodeById(brokerId);
        Node broker = listedBroker == null ? unlistedBrokers.get(brokerId) : listedBroker;
        return broker == null || connectionIndex == 0 ? broker : new AdditionalConnection(broker, connectionIndex);
    }

    /** Fails the requests whose connection failed or whose timeout elapsed, and returns whether none is left. */
    private boolean failUnsendableRequests(SendQueue queue, long nowMs) {
        boolean connectionFailed = client.connectionFailed(queue.node());
        for (UnsentRequest unsent = queue.requests().peek();
                unsent != null;
                unsent = queue.requests().peek()) {
            if (connectionFailed) {
                KafkaException authenticationFailure = client.authenticationException(queue.node());
                fail(
                        unsent.onFailure(),
                        authenticationFailure != null
                                ? authenticationFailure
                                : new DisconnectException("Cannot connect to broker " + queue.node()));
            } else if (nowMs - unsent.request().createdTimeMs()
                    > unsent.request().requestTimeoutMs()) {
                fail(
                        unsent.onFailure(),
                        new TimeoutException("Broker " + queue.node() + " accepted no request for "
                                + unsent.request().requestTimeoutMs() + " ms"));
            } else {
                return false;
            }
            queue.requests().remove();
            stallMonitor.onRequestDequeued(queue.node().idString());
            stallMonitor.onRequestEnded(queue.node().idString(), nowMs);
        }
        return true;
    }

    @SuppressWarnings("unchecked") // The request's API key determines the response class.
    private <R extends AbstractResponse> void complete(
            ClientResponse response, Consumer<R> onResponse, Consumer<KafkaException> onFailure) {
        stallMonitor.onRequestEnded(response.destination(), response.receivedTimeMs());
        if (response.hasResponse()) {
            responsiveBrokers.recordResponse(Integer.parseInt(response.destination()), response.receivedTimeMs());
            callbackExecutor.execute(() -> {
                outageDetector.recordResponse(System.nanoTime());
                onResponse.accept((R) response.responseBody());
            });
        } else if (response.authenticationException() != null) {
            fail(onFailure, response.authenticationException());
        } else if (response.versionMismatch() != null) {
            fail(onFailure, response.versionMismatch());
        } else {
            fail(
                    onFailure,
                    new DisconnectException("Broker " + Integer.parseInt(response.destination()) + " did not answer a "
                            + response.requestHeader().apiKey() + " request"));
        }
    }

    private void fail(Consumer<KafkaException> onFailure, KafkaException failure) {
        metadata.requestUpdate(false);
        callbackExecutor.execute(() -> {
            outageDetector.recordFailure();
            onFailure.accept(failure);
        });
    }
}
