package io.sitemirror.gateway.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.gateway.site.GroupPositions;
import io.sitemirror.gateway.transport.Request;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Serves OffsetFetch only from a current position. It asks the workers about the group, and then reads the committed
 * offsets, which are therefore at least as new as that answer. It repeats both while a translation is under way.
 */
final class OffsetFetchHandler {
    /** The last version with one group, and the first that waits for transactions, in which translations are committed. */
    private static final int LOCAL_VERSION = 7;

    private static final int RETRY_DELAY_MS = 200;
    private static final int MAX_ATTEMPT_COUNT = 15;

    private final SessionContext context;
    private final TopicAccess access;
    private final MovedMember movedMember;

    OffsetFetchHandler(SessionContext context, TopicAccess access, MovedMember movedMember) {
        this.movedMember = movedMember;
        this.context = context;
        this.access = access;
    }

    CompletableFuture<OffsetFetchResponseData> fetchOffsets(Request request, OffsetFetchRequestData body) {
        List<OffsetFetchRequestTopic> topics = Objects.requireNonNullElse(body.topics(), List.of());
        return access.checkTopics(request, topics, OffsetFetchRequestTopic::name)
                .thenCompose(errors -> {
                    Query query = new Query(request, body, errors);
                    // The broker authorizes the group before any worker is asked.
                    return query.sendLocalRequest(List.of())
                            .thenCompose(local -> local.errorCode() == Errors.NONE.code()
                                    ? query.startAttempt()
                                    : completedFuture(query.createErrorResponse(local.errorCode())));
                });
    }

    /** The state of one request. */
    private final class Query {
        private final Request request;
        private final OffsetFetchRequestData body;
        private final Map<String, Errors> topicErrors;
        private int attemptCount;

        Query(Request request, OffsetFetchRequestData body, Map<String, Errors> topicErrors) {
            this.request = request;
            this.body = body;
            this.topicErrors = topicErrors;
        }

        CompletableFuture<OffsetFetchResponseData> sendLocalRequest(@Nullable List<OffsetFetchRequestTopic> topics) {
            OffsetFetchRequestData localRequest = new OffsetFetchRequestData()
                    .setGroupId(body.groupId())
                    .setTopics(topics)
                    .setRequireStable(true);
            return context.broker()
                    .sendRequest(localRequest, LOCAL_VERSION, request.header().clientId());
        }

        CompletableFuture<OffsetFetchResponseData> startAttempt() {
            attemptCount++;
            CompletableFuture<GroupPositions.GroupView> lookup =
                    context.site().positions().fetchGroup(body.groupId());
            return context.awaitAll(List.of(lookup)).thenCompose(unused -> {
                GroupPositions.GroupView group =
                        LookupFailures.getResult(context, "group '" + body.groupId() + "'", lookup);
                return group == null
                        ? completedFuture(createErrorResponse(Errors.COORDINATOR_LOAD_IN_PROGRESS.code()))
                        : sendLocalRequest(listLocalTopics()).thenCompose(local -> convertResponse(group, local));
            });
        }

        /** Version 1 has errors only per partition. */
        OffsetFetchResponseData createErrorResponse(short errorCode) {
            return createResponse(
                            listRequestedPartitions(),
                            partition -> new OffsetFetchResponsePartition()
                                    .setCommittedOffset(-1)
                                    .setErrorCode(errorCode))
                    .setErrorCode(errorCode);
        }

        private Set<TopicPartition> listRequestedPartitions() {
            Set<TopicPartition> partitions = new LinkedHashSet<>();
            if (body.topics() != null) {
                body.topics()
                        .forEach(topic -> topic.partitionIndexes()
                                .forEach(index -> partitions.add(new TopicPartition(topic.name(), index))));
            }
            return partitions;
        }

        private @Nullable List<OffsetFetchRequestTopic> listLocalTopics() {
            ByTopic<String, Integer> localPartitions = new ByTopic<>();
            for (TopicPartition partition : listRequestedPartitions()) {
                TopicPartition local = context.getNamespace().toLocal(partition.topic(), partition.partition());
                if (local != null) {
                    localPartitions.addPartition(local.topic(), local.partition());
                }
            }
            return body.topics() == null
                    ? null
                    : localPartitions.listTopics((name, indexes) ->
                            new OffsetFetchRequestTopic().setName(name).setPartitionIndexes(indexes));
        }

        private CompletableFuture<OffsetFetchResponseData> convertResponse(
                GroupPositions.GroupView group, OffsetFetchResponseData local) {
            if (local.errorCode() != Errors.NONE.code()) {
                return completedFuture(createErrorResponse(local.errorCode()));
            }
            Map<TopicPartition, OffsetFetchResponsePartition> commits = new LinkedHashMap<>();
            for (OffsetFetchResponseTopic topic : local.topics()) {
                for (OffsetFetchResponsePartition commit : topic.partitions()) {
                    TopicPartition virtual = context.getNamespace().toVirtual(topic.name(), commit.partitionIndex());
                    if (virtual != null) {
                        commits.put(virtual, commit);
                    }
                }
            }
            Set<TopicPartition> partitions = body.topics() == null ? commits.keySet() : listRequestedPartitions();
            Map<TopicPartition, CompletableFuture<OffsetFetchResponsePartition>> results = new HashMap<>();
            partitions.forEach(
                    partition -> results.put(partition, convertCommit(group, partition, commits.get(partition))));
            return context.awaitAll(results.values()).thenCompose(unused -> {
                for (var result : results.entrySet()) {
                    if (result.getValue().isCompletedExceptionally()) {
                        if (attemptCount < MAX_ATTEMPT_COUNT) {
                            return context.awaitDelay(RETRY_DELAY_MS).thenCompose(elapsed -> startAttempt());
                        }
                        LookupFailures.getResult(
                                context, result.getKey() + " of group '" + body.groupId() + "'", result.getValue());
                        return completedFuture(createErrorResponse(Errors.COORDINATOR_LOAD_IN_PROGRESS.code()));
                    }
                }
                return completedFuture(createResponse(
                                partitions,
                                partition ->
                                        requireNonNull(results.get(partition)).join())
                        .setThrottleTimeMs(local.throttleTimeMs()));
            });
        }

