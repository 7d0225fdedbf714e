package io.sitemirror.gateway.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.log.FetchCursor;
import io.sitemirror.gateway.log.FetchedPartition;
import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.log.ResponseLimit;
import io.sitemirror.gateway.log.UnmappedRecordException;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.gateway.site.FetchRun;
import io.sitemirror.gateway.transport.BrokerChannel;
import io.sitemirror.gateway.transport.Reply;
import io.sitemirror.gateway.transport.Request;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Serves Fetch with one request on the client's own broker connection. That request names each log's topic ID and leader
 * epoch, so the broker refuses a local offset that was found in another history. A partition whose position is not known
 * yet gets an empty result, and does not delay the others.
 */
final class FetchHandler {
    private static final int MAX_LOCAL_BYTES = 8 << 20;
    private static final int MAX_WAIT_MS = 30_000;
    /** KafkaJS asks for 5 s, and rejoins its group only when all its fetches have returned. */
    private static final int MAX_PLACEHOLDER_WAIT_MS = 1_000;
    /** The longest that a lookup delays the other partitions, and that they delay a partition after its lookup. */
    private static final int LOOKUP_WAIT_MS = 50;

    /** A requested partition that exists at this broker. */
    private record Read(Progress progress, PartitionReader reader, FetchPartition request, FetchedPartition result)
            implements LocalFetchRequest.Partition {
        @Override
        public PartitionLog getLog() {
            return reader.getLog();
        }

        @Override
        public long getLocalOffset() {
            return requireNonNull(reader.findCursor()).getLocalOffset();
        }

        @Override
        public int getMaxBytes() {
            return request.partitionMaxBytes();
        }
    }

    private record LogId(Uuid topicId, int partition) {}

    /** This connection's progress in one local partition. */
    private static final class Progress {
        final String clientId;
        final FetchRun run;
        PartitionReader reader;
        /** The number of the last request that has sent the partition to the broker. A request can name it twice. */
        long sentFetchNumber;

        Progress(String clientId, FetchRun run, PartitionReader reader) {
            this.clientId = clientId;
            this.run = run;
            this.reader = reader;
        }
    }

    private final Map<TopicPartition, Progress> progressByPartition = new HashMap<>();
    private final SessionContext context;
    private final TopicAccess access;
    private final PolicyResets resets;
    private long fetchCount;
    private boolean closed;

    FetchHandler(SessionContext context, TopicAccess access, PolicyResets resets) {
        this.resets = resets;
        this.context = context;
        this.access = access;
    }

