package io.sitemirror.worker.position.session;

import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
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

    /** Each concurrent request needs a connection, so a fast broker gets them over about this time. */
    private static final long SEND_DURATION_NANOS = Duration.ofMillis(40).toNanos();

    /** Beyond this, a request is sent only if it need not queue behind another. */
    private static final int MAX_QUEUED_REQUESTS = 32;

    public record Request(String group, Map<TopicPartition, OffsetAndMetadata> offsets) {}

    /** Sends one request and passes on its rejected partitions. After a failure it does not call back. */
    interface Sender {
        void sendRequest(Request request, Consumer<Map<TopicPartition, KafkaException>> onResult);
    }

    private final List<Map<TopicPartition, KafkaException>> results = new ArrayList<>();
    private final List<Request> requests;
    private final Sender sender;
    private final BooleanSupplier hasIdleConnection;
    private final Scheduler clock;
    private final Consumer<List<Map<TopicPartition, KafkaException>>> onResults;
    private final long startNanos;
    private int pendingRequestCount;
    private long latencyNanos;
    private boolean appended;

    /** {@code onResults} receives the rejected partitions of each request that was sent, a prefix of {@code requests}. */
    CommitPipeline(
            List<Request> requests,
            Sender sender,
            BooleanSupplier hasIdleConnection,
            Scheduler clock,
            Consumer<List<Map<TopicPartition, KafkaException>>> onResults) {
        this.requests = requests;
        this.sender = sender;
        this.hasIdleConnection = hasIdleConnection;
        this.clock = clock;
        this.onResults = onResults;
        startNanos = clock.getNanoTime();
    }

    void sendRequests() {
        while (results.size() < requests.size() && canSendRequest()) {
            int index = results.size();
            Request request = requests.get(index);
            results.add(Map.of());
            pendingRequestCount++;
            long sendNanos = clock.getNanoTime();
            sender.sendRequest(request, rejections -> {
                latencyNanos = Math.max(latencyNanos, clock.getNanoTime() - sendNanos);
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
    private boolean canSendRequest() {
        if (!appended) {
            return pendingRequestCount == 0;
        }
        return clock.getNanoTime() - startNanos <= SEND_TIMEOUT_NANOS
                && pendingRequestCount <= requests.size() * latencyNanos / SEND_DURATION_NANOS
                && (pendingRequestCount < MAX_QUEUED_REQUESTS || hasIdleConnection.getAsBoolean());
    }
}
