package io.sitemirror.gateway.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.transport.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The subscription of one connection's KIP-848 member. The coordinator refuses a name that the member may not describe, even
 * if no such topic exists. Absent origins of that kind are left out until they appear. Clients send their subscription only
 * when it changes, so the gateway then sends it again.
 */
final class MemberSubscription {
    private final SessionContext context;
    private final MetadataHandler metadata;
    private String memberId = "";
    private @Nullable List<String> virtualTopics;
    private Set<String> omittedTopics = Set.of();
    private boolean accepted;

    MemberSubscription(SessionContext context, MetadataHandler metadata) {
        this.context = context;
        this.metadata = metadata;
    }

    /** Returns the local topics to name in {@code heartbeat}, or null if the coordinator already has them. */
    CompletableFuture<@Nullable List<String>> selectLocalTopics(
            Request request, ConsumerGroupHeartbeatRequestData heartbeat) {
        if (!heartbeat.memberId().equals(memberId)) {
            memberId = heartbeat.memberId();
            virtualTopics = null;
        }
        List<String> known = virtualTopics;
        if (heartbeat.subscribedTopicNames() != null) {
            return convertTopics(request, heartbeat.subscribedTopicNames());
        }
        if (heartbeat.memberEpoch() <= 0) {
            return completedFuture(null);
        }
        if (known == null) {
            return fetchSubscription(request, heartbeat.groupId())
                    .thenCompose(topics -> topics.isEmpty() ? completedFuture(null) : convertTopics(request, topics));
        }
        return accepted && omittedTopics.stream().noneMatch(this::exists)
                ? completedFuture(null)
                : convertTopics(request, known);
    }

    /** Records that the coordinator has accepted the last heartbeat. */
    void markAccepted() {
        accepted = true;
    }

    /** Returns no topic if the coordinator does not know the member. */
    private CompletableFuture<List<String>> fetchSubscription(Request request, String groupId) {
        return context.broker()
                .<ConsumerGroupDescribeResponseData>sendRequest(
                        new ConsumerGroupDescribeRequestData().setGroupIds(List.of(groupId)),
                        0,
                        request.header().clientId())
                .thenApply(response -> response.groups().stream()
                        .flatMap(group -> group.members().stream())
                        .filter(member -> member.memberId().equals(memberId))
                        .flatMap(member -> member.subscribedTopicNames().stream())
                        .map(context.getNamespace()::toVirtualTopic)
                        .filter(Objects::nonNull)
                        .distinct()
                        .toList());
    }

    private CompletableFuture<@Nullable List<String>> convertTopics(Request request, List<String> topics) {
        virtualTopics = topics;
        accepted = false;
        List<String> localTopics = new ArrayList<>();
        List<String> absentTopics = new ArrayList<>();
        for (String topic : topics) {
            List<String> origins = context.getNamespace().listLocalTopics(topic);
            localTopics.addAll(origins);
            // Without any origin, the coordinator's refusal is the right answer.
            if (context.getPartitions().hasVirtualTopic(topic)) {
                origins.stream().filter(origin -> !exists(origin)).forEach(absentTopics::add);
            }
        }
        if (absentTopics.isEmpty()) {
            omittedTopics = Set.of();
            return completedFuture(localTopics);
        }
        return metadata.fetchLocalMetadata(request, absentTopics).thenApply(response -> {
            omittedTopics = response.topics().stream()
                    .filter(topic -> topic.errorCode() == Errors.TOPIC_AUTHORIZATION_FAILED.code())
                    .map(MetadataResponseTopic::name)
                    .collect(Collectors.toSet());
            localTopics.removeAll(omittedTopics);
            return localTopics;
        });
    }

    private boolean exists(String localTopic) {
        return context.getPartitions().findLocalTopicId(localTopic) != null;
    }
}
