package io.sitemirror.gateway.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.gateway.site.ClientPositions;
import io.sitemirror.gateway.transport.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.jspecify.annotations.Nullable;

/**
 * Serves ListOffsets. The broker finds the local offset, and the gateway converts it to a position. The two bounds include each
 * valid result of OffsetFetch, because Sarama applies its reset policy to a position outside them.
 */
final class ListOffsetsHandler {
    private static final int LOCAL_VERSION = 7;

    private record Query(PartitionLog log, String clientId, long timestamp, ListOffsetsPartitionResponse result) {}

    private final SessionContext context;
    private final TopicAccess access;
    private final PolicyResets resets;
    private String lastClientId = "";

    ListOffsetsHandler(SessionContext context, TopicAccess access, PolicyResets resets) {
        this.resets = resets;
        this.context = context;
        this.access = access;
    }

    CompletableFuture<ListOffsetsResponseData> listOffsets(Request request, ListOffsetsRequestData body) {
        return access.checkTopics(request, body.topics(), ListOffsetsTopic::name)
                .thenCompose(errors -> sendLocalRequest(request, body, errors));
    }

    /** A consumer whose connection ends within its check of the bounds resets its position on the next one. */
    void close() {
        resets.listCheckedPartitions()
                .forEach(partition -> context.site().clientPositions().recordInterruptedCheck(lastClientId, partition));
    }

    private CompletableFuture<ListOffsetsResponseData> sendLocalRequest(
            Request request, ListOffsetsRequestData body, Map<String, Errors> topicErrors) {
        ListOffsetsResponseData response = new ListOffsetsResponseData();
        Map<TopicPartition, Query> queries = new HashMap<>();
        ByTopic<String, ListOffsetsPartition> localPartitions = new ByTopic<>();
        for (ListOffsetsTopic topic : body.topics()) {
            ListOffsetsTopicResponse topicResult = new ListOffsetsTopicResponse().setName(topic.name());
            response.topics().add(topicResult);
            for (ListOffsetsPartition partition : topic.partitions()) {
                ListOffsetsPartitionResponse result =
                        new ListOffsetsPartitionResponse().setPartitionIndex(partition.partitionIndex());
                topicResult.partitions().add(result);
                PartitionLog log = context.getPartitions().findLog(topic.name(), partition.partitionIndex());
                Errors error = topicErrors.get(topic.name());
                Long resetPosition = findResetPosition(request, topic.name(), partition, log);
                if (error != null) {
                    result.setErrorCode(error.code());
                } else if (partition.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP
                        && !context.site().resets().isLoaded()) {
                    result.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
                } else if (resetPosition != null) {
                    result.setOffset(resetPosition);
                } else if (log == null && context.brokerId() == SessionContext.ANY_BROKER) {
                    result.setOffset(
                            isBound(partition.timestamp())
                                    ? VirtualOffsets.BEGINNING
                                    : ListOffsetsResponse.UNKNOWN_OFFSET);
                } else {
                    // The error stays unless the broker and the lookup succeed.
                    result.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
                    if (log == null) {
                        context.getPartitions().refreshMetadata();
                    } else if (!queries.containsKey(log.getPartition().topicPartition())) {
                        String clientId = request.header().clientId();
                        long timestamp = selectTimestamp(clientId, log, partition.timestamp());
                        queries.put(log.getPartition().topicPartition(), new Query(log, clientId, timestamp, result));
                        localPartitions.addPartition(
                                log.getPartition().topic(),
                                new ListOffsetsPartition()
                                        .setPartitionIndex(log.getPartition().partition())
                                        .setCurrentLeaderEpoch(log.getLeaderEpoch())
                                        .setTimestamp(timestamp));
                    }
                }
            }
        }
        if (queries.isEmpty()) {
            return completedFuture(response);
        }
        ListOffsetsRequestData localRequest = new ListOffsetsRequestData()
                .setReplicaId(ListOffsetsRequest.CONSUMER_REPLICA_ID)
                .setIsolationLevel(body.isolationLevel())
                .setTopics(localPartitions.listTopics((name, partitions) ->
                        new ListOffsetsTopic().setName(name).setPartitions(partitions)));
        return context.broker()
                .<ListOffsetsResponseData>sendRequest(
                        localRequest, LOCAL_VERSION, request.header().clientId())
                .thenCompose(local -> convertOffsets(local, queries)
                        .thenApply(unused -> response.setThrottleTimeMs(local.throttleTimeMs())));
    }

