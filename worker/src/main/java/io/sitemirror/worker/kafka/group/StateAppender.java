package io.sitemirror.worker.kafka.group;

import io.sitemirror.worker.kafka.BrokerClient;
import io.sitemirror.worker.kafka.ConnectionPool;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/** Appends the batches of the shards' state. Those that have waited for a connection share one request. */
final class StateAppender {
    /** The broker answers without waiting for replication, which would occupy the connection. */
    private static final int APPEND_TIMEOUT_MS = 0;

    /** A request takes no further batch once it has this size. */
    private static final int FULL_REQUEST_BYTES = 512 << 10;

    private record Append(
            TopicPartition partition, MemoryRecords records, Runnable onSuccess, Consumer<KafkaException> onFailure) {}

    private final Map<Integer, Deque<Append>> appendsByBroker = new HashMap<>();
    private final KafkaEventLoop eventLoop;
    private final BrokerClient brokers;
    private final ConnectionPool pool;

    StateAppender(KafkaEventLoop eventLoop, ConnectionPool pool) {
        this.eventLoop = eventLoop;
        this.pool = pool;
        brokers = eventLoop.getBrokerClient();
    }

    /** See {@link GroupWriter#appendBatch}. */
    void appendBatch(
            TopicPartition partition, ProduceBatch batch, Runnable onSuccess, Consumer<KafkaException> onFailure) {
        Append append = new Append(partition, MemoryRecords.readableRecords(batch.encodeBytes()), onSuccess, onFailure);
        brokers.getMetadata().addTopic(partition.topic());
        Optional<Node> leader = brokers.getMetadata().currentLeader(partition).leader;
        if (leader.isEmpty()) {
            eventLoop.execute(() -> failAppend(append, Errors.LEADER_NOT_AVAILABLE.exception()));
            return;
        }
        Deque<Append> queue = appendsByBroker.computeIfAbsent(leader.get().id(), unused -> new ArrayDeque<>());
        queue.add(append);
        if (queue.size() == 1) {
            acquireConnection(leader.get().id(), queue);
        }
    }

    private void acquireConnection(int brokerId, Deque<Append> queue) {
        pool.acquireConnection(brokerId, queue.element().partition(), lease -> sendRequest(brokerId, queue, lease));
    }

    private void sendRequest(int brokerId, Deque<Append> queue, ConnectionPool.Lease lease) {
        ProduceRequestData data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(APPEND_TIMEOUT_MS);
        Map<String, TopicProduceData> topics = new LinkedHashMap<>();
        Map<TopicPartition, Append> appends = new LinkedHashMap<>();
        int size = 0;
        while (!queue.isEmpty()
                && size < FULL_REQUEST_BYTES
                && !appends.containsKey(queue.element().partition())) {
            Append append = queue.remove();
            appends.put(append.partition(), append);
            size += append.records().sizeInBytes();
            topics.computeIfAbsent(append.partition().topic(), name -> new TopicProduceData().setName(name))
                    .partitionData()
                    .add(new PartitionProduceData()
                            .setIndex(append.partition().partition())
                            .setRecords(append.records()));
        }
        data.topicData().addAll(topics.values());
        brokers.send(
                brokerId,
                lease.connectionIndex(),
                ProduceRequest.builder(data, true),
                lease.releaseBefore((ProduceResponse response) -> reportResults(appends, response)),
                lease.releaseBefore(failure -> appends.values().forEach(append -> failAppend(append, failure))));
        if (!queue.isEmpty()) {
            acquireConnection(brokerId, queue);
        }
    }

    private void reportResults(Map<TopicPartition, Append> appends, ProduceResponse response) {
        Map<TopicPartition, Errors> errors = new HashMap<>();
        for (var topic : response.data().responses()) {
            for (var result : topic.partitionResponses()) {
                errors.put(new TopicPartition(topic.name(), result.index()), Errors.forCode(result.errorCode()));
            }
        }
        appends.forEach((partition, append) -> {
            Errors error = errors.getOrDefault(partition, Errors.UNKNOWN_SERVER_ERROR);
            if (error == Errors.NONE || error == Errors.REQUEST_TIMED_OUT) {
                append.onSuccess().run();
            } else {
                failAppend(append, error.exception());
            }
        });
    }

    private void failAppend(Append append, KafkaException failure) {
        brokers.getMetadata().requestUpdate(false);
        append.onFailure().accept(failure);
    }
}
