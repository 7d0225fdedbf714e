package io.sitemirror.worker.checkpoint.session;

import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Sends the {@code TxnOffsetCommit} requests of one transaction. It runs on the commit thread, so that its round trips
 * do not wait for the shards' work, and it shares no mutable state with them.
 */
public final class CommitPipeline {
    /** Requests that a slow broker has not taken by then move to the next transaction, so that this one does not time out. */
    private static final long SEND_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

    /** Each concurrent request needs a connection, so they are spread over this many round trips. */
    private static final int ROUND_TRIP_COUNT = 3;

    private static final int MAX_PENDING_REQUESTS = 32;

    public record Request(String group, Map<TopicPartition, OffsetAndMetadata> offsets) {}

    /** Sends one request and passes on its rejected partitions. After a failure it does not call back. */
    interface Sender {
        void sendRequest(Request request, Consumer<Map<TopicPartition, KafkaException>> onResult);
    }

    private final List<Map<TopicPartition, KafkaException>> results = new ArrayList<>();
    private final List<Request> requests;
    private final Sender sender;
    private final Scheduler clock;
    private final Consumer<List<Map<TopicPartition, KafkaException>>> onResults;
    private final long deadlineNanos;
    private int pendingRequestCount;
    private boolean appended;

    /** {@code onResults} receives the rejected partitions of each request that was sent, a prefix of {@code requests}. */
    CommitPipeline(
            List<Request> requests,
            Sender sender,
            Scheduler clock,
            Consumer<List<Map<TopicPartition, KafkaException>>> onResults) {
        this.requests = requests;
        this.sender = sender;
        this.clock = clock;
        this.onResults = onResults;
        deadlineNanos = clock.getNanoTime() + SEND_TIMEOUT_NANOS;
    }

    void sendRequests() {
        while (results.size() < requests.size() && pendingRequestCount < getMaxPendingRequestCount()) {
            int index = results.size();
            Request request = requests.get(index);
            results.add(Map.of());
            pendingRequestCount++;
            sender.sendRequest(request, rejections -> {
                results.set(index, rejections);
                appended |= rejections.size() < request.offsets().size();
                pendingRequestCount--;
                sendRequests();
            });
        }
        if (pendingRequestCount == 0) {
            onResults.accept(results);
        }
    }

    /**
     * Allows one request at a time until the broker has appended one. Until then it verifies each with the transaction
     * coordinator, and fails a pending verification when another of the same transactional ID arrives.
     */
    private int getMaxPendingRequestCount() {
        if (!appended) {
            return 1;
        }
        return clock.getNanoTime() > deadlineNanos
                ? 0
                : Math.min(1 + requests.size() / ROUND_TRIP_COUNT, MAX_PENDING_REQUESTS);
    }
}
