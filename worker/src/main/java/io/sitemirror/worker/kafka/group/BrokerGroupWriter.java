package io.sitemirror.worker.kafka.group;

import io.sitemirror.worker.kafka.BrokerClient;
import io.sitemirror.worker.kafka.ConnectionPool;
import io.sitemirror.worker.kafka.ConnectionRange;
import io.sitemirror.worker.kafka.CoordinatorClient;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;
import org.apache.kafka.common.requests.TxnOffsetCommitResponse;

/** A {@link GroupWriter} for real brokers, in the request versions that keep the producer epoch across commits. */
public final class BrokerGroupWriter implements GroupWriter {
    private static final Duration RETRY_BACKOFF = Duration.ofMillis(20);
    private static final Set<Errors> REJECTIONS = EnumSet.of(
            Errors.GROUP_AUTHORIZATION_FAILED,
            Errors.TOPIC_AUTHORIZATION_FAILED,
            Errors.UNKNOWN_TOPIC_OR_PARTITION,
            Errors.OFFSET_METADATA_TOO_LARGE,
            Errors.INVALID_COMMIT_OFFSET_SIZE,
            Errors.INVALID_GROUP_ID,
            Errors.GROUP_ID_NOT_FOUND,
            Errors.ILLEGAL_GENERATION,
            Errors.UNKNOWN_MEMBER_ID,
            Errors.UNKNOWN_SERVER_ERROR);

    /** Errors after which nothing was written, so that a retry needs no new epoch. */
    private static final Set<Errors> TRANSIENT_REJECTIONS =
            EnumSet.of(Errors.COORDINATOR_LOAD_IN_PROGRESS, Errors.CONCURRENT_TRANSACTIONS);

    private static final int MAX_RETRY_COUNT = 100;

    private final KafkaEventLoop eventLoop;
    private final BrokerClient brokers;
    private final CoordinatorClient coordinators;
    private final ConnectionPool commitPool;
    private final ConnectionPool statePool;
    private final StateAppender appender;
    private final CoordinatorReplicaCache replicaCache;

    public BrokerGroupWriter(KafkaEventLoop eventLoop) {
        this.eventLoop = eventLoop;
        brokers = eventLoop.getBrokerClient();
        coordinators = new CoordinatorClient(brokers, CoordinatorType.GROUP);
        commitPool = new ConnectionPool(ConnectionRange.GROUP_WRITE, eventLoop);
        statePool = new ConnectionPool(ConnectionRange.PRODUCE, eventLoop);
        appender = new StateAppender(eventLoop, statePool);
        replicaCache = new CoordinatorReplicaCache(eventLoop);
    }

    @Override
    public void commitOffsets(
            ProducerIdentity producer,
            String routingGroup,
            String group,
            Map<TopicPartition, OffsetAndMetadata> offsets,
            Consumer<Map<TopicPartition, KafkaException>> onResult,
            Consumer<KafkaException> onFailure) {
        Map<String, TxnOffsetCommitRequestTopic> topics = new HashMap<>();
        offsets.forEach((partition, offset) -> topics.computeIfAbsent(
                        partition.topic(), name -> new TxnOffsetCommitRequestTopic().setName(name))
                .partitions()
                .add(new TxnOffsetCommitRequestPartition()
                        .setPartitionIndex(partition.partition())
                        .setCommittedOffset(offset.offset())
                        .setCommittedMetadata(offset.metadata())));
        TxnOffsetCommitRequestData data = new TxnOffsetCommitRequestData()
                .setTransactionalId(producer.transactionalId())
                .setProducerId(producer.producerId())
                .setProducerEpoch(producer.epoch())
                .setGroupId(group)
                .setTopics(List.copyOf(topics.values()));
        sendCommit(routingGroup, data, MAX_RETRY_COUNT, onResult, onFailure);
    }

    @Override
    public boolean hasSpareConnection(String routingGroup) {
        return commitPool.hasSpareConnection(coordinators.getCoordinatorId(routingGroup));
    }

