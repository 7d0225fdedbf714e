package io.sitemirror.gateway.site;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.log.LogAccess;
import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.log.RecordBatches;
import io.sitemirror.worker.kafka.BrokerClient;
import io.sitemirror.worker.kafka.ConnectionRange;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.runtime.Scheduler;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeProducersResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;

/** Sends the gateway's own requests to a site's brokers. Results complete on its event loop. Thread-safe. */
final class BrokerAccess implements LogAccess, AutoCloseable {
    private static final int REQUEST_TIMEOUT_MS = 3_000;
    private static final int READ_BYTES = 16 << 10;
    private static final int MAX_READ_BYTES = 1 << 30;
    private static final int MAX_RESPONSE_BYTES = 4 << 20;
    private static final int READ_CONNECTION_INDEX = ConnectionRange.UNCOMMITTED_FETCH.getFirstIndex();

    private record Read(long offset, int maxBytes) {}

    private final LookupBatcher<Long, ListOffsetsPartitionResponse> startLookups =
            new LookupBatcher<>(this::listOffsets);
    private final LookupBatcher<Long, ListOffsetsPartitionResponse> endLookups = new LookupBatcher<>(this::listOffsets);
    private final LookupBatcher<Integer, OffsetForLeaderEpochResponseData.EpochEndOffset> epochLookups =
            new LookupBatcher<>(this::listEpochEnds);
    private final LookupBatcher<Read, PartitionData> reads = new LookupBatcher<>(this::fetchPartitions);
    private final Map<Long, CompletableFuture<?>> pendingResults = new ConcurrentHashMap<>();
    private final AtomicLong nextRequestId = new AtomicLong();
    private final KafkaEventLoop loop;
    private volatile boolean closed;

    BrokerAccess(KafkaClients clients) {
        loop = clients.startEventLoop("gateway-lookup");
    }

    Scheduler getScheduler() {
        return loop;
    }

    CompletableFuture<MetadataResponseData> fetchMetadata() {
        return this.<MetadataResponse>sendRequest(
                        BrokerClient.ANY_BROKER, ConnectionRange.LOOKUP_INDEX, MetadataRequest.Builder.allTopics())
                .thenApply(MetadataResponse::data);
    }

    @Override
    public CompletableFuture<Long> fetchStartOffset(PartitionLog log) {
        return startLookups
                .submitLookup(log, ListOffsetsRequest.EARLIEST_TIMESTAMP)
                .thenApply(result -> checkResult(log, result.errorCode(), result.offset()));
    }

    @Override
    public CompletableFuture<Long> fetchHighWatermark(PartitionLog log) {
        return endLookups
                .submitLookup(log, ListOffsetsRequest.LATEST_TIMESTAMP)
                .thenApply(result -> checkResult(log, result.errorCode(), result.offset()));
    }

    @Override
    public CompletableFuture<Long> fetchEpochEnd(PartitionLog log, int leaderEpoch) {
        return epochLookups
                .submitLookup(log, leaderEpoch)
                .thenApply(result -> checkResult(log, result.errorCode(), result.endOffset()));
    }

    @Override
    public CompletableFuture<ByteBuffer> readBatches(PartitionLog log, long offset) {
        return readBatches(log, new Read(offset, READ_BYTES));
    }

    CompletableFuture<List<ProducerState>> describeProducers(int brokerId, TopicPartition partition) {
        DescribeProducersRequest.Builder request =
                new DescribeProducersRequest.Builder(new DescribeProducersRequestData());
        request.addTopic(partition.topic()).partitionIndexes().add(partition.partition());
        return this.<DescribeProducersResponse>sendRequest(brokerId, ConnectionRange.LOOKUP_INDEX, request)
                .thenApply(response -> {
                    var result = response.data().topics().get(0).partitions().get(0);
                    return checkResult(partition, result.errorCode(), result.activeProducers());
                });
    }

    @Override
    public void close() {
        closed = true;
        pendingResults.values().forEach(BrokerAccess::failAsClosed);
        loop.close();
    }

    /** Only a response's first batch can exceed its limits, so a read that got a part of one, or no space, is repeated. */
    private CompletableFuture<ByteBuffer> readBatches(PartitionLog log, Read read) {
        return reads.submitLookup(log, read).thenCompose(result -> {
            ByteBuffer batches = checkResult(
                            log, result.errorCode(), (MemoryRecords) FetchResponse.recordsOrFail(result))
                    .buffer();
            if (RecordBatches.sliceBatch(batches, 0) != null
                    || read.offset() >= result.highWatermark()
                    || read.maxBytes() >= MAX_READ_BYTES) {
                return completedFuture(batches);
            }
            return readBatches(log, new Read(read.offset(), 2 * read.maxBytes()));
        });
    }

