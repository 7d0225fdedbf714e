package io.sitemirror.worker.kafka.group;

import io.sitemirror.worker.kafka.BrokerClient;
import io.sitemirror.worker.kafka.CoordinatorClient;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.TopicMetadata;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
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

    /**
     * The batch's sequence makes a retry idempotent. A broker also answers NOT_ENOUGH_REPLICAS when another append of the
     * transaction cancels its verification with the coordinator.
     */
    private static final Set<Errors> TRANSIENT_APPEND_ERRORS =
            EnumSet.of(Errors.NOT_ENOUGH_REPLICAS, Errors.NOT_LEADER_OR_FOLLOWER);

    private static final int MAX_RETRY_COUNT = 100;

    private final KafkaEventLoop eventLoop;
    private final BrokerClient brokers;
    private final CoordinatorClient coordinators;
    private final Map<Integer, ConnectionPool> pools = new HashMap<>();

    public BrokerGroupWriter(KafkaEventLoop eventLoop) {
        this.eventLoop = eventLoop;
        brokers = eventLoop.getBrokerClient();
        coordinators = new CoordinatorClient(brokers, CoordinatorType.GROUP);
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
        coordinators.removeSilentCoordinator(routingGroup);
        sendCommit(routingGroup, data, MAX_RETRY_COUNT, onResult, onFailure);
    }

    @Override
    public boolean hasIdleConnection(String routingGroup) {
        return getPool(coordinators.getCoordinatorId(routingGroup)).hasIdleConnection();
    }

    @Override
    public void refreshCoordinator(String routingGroup) {
        coordinators.refreshCoordinator(routingGroup);
    }

    @Override
    public void appendRecords(
            ProducerIdentity producer,
            TopicPartition partition,
            int baseSequence,
            List<KeyValue> records,
            Consumer<AppendResult> onSuccess,
            Consumer<KafkaException> onFailure) {
        long timestampMs = eventLoop.getCurrentTimeMillis();
        MemoryRecords batch = MemoryRecords.withTransactionalRecords(
                Compression.NONE,
                producer.producerId(),
                producer.epoch(),
                baseSequence,
                records.stream()
                        .map(record -> new SimpleRecord(timestampMs, record.key(), record.value()))
                        .toArray(SimpleRecord[]::new));
        ProduceRequestData data = new ProduceRequestData()
                .setTransactionalId(producer.transactionalId())
                .setAcks((short) -1)
                .setTimeoutMs(brokers.getRequestTimeoutMs());
        data.topicData()
                .add(new TopicProduceData()
                        .setName(partition.topic())
                        .setPartitionData(List.of(new PartitionProduceData()
                                .setIndex(partition.partition())
                                .setRecords(batch))));
        sendAppend(
                partition,
                data,
                DefaultRecordBatch.incrementSequence(baseSequence, records.size()),
                MAX_RETRY_COUNT,
                onSuccess,
                onFailure);
    }

    private void sendAppend(
            TopicPartition partition,
            ProduceRequestData data,
            int nextSequence,
            int retryCount,
            Consumer<AppendResult> onSuccess,
            Consumer<KafkaException> onFailure) {
        Consumer<ProduceResponse> onResponse = response -> response.errorCounts().keySet().stream()
                .filter(error -> error != Errors.NONE)
                .findFirst()
                .ifPresentOrElse(
                        error -> {
                            if (error.exception() instanceof InvalidMetadataException) {
                                brokers.getMetadata().requestUpdate(false);
                            }
                            if (retryCount > 0 && TRANSIENT_APPEND_ERRORS.contains(error)) {
                                eventLoop.schedule(
                                        RETRY_BACKOFF,
                                        () -> sendAppend(
                                                partition, data, nextSequence, retryCount - 1, onSuccess, onFailure));
                            } else {
                                onFailure.accept(error.exception(partition + ": " + error.message()));
                            }
                        },
                        () -> onSuccess.accept(new AppendResult(
                                response.data()
                                        .responses()
                                        .iterator()
                                        .next()
                                        .partitionResponses()
                                        .get(0)
                                        .baseOffset(),
                                nextSequence)));
        findLeader(
                partition,
                eventLoop.getNanoTime() + TimeUnit.MILLISECONDS.toNanos(brokers.getRequestTimeoutMs()),
                leader -> {
                    ConnectionPool pool = getPool(leader.id());
                    int connectionIndex = pool.acquireConnection();
                    brokers.send(
                            leader.id(),
                            connectionIndex,
                            ProduceRequest.builder(data, true),
                            pool.releaseBefore(connectionIndex, onResponse),
                            pool.releaseBefore(connectionIndex, onFailure));
                },
                onFailure);
    }

    private void sendCommit(
            String routingGroup,
            TxnOffsetCommitRequestData data,
            int retryCount,
            Consumer<Map<TopicPartition, KafkaException>> onResult,
            Consumer<KafkaException> onFailure) {
        ConnectionPool pool = getPool(coordinators.getCoordinatorId(routingGroup));
        int connectionIndex = pool.acquireConnection();
        coordinators.send(
                routingGroup,
                connectionIndex,
                TxnOffsetCommitRequest.Builder.forTopicNames(data, false),
                brokers.getRequestTimeoutMs(),
                pool.releaseBefore(connectionIndex, (TxnOffsetCommitResponse response) -> {
                    if (retryCount > 0
                            && !Collections.disjoint(response.errorCounts().keySet(), TRANSIENT_REJECTIONS)) {
                        eventLoop.schedule(
                                RETRY_BACKOFF,
                                () -> sendCommit(routingGroup, data, retryCount - 1, onResult, onFailure));
                    } else {
                        reportCommitResult(response, onResult, onFailure);
                    }
                }),
                pool.releaseBefore(connectionIndex, onFailure));
    }

    private void findLeader(
            TopicPartition partition, long deadlineNanos, Consumer<Node> onLeader, Consumer<KafkaException> onFailure) {
        TopicMetadata metadata = brokers.getMetadata();
        metadata.addTopic(partition.topic());
        Optional<Node> leader = metadata.currentLeader(partition).leader;
        if (leader.isPresent()) {
            onLeader.accept(leader.get());
        } else if (eventLoop.getNanoTime() > deadlineNanos) {
            onFailure.accept(Errors.LEADER_NOT_AVAILABLE.exception(partition + " has no leader"));
        } else {
            metadata.requestUpdate(false);
            eventLoop.schedule(RETRY_BACKOFF, () -> findLeader(partition, deadlineNanos, onLeader, onFailure));
        }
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

    private ConnectionPool getPool(int brokerId) {
        return pools.computeIfAbsent(brokerId, unused -> new ConnectionPool());
    }
}
