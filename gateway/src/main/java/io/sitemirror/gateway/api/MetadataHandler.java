package io.sitemirror.gateway.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.numbering.Namespace;
import io.sitemirror.gateway.numbering.VirtualNodes;
import io.sitemirror.gateway.transport.Request;
import io.sitemirror.worker.route.SiteSlots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Presents all sites as one cluster, in which a switch looks like the election of new leaders and coordinators. */
final class MetadataHandler {
    static final String CLUSTER_ID = "sitemirror";

    static final int LOCAL_VERSION = 12;

    private final SessionContext context;

    MetadataHandler(SessionContext context) {
        this.context = context;
    }

    CompletableFuture<MetadataResponseData> fetchMetadata(Request request, MetadataRequestData body) {
        if (body.topics() == null || (request.getVersion() == 0 && body.topics().isEmpty())) {
            return describeTopics(request, null).thenCompose(listing -> resolveIncompleteTopics(request, listing));
        }
        Set<String> names = new LinkedHashSet<>();
        List<MetadataResponseTopic> unknownIds = new ArrayList<>();
        for (MetadataRequestTopic topic : body.topics()) {
            String name = topic.topicId().equals(Uuid.ZERO_UUID)
                    ? topic.name()
                    : context.getPartitions().findVirtualTopic(topic.topicId());
            if (name != null) {
                names.add(name);
            } else {
                unknownIds.add(new MetadataResponseTopic()
                        .setTopicId(topic.topicId())
                        .setErrorCode(Errors.UNKNOWN_TOPIC_ID.code()));
            }
        }
        return describeTopics(request, names).thenApply(response -> {
            unknownIds.forEach(response.topics()::add);
            return response;
        });
    }

    CompletableFuture<FindCoordinatorResponseData> findCoordinator(Request request, FindCoordinatorRequestData body) {
        return context.<FindCoordinatorResponseData>forwardRequest(request, body)
                .thenApply(response -> {
                    if (response.errorCode() != Errors.NONE.code()) {
                        return response;
                    }
                    int nodeId = toNodeId(response.nodeId());
                    VirtualNodes numbering = context.nodes().getNumbering();
                    return response.setNodeId(numbering.getAdvertisedId(nodeId))
                            .setHost(numbering.advertisedAddress().host())
                            .setPort(numbering.getAdvertisedPort(nodeId));
                });
    }

    /** Returns what the client may see of the virtual topics {@code names}, or of all if that is null. */
    CompletableFuture<MetadataResponseData> describeTopics(Request request, @Nullable Set<String> names) {
        List<String> localNames = names == null
                ? null
                : names.stream().flatMap(name -> listLocalTopics(name).stream()).toList();
        return fetchLocalMetadata(request, localNames).thenApply(local -> convertMetadata(local, names));
    }

    /** Asks the client's broker for the local topics {@code names}, or for all if that is null. It creates none. */
    CompletableFuture<MetadataResponseData> fetchLocalMetadata(Request request, @Nullable List<String> names) {
        MetadataRequestData localRequest = new MetadataRequestData()
                .setAllowAutoTopicCreation(false)
                .setTopics(
                        names == null
                                ? null
                                : names.stream()
                                        .map(name -> new MetadataRequestTopic().setName(name))
                                        .toList());
        return context.broker()
                .sendRequest(localRequest, LOCAL_VERSION, request.header().clientId());
    }

    /**
     * A listing of all topics omits an origin that is hidden from the client just as one that was deleted. A request by name tells
     * them apart. As on a broker, the result omits what the client may not describe.
     */
    private CompletableFuture<MetadataResponseData> resolveIncompleteTopics(
            Request request, MetadataResponseData listing) {
        Set<String> names = listing.topics().stream()
                .filter(topic -> topic.errorCode() == Errors.LEADER_NOT_AVAILABLE.code())
                .map(MetadataResponseTopic::name)
                .collect(Collectors.toSet());
        if (names.isEmpty()) {
            return completedFuture(listing);
        }
        return describeTopics(request, names).thenApply(described -> {
            listing.topics().removeIf(topic -> names.contains(topic.name()));
            described.topics().stream()
                    .filter(topic -> topic.errorCode() != Errors.TOPIC_AUTHORIZATION_FAILED.code())
                    .forEach(topic -> listing.topics().add(topic.duplicate()));
            return listing;
        });
    }

    private List<String> listLocalTopics(String name) {
        if (!context.getNamespace().isVirtualTopic(name)) {
            return List.of();
        }
        return context.role() == ListenerRole.PRODUCERS
                ? List.of(name)
                : context.getNamespace().listLocalTopics(name);
    }

