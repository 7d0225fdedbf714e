package io.sitemirror.worker.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.sitemirror.worker.kafka.BrokerClient;
import io.sitemirror.worker.kafka.ConnectionRange;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.runtime.PartitionFaultException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/**
 * Combines the batches for one broker into requests, whatever their producer IDs. A broker handles the requests of one
 * connection serially, including the wait for replication, so each request in flight has its own connection. The
 * {@link RequestPlanner} decides how many are used, and for which batches.
 */
final class ProduceQueue {

    private static final int MAX_POOLED_BUFFER_SIZE = RequestPlanner.FULL_REQUEST_SIZE;
    /** One thread compresses a request, and the broker holds it in its heap. */
    private static final int MAX_REQUEST_SIZE = 8 * MAX_POOLED_BUFFER_SIZE;
    /** The errors that a broker returns only before it has appended. NOT_LEADER_OR_FOLLOWER is not one of them. */
    private static final Set<Errors> REJECTIONS = EnumSet.of(
            Errors.NOT_ENOUGH_REPLICAS,
            Errors.MESSAGE_TOO_LARGE,
            Errors.RECORD_LIST_TOO_LARGE,
            Errors.INVALID_RECORD,
            Errors.INVALID_TIMESTAMP,
            Errors.CORRUPT_MESSAGE,
            Errors.TOPIC_AUTHORIZATION_FAILED,
            Errors.CLUSTER_AUTHORIZATION_FAILED,
            Errors.INVALID_PRODUCER_EPOCH,
            Errors.OUT_OF_ORDER_SEQUENCE_NUMBER,
            Errors.UNKNOWN_PRODUCER_ID);

    /** One thread compresses less than a backlog delivers, and would delay live records. Threads start on demand. */
    private static final Executor COMPRESSION_EXECUTOR = Executors.newFixedThreadPool(
            Math.min(4, Runtime.getRuntime().availableProcessors()),
            task -> DaemonThreads.createThread("sink-compression", task));

    /** A batch whose sender knows the log as of {@code leaderEpoch}. */
    record Append(
            TopicIdPartition partition,
            int leaderEpoch,
            KnownLogEnd knownEnd,
            LogContinuity continuity,
            ProduceBatch batch,
            AppendListener listener) {
        Append compressRecords() {
            try {
                return new Append(partition, leaderEpoch, knownEnd, continuity, batch.compressRecords(), listener);
            } catch (RuntimeException e) {
                // The event loop encodes the batch again, and rejects it if that fails too.
                return this;
            }
        }
    }

    private final RequestPlanner<Append> planner;
    private final AppendLatencyLog latencyLog;
    private final ArrayDeque<Integer> idleConnections = new ArrayDeque<>();
    /** By connection index, the time of the open connection's first response. */
    private final Map<Integer, Long> connectedNanos = new HashMap<>();

    private final KafkaEventLoop eventLoop;
    private final BrokerClient brokers;
    private final int brokerId;
    private final boolean bulk;
    private final ConnectionRange connections;
    private final int connectionCount;
    private final LongSupplier brokerRequestLimit;

    /** Null for large batches, of which most partitions get only one. */
    private final @Nullable ActiveLogs activeLogs;

    private boolean sendScheduled;

    /**
     * Creates a queue; the two values of {@code bulk} select disjoint connections.
     *
     * @param brokerRequestLimit the broker's {@code socket.request.max.bytes}, or 0 if that is unknown
     */
    ProduceQueue(
            KafkaEventLoop eventLoop,
            int brokerId,
            boolean bulk,
            int maxConnectionCount,
            LongSupplier brokerRequestLimit,
            SlowBrokerDetector detector,
            AppendLatencyLog latencyLog) {
        this.latencyLog = latencyLog;
        planner = new RequestPlanner<>(eventLoop, detector, this::sendRequests);
        this.brokerRequestLimit = brokerRequestLimit;
        this.eventLoop = eventLoop;
        this.brokerId = brokerId;
        this.bulk = bulk;
        brokers = eventLoop.getBrokerClient();
        connections = bulk ? ConnectionRange.BULK_PRODUCE : ConnectionRange.PRODUCE;
        connections.getIndexes().limit(maxConnectionCount).forEach(idleConnections::add);
        connectionCount = idleConnections.size();
        activeLogs = bulk ? null : new ActiveLogs();
    }

