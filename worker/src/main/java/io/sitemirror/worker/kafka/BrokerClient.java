package io.sitemirror.worker.kafka;

import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.runtime.DescriptorBudget;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.HostResolver;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.RequestCompletionHandler;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.Selector;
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
    /** The broker ID that selects a responsive broker. */
    public static final int ANY_BROKER = -1;

    private static final long CONNECTION_POLL_TIMEOUT_MS = 20;
    private static final Executor DNS_EXECUTOR =
            Executors.newCachedThreadPool(task -> DaemonThreads.createThread("dns", task));

    private record UnsentRequest(
            AbstractRequest.Builder<?> request,
            long createdMs,
            int timeoutMs,
            long queueTimeoutMs,
            RequestCompletionHandler onCompletion,
            Consumer<KafkaException> onFailure) {
        boolean isExpired(long nowMs) {
            return nowMs - createdMs > queueTimeoutMs;
        }
    }

    private record SendQueue(Node node, ArrayDeque<UnsentRequest> requests) {}

    private final Map<String, SendQueue> sendQueues = new HashMap<>();
    private final OutageDetector outageDetector = new OutageDetector();
    private final Map<Integer, Node> unlistedBrokers = new HashMap<>();
    private final Metrics metrics = new Metrics();
    private final BufferRecycler buffers = new BufferRecycler();
    private final Map<Integer, ConnectionLimit> connectionLimits = new HashMap<>();
    private final ConnectionRouter router;
    private ThrottleMonitor throttles = new ThrottleMonitor();

    /** The connections that queued requests are waiting to be established. */
    private final Set<String> connectingIds = new HashSet<>();

    private final Executor callbackExecutor;
    private final TopicMetadata metadata;
    private final NetworkClient client;

    final InFlightTable inFlightTable;
    private final Time time;
    private final AddressReuseDetector addressReuse;
    private final int requestTimeoutMs;

    /** Only the credentials in {@code clientProperties} may change. */
    BrokerClient(Supplier<Map<String, Object>> clientProperties, Executor callbackExecutor) {
        this(clientProperties, callbackExecutor, Time.SYSTEM, new DefaultHostResolver());
    }

    BrokerClient(
            Supplier<Map<String, Object>> clientProperties,
            Executor callbackExecutor,
            Time systemTime,
            HostResolver resolver) {
        time = new MonotonicTime(systemTime);
        addressReuse = new AddressReuseDetector(resolver, DNS_EXECUTOR);
        this.callbackExecutor = callbackExecutor;
        AdminClientConfig config = new AdminClientConfig(clientProperties.get());
        LogContext logContext = new LogContext();
        requestTimeoutMs = config.getInt(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG);
        metadata = new TopicMetadata(logContext);
        Selector selector = new BrokerSelector(
                config,
                new RenewedChannelBuilder(clientProperties),
                metrics,
                time,
                new ResponseMemoryPool(buffers, ResponseMemoryPool.DEFAULT_MAX_BYTES),
                logContext);
        router = new ConnectionRouter(selector, this::failQueuedRequests);
        client = NetworkClients.createClient(config, metadata, selector, router, time, resolver, logContext);
        inFlightTable = new InFlightTable(client);
        metadata.addUpdateListener(() -> {
            unlistedBrokers.clear();
            // Retries reconnect to a fenced broker until this loop's metadata omits it too.
            router.closeBrokers(client, id -> metadata.fetch().nodeById(id) == null);
        });
    }

    public TopicMetadata getMetadata() {
        return metadata;
    }

    void setThrottleMonitor(ThrottleMonitor sharedMonitor) {
        throttles = sharedMonitor;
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

    /** Fails the requests to brokers that the cluster has replaced, without waiting for their timeout. */
    void applyView(ClusterView view) {
        if (router.applyView(view, client, time.milliseconds())) {
            metadata.requestUpdate(true);
        }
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
        send(brokerId, connectionIndex, request, timeoutMs, timeoutMs, onResponse, onFailure);
    }

    /** Like {@link #send}, but fails a request that its connection does not accept within {@code queueTimeout}, as a throttled one may not. */
    public <R extends AbstractResponse> void sendWithin(
            Duration queueTimeout,
            int brokerId,
            int connectionIndex,
            AbstractRequest.Builder<?> request,
            Consumer<R> onResponse,
            Consumer<KafkaException> onFailure) {
        send(brokerId, connectionIndex, request, requestTimeoutMs, queueTimeout.toMillis(), onResponse, onFailure);
    }

    private <R extends AbstractResponse> void send(
            int brokerId,
            int connectionIndex,
            AbstractRequest.Builder<?> request,
            int timeoutMs,
            long queueTimeoutMs,
            Consumer<R> onResponse,
            Consumer<KafkaException> onFailure) {
        Node node = findNode(brokerId, connectionIndex, time.milliseconds());
        if (node == null) {
            fail(
                    onFailure,
                    new DisconnectException(
                            brokerId == ANY_BROKER
                                    ? "No broker is reachable"
                                    : "Broker " + brokerId + " is not in the cluster metadata"));
            return;
        }
        sendToNode(node, request, timeoutMs, queueTimeoutMs, onResponse, onFailure);
    }

    /** Like {@link #send}, also for a bootstrap server, whose negative ID can equal {@link #ANY_BROKER}. */
    <R extends AbstractResponse> void sendToNode(
            Node node,
            AbstractRequest.Builder<?> request,
            int timeoutMs,
            Consumer<R> onResponse,
            Consumer<KafkaException> onFailure) {
        sendToNode(node, request, timeoutMs, timeoutMs, onResponse, onFailure);
    }

    private <R extends AbstractResponse> void sendToNode(
            Node node,
            AbstractRequest.Builder<?> request,
            int timeoutMs,
            long queueTimeoutMs,
            Consumer<R> onResponse,
            Consumer<KafkaException> onFailure) {
        long nowMs = time.milliseconds();
        if (node.id() < 0) {
            router.recordFallback(node, nowMs);
        }
        enqueueRequest(
                node,
                new UnsentRequest(
                        request,
                        nowMs,
                        timeoutMs,
                        queueTimeoutMs,
                        response -> complete(response, onResponse, onFailure),
                        onFailure));
    }

    private void enqueueRequest(Node node, UnsentRequest request) {
        sendQueues
                .computeIfAbsent(node.idString(), id -> new SendQueue(node, new ArrayDeque<>()))
                .requests()
                .add(request);
    }

    /** Returns how many indexes of {@code range} may currently be used, lowest first. */
    public int getConnectionCount(ConnectionRange range) {
        List<Node> brokers = metadata.fetch().nodes();
        return brokers.size() == 1 ? getBurstCount(range, brokers.get(0).id()) : range.getCount(false);
    }

    /** Returns how many indexes of {@code range} the limits of the broker and of this process allow. */
    int getBurstCount(ConnectionRange range, int brokerId) {
        return hasHighConnectionLimits(brokerId)
                ? range.getExtendedCount(getDescriptorCountPerBroker())
                : range.getCount(false);
    }

    private long getDescriptorCountPerBroker() {
        return DescriptorBudget.getProcessBudget()
                .getConnectionCountPerBroker(metadata.fetch().nodes().size());
    }

    /** Returns whether the connection limits of the broker and of this process are known to allow extended ranges. */
    public boolean hasHighConnectionLimits(int brokerId) {
        // Bootstrap addresses have negative IDs.
        return brokerId >= 0
                && getDescriptorCountPerBroker() >= ConnectionRange.MIN_EXTENDED_TOTAL_COUNT
                && connectionLimits
                        .computeIfAbsent(brokerId, unused -> new ConnectionLimit())
                        .allowsExtendedRanges(this, brokerId, time.milliseconds());
    }

    void closeIdleConnection(int brokerId, int connectionIndex) {
        Node broker = metadata.fetch().nodeById(brokerId);
        Node connection = broker == null ? null : ConnectionRouter.getConnection(broker, connectionIndex);
        if (connection != null
                && router.hasSocket(connection)
                && !sendQueues.containsKey(connection.idString())
                && !client.hasInFlightRequests(connection.idString())) {
            client.close(connection.idString());
        }
    }

    /** Returns whether the broker has recently refused this connection while it served another. */
    public boolean isRefused(int brokerId, int connectionIndex) {
        return router.isRefused(brokerId, connectionIndex, time.milliseconds());
    }

    /** Returns whether a connection has ended since its last response. If it has not, a request that is sent in the same task uses that connection or fails. */
    public boolean isDisconnected(int brokerId, int connectionIndex) {
        Node node = findNode(brokerId, connectionIndex, time.milliseconds());
        return node == null || client.connectionFailed(node);
    }

    void poll(long timeoutMs) {
        long nowMs = time.milliseconds();
        long pollTimeoutMs = timeoutMs;
        for (Iterator<SendQueue> queues = sendQueues.values().iterator(); queues.hasNext(); ) {
            SendQueue queue = queues.next();
            boolean wasClosed = !router.hasSocket(queue.node());
            while (!queue.requests().isEmpty()
                    && !queue.requests().element().isExpired(nowMs)
                    && client.ready(queue.node(), nowMs)) {
                UnsentRequest unsent = queue.requests().remove();
                client.send(
                        client.newClientRequest(
                                queue.node().idString(),
                                unsent.request(),
                                unsent.createdMs(),
                                true,
                                unsent.timeoutMs(),
                                unsent.onCompletion()),
                        nowMs);
                connectingIds.remove(queue.node().idString());
            }
            if (queue.requests().isEmpty()) {
                queues.remove();
            } else {
                pollTimeoutMs = Math.min(pollTimeoutMs, CONNECTION_POLL_TIMEOUT_MS);
                if (wasClosed && !client.connectionFailed(queue.node())) {
                    connectingIds.add(queue.node().idString());
                }
            }
        }
        for (ClientResponse response : client.poll(pollTimeoutMs, nowMs)) {
            inFlightTable.removeIfIdle(response.destination());
        }
        router.closeFallbacks(client, nowMs);
        if (addressReuse.refreshAddresses(metadata.fetch().nodes(), nowMs)) {
            router.closeReusedAddresses(client, addressReuse);
        }
        if (!connectingIds.isEmpty()) {
            List.copyOf(connectingIds).forEach(id -> redirectIfRefused(id, nowMs));
        }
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
        return broker == null || connectionIndex == 0
                ? broker
                : router.selectConnection(broker, connectionIndex, nowMs);
    }

    private void redirectIfRefused(String connectionId, long nowMs) {
        SendQueue queue = sendQueues.get(connectionId);
        if (queue != null && !client.connectionFailed(queue.node())) {
            return;
        }
        connectingIds.remove(connectionId);
        Node substitute = queue == null ? null : router.recordConnectionFailure(queue.node(), nowMs);
        if (queue != null && substitute != null) {
            sendQueues.remove(connectionId);
            queue.requests().forEach(request -> enqueueRequest(substitute, request));
        }
    }

    /** A queued request must not reach the connection's successor; see {@link #isDisconnected}. */
    private void failQueuedRequests(String connectionId) {
        sendQueues.computeIfPresent(
                connectionId, (id, queue) -> failUnsendableRequests(queue, time.milliseconds()) ? null : queue);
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
            } else if (unsent.isExpired(nowMs)) {
                fail(
                        unsent.onFailure(),
                        new TimeoutException("Broker " + queue.node() + " accepted no request for "
                                + unsent.queueTimeoutMs() + " ms"));
            } else {
                return false;
            }
            queue.requests().remove();
        }
        return true;
    }

    @SuppressWarnings("unchecked") // The request's API key determines the response class.
    private <R extends AbstractResponse> void complete(
            ClientResponse response, Consumer<R> onResponse, Consumer<KafkaException> onFailure) {
        if (response.hasResponse()) {
            if (response.responseBody().throttleTimeMs() > 0) {
                throttles.recordThrottle(response.requestHeader().apiKey(), System.nanoTime());
            }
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
