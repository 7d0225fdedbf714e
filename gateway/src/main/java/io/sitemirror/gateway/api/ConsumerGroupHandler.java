package io.sitemirror.gateway.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.numbering.Namespace;
import io.sitemirror.gateway.transport.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Serves the heartbeats of KIP-848 groups. The broker assigns local partitions, so these members get no placeholders. */
final class ConsumerGroupHandler {
    private final SessionContext context;
    private final Handover handover;
    private final MemberSubscription subscription;

    ConsumerGroupHandler(SessionContext context, MetadataHandler metadata, Handover handover) {
        subscription = new MemberSubscription(context, metadata);
        this.handover = handover;
        this.context = context;
    }

    /** Translated positions create a classic group, for which a member of another site would get a fatal error. */
    static short replaceGroupNotFound(short errorCode) {
        return errorCode == Errors.GROUP_ID_NOT_FOUND.code() ? Errors.UNKNOWN_MEMBER_ID.code() : errorCode;
    }

    CompletableFuture<ConsumerGroupHeartbeatResponseData> sendHeartbeat(
            Request request, ConsumerGroupHeartbeatRequestData body) {
        if (body.memberEpoch() == 0 && handover.isAwaitingCommits(body.groupId())) {
            // Both threads of a Java 4.4 consumer spin while its first heartbeat is pending.
            return completedFuture(
                    new ConsumerGroupHeartbeatResponseData().setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code()));
        }
        ConsumerGroupHeartbeatRequestData localRequest = body.duplicate();
        if (body.topicPartitions() != null) {
            localRequest.setTopicPartitions(toLocalPartitions(body.topicPartitions()));
        }
        return subscription
                .selectLocalTopics(request, body)
                .thenCompose(topics -> context.<ConsumerGroupHeartbeatResponseData>forwardMemberRequest(
                        request, localRequest.setSubscribedTopicNames(topics)))
                .thenCompose(local -> {
                    if (local.errorCode() == Errors.NONE.code()) {
                        subscription.markAccepted();
                    }
                    if (body.memberEpoch() != 0) {
                        local.setErrorCode(replaceGroupNotFound(local.errorCode()));
                    }
                    ConsumerGroupHeartbeatResponseData response = handover.convertHeartbeat(body, local);
                    var assignment = response.assignment();
                    if (assignment == null) {
                        return completedFuture(response);
                    }
                    boolean hasUnknownTopic = assignment.topicPartitions().stream()
                            .anyMatch(topic -> context.getPartitions().findLocalTopic(topic.topicId()) == null);
                    return context.awaitAll(
                                    hasUnknownTopic
                                            ? List.of(context.getPartitions().refreshMetadata())
                                            : List.of())
                            .thenApply(unused -> response.setAssignment(
                                    assignment.setTopicPartitions(toVirtualPartitions(assignment.topicPartitions()))));
                });
    }

    private List<ConsumerGroupHeartbeatRequestData.TopicPartitions> toLocalPartitions(
            List<ConsumerGroupHeartbeatRequestData.TopicPartitions> topics) {
        ByTopic<Uuid, Integer> localPartitions = new ByTopic<>();
        for (var topic : topics) {
            String name = context.getPartitions().findVirtualTopic(topic.topicId());
            for (int index : topic.partitions()) {
                PartitionLog log = name == null ? null : context.getPartitions().findLog(name, index);
                if (log != null) {
                    localPartitions.addPartition(
                            log.getPartition().topicId(), log.getPartition().partition());
                }
            }
        }
        return localPartitions.listTopics((id, indexes) -> new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                .setTopicId(id)
                .setPartitions(indexes));
    }

    /** The broker sends an assignment once. An unknown topic therefore ends the connection, after which it is sent again. */
    private List<ConsumerGroupHeartbeatResponseData.TopicPartitions> toVirtualPartitions(
            List<ConsumerGroupHeartbeatResponseData.TopicPartitions> topics) {
        ByTopic<String, Integer> virtualPartitions = new ByTopic<>();
        for (var topic : topics) {
            String name = context.getPartitions().findLocalTopic(topic.topicId());
            if (name == null) {
                throw new UnknownTopicIdException(
                        "The assigned topic ID " + topic.topicId() + " is not in the gateway's metadata");
            }
            for (int index : topic.partitions()) {
                TopicPartition virtual = requireNonNull(context.getNamespace().toVirtual(name, index));
                virtualPartitions.addPartition(virtual.topic(), virtual.partition());
            }
        }
        return virtualPartitions.listTopics((name, indexes) -> new ConsumerGroupHeartbeatResponseData.TopicPartitions()
                .setTopicId(Namespace.computeTopicId(name))
                .setPartitions(indexes));
    }
}