    void add(Append append, int... replicaIds) {
        if (!sendScheduled) {
            sendScheduled = true;
            eventLoop.execute(() -> {
                sendScheduled = false;
                sendRequests();
            });
        }
        append.continuity().recordBatch(append.leaderEpoch(), eventLoop.getNanoTime());
        planner.addBatch(append, replicaIds, append.batch().maxSize());
    }

    private void sendRequests() {
        while (!planner.isEmpty() && !idleConnections.isEmpty()) {
            int usableCount = getUsableConnectionCount();
            Integer connectionIndex = selectConnection(usableCount);
            RequestPlanner<Append>.Plan plan = connectionIndex == null ? null : planner.planRequest(usableCount);
            if (connectionIndex == null || plan == null) {
                return;
            }
            idleConnections.remove(connectionIndex);
            Request request = new Request(connectionIndex, plan, getMaxRequestSize(plan));
            plan.takeBatches(request::tryAdd);
            request.compressAndSend();
        }
    }

    private int getUsableConnectionCount() {
        int count = connections.getCount(false);
        return connectionCount <= count || brokers.hasHighConnectionLimits(brokerId) ? connectionCount : count;
    }

    private long getMaxRequestSize(RequestPlanner<Append>.Plan plan) {
        // Half of the broker's limit remains for topic names and the other fields.
        return plan.getMaxSize() <= MAX_POOLED_BUFFER_SIZE
                ? MAX_POOLED_BUFFER_SIZE
                : Math.max(
                        MAX_POOLED_BUFFER_SIZE,
                        Math.min(Math.min(plan.getMaxSize(), MAX_REQUEST_SIZE), brokerRequestLimit.getAsLong() / 2));
    }

    /** Returns an idle connection. A refused one is tried again only if no request is in flight. */
    private @Nullable Integer selectConnection(int usableCount) {
        int endIndex = connections.getFirstIndex() + usableCount;
        Integer refusedIndex = null;
        for (Integer index : idleConnections) {
            if (index < endIndex) {
                if (!brokers.isRefused(brokerId, index)) {
                    return index;
                }
                refusedIndex = refusedIndex == null ? index : refusedIndex;
            }
        }
        return idleConnections.size() == connectionCount ? refusedIndex : null;
    }

    private final class Request {
        private final List<ByteBuf> buffers = new ArrayList<>(2);
        /** Large batches are sent from where they were encoded. */
        private final ProduceRequestData data =
                bulk ? new ProduceRequestData() : new ContiguousProduceData(this::allocateBuffer);

        private final Map<Uuid, TopicProduceData> topics = new HashMap<>();
        private final Map<TopicPartition, Append> appends = new LinkedHashMap<>();
        private final int connectionIndex;
        private final RequestPlanner<Append>.Plan plan;
        private final long createdNanos = eventLoop.getNanoTime();
        private ByteBuffer batchBuffer = ByteBuffer.allocate(0);
        private final long maxSize;
        /** The maximum size of the batches that are not encoded yet. */
        private long size;

        private long sentNanos;
        private boolean confirmationAnswered;

        Request(int connectionIndex, RequestPlanner<Append>.Plan plan, long maxSize) {
            this.plan = plan;
            this.maxSize = maxSize;
            this.connectionIndex = connectionIndex;
        }

        /** Adds {@code append} unless the request is full or already has a batch for its partition. */
        boolean tryAdd(Append append) {
            if ((size > 0 && size + append.batch().maxSize() > maxSize)
                    || appends.putIfAbsent(append.partition().topicPartition(), append) != null) {
                return false;
            }
            size += append.batch().maxSize();
            return true;
        }

