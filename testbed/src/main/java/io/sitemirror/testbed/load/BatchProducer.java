package io.sitemirror.testbed.load;

import io.sitemirror.worker.kafka.BrokerClient;
import io.sitemirror.worker.kafka.ConnectionRange;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/**
 * An idempotent producer with {@code acks=all} that retries until the outcome of each write is known. Its cost is per record,
 * whereas a {@code KafkaProducer} scans all of its partitions whenever it wakes up.
 */
final class BatchProducer {
    /** The request rate of a {@code KafkaProducer} at the full load. */
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(14);

    private static final Duration RETRY_BACKOFF = Duration.ofMillis(100);
    private static final int MAX_BATCH_KIB = 256;
    private static final int MAX_REQUEST_BYTES = 8 << 20;
    private static final int MAX_BUFFERED_KIB = 256 << 10;

    private record Write(TopicPartition partition, SimpleRecord record, int sizeKib, Callback callback) {}

    private record Batch(List<Write> writes, MemoryRecords records) {}

    private static final class Partition {
        final Queue<Write> unsentWrites = new ArrayDeque<>();
        final TopicPartition topicPartition;

        /** Is sent again unchanged until the broker has answered it. No other batch is in flight meanwhile. */
        @Nullable
        Batch batch;

        boolean inFlight;
        int nextSequence;

        Partition(TopicPartition topicPartition) {
            this.topicPartition = topicPartition;
        }
    }

    private static final class Request {
        final Map<String, TopicProduceData> topics = new HashMap<>();
        final Map<TopicPartition, Partition> partitions = new HashMap<>();
        int size;
    }

    private final Queue<Write> newWrites = new ConcurrentLinkedQueue<>();
    private final Semaphore bufferKib = new Semaphore(MAX_BUFFERED_KIB);
    private final Map<TopicPartition, Partition> partitions = new HashMap<>();
    private final Set<Partition> readyPartitions = new LinkedHashSet<>();
    private final Set<Integer> busyBrokerIds = new HashSet<>();
    private final KafkaEventLoop eventLoop;
    private final BrokerClient brokers;
    private final Compression compression;

    private BatchProducer(KafkaEventLoop eventLoop, String codec) {
        this.eventLoop = eventLoop;
        brokers = eventLoop.getBrokerClient();
        compression = Compression.of(codec).build();
    }

    /** Starts a producer that owns {@code eventLoop}, and runs the callbacks on it. */
    static BatchProducer start(KafkaEventLoop eventLoop, String codec, Set<String> topics) {
        BatchProducer producer = new BatchProducer(eventLoop, codec);
        eventLoop.execute(() -> {
            topics.forEach(producer.brokers.getMetadata()::addTopic);
            producer.requestProducerId();
        });
        return producer;
    }

    /** Queues {@code record}, which must have a partition and a timestamp. Blocks while the buffer is full. */
    void sendRecord(ProducerRecord<byte[], byte[]> record, Callback callback) throws InterruptedException {
        int sizeKib = 1 + RecordGenerator.getPayloadSize(record) / 1024;
        bufferKib.acquire(sizeKib);
        newWrites.add(new Write(
                new TopicPartition(record.topic(), record.partition()),
                new SimpleRecord(
                        record.timestamp(),
                        record.key(),
                        record.value(),
                        record.headers().toArray()),
                sizeKib,
                callback));
    }

    /** Waits up to {@code timeout} for the outstanding writes, and fails those that remain. */
    void close(Duration timeout) throws InterruptedException {
        try {
            if (!bufferKib.tryAcquire(MAX_BUFFERED_KIB, timeout.toMillis(), TimeUnit.MILLISECONDS)) {
                eventLoop.execute(this::failOutstandingWrites);
            }
        } finally {
            eventLoop.close();
        }
    }

    private void requestProducerId() {
        brokers.send(
                BrokerClient.ANY_BROKER,
                ConnectionRange.LOOKUP_INDEX,
                new InitProducerIdRequest.Builder(new InitProducerIdRequestData()
                        .setTransactionalId(null)
                        .setTransactionTimeoutMs(Integer.MAX_VALUE)),
                (InitProducerIdResponse response) -> {
                    if (response.error() == Errors.NONE) {
                        eventLoop.scheduleRepeatedly(REQUEST_INTERVAL, () -> sendRequests(response.data()));
                    } else {
                        eventLoop.schedule(RETRY_BACKOFF, this::requestProducerId);
                    }
                },
                failure -> eventLoop.schedule(RETRY_BACKOFF, this::requestProducerId));
    }

