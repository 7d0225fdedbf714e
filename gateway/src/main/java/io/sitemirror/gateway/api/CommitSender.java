package io.sitemirror.gateway.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.transport.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Sends local offsets to the coordinator, but not into a topic that has replaced the one in which they were found. */
final class CommitSender {
    /** Earlier versions have no leader epoch, without which a lost tail cannot be recognized. */
    private static final int MIN_LOCAL_VERSION = 6;

    private static final int TOPIC_ID_VERSION = 10;
    private static final int UNKNOWN_VERSION = -1;

    /** A partition without an error was not sent, and must be retried. */
    record Result(Map<TopicIdPartition, Errors> errors, int throttleTimeMs) {}

    private final SessionContext context;
    private final MetadataHandler metadata;
    private int brokerVersion = UNKNOWN_VERSION;

    CommitSender(SessionContext context, MetadataHandler metadata) {
        this.context = context;
        this.metadata = metadata;
    }

    /** {@code header} has the group and the member. Its topics are replaced. */
    CompletableFuture<Result> sendCommit(
            Request request,
            OffsetCommitRequestData header,
            Map<TopicIdPartition, OffsetCommitRequestPartition> offsets) {
        if (offsets.isEmpty()) {
            return completedFuture(new Result(Map.of(), 0));
        }
        ByTopic<Uuid, OffsetCommitRequestPartition> partitions = new ByTopic<>();
        Map<Uuid, String> names = new HashMap<>();
        offsets.forEach((partition, offset) -> {
            partitions.addPartition(partition.topicId(), offset);
            names.put(partition.topicId(), partition.topic());
        });
        header.setTopics(partitions.listTopics((id, items) -> new OffsetCommitRequestTopic()
                .setTopicId(id)
                .setName(names.get(id))
                .setPartitions(items)));
        return fetchBrokerVersion(request).thenCompose(version -> {
            if (version >= TOPIC_ID_VERSION) {
                return sendRequest(request, header, TOPIC_ID_VERSION);
            }
            // Only a deletion and a creation between these two requests would go unnoticed.
            return metadata.fetchLocalMetadata(request, List.copyOf(names.values()))
                    .thenCompose(local -> {
                        for (MetadataResponseTopic topic : local.topics()) {
                            if (!names.containsKey(topic.topicId()) && topic.errorCode() == Errors.NONE.code()) {
                                context.getPartitions().refreshMetadata();
                                return completedFuture(new Result(Map.of(), 0));
                            }
                        }
                        return sendRequest(request, header, Math.max(request.getVersion(), MIN_LOCAL_VERSION));
                    });
        });
    }

    private CompletableFuture<Integer> fetchBrokerVersion(Request request) {
        return brokerVersion != UNKNOWN_VERSION
                ? completedFuture(brokerVersion)
                : context.broker()
                        .<ApiVersionsResponseData>sendRequest(
                                new ApiVersionsRequestData(),
                                0,
                                request.header().clientId())
                        .thenApply(response -> {
                            brokerVersion = response.apiKeys()
                                    .find(ApiKeys.OFFSET_COMMIT.id)
                                    .maxVersion();
                            return brokerVersion;
                        });
    }

    private CompletableFuture<Result> sendRequest(Request request, OffsetCommitRequestData body, int version) {
        Map<Object, OffsetCommitRequestTopic> topics = new HashMap<>();
        body.topics().forEach(topic -> topics.put(version >= TOPIC_ID_VERSION ? topic.topicId() : topic.name(), topic));
        return context.broker()
                .<OffsetCommitResponseData>sendRequest(
                        body, version, request.header().clientId())
                .thenApply(response -> {
                    Map<TopicIdPartition, Errors> errors = new HashMap<>();
                    for (var result : response.topics()) {
                        var topic = requireNonNull(
                                topics.get(version >= TOPIC_ID_VERSION ? result.topicId() : result.name()));
                        for (var partition : result.partitions()) {
                            Errors error =
                                    Errors.forCode(ConsumerGroupHandler.replaceGroupNotFound(partition.errorCode()));
                            if (error == Errors.UNKNOWN_TOPIC_ID) {
                                context.getPartitions().refreshMetadata();
                            } else {
                                errors.put(
                                        new TopicIdPartition(topic.topicId(), partition.partitionIndex(), topic.name()),
                                        error);
                            }
                        }
                    }
                    return new Result(errors, response.throttleTimeMs());
                });
    }
}
