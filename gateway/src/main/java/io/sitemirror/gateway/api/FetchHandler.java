package io.sitemirror.gateway.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.log.FetchCursor;
import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.log.UnmappedRecordException;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.gateway.site.FetchRun;
import io.sitemirror.gateway.transport.BrokerChannel;
import io.sitemirror.gateway.transport.Reply;
import io.sitemirror.gateway.transport.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Serves Fetch with one request on the client's own broker connection. That request names each log's topic ID and leader
 * epoch, so the broker refuses a local offset that was found in another history. A partition whose position is not known
 * yet gets an empty result, and does not delay the others.
 */
final class FetchHandler {
    /** The first version with topic IDs. */
    private static final int LOCAL_VERSION = 13;

    private static final int MAX_LOCAL_BYTES = 8 << 20;
    /** Rebuilt batches can exceed their input. Partitions beyond this size are fetched again. */
    private static final int MAX_OUTPUT_BYTES = 2 * MAX_LOCAL_BYTES;

    private static final int MAX_WAIT_MS = 30_000;
    /** KafkaJS asks for 5 s, and rejoins its group only when all its fetches have returned. */
    private static final int MAX_PLACEHOLDER_WAIT_MS = 1_000;
    /** The longest that a lookup delays the other partitions, and that they delay a partition after its lookup. */
    private static final int LOOKUP_WAIT_MS = 50;

    /** A requested partition that exists at this broker. */
    private record Read(PartitionReader reader, FetchRun run, FetchPartition request, PartitionData result) {}

    private record LogId(Uuid topicId, int partition) {}

    /** This connection's progress in one local partition. */
    private record Progress(String clientId, FetchRun run, PartitionReader reader) {}

    private final Map<TopicPartition, Progress> progressByPartition = new HashMap<>();
    private final SessionContext context;
    private final TopicAccess access;
    private final Set<TopicPartition> outOfRangePartitions;
    private boolean closed;

    /** {@code outOfRangePartitions} gets the local partitions whose reset on this connection must pass no record. */
    FetchHandler(SessionContext context, TopicAccess access, Set<TopicPartition> outOfRangePartitions) {
        this.outOfRangePartitions = outOfRangePartitions;
        this.context = context;
        this.access = access;
    }

