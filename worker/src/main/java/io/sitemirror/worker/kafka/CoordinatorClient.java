package io.sitemirror.worker.kafka;

import io.sitemirror.client.ClampedPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.FindCoordinatorResponse;

/** Routes requests to group or transaction coordinators, with batched and cached lookups. Nothing is retried here. */
public final class CoordinatorClient {
    private static final int MAX_KEYS_PER_LOOKUP = 2_000;

    /** Shorter than a group session, so that one paused broker does not end a membership. */
    private static final int LOOKUP_TIMEOUT_MS = 2_000;

    private record WaitingRequest(IntConsumer onCoordinator, Consumer<KafkaException> onFailure) {}

    private final Map<String, Integer> coordinatorIds = new HashMap<>();
    private final Map<String, List<WaitingRequest>> waitingRequests = new LinkedHashMap<>();
    private final BrokerClient brokers;
    private final CoordinatorType type;
    private boolean lookupInFlight;

    public CoordinatorClient(BrokerClient brokers, CoordinatorType type) {
        this.brokers = brokers;
        this.type = type;
    }

    /**
     * Sends a request as {@link BrokerClient#send} does, to the coordinator of {@code key}, a group or transactional
     * ID. A failure or a coordinator error in the response removes the cached coordinator.
     */
    public <R extends AbstractResponse> void send(
            String key,
            int connectionIndex,
            AbstractRequest.Builder<?> request,
            int timeoutMs,
            Consumer<R> onResponse,
            Consumer<KafkaException> onFailure) {
        findCoordinator(
                key,
                brokerId -> sendToBroker(key, brokerId, connectionIndex, request, timeoutMs, onResponse, onFailure),
                onFailure);
    }

    /** Like the other {@code send}, on a connection of {@code pool}, which is selected once the coordinator is known. */
    public <R extends AbstractResponse> void send(
            String key,
            ConnectionPool pool,
            AbstractRequest.Builder<?> request,
            int timeoutMs,
            Consumer<R> onResponse,
            Consumer<KafkaException> onFailure) {
        findCoordinator(
                key,
                brokerId -> pool.acquireConnection(
                        brokerId,
                        key,
                        lease -> sendToBroker(
                                key,
                                brokerId,
                                lease.connectionIndex(),
                                request,
                                timeoutMs,
                                lease.releaseBefore(onResponse),
                                lease.releaseBefore(onFailure))),
                onFailure);
    }

    private <R extends AbstractResponse> void sendToBroker(
            String key,
            int brokerId,
            int connectionIndex,
            AbstractRequest.Builder<?> request,
            int timeoutMs,
            Consumer<R> onResponse,
            Consumer<KafkaException> onFailure) {
        brokers.send(
                brokerId,
                connectionIndex,
                request,
                timeoutMs,
                (R response) -> {
                    Map<Errors, Integer> errors = response.errorCounts();
                    if (errors.containsKey(Errors.NOT_COORDINATOR)
                            || errors.containsKey(Errors.COORDINATOR_NOT_AVAILABLE)) {
                        coordinatorIds.remove(key);
                    }
                    onResponse.accept(response);
                },
                failure -> {
                    coordinatorIds.remove(key);
                    onFailure.accept(failure);
                });
    }

    private void findCoordinator(String key, IntConsumer onCoordinator, Consumer<KafkaException> onFailure) {
        Integer brokerId = coordinatorIds.get(key);
        if (brokerId != null && !contradictsMetadata(key, brokerId)) {
            onCoordinator.accept(brokerId);
        } else {
            waitingRequests
                    .computeIfAbsent(key, unused -> new ArrayList<>())
                    .add(new WaitingRequest(onCoordinator, onFailure));
            findCoordinators();
        }
    }

    /** Returns the cached coordinator of {@code key}, or {@link BrokerClient#ANY_BROKER}. */
    public int getCoordinatorId(String key) {
        return coordinatorIds.getOrDefault(key, BrokerClient.ANY_BROKER);
    }

    /** A request to a former coordinator costs a position shard a reload, and the metadata often shows the change first. */
    private boolean contradictsMetadata(String key, int brokerId) {
        Cluster cluster = brokers.getMetadata().fetch();
        Integer partitionCount = cluster.partitionCountForTopic(Topic.GROUP_METADATA_TOPIC_NAME);
        Node expected = type == CoordinatorType.GROUP && partitionCount != null
                ? cluster.leaderFor(new TopicPartition(
                        Topic.GROUP_METADATA_TOPIC_NAME, ClampedPosition.getGroupPartition(key, partitionCount)))
                : cluster.nodeById(brokerId);
        return expected == null || expected.id() != brokerId;
    }

    private void findCoordinators() {
        if (lookupInFlight || waitingRequests.isEmpty()) {
            return;
        }
        lookupInFlight = true;
        List<String> keys =
                waitingRequests.keySet().stream().limit(MAX_KEYS_PER_LOOKUP).toList();
        brokers.send(
                BrokerClient.ANY_BROKER,
                0,
                new FindCoordinatorRequest.Builder(
                        new FindCoordinatorRequestData().setKeyType(type.id()).setCoordinatorKeys(keys)),
                LOOKUP_TIMEOUT_MS,
                (FindCoordinatorResponse response) -> {
                    response.coordinators().forEach(this::onLookupResult);
                    finishLookup();
                },
                failure -> {
                    keys.forEach(key -> takeWaitingRequests(key)
                            .forEach(request -> request.onFailure().accept(failure)));
                    finishLookup();
                });
    }

    private void onLookupResult(Coordinator coordinator) {
        Errors error = Errors.forCode(coordinator.errorCode());
        for (WaitingRequest request : takeWaitingRequests(coordinator.key())) {
            if (error == Errors.NONE) {
                brokers.addBroker(new Node(coordinator.nodeId(), coordinator.host(), coordinator.port()));
                coordinatorIds.put(coordinator.key(), coordinator.nodeId());
                request.onCoordinator().accept(coordinator.nodeId());
            } else {
                request.onFailure().accept(error.exception());
            }
        }
    }

    private List<WaitingRequest> takeWaitingRequests(String key) {
        List<WaitingRequest> requests = waitingRequests.remove(key);
        return requests == null ? List.of() : requests;
    }

    private void finishLookup() {
        lookupInFlight = false;
        findCoordinators();
    }
}