    @Override
    public void commitMetadata(
            String group,
            TopicPartition partition,
            String metadata,
            Runnable onSuccess,
            Consumer<KafkaException> onFailure) {
        OffsetCommitRequestData data = new OffsetCommitRequestData()
                .setGroupId(group)
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName(partition.topic())
                        .setPartitions(List.of(new OffsetCommitRequestPartition()
                                .setPartitionIndex(partition.partition())
                                .setCommittedMetadata(metadata)))));
        coordinators.send(
                group,
                commitPool,
                OffsetCommitRequest.Builder.forTopicNames(data),
                brokers.getRequestTimeoutMs(),
                requireSuccess(response -> onSuccess.run(), onFailure),
                onFailure);
    }

    @Override
    public void fetchMetadata(
            String group, TopicPartition partition, Consumer<String> onResult, Consumer<KafkaException> onFailure) {
        OffsetFetchRequestData data = new OffsetFetchRequestData()
                .setGroups(List.of(new OffsetFetchRequestGroup()
                        .setGroupId(group)
                        .setTopics(List.of(new OffsetFetchRequestTopics()
                                .setName(partition.topic())
                                .setPartitionIndexes(List.of(partition.partition()))))));
        Consumer<OffsetFetchResponse> onResponse = response -> onResult.accept(response.data().groups().stream()
                .flatMap(result -> result.topics().stream())
                .flatMap(topic -> topic.partitions().stream())
                .map(result -> Objects.toString(result.metadata(), ""))
                .findFirst()
                .orElse(""));
        sendOffsetFetch(group, data, onResponse, onFailure);
    }

    @Override
    public void fetchOffsets(
            String group, Consumer<Map<TopicPartition, Long>> onResult, Consumer<KafkaException> onFailure) {
        OffsetFetchRequestData data = new OffsetFetchRequestData()
                .setGroups(
                        List.of(new OffsetFetchRequestGroup().setGroupId(group).setTopics(null)));
        Consumer<OffsetFetchResponse> onResponse = response -> {
            Map<TopicPartition, Long> offsets = new HashMap<>();
            for (var topic : response.group(group).topics()) {
                for (var result : topic.partitions()) {
                    offsets.put(new TopicPartition(topic.name(), result.partitionIndex()), result.committedOffset());
                }
            }
            onResult.accept(offsets);
        };
        Consumer<KafkaException> onError = error -> {
            if (error instanceof GroupIdNotFoundException || error instanceof GroupAuthorizationException) {
                onResult.accept(Map.of());
            } else {
                onFailure.accept(error);
            }
        };
        sendOffsetFetch(group, data, onResponse, onError);
    }

    @Override
    public void appendBatch(
            TopicPartition partition, ProduceBatch batch, Runnable onSuccess, Consumer<KafkaException> onFailure) {
        appender.appendBatch(partition, batch, onSuccess, onFailure);
    }

    @Override
    public CoordinatorReplicas getCoordinatorReplicas() {
        return replicaCache.getReplicas();
    }

    private void sendOffsetFetch(
            String group,
            OffsetFetchRequestData data,
            Consumer<OffsetFetchResponse> onResponse,
            Consumer<KafkaException> onFailure) {
        coordinators.send(
                group,
                statePool,
                OffsetFetchRequest.Builder.forTopicNames(data, false),
                brokers.getRequestTimeoutMs(),
                requireSuccess(onResponse, onFailure),
                onFailure);
    }

    private static <R extends AbstractResponse> Consumer<R> requireSuccess(
            Consumer<R> onSuccess, Consumer<KafkaException> onFailure) {
        return response -> response.errorCounts().keySet().stream()
                .filter(error -> error != Errors.NONE)
                .findFirst()
                .ifPresentOrElse(error -> onFailure.accept(error.exception()), () -> onSuccess.accept(response));
    }

    private void sendCommit(
            String routingGroup,
            TxnOffsetCommitRequestData data,
            int retryCount,
            Consumer<Map<TopicPartition, KafkaException>> onResult,
            Consumer<KafkaException> onFailure) {
        coordinators.send(
                routingGroup,
                commitPool,
                TxnOffsetCommitRequest.Builder.forTopicNames(data, false),
                brokers.getRequestTimeoutMs(),
                (TxnOffsetCommitResponse response) -> {
                    if (retryCount > 0
                            && !Collections.disjoint(response.errorCounts().keySet(), TRANSIENT_REJECTIONS)) {
                        eventLoop.schedule(
                                RETRY_BACKOFF,
                                () -> sendCommit(routingGroup, data, retryCount - 1, onResult, onFailure));
                    } else {
                        reportCommitResult(response, onResult, onFailure);
                    }
                },
                onFailure);
    }

    private static void reportCommitResult(
            TxnOffsetCommitResponse response,
            Consumer<Map<TopicPartition, KafkaException>> onResult,
            Consumer<KafkaException> onFailure) {
        Map<TopicPartition, KafkaException> rejections = new HashMap<>();
        for (var topic : response.data().topics()) {
            for (var result : topic.partitions()) {
                Errors error = Errors.forCode(result.errorCode());
                if (REJECTIONS.contains(error)) {
                    rejections.put(new TopicPartition(topic.name(), result.partitionIndex()), error.exception());
                } else if (error != Errors.NONE) {
                    onFailure.accept(error.exception());
                    return;
                }
            }
        }
        onResult.accept(rejections);
    }
}