        /** Adds the batch to the request's data, or rejects it and returns false. */
        private boolean encodeAppend(Append append) {
            TopicIdPartition partition = append.partition();
            int batchSize = append.batch().maxSize();
            if (batchBuffer.remaining() < batchSize) {
                batchBuffer = allocateBuffer(Math.max(batchSize, (int) Math.min(size, MAX_POOLED_BUFFER_SIZE)));
            }
            size -= batchSize;
            ByteBuffer buffer = batchBuffer.slice(batchBuffer.position(), batchSize);
            batchBuffer.position(batchBuffer.position() + buffer.capacity());
            MemoryRecords records;
            try {
                records = MemoryRecords.readableRecords(append.batch().encoder().apply(buffer));
            } catch (RuntimeException fault) {
                KafkaException error = PartitionFaultException.logAndWrap(eventLoop, partition.topicPartition(), fault);
                eventLoop.execute(() -> append.listener().onRejected(error));
                return false;
            }
            TopicProduceData topic = topics.get(partition.topicId());
            if (topic == null) {
                topic = new TopicProduceData().setName(partition.topic()).setTopicId(partition.topicId());
                topics.put(partition.topicId(), topic);
                data.topicData().add(topic);
            }

            topic.partitionData()
                    .add(new PartitionProduceData()
                            .setIndex(partition.partition())
                            .setRecords(records));
            return true;
        }

        void compressAndSend() {
            if (bulk
                    && appends.values().stream()
                            .anyMatch(append -> append.batch().needsCompression())) {
                COMPRESSION_EXECUTOR.execute(() -> {
                    appends.replaceAll((partition, append) -> append.compressRecords());
                    size = appends.values().stream()
                            .mapToLong(append -> append.batch().maxSize())
                            .sum();
                    eventLoop.execute(this::confirmLogsAndSend);
                });
            } else {
                confirmLogsAndSend();
            }
        }

        /** Checks the leader epochs that {@link LogContinuity} requires, on the connection that the batches will use. */
        private void confirmLogsAndSend() {
            if (brokers.isDisconnected(brokerId, connectionIndex)) {
                connectedNanos.remove(connectionIndex);
            }
            EpochConfirmation confirmation = new EpochConfirmation(
                    appends.values(),
                    planner::streamBatches,
                    activeLogs,
                    connectedNanos.get(connectionIndex),
                    eventLoop.getNanoTime());
            if (confirmation.getUnconfirmedAppends().isEmpty()) {
                send(confirmation);
                return;
            }
            brokers.<OffsetsForLeaderEpochResponse>send(
                    brokerId,
                    connectionIndex,
                    confirmation.createRequest(),
                    response -> onEpochEnds(confirmation, confirmation.recordResponse(response)),
                    this::rejectAllAppends);
        }

        private void onEpochEnds(EpochConfirmation confirmation, Map<TopicPartition, EpochEndOffset> ends) {
            confirmationAnswered = true;
            if (brokers.isDisconnected(brokerId, connectionIndex)) {
                rejectAllAppends(new DisconnectException("Broker " + brokerId + " closed the connection."));
                return;
            }
            if (eventLoop.getNanoTime() - confirmation.getStartNanos() > EpochConfirmation.TIMEOUT.toNanos()) {
                rejectAllAppends(new TimeoutException("Broker %d took more than %d ms to confirm the log's end."
                        .formatted(brokerId, EpochConfirmation.TIMEOUT.toMillis())));
                return;
            }
            connectedNanos.putIfAbsent(connectionIndex, eventLoop.getNanoTime());
            for (Append append : confirmation.getUnconfirmedAppends()) {
                TopicPartition partition = append.partition().topicPartition();
                KafkaException error = append.continuity()
                        .checkEpochEnd(ends.get(partition), append.knownEnd(), confirmation.getStartNanos());
                if (error != null) {
                    appends.remove(partition);
                    brokers.getMetadata().requestUpdate(false);
                    append.listener().onRejected(error);
                }
            }
            if (appends.isEmpty()) {
                releaseConnection(false);
            } else {
                send(confirmation);
            }
        }