        /** The result fails if the position is not current. */
        private CompletableFuture<OffsetFetchResponsePartition> convertCommit(
                GroupPositions.GroupView group,
                TopicPartition partition,
                @Nullable OffsetFetchResponsePartition commit) {
            OffsetFetchResponsePartition result = new OffsetFetchResponsePartition().setCommittedOffset(-1);
            if (topicErrors.get(partition.topic()) == Errors.TOPIC_AUTHORIZATION_FAILED) {
                return completedFuture(result.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code()));
            }
            PartitionLog log = context.getPartitions().findLog(partition.topic(), partition.partition());
            Errors error = commit == null ? Errors.NONE : Errors.forCode(commit.errorCode());
            if (error == Errors.UNSTABLE_OFFSET_COMMIT
                    || (log != null
                            && group.pendingPartitions()
                                    .contains(log.getPartition().topicPartition()))) {
                return failedFuture(new KafkaException("Its translation is not committed yet"));
            }
            if (commit == null || (log == null && commit.committedOffset() < 0)) {
                // A placeholder's reset policy must not pass the records of a partition that appears meanwhile.
                return completedFuture(result.setCommittedOffset(VirtualOffsets.BEGINNING));
            }
            if (log == null) {
                context.getPartitions().refreshMetadata();
                return failedFuture(new KafkaException("It has a commit, but is not in the gateway's metadata"));
            }
            result.setMetadata(commit.metadata()).setErrorCode(commit.errorCode());
            if (error != Errors.NONE || commit.committedOffset() < 0) {
                boolean startsAtBeginning =
                        error == Errors.NONE && commit.committedOffset() == -1 && mayHaveUnreadRecords(group, log);
                return completedFuture(result.setCommittedOffset(
                        startsAtBeginning ? VirtualOffsets.BEGINNING : commit.committedOffset()));
            }
            return context.site()
                    .lookup()
                    .findCommittedPosition(log, commit.committedOffset(), commit.committedLeaderEpoch())
                    .thenApply(position ->
                            result.setCommittedOffset(unclampPosition(group, log, commit.committedOffset(), position)));
        }

        /** Returns whether a group without a commit in {@code log} has already started, so that its reset policy could skip records. */
        private boolean mayHaveUnreadRecords(GroupPositions.GroupView group, PartitionLog log) {
            String localTopic = log.getPartition().topic();
            List<String> origins = context.getNamespace()
                    .listLocalTopics(requireNonNull(context.getNamespace().toVirtualTopic(localTopic)));
            boolean isNewOrigin = !group.committedTopics().contains(localTopic)
                    && origins.stream().anyMatch(group.committedTopics()::contains);
            return group.ranElsewhere() || movedMember.isMemberOf(body.groupId()) || isNewOrigin;
        }

        /** Returns the group's checkpoint if the committed offset is its clamped translation, and otherwise {@code position}. */
        private long unclampPosition(
                GroupPositions.GroupView group, PartitionLog log, long committedOffset, long position) {
            TopicPartition local = log.getPartition().topicPartition();
            ClampedPosition clamped = context.site().positions().findClampedPosition(body.groupId(), local);
            if (!log.isValid()) {
                throw new KafkaException("Its log changed during the lookup");
            }
            if (clamped != null && clamped.getValidity(committedOffset) == ClampedPosition.Validity.VALID) {
                long unclamped = log.findPosition(committedOffset, clamped.unclamped());
                // The copy can still receive records of an earlier incarnation that the group has not read.
                return VirtualOffsets.getIncarnation(unclamped) == VirtualOffsets.getIncarnation(position)
                        ? Math.max(position, unclamped)
                        : position;
            }
            // The two arrive separately, and workers do not publish every unclamped value. Without it, records repeat.
            if ((clamped != null || group.clampedPartitions().contains(local)) && attemptCount < MAX_ATTEMPT_COUNT) {
                throw new KafkaException("Its unclamped position does not match its committed offset yet");
            }
            return position;
        }
    }

    private static OffsetFetchResponseData createResponse(
            Set<TopicPartition> partitions, Function<TopicPartition, OffsetFetchResponsePartition> createResult) {
        ByTopic<String, OffsetFetchResponsePartition> results = new ByTopic<>();
        partitions.forEach(partition -> results.addPartition(
                partition.topic(), createResult.apply(partition).setPartitionIndex(partition.partition())));
        return new OffsetFetchResponseData()
                .setTopics(results.listTopics((name, items) ->
                        new OffsetFetchResponseTopic().setName(name).setPartitions(items)));
    }
}
