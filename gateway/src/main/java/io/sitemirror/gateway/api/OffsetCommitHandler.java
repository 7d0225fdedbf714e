package io.sitemirror.gateway.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.gateway.log.LocalPosition;
import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.transport.Request;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/**
 * Stores commits as ordinary local offsets, so workers, lag monitors and direct consumers read them unchanged. A position
 * beyond a copy is stored as the copy's end. A placeholder's commit is acknowledged and not stored.
 */
final class OffsetCommitHandler {
    /** Earlier versions have no leader epoch, without which a lost tail cannot be recognized. */
    private static final int MIN_LOCAL_VERSION = 6;

    private record Commit(
            PartitionLog log,
            OffsetCommitRequestPartition request,
            OffsetCommitResponsePartition result,
            CompletableFuture<LocalPosition> lookup) {}

    private final SessionContext context;
    private final TopicAccess access;

    OffsetCommitHandler(SessionContext context, TopicAccess access) {
        this.context = context;
        this.access = access;
    }

    CompletableFuture<OffsetCommitResponseData> commitOffsets(Request request, OffsetCommitRequestData body) {
        OffsetCommitResponseData response = new OffsetCommitResponseData();
        return access.checkTopics(request, body.topics(), OffsetCommitRequestTopic::name)
                .thenCompose(errors -> {
                    Map<TopicPartition, Commit> commits = startLookups(body, errors, response);
                    return context.awaitAll(commits.values().stream()
                                    .map(Commit::lookup)
                                    .toList())
                            .thenCompose(unused -> sendLocalRequest(request, body, commits, response));
                });
    }

    private Map<TopicPartition, Commit> startLookups(
            OffsetCommitRequestData body, Map<String, Errors> topicErrors, OffsetCommitResponseData response) {
        Map<TopicPartition, Commit> commits = new LinkedHashMap<>();
        for (OffsetCommitRequestTopic topic : body.topics()) {
            OffsetCommitResponseTopic topicResult = new OffsetCommitResponseTopic().setName(topic.name());
            response.topics().add(topicResult);
            for (OffsetCommitRequestPartition partition : topic.partitions()) {
                OffsetCommitResponsePartition result =
                        new OffsetCommitResponsePartition().setPartitionIndex(partition.partitionIndex());
                topicResult.partitions().add(result);
                PartitionLog log = context.getPartitions().findLog(topic.name(), partition.partitionIndex());
                Errors error = topicErrors.get(topic.name());
                if (error != null) {
                    result.setErrorCode(
                            (error == Errors.LEADER_NOT_AVAILABLE ? Errors.COORDINATOR_LOAD_IN_PROGRESS : error)
                                    .code());
                } else if (log != null && commits.containsKey(log.getPartition().topicPartition())) {
                    result.setErrorCode(Errors.INVALID_REQUEST.code());
                } else if (log != null) {
                    // Clients retry after this error. It stays unless the broker answers for the partition.
                    result.setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
                    commits.put(
                            log.getPartition().topicPartition(),
                            new Commit(log, partition, result, findLocalPosition(log, partition.committedOffset())));
                }
            }
        }
        return commits;
    }

    /** A negative offset is a client's code for a reset, and is stored as it is. */
    private CompletableFuture<LocalPosition> findLocalPosition(PartitionLog log, long position) {
        return position < 0
                ? completedFuture(new LocalPosition(LocalPosition.Kind.WITHIN, position, -1, position))
                : LookupFailures.findClientPosition(context, log, position);
    }

    private CompletableFuture<OffsetCommitResponseData> sendLocalRequest(
            Request request,
            OffsetCommitRequestData body,
            Map<TopicPartition, Commit> commits,
            OffsetCommitResponseData response) {
        ByTopic<String, OffsetCommitRequestPartition> localPartitions = new ByTopic<>();
        commits.forEach((partition, commit) -> {
            LocalPosition local = LookupFailures.getResult(context, commit.log(), commit.lookup());
            if (local != null && commit.log().isValid()) {
                localPartitions.addPartition(
                        partition.topic(),
                        new OffsetCommitRequestPartition()
                                .setPartitionIndex(partition.partition())
                                .setCommittedOffset(local.offset())
                                .setCommittedLeaderEpoch(
                                        isRewind(body.groupId(), commit, local) ? -1 : local.localEpoch())
                                .setCommittedMetadata(commit.request().committedMetadata()));
            }
        });
        if (localPartitions.isEmpty()) {
            return completedFuture(response);
        }
        body.setTopics(localPartitions.listTopics((name, partitions) ->
                new OffsetCommitRequestTopic().setName(name).setPartitions(partitions)));
        int version = Math.max(request.getVersion(), MIN_LOCAL_VERSION);
        return context.broker()
                .<OffsetCommitResponseData>sendRequest(
                        body, version, request.header().clientId())
                .thenApply(local -> {
                    for (OffsetCommitResponseTopic topic : local.topics()) {
                        for (OffsetCommitResponsePartition partition : topic.partitions()) {
                            requireNonNull(commits.get(new TopicPartition(topic.name(), partition.partitionIndex())))
                                    .result()
                                    .setErrorCode(ConsumerGroupHandler.replaceGroupNotFound(partition.errorCode()));
                        }
                    }
                    return response.setThrottleTimeMs(local.throttleTimeMs());
                });
    }

    /**
     * Returns whether the position is below the group's unclamped checkpoint. Its local offset can still be an advance, so
     * the commit omits its leader epoch, which makes the workers discard that checkpoint.
     */
    private boolean isRewind(String groupId, Commit commit, LocalPosition local) {
        PartitionLog log = commit.log();
        ClampedPosition clamped = context.site()
                .positions()
                .findClampedPosition(groupId, log.getPartition().topicPartition());
        return clamped != null
                && commit.request().committedOffset() < log.findPosition(local.offset(), clamped.unclamped());
    }
}