        private void rejectAllAppends(KafkaException error) {
            List<Append> rejectedAppends = List.copyOf(appends.values());
            appends.clear();
            onFailure(error);
            rejectedAppends.forEach(append -> append.listener().onRejected(error));
        }

        private ByteBuffer allocateBuffer(int bufferSize) {
            ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer(bufferSize);
            buffers.add(buffer);
            return buffer.nioBuffer(0, bufferSize);
        }

        /** Frees the buffers, after the response has arrived or the connection has been closed. */
        private void releaseBuffers() {
            buffers.forEach(ByteBuf::release);
        }

        private void releaseConnection(boolean answered) {
            plan.finishRequest(answered);
            idleConnections.push(connectionIndex);
            sendRequests();
        }

        private void send(EpochConfirmation confirmation) {
            sentNanos = eventLoop.getNanoTime();
            appends.values().removeIf(append -> !encodeAppend(append));
            if (appends.isEmpty()) {
                releaseBuffers();
                releaseConnection(false);
                return;
            }
            // The broker's timeout is the shorter one, so that it reports the partitions that did replicate.
            data.setAcks((short) -1).setTimeoutMs(brokers.getRequestTimeoutMs() / 2);
            // A throttled connection must not send the batches after their evidence has expired.
            Duration queueTimeout =
                    EpochConfirmation.TIMEOUT.minusNanos(eventLoop.getNanoTime() - confirmation.getStartNanos());
            brokers.sendWithin(
                    queueTimeout,
                    brokerId,
                    connectionIndex,
                    ProduceRequest.builder(data),
                    this::onResponse,
                    this::onFailure);
        }

        private void onResponse(ProduceResponse response) {
            releaseBuffers();
            for (TopicProduceResponse topic : response.data().responses()) {
                // From version 13, responses have topic IDs instead of names.
                TopicProduceData requestedTopic = topics.get(topic.topicId());
                String name = requestedTopic == null ? topic.name() : requestedTopic.name();
                for (PartitionProduceResponse result : topic.partitionResponses()) {
                    Append append = appends.remove(new TopicPartition(name, result.index()));
                    if (append != null) {
                        reportResult(result, append);
                    }
                }
            }
            appends.values()
                    .forEach(append -> append.listener()
                            .onOutcomeUnknown(new KafkaException(
                                    "The produce response of broker " + brokerId + " omits the partition.")));
            latencyLog.addRequest(
                    brokerId,
                    plan.getSize(),
                    plan.getQueueingNanos(),
                    createdNanos,
                    sentNanos,
                    eventLoop.getNanoTime());
            releaseConnection(true);
        }

        private void reportResult(PartitionProduceResponse result, Append append) {
            AppendListener listener = append.listener();
            if (result.errorCode() == Errors.NONE.code()) {
                append.continuity()
                        .recordAppend(
                                sentNanos, result.baseOffset() + append.batch().recordCount());
                listener.onAppended(result.baseOffset());
                return;
            }
            Errors error = Errors.forCode(result.errorCode());
            if (REJECTIONS.contains(error)) {
                listener.onRejected(error.exception(result.errorMessage()));
            } else {
                brokers.getMetadata().requestUpdate(false);
                listener.onOutcomeUnknown(error.exception(result.errorMessage()));
            }
        }

        private void onFailure(KafkaException error) {
            connectedNanos.remove(connectionIndex);
            releaseBuffers();
            plan.finishRequest(false);
            idleConnections.add(connectionIndex);
            // Queued batches may have other leaders by now, and each request to this broker could take a timeout.
            // An answer that has merely expired shows neither, and each rejected batch makes its writer read the log.
            boolean confirmationExpired = confirmationAnswered && error instanceof TimeoutException;
            List<Append> rejectedAppends = confirmationExpired ? List.of() : planner.removeAllBatches();
            appends.values().forEach(append -> append.listener().onOutcomeUnknown(error));
            rejectedAppends.forEach(append -> append.listener().onRejected(error));
            if (confirmationExpired) {
                eventLoop.execute(ProduceQueue.this::sendRequests);
            }
        }
    }
}