    private static boolean isBound(long timestamp) {
        return timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP || timestamp == ListOffsetsRequest.LATEST_TIMESTAMP;
    }

    /** Another connection can be another consumer's, for which the position is safe only in place of the log end. */
    private @Nullable Long findResetPosition(
            Request request, String topic, ListOffsetsPartition partition, @Nullable PartitionLog log) {
        boolean applies = partition.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP
                || (log != null && resets.isOutOfRange(log.getPartition().topicPartition()));
        return applies
                ? context.site()
                        .resets()
                        .findPosition(
                                request.header().clientId(), new TopicPartition(topic, partition.partitionIndex()))
                : null;
    }

    /**
     * A position from another site can be below this log's start, where a reset to the end would skip all retained records. The
     * consumer continues at the log start, to which the workers also raise a translation.
     */
    private long selectTimestamp(String clientId, PartitionLog log, long timestamp) {
        TopicPartition partition = log.getPartition().topicPartition();
        if (timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
            resets.recordStartLookup(partition);
        }
        if (timestamp != ListOffsetsRequest.LATEST_TIMESTAMP) {
            return timestamp;
        }
        ClientPositions positions = context.site().clientPositions();
        lastClientId = clientId;
        if ((resets.hasListedBounds(partition) && positions.takeDeletedStart(clientId, partition))
                || positions.takeInterruptedCheck(clientId, partition)) {
            resets.recordOutOfRange(partition);
        }
        resets.recordEndLookup(partition);
        return resets.isOutOfRange(partition) || positions.claimReset(clientId, partition, this)
                ? ListOffsetsRequest.EARLIEST_TIMESTAMP
                : timestamp;
    }

    private CompletableFuture<Void> convertOffsets(ListOffsetsResponseData local, Map<TopicPartition, Query> queries) {
        List<CompletableFuture<?>> conversions = new ArrayList<>();
        for (ListOffsetsTopicResponse topic : local.topics()) {
            for (ListOffsetsPartitionResponse partition : topic.partitions()) {
                Query query = requireNonNull(queries.get(new TopicPartition(topic.name(), partition.partitionIndex())));
                Errors error = Errors.forCode(partition.errorCode());
                if (error.exception() instanceof RetriableException) {
                    context.getPartitions().refreshMetadata();
                } else if (error != Errors.NONE || partition.offset() < 0) {
                    query.result().setErrorCode(error.code());
                } else {
                    conversions.add(convertOffset(query, partition));
                }
            }
        }
        return context.awaitAll(conversions);
    }

    /** No fetch advances a consumer in an empty log, so both bounds are equal, and not above its position. */
    private CompletableFuture<Long> findZeroPosition(Query query) {
        long fetchPosition = context.site()
                .clientPositions()
                .findLowestPosition(query.clientId(), query.log().getPartition().topicPartition());
        return context.site()
                .lookup()
                .findZeroPosition(query.log())
                .thenApply(position -> Math.min(position, fetchPosition));
    }

    private CompletableFuture<?> convertOffset(Query query, ListOffsetsPartitionResponse local) {
        long minPosition = query.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP
                ? context.site()
                        .clientPositions()
                        .findCheckpoint(
                                query.clientId(), query.log().getPartition().topicPartition())
                : VirtualOffsets.BEGINNING;
        CompletableFuture<Long> lookup = isBound(query.timestamp()) && local.offset() == 0
                ? findZeroPosition(query)
                : context.site().lookup().findPosition(query.log(), local.offset());
        return lookup.whenComplete((position, failure) -> {
            if (failure != null) {
                LookupFailures.reportFailure(context, query.log(), failure);
            } else if (query.log().isValid()) {
                query.result()
                        .setErrorCode(Errors.NONE.code())
                        .setOffset(Math.max(minPosition, position))
                        .setTimestamp(local.timestamp());
            }
        });
    }
}
