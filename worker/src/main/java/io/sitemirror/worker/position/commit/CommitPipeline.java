package io.sitemirror.worker.position.commit;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.position.session.ShardContext;
import io.sitemirror.worker.position.session.ShardSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Sends the {@code TxnOffsetCommit} requests of one transaction. It runs on the commit thread, so that its round trips
 * do not wait for the shards' work, and it shares no mutable state with them.
 */
final class CommitPipeline {
    /** Requests that are unsent this long after the first append move to the next transaction, before this expires. */
    private static final long MIN_SEND_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    /** A further round of requests costs one slow write, and the next transaction at least two. */
    private static final int MAX_ROUND_COUNT = 4;

    /** Each concurrent request needs a connection, so a fast broker gets them over about this time. */
    private static final long SEND_DURATION_NANOS = Duration.ofMillis(40).toNanos();

    /** Beyond this, a request is sent only if a connection is idle or can be added. */
    private static final int MAX_QUEUED_REQUESTS = 32;

    record Request(String group, Map<TopicPartition, OffsetAndMetadata> offsets) {}

    private final List<Map<TopicPartition, KafkaException>> results = new ArrayList<>();
    private final ShardContext context;
    private final String routingGroup;
    private final ProducerIdentity producer;
    private final List<Request> requests;
    private final Consumer<List<Map<TopicPartition, KafkaException>>> onResults;
    private final Consumer<KafkaException> onFailure;
    private int pendingRequestCount;
    private long latencyNanos;
    private long expiryNanos;
    private @Nullable Long firstAppendNanos;
    private volatile boolean cancelled;

    /**
     * Creates a pipeline whose callbacks run on the shards' thread.
     *
     * @param onResults receives the rejected partitions of each request that was sent, a prefix of {@code requests}
     */
    CommitPipeline(
            ShardSession session,
            ProducerIdentity producer,
            List<Request> requests,
            Consumer<List<Map<TopicPartition, KafkaException>>> onResults,
            Consumer<KafkaException> onFailure) {
        context = session.getContext();
        routingGroup = session.getControlGroup();
        this.producer = producer;
        this.requests = requests;
        this.onResults = session.guardCallback(onResults);
        this.onFailure = session.guardCallback(onFailure);
    }

    /**
     * Starts sending.
     *
     * @param transactionExpiryNanos when the coordinator may abort the transaction
     * @param appendLatencyNanos the latency of a commit that the broker has appended in this transaction, or -1 if there is none
     */
    void startRequests(long transactionExpiryNanos, long appendLatencyNanos) {
        long remainingNanos = transactionExpiryNanos - context.scheduler().getNanoTime();
        context.commitScheduler().execute(() -> {
            expiryNanos = context.commitScheduler().getNanoTime() + remainingNanos;
            if (appendLatencyNanos >= 0) {
                latencyNanos = appendLatencyNanos;
                firstAppendNanos = context.commitScheduler().getNanoTime();
            }
            sendRequests();
        });
    }

    /** Returns the highest latency of a request. The results must have been delivered. */
    long getLatencyNanos() {
        return latencyNanos;
    }

    void cancelRequests() {
        cancelled = true;
    }

    private void sendRequests() {
        while (!cancelled && results.size() < requests.size() && canSendRequest()) {
            sendRequest(results.size());
        }
        if (pendingRequestCount == 0 && !cancelled) {
            context.scheduler().execute(() -> onResults.accept(results));
        }
    }

    private void sendRequest(int index) {
        Request request = requests.get(index);
        results.add(Map.of());
        pendingRequestCount++;
        long sendNanos = context.commitScheduler().getNanoTime();
        Consumer<Map<TopicPartition, KafkaException>> onResult = rejections -> {
            long nowNanos = context.commitScheduler().getNanoTime();
            latencyNanos = Math.max(latencyNanos, nowNanos - sendNanos);
            results.set(index, rejections);
            if (firstAppendNanos == null
                    && rejections.size() < request.offsets().size()) {
                firstAppendNanos = nowNanos;
            }
            pendingRequestCount--;
            sendRequests();
        };
        context.commitWriter()
                .commitOffsets(producer, routingGroup, request.group(), request.offsets(), onResult, failure -> {
                    cancelled = true;
                    context.scheduler().execute(() -> onFailure.accept(failure));
                });
    }

    /**
     * Allows one request at a time until the broker has appended one. Until then it verifies each with the transaction
     * coordinator, and fails a pending verification when another of the same transactional ID arrives.
     */
    private boolean canSendRequest() {
        if (firstAppendNanos == null) {
            return pendingRequestCount == 0;
        }
        // The last request, the read of its offsets and EndTxn must precede the expiry.
        long timeoutNanos = Math.max(
                MIN_SEND_TIMEOUT_NANOS,
                Math.min(expiryNanos - firstAppendNanos - 3 * latencyNanos, MAX_ROUND_COUNT * latencyNanos));
        return context.commitScheduler().getNanoTime() - firstAppendNanos <= timeoutNanos
                && pendingRequestCount <= requests.size() * latencyNanos / SEND_DURATION_NANOS
                && (pendingRequestCount < MAX_QUEUED_REQUESTS
                        || context.commitWriter().hasSpareConnection(routingGroup));
    }
}