    private MetadataResponseData convertMetadata(MetadataResponseData local, @Nullable Set<String> requestedNames) {
        Map<String, MetadataResponseTopic> localTopics = new HashMap<>();
        Set<String> names = requestedNames == null ? new TreeSet<>() : requestedNames;
        for (MetadataResponseTopic topic : local.topics()) {
            localTopics.put(topic.name(), topic);
            String name = requestedNames == null ? context.getNamespace().toVirtualTopic(topic.name()) : null;
            if (name != null && listLocalTopics(name).contains(topic.name())) {
                names.add(name);
            }
        }
        MetadataResponseData response = new MetadataResponseData()
                .setThrottleTimeMs(local.throttleTimeMs())
                .setClusterId(CLUSTER_ID)
                .setControllerId(getBootstrapId());
        local.brokers().forEach(broker -> toNodeId(broker.nodeId()));
        names.forEach(name -> response.topics().add(mergeTopics(name, localTopics)));
        context.nodes().listNodes().forEach(response.brokers()::add);
        return response;
    }

    /** A client that may not see an existing origin gets an error, and never a topic without that origin's records. */
    private MetadataResponseTopic mergeTopics(String name, Map<String, MetadataResponseTopic> localTopics) {
        MetadataResponseTopic merged = new MetadataResponseTopic().setName(name);
        TreeMap<Integer, MetadataResponsePartition> partitions = new TreeMap<>();
        // A producer would wait for a copy's name to appear. A consumer may keep such names in its subscription.
        Errors errorIfEmpty = context.role() == ListenerRole.PRODUCERS
                        && !context.getNamespace().isVirtualTopic(name)
                ? Errors.INVALID_TOPIC_EXCEPTION
                : Errors.UNKNOWN_TOPIC_OR_PARTITION;
        for (String localName : listLocalTopics(name)) {
            MetadataResponseTopic topic = localTopics.get(localName);
            // A listing of all topics omits those that the client may not describe.
            Errors error = topic == null ? Errors.TOPIC_AUTHORIZATION_FAILED : Errors.forCode(topic.errorCode());
            Uuid knownId = context.getPartitions().findLocalTopicId(localName);
            if (topic != null && error == Errors.NONE) {
                topic.partitions().forEach(partition -> addPartition(topic, partition, partitions));
            } else if (knownId != null && topic != null && error != Errors.UNKNOWN_TOPIC_OR_PARTITION) {
                return merged.setErrorCode(error.code());
            } else if (knownId != null) {
                context.getPartitions().refreshMetadata();
                return merged.setErrorCode(Errors.LEADER_NOT_AVAILABLE.code());
            } else if (error != Errors.UNKNOWN_TOPIC_OR_PARTITION && localName.equals(name)) {
                errorIfEmpty = error;
            }
        }
        if (partitions.isEmpty()) {
            return merged.setErrorCode(errorIfEmpty.code());
        }
        // An assign() consumer keeps its partitions, so each origin that can still appear needs its placeholder now.
        SiteSlots slots = context.getNamespace().getSlots();
        int lastIndex = context.role() == ListenerRole.CONSUMERS
                ? slots.toVirtualPartition(slots.slotCount() - 1, slots.getOriginPartition(partitions.lastKey()))
                : partitions.lastKey();
        for (int index = 0; index <= lastIndex; index++) {
            MetadataResponsePartition partition = partitions.get(index);
            merged.partitions().add((partition == null ? createPlaceholder() : partition).setPartitionIndex(index));
        }
        return merged.setTopicId(Namespace.computeTopicId(name));
    }

    /** Leader epochs are hidden: they differ between sites, and clients ignore metadata with a lower one. */
    private void addPartition(
            MetadataResponseTopic topic,
            MetadataResponsePartition partition,
            Map<Integer, MetadataResponsePartition> partitions) {
        int index = partition.partitionIndex();
        if (context.role() == ListenerRole.CONSUMERS) {
            TopicPartition virtual = requireNonNull(context.getNamespace().toVirtual(topic.name(), index));
            index = virtual.partition();
            PartitionLog log = context.getPartitions().findLog(virtual.topic(), index);
            if (log == null
                    || log.getLeaderEpoch() != partition.leaderEpoch()
                    || !log.getPartition().topicId().equals(topic.topicId())) {
                context.getPartitions().refreshMetadata();
            }
        }
        partitions.put(
                index,
                new MetadataResponsePartition()
                        .setErrorCode(partition.errorCode())
                        .setLeaderId(toAdvertisedId(partition.leaderId()))
                        .setReplicaNodes(partition.replicaNodes().stream()
                                .map(this::toAdvertisedId)
                                .toList())
                        .setIsrNodes(partition.isrNodes().stream()
                                .map(this::toAdvertisedId)
                                .toList()));
    }

    private MetadataResponsePartition createPlaceholder() {
        List<Integer> replicas = List.of(getBootstrapId());
        return new MetadataResponsePartition()
                .setLeaderId(getBootstrapId())
                .setReplicaNodes(replicas)
                .setIsrNodes(replicas);
    }

    private int toNodeId(int brokerId) {
        return context.nodes().addBroker(context.getNamespace().getLocalSlot(), brokerId);
    }

    private int toAdvertisedId(int brokerId) {
        return context.nodes().getNumbering().getAdvertisedId(toNodeId(brokerId));
    }

    private int getBootstrapId() {
        return context.nodes().getNumbering().getAdvertisedId(VirtualNodes.BOOTSTRAP_NODE_ID);
    }
}
