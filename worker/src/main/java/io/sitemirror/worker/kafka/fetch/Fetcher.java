package io.sitemirror.worker.kafka.fetch;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/** One broker connection with at most one fetch in flight. */
abstract class Fetcher {

    /** A partition as fetch responses identify it. */
    record PartitionKey(Uuid topicId, int partition) {}

    final FetchContext context;
    private final int brokerId;
    private final int connectionIndex;
    private final IsolationLevel isolation;
    private boolean fetchPending;

    Fetcher(FetchContext context, int brokerId, int connectionIndex, IsolationLevel isolation) {
        this.context = context;
        this.brokerId = brokerId;
        this.connectionIndex = connectionIndex;
        this.isolation = isolation;
    }

    abstract boolean needsFetch();

    abstract Duration getFetchDelay();

    /** Adds partitions to {@code request}, and returns whether it is to be sent. */
    abstract boolean fillRequest(FetchRequestData request);

    /** Handles the response to the request that was sent at {@code sentNanos}. */
    abstract void onResponse(FetchResponseData response, long sentNanos);

    abstract Stream<BrokerCursor> getCursors();

    abstract void removeAllCursors();

    static void addPartition(FetchRequestData request, PartitionKey key, LogPosition position, int currentLeaderEpoch) {
        List<FetchTopic> topics = request.topics();
        if (topics.isEmpty() || !topics.get(topics.size() - 1).topicId().equals(key.topicId())) {
            topics.add(new FetchTopic().setTopicId(key.topicId()));
        }
        topics.get(topics.size() - 1)
                .partitions()
                .add(new FetchPartition()
                        .setPartition(key.partition())
                        .setFetchOffset(position.offset())
                        .setLastFetchedEpoch(position.leaderEpoch())
                        .setCurrentLeaderEpoch(currentLeaderEpoch)
                        .setPartitionMaxBytes(LogChunk.FULL_SIZE));
    }

    final void scheduleFetch() {
        if (!fetchPending && needsFetch()) {
            fetchPending = true;
            context.getScheduler().schedule(getFetchDelay(), this::sendFetch);
        }
    }

    final void failAllCursors(KafkaException failure) {
        List<BrokerCursor> cursors = getCursors().toList();
        removeAllCursors();
        cursors.forEach(cursor -> cursor.retryFetch(failure));
    }

    private void sendFetch() {
        FetchRequestData request =
                new FetchRequestData().setIsolationLevel(isolation.id()).setMaxBytes(context.getResponseLimitBytes());
        if (!fillRequest(request)) {
            fetchPending = false;
            return;
        }
        long sentNanos = context.getScheduler().getNanoTime();
        context.getClient()
                .<FetchResponse>send(
                        brokerId,
                        connectionIndex,
                        new FetchRequest.SimpleBuilder(request),
                        context.getClient().getRequestTimeoutMs() + request.maxWaitMs(),
                        response -> completeFetch(() -> {
                            onResponse(response.data(), sentNanos);
                            releaseBuffer(response.data());
                        }),
                        failure -> completeFetch(() -> failAllCursors(failure)));
    }

    /** All records of a response are slices of one buffer, from which {@link FetchedPartition} has copied them. */
    private void releaseBuffer(FetchResponseData response) {
        for (var topic : response.responses()) {
            for (var partition : topic.partitions()) {
                if (partition.records() instanceof MemoryRecords records && records.sizeInBytes() > 0) {
                    context.getClient().getBuffers().release(records.buffer());
                    return;
                }
            }
        }
    }

    private void completeFetch(Runnable handler) {
        handler.run();
        fetchPending = false;
        scheduleFetch();
    }
}