    CompletableFuture<Reply> fetchRecords(Request request, FetchRequestData body) {
        if (body.sessionEpoch() > FetchMetadata.INITIAL_EPOCH) {
            return completedFuture(request.createReply(
                    new FetchResponseData().setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code())));
        }
        return access.checkTopics(request, body.topics(), FetchTopic::topic)
                .thenCompose(errors -> new Fetch(request, body).start(errors));
    }

    void close() {
        closed = true;
        progressByPartition.forEach((partition, progress) ->
                context.site().clientPositions().removeRun(progress.clientId(), partition, progress.run()));
        progressByPartition.clear();
    }

    /** The state of one request. */
    private final class Fetch {
        private final FetchResponseData response = new FetchResponseData();
        private final List<Read> reads = new ArrayList<>();
        private final Map<LogId, Read> sentReads = new HashMap<>();
        private final Request request;
        private final FetchRequestData body;
        private int waitMs;

        Fetch(Request request, FetchRequestData body) {
            this.request = request;
            this.body = body;
            waitMs = Math.max(0, Math.min(body.maxWaitMs(), MAX_WAIT_MS));
        }

        CompletableFuture<Reply> start(Map<String, Errors> topicErrors) {
            for (FetchTopic topic : body.topics()) {
                FetchableTopicResponse topicResult = new FetchableTopicResponse().setTopic(topic.topic());
                response.responses().add(topicResult);
                for (FetchPartition partition : topic.partitions()) {
                    PartitionData result = new PartitionData()
                            .setPartitionIndex(partition.partition())
                            .setHighWatermark(-1)
                            .setRecords(MemoryRecords.EMPTY);
                    topicResult.partitions().add(result);
                    addPartition(topic.topic(), partition, result, topicErrors.get(topic.topic()));
                }
            }
            List<CompletableFuture<?>> lookups = new ArrayList<>();
            for (Read read : reads) {
                if (!read.reader().getLookup().isDone()) {
                    lookups.add(read.reader().getLookup());
                }
            }
            return lookups.isEmpty()
                    ? sendLocalRequest()
                    : context.awaitAll(lookups, LOOKUP_WAIT_MS).thenCompose(unused -> sendLocalRequest());
        }

        private void addPartition(
                String topic, FetchPartition partition, PartitionData result, @Nullable Errors topicError) {
            PartitionLog log = context.getPartitions().findLog(topic, partition.partition());
            long position = partition.fetchOffset();
            if (closed) {
                setError(result, Errors.NOT_LEADER_OR_FOLLOWER);
            } else if (topicError != null) {
                setError(
                        result, topicError == Errors.LEADER_NOT_AVAILABLE ? Errors.NOT_LEADER_OR_FOLLOWER : topicError);
            } else if (position < 0) {
                setError(result, Errors.OFFSET_OUT_OF_RANGE);
            } else if (log == null && context.brokerId() == SessionContext.ANY_BROKER) {
                result.setHighWatermark(position)
                        .setLastStableOffset(position)
                        .setLogStartOffset(VirtualOffsets.BEGINNING);
            } else if (log == null || log.getLeaderId() != context.brokerId() || log.getLeaderId() < 0) {
                context.getPartitions().refreshMetadata();
                setError(result, Errors.NOT_LEADER_OR_FOLLOWER);
            } else {
                addRead(topic, log, partition, result);
            }
        }

        private void addRead(String topic, PartitionLog log, FetchPartition partition, PartitionData result) {
            String clientId = request.header().clientId();
            TopicPartition key = log.getPartition().topicPartition();
            long position = partition.fetchOffset();
            Progress progress = progressByPartition.get(key);
            if (progress == null || progress.reader().needsSuccessor(log, position)) {
                context.site()
                        .resets()
                        .recordSeek(clientId, new TopicPartition(topic, partition.partition()), position);
                progress = progress == null
                        ? new Progress(
                                clientId,
                                context.site().clientPositions().addRun(clientId, key, position),
                                new PartitionReader(context, log, position, null))
                        : new Progress(
                                progress.clientId(),
                                progress.run(),
                                new PartitionReader(context, log, position, progress.reader()));
                progressByPartition.put(key, progress);
            }
            long rewindPosition = progress.run().recordFetch(position);
            if (rewindPosition != FetchRun.NO_REWIND
                    && context.site()
                            .resets()
                            .addReset(clientId, new TopicPartition(topic, partition.partition()), rewindPosition)) {
                outOfRangePartitions.add(key);
                setError(result, Errors.OFFSET_OUT_OF_RANGE);
            } else if (progress.reader().isAt(log, position)) {
                reads.add(new Read(progress.reader(), progress.run(), partition, result));
            } else {
                shortenWait();
            }
        }

        private CompletableFuture<Reply> sendLocalRequest() {
            List<FetchTopic> topics = new ArrayList<>(1);
            for (Read read : reads) {
                FetchCursor cursor = read.reader().findCursor();
                PartitionLog log = read.reader().getLog();
                TopicIdPartition local = log.getPartition();
                if (cursor != null && !outOfRangePartitions.isEmpty()) {
                    outOfRangePartitions.remove(local.topicPartition());
                }
                if (read.reader().isOutOfRange()) {
                    if (!read.reader().hasDelivered()) {
                        outOfRangePartitions.add(local.topicPartition());
                        context.site()
                                .clientPositions()
                                .recordOutOfRange(request.header().clientId(), local.topicPartition());
                    }
                    setError(read.result(), Errors.OFFSET_OUT_OF_RANGE);
                } else if (cursor == null) {
                    shortenWait();
                } else if (sentReads.putIfAbsent(new LogId(local.topicId(), local.partition()), read) == null) {
                    // The client's order is kept, because it decides which partitions get the response's bytes.
                    if (topics.isEmpty()
                            || !topics.get(topics.size() - 1).topicId().equals(local.topicId())) {
                        topics.add(new FetchTopic().setTopic(local.topic()).setTopicId(local.topicId()));
                    }
                    topics.get(topics.size() - 1)
                            .partitions()
                            .add(new FetchPartition()
                                    .setPartition(local.partition())
                                    .setCurrentLeaderEpoch(log.getLeaderEpoch())
                                    .setFetchOffset(cursor.getLocalOffset())
                                    .setPartitionMaxBytes(read.request().partitionMaxBytes()));
                }
            }
            if (topics.isEmpty()) {
                return context.awaitDelay(Math.min(waitMs, MAX_PLACEHOLDER_WAIT_MS))
                        .thenApply(unused -> request.createReply(response));
            }
            FetchRequestData localRequest = new FetchRequestData()
                    .setMaxWaitMs(waitMs)
                    .setMinBytes(Math.min(body.minBytes(), MAX_LOCAL_BYTES))
                    .setMaxBytes(Math.min(body.maxBytes(), MAX_LOCAL_BYTES))
                    .setIsolationLevel(body.isolationLevel())
                    .setTopics(topics);
            return context.broker()
                    .<FetchResponseData>sendRetainedRequest(
                            localRequest, LOCAL_VERSION, request.header().clientId())
                    .thenApply(this::convertResponse);
        }

        private Reply convertResponse(BrokerChannel.Response<FetchResponseData> local) {
            try {
                if (local.body().errorCode() != Errors.NONE.code()) {
                    throw Errors.forCode(local.body().errorCode()).exception();
                }
                long outputBytes = 0;
                for (FetchableTopicResponse topic : local.body().responses()) {

                    for (PartitionData partition : topic.partitions()) {
                        Read read = sentReads.get(new LogId(topic.topicId(), partition.partitionIndex()));
                        if (read != null && outputBytes < MAX_OUTPUT_BYTES) {
                            convertPartition(read, partition);
                            outputBytes += read.result().records().sizeInBytes();
                        }
                    }
                }
                return new Reply(
                        response.setThrottleTimeMs(local.body().throttleTimeMs()), request.getVersion(), local.frame());
            } catch (RuntimeException e) {
                local.frame().release();
                throw e;
            }
        }

        private void convertPartition(Read read, PartitionData local) {
            PartitionLog log = read.reader().getLog();
            FetchCursor cursor = read.reader().findCursor();
            Errors error = Errors.forCode(local.errorCode());
            if (error == Errors.OFFSET_OUT_OF_RANGE) {
                // The next lookup tells whether records were deleted, or only markers.
                log.invalidate();
            } else if (error != Errors.NONE) {
                boolean moved =
                        error.exception() instanceof InvalidMetadataException || error == Errors.UNKNOWN_LEADER_EPOCH;
                if (moved) {
                    context.getPartitions().refreshMetadata();
                    read.reader().markFailed();
                }
                setError(read.result(), moved ? Errors.NOT_LEADER_OR_FOLLOWER : error);
            } else if (cursor != null && log.isValid()) {
                try {
                    cursor.rewritePartition(local, read.result());
                    read.reader().markDelivered();
                    read.run().advanceTo(cursor.getPosition());
                } catch (UnmappedRecordException e) {
                    // The first record of each leader epoch is unknown until the next reader has asked the workers.
                    if (!e.isRetriable() || read.reader().followsFailure()) {
                        LookupFailures.reportFailure(context, log, e);
                        setError(read.result(), e.isRetriable() ? Errors.KAFKA_STORAGE_ERROR : Errors.CORRUPT_MESSAGE);
                    }
                    read.reader().markFailed();
                }
            }
        }

        /** An error is reported without the full wait. Some wait remains, because clients retry at once. */
        private void setError(PartitionData result, Errors error) {
            result.setErrorCode(error.code());
            shortenWait();
        }

        private void shortenWait() {
            waitMs = Math.min(waitMs, LOOKUP_WAIT_MS);
        }
    }
}