    private void takeNewWrites() {
        for (Write write = newWrites.poll(); write != null; write = newWrites.poll()) {
            Partition partition = partitions.computeIfAbsent(write.partition(), Partition::new);
            partition.unsentWrites.add(write);
            if (!partition.inFlight) {
                readyPartitions.add(partition);
            }
        }
    }

    private void sendRequests(InitProducerIdResponseData identity) {
        takeNewWrites();
        Map<Integer, Request> requests = new HashMap<>();
        for (Iterator<Partition> iterator = readyPartitions.iterator(); iterator.hasNext(); ) {
            Partition partition = iterator.next();
            Optional<Node> leader = brokers.getMetadata().currentLeader(partition.topicPartition).leader;
            if (leader.isEmpty()) {
                brokers.getMetadata().requestUpdate(false);
            } else if (!busyBrokerIds.contains(leader.get().id())) {
                Request request = requests.computeIfAbsent(leader.get().id(), unused -> new Request());
                if (request.size < MAX_REQUEST_BYTES) {
                    iterator.remove();
                    addBatch(request, partition, identity);
                }
            }
        }
        requests.forEach(this::sendRequest);
    }

    private void addBatch(Request request, Partition partition, InitProducerIdResponseData identity) {
        if (partition.batch == null) {
            List<Write> writes = new ArrayList<>();
            int sizeKib = 0;
            do {
                sizeKib += partition.unsentWrites.element().sizeKib();
                writes.add(partition.unsentWrites.remove());
            } while (!partition.unsentWrites.isEmpty()
                    && sizeKib + partition.unsentWrites.element().sizeKib() <= MAX_BATCH_KIB);
            partition.batch = new Batch(
                    writes,
                    MemoryRecords.withIdempotentRecords(
                            compression,
                            identity.producerId(),
                            identity.producerEpoch(),
                            partition.nextSequence,
                            writes.stream().map(Write::record).toArray(SimpleRecord[]::new)));
        }
        partition.inFlight = true;
        request.partitions.put(partition.topicPartition, partition);
        request.size += partition.batch.records().sizeInBytes();
        request.topics
                .computeIfAbsent(partition.topicPartition.topic(), topic -> new TopicProduceData().setName(topic))
                .partitionData()
                .add(new PartitionProduceData()
                        .setIndex(partition.topicPartition.partition())
                        .setRecords(partition.batch.records()));
    }

    private void sendRequest(int brokerId, Request request) {
        ProduceRequestData data =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(brokers.getRequestTimeoutMs());
        request.topics.values().forEach(data.topicData()::add);
        busyBrokerIds.add(brokerId);
        brokers.send(
                brokerId,
                ConnectionRange.INDEX_COUNT,
                // The versions before transactions V2 identify topics by name.
                ProduceRequest.builder(data, true),
                (ProduceResponse response) -> {
                    response.data()
                            .responses()
                            .forEach(topic -> topic.partitionResponses()
                                    .forEach(result -> applyResult(
                                            request.partitions.get(new TopicPartition(topic.name(), result.index())),
                                            result)));
                    finishRequest(brokerId, request);
                },
                failure -> finishRequest(brokerId, request));
    }

    private void applyResult(@Nullable Partition partition, PartitionProduceResponse result) {
        if (partition == null || partition.batch == null) {
            throw new IllegalStateException(
                    "The Produce response has partition " + result.index() + ", which was not requested");
        }
        Exception failure = Errors.forCode(result.errorCode()).exception();
        if (failure instanceof RetriableException) {
            brokers.getMetadata().requestUpdate(false);
            return;
        }
        List<Write> writes = partition.batch.writes();
        for (int index = 0; index < writes.size(); index++) {
            completeWrite(writes.get(index), result.baseOffset() + index, failure);
        }
        partition.nextSequence += failure == null ? writes.size() : 0;
        partition.batch = null;
    }

    private void finishRequest(int brokerId, Request request) {
        busyBrokerIds.remove(brokerId);
        for (Partition partition : request.partitions.values()) {
            partition.inFlight = false;
            if (partition.batch != null || !partition.unsentWrites.isEmpty()) {
                readyPartitions.add(partition);
            }
        }
    }

    private void failOutstandingWrites() {
        takeNewWrites();
        Exception failure = new IllegalStateException("The producer was closed before the write was acknowledged");
        for (Partition partition : partitions.values()) {
            if (partition.batch != null) {
                partition.batch.writes().forEach(write -> completeWrite(write, -1, failure));
            }
            partition.unsentWrites.forEach(write -> completeWrite(write, -1, failure));
        }
    }

    private void completeWrite(Write write, long offset, @Nullable Exception failure) {
        write.callback().onCompletion(new RecordMetadata(write.partition(), offset, 0, 0, 0, 0), failure);
        bufferKib.release(write.sizeKib());
    }
}