    CompletableFuture<Reply> fetchRecords(Request request, FetchRequestData body) {
        if (body.sessionEpoch() > FetchMetadata.INITIAL_EPOCH) {
            return completedFuture(request.createReply(
                    new FetchResponseData().setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code())));
        }
        CompletableFuture<Map<String, Errors>> check = access.checkTopics(request, body.topics(), FetchTopic::topic);
        Fetch fetch = new Fetch(request, body);
        return check.isDone() && !check.isCompletedExceptionally()
                ? fetch.start(check.join())
                : check.thenCompose(fetch::start);
    }

    void close() {
        closed = true;
        progressByPartition.forEach((partition, progress) ->
                context.site().clientPositions().removeRun(progress.clientId, partition, progress.run));
        progressByPartition.clear();
    }

    /** The state of one request. */
    private final class Fetch {
        private final long number = ++fetchCount;
        private final List<FetchedPartition> results = new ArrayList<>();
        private final List<Read> reads = new ArrayList<>();
        private final List<Read> sentReads = new ArrayList<>();
        private final Request request;
        private final FetchRequestData body;
        private @Nullable Map<LogId, Read> sentReadsByLog;
        private int waitMs;

        Fetch(Request request, FetchRequestData body) {
            this.request = request;
            this.body = body;
            waitMs = Math.max(0, Math.min(body.maxWaitMs(), MAX_WAIT_MS));
        }

        CompletableFuture<Reply> start(Map<String, Errors> topicErrors) {
            for (FetchTopic topic : body.topics()) {
                Errors topicError = topicErrors.get(topic.topic());
                for (FetchPartition partition : topic.partitions()) {
                    FetchedPartition result = new FetchedPartition();
                    results.add(result);
                    addPartition(topic.topic(), partition, result, topicError);
                }
            }
            List<CompletableFuture<?>> lookups = new ArrayList<>();
            for (Read read : reads) {
                if (!read.reader().isLookupDone()) {
                    lookups.add(read.reader().getLookup());
                }
            }
            return lookups.isEmpty()
                    ? sendLocalRequest()
                    : context.awaitAll(lookups, LOOKUP_WAIT_MS).thenCompose(unused -> sendLocalRequest());
        }

        private void addPartition(
                String topic, FetchPartition partition, FetchedPartition result, @Nullable Errors topicError) {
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
                result.highWatermark = position;
                result.lastStableOffset = position;
                result.logStartOffset = VirtualOffsets.BEGINNING;
            } else if (log == null || log.getLeaderId() != context.brokerId() || log.getLeaderId() < 0) {
                context.getPartitions().refreshMetadata();
                setError(result, Errors.NOT_LEADER_OR_FOLLOWER);
            } else {
                addRead(topic, log, partition, result);
            }
        }

        private void addRead(String topic, PartitionLog log, FetchPartition partition, FetchedPartition result) {
            String clientId = request.header().clientId();
            TopicPartition key = log.getPartition().topicPartition();
            long position = partition.fetchOffset();
            Progress progress = progressByPartition.get(key);
            if (progress == null || progress.reader.needsSuccessor(log, position)) {
                context.site()
                        .resets()
                        .recordSeek(clientId, new TopicPartition(topic, partition.partition()), position);
                context.site().clientPositions().removeDeletedStart(clientId, key, position);
                if (progress == null) {
                    progress = new Progress(
                            clientId,
                            context.site().clientPositions().addRun(clientId, key, position),
                            new PartitionReader(context, log, position, null));
                    progressByPartition.put(key, progress);
                } else {
                    progress.reader = new PartitionReader(context, log, position, progress.reader);
                }
            }
            long rewindPosition = progress.run.recordFetch(position);
            if (rewindPosition != FetchRun.NO_REWIND
                    && context.site()
                            .resets()
                            .prepareReset(clientId, new TopicPartition(topic, partition.partition()), rewindPosition)) {
                resets.recordOutOfRange(key);
                setError(result, Errors.OFFSET_OUT_OF_RANGE);
            } else if (progress.reader.isAt(log, position)) {
                reads.add(new Read(progress, progress.reader, partition, result));
            } else {
                shortenWait();
            }
        }

        private CompletableFuture<Reply> sendLocalRequest() {
            for (Read read : reads) {
                FetchCursor cursor = read.reader().findCursor();
                TopicPartition local = read.getLog().getPartition().topicPartition();
                if (cursor != null) {
                    resets.recordFetchInRange(local);
                }
                boolean outOfRange = read.reader().isOutOfRange();
                read.progress().run.setOutOfRange(outOfRange);
                if (outOfRange) {
                    // Earlier fetches at the position do not show that it is from this log's history.
                    resets.recordOutOfRange(local);
                    context.site()
                            .clientPositions()
                            .recordOutOfRange(request.header().clientId(), local);
                    setError(read.result(), Errors.OFFSET_OUT_OF_RANGE);
                } else if (cursor == null) {
                    shortenWait();
                } else if (read.progress().sentFetchNumber != number) {
                    read.progress().sentFetchNumber = number;
                    sentReads.add(read);
                }
            }
            if (sentReads.isEmpty()) {
                return context.awaitDelay(Math.min(waitMs, MAX_PLACEHOLDER_WAIT_MS))
                        .thenApply(unused -> request.createReply(new VirtualFetchResponse(body.topics(), results, 0)));
            }
            LocalFetchRequest localRequest = new LocalFetchRequest(
                    waitMs,
                    Math.min(body.minBytes(), MAX_LOCAL_BYTES),
                    Math.min(body.maxBytes(), MAX_LOCAL_BYTES),
                    body.isolationLevel(),
                    sentReads);
            return context.broker()
                    .sendRetainedRequest(
                            localRequest,
                            LocalFetchRequest.VERSION,
                            request.header().clientId())
                    .thenApply(this::convertResponse);
        }

        private Reply convertResponse(BrokerChannel.Response response) {
            try {
                LocalFetchResponse local = new LocalFetchResponse(response.body());
                ResponseLimit limit = new ResponseLimit(Math.min(body.maxBytes(), MAX_LOCAL_BYTES));
                for (int index = 0; local.advance(); index++) {
                    Read read = findSentRead(index, local.getTopicId(), local.getPartitionIndex());
                    if (read != null) {
                        convertPartition(read, local.getPartition(), limit);
                        // Records that are not a part of the frame have been rebuilt or joined on the heap.
                        ByteBuffer records = read.result().records;
                        response.frame().chargeBytes(records.isDirect() ? 0 : records.capacity());
                    }
                }
                return new Reply(
                        new VirtualFetchResponse(body.topics(), results, local.getThrottleTimeMs()),
                        request.getVersion(),
                        response.frame());
            } catch (RuntimeException e) {
                response.frame().release();
                throw e;
            }
        }

        /** A broker answers in the request's order, except that it moves unknown and denied partitions to the end. */
        private @Nullable Read findSentRead(int expectedIndex, Uuid topicId, int partition) {
            if (expectedIndex < sentReads.size()) {
                TopicIdPartition expected =
                        sentReads.get(expectedIndex).getLog().getPartition();
                if (expected.partition() == partition && expected.topicId().equals(topicId)) {
                    return sentReads.get(expectedIndex);
                }
            }
            if (sentReadsByLog == null) {
                sentReadsByLog = new HashMap<>();
                for (Read read : sentReads) {
                    TopicIdPartition local = read.getLog().getPartition();
                    sentReadsByLog.put(new LogId(local.topicId(), local.partition()), read);
                }
            }
            return sentReadsByLog.get(new LogId(topicId, partition));
        }

        private void convertPartition(Read read, FetchedPartition local, ResponseLimit limit) {
            PartitionLog log = read.getLog();
            FetchCursor cursor = read.reader().findCursor();
            Errors error = local.errorCode == Errors.NONE.code() ? Errors.NONE : Errors.forCode(local.errorCode);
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
                    cursor.rewritePartition(local, read.result(), limit);
                    read.reader().markDelivered();
                    read.progress().run.advanceTo(cursor.getPosition());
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
        private void setError(FetchedPartition result, Errors error) {
            result.errorCode = error.code();
            shortenWait();
        }

        private void shortenWait() {
            waitMs = Math.min(waitMs, LOOKUP_WAIT_MS);
        }
    }
}