    private CompletableFuture<Map<TopicPartition, PartitionData>> fetchPartitions(
            int brokerId, List<LookupBatcher.Lookup<Read>> lookups) {
        Map<TopicPartition, FetchRequest.PartitionData> partitions = new LinkedHashMap<>();
        Map<Uuid, String> topicNames = new HashMap<>();
        for (var lookup : lookups) {
            TopicIdPartition partition = lookup.log().getPartition();
            topicNames.put(partition.topicId(), partition.topic());
            partitions.put(
                    partition.topicPartition(),
                    new FetchRequest.PartitionData(
                            partition.topicId(),
                            lookup.argument().offset(),
                            -1,
                            lookup.argument().maxBytes(),
                            Optional.of(lookup.log().getLeaderEpoch())));
        }
        short version = ApiKeys.FETCH.latestVersion(false);
        return this.<FetchResponse>sendRequest(
                        brokerId,
                        READ_CONNECTION_INDEX,
                        FetchRequest.Builder.forConsumer(version, 0, 0, partitions)
                                .setMaxBytes(MAX_RESPONSE_BYTES))
                .thenApply(response -> response.responseData(topicNames, version));
    }

    private CompletableFuture<Map<TopicPartition, ListOffsetsPartitionResponse>> listOffsets(
            int brokerId, List<LookupBatcher.Lookup<Long>> lookups) {
        List<ListOffsetsTopic> topics = lookups.stream()
                .map(lookup -> new ListOffsetsTopic()
                        .setName(lookup.log().getPartition().topic())
                        .setPartitions(List.of(new ListOffsetsPartition()
                                .setPartitionIndex(lookup.log().getPartition().partition())
                                .setCurrentLeaderEpoch(lookup.log().getLeaderEpoch())
                                .setTimestamp(lookup.argument()))))
                .toList();
        return this.<ListOffsetsResponse>sendRequest(
                        brokerId,
                        ConnectionRange.LOOKUP_INDEX,
                        ListOffsetsRequest.Builder.forConsumer(true, IsolationLevel.READ_UNCOMMITTED)
                                .setTargetTimes(topics))
                .thenApply(response -> {
                    Map<TopicPartition, ListOffsetsPartitionResponse> results = new HashMap<>();
                    response.data()
                            .topics()
                            .forEach(topic -> topic.partitions()
                                    .forEach(result -> results.put(
                                            new TopicPartition(topic.name(), result.partitionIndex()), result)));
                    return results;
                });
    }

    private CompletableFuture<Map<TopicPartition, OffsetForLeaderEpochResponseData.EpochEndOffset>> listEpochEnds(
            int brokerId, List<LookupBatcher.Lookup<Integer>> lookups) {
        OffsetForLeaderTopicCollection topics = new OffsetForLeaderTopicCollection();
        for (var lookup : lookups) {
            String name = lookup.log().getPartition().topic();
            if (topics.find(name) == null) {
                topics.add(new OffsetForLeaderTopic().setTopic(name));
            }
            topics.find(name)
                    .partitions()
                    .add(new OffsetForLeaderPartition()
                            .setPartition(lookup.log().getPartition().partition())
                            .setCurrentLeaderEpoch(lookup.log().getLeaderEpoch())
                            .setLeaderEpoch(lookup.argument()));
        }
        return this.<OffsetsForLeaderEpochResponse>sendRequest(
                        brokerId,
                        ConnectionRange.LOOKUP_INDEX,
                        OffsetsForLeaderEpochRequest.Builder.forConsumer(topics))
                .thenApply(response -> {
                    Map<TopicPartition, OffsetForLeaderEpochResponseData.EpochEndOffset> results = new HashMap<>();
                    response.data()
                            .topics()
                            .forEach(topic -> topic.partitions()
                                    .forEach(result -> results.put(
                                            new TopicPartition(topic.topic(), result.partition()), result)));
                    return results;
                });
    }

    private <R extends AbstractResponse> CompletableFuture<R> sendRequest(
            int brokerId, int connectionIndex, AbstractRequest.Builder<?> request) {
        CompletableFuture<R> result = new CompletableFuture<>();
        long requestId = nextRequestId.getAndIncrement();
        pendingResults.put(requestId, result);
        result.whenComplete((response, failure) -> pendingResults.remove(requestId));
        if (closed) {
            failAsClosed(result);
            return result;
        }
        loop.execute(() -> loop.getBrokerClient()
                .<R>send(
                        brokerId,
                        connectionIndex,
                        request,
                        REQUEST_TIMEOUT_MS,
                        result::complete,
                        result::completeExceptionally));
        return result;
    }

    private static void failAsClosed(CompletableFuture<?> result) {
        result.completeExceptionally(new DisconnectException("The gateway has left this site"));
    }

    private static <T> T checkResult(Object log, short errorCode, T result) {
        Errors error = Errors.forCode(errorCode);
        if (error != Errors.NONE) {
            throw error.exception("The gateway's lookup in " + log + " failed with " + error);
        }
        return result;
    }
}
