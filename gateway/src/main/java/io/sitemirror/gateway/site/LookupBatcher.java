package io.sitemirror.gateway.site;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.sitemirror.gateway.log.PartitionLog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/**
 * Combines lookups of one kind into one request per broker, so that a burst costs few round trips. A broker has one request
 * in flight, and equal lookups that wait for the next one share a result. Thread-safe.
 *
 * @param <A> the argument of a lookup
 * @param <R> its result
 */
final class LookupBatcher<A, R> {
    private static final int MAX_PARTITION_COUNT = 512;
    private static final int MAX_QUEUED_COUNT = 100_000;

    /** One lookup. A request has at most one per partition. */
    record Lookup<A>(PartitionLog log, A argument) {}

    /** Sends one request. The result has an entry for each lookup's partition. */
    interface Sender<A, R> {
        CompletableFuture<Map<TopicPartition, R>> sendLookups(int brokerId, List<Lookup<A>> lookups);
    }

    /** It has a queue for each broker with a request in flight. */
    private final Map<Integer, Map<Lookup<A>, CompletableFuture<R>>> queues = new HashMap<>();

    private final Sender<A, R> sender;

    LookupBatcher(Sender<A, R> sender) {
        this.sender = sender;
    }

    CompletableFuture<R> submitLookup(PartitionLog log, A argument) {
        int brokerId = log.getLeaderId();
        if (brokerId < 0) {
            return failedFuture(Errors.LEADER_NOT_AVAILABLE.exception(log + " has no leader"));
        }
        boolean idle;
        CompletableFuture<R> result;
        synchronized (this) {
            idle = !queues.containsKey(brokerId);
            var queue = queues.computeIfAbsent(brokerId, unused -> new LinkedHashMap<>());
            if (queue.size() >= MAX_QUEUED_COUNT) {
                return failedFuture(
                        new KafkaException(MAX_QUEUED_COUNT + " lookups are waiting for broker " + brokerId));
            }
            result = queue.computeIfAbsent(new Lookup<>(log, argument), unused -> new CompletableFuture<>());
        }
        if (idle) {
            sendNextRequest(brokerId);
        }
        return result;
    }

    private void sendNextRequest(int brokerId) {
        Map<Lookup<A>, CompletableFuture<R>> batch = takeBatch(brokerId, false);
        if (batch.isEmpty()) {
            return;
        }
        sender.sendLookups(brokerId, List.copyOf(batch.keySet())).whenComplete((results, failure) -> {
            if (failure != null) {
                // Each further request to an unreachable broker would take a whole timeout.
                takeBatch(brokerId, true).values().forEach(future -> future.completeExceptionally(failure));
            }
            batch.forEach((lookup, future) -> {
                R result = failure == null
                        ? results.get(lookup.log().getPartition().topicPartition())
                        : null;
                if (result != null) {
                    future.complete(result);
                } else {
                    future.completeExceptionally(
                            failure != null
                                    ? failure
                                    : new KafkaException("Broker " + brokerId + " did not answer for " + lookup.log()));
                }
            });
            sendNextRequest(brokerId);
        });
    }

    /** Removes the next request's lookups, or {@code all}. Without any, the broker becomes idle unless {@code all} is set. */
    private synchronized Map<Lookup<A>, CompletableFuture<R>> takeBatch(int brokerId, boolean all) {
        Map<Lookup<A>, CompletableFuture<R>> batch = new LinkedHashMap<>();
        Set<TopicPartition> partitions = new HashSet<>();
        var queued = requireNonNull(queues.get(brokerId)).entrySet().iterator();
        for (int count = 0; queued.hasNext() && (all || count < MAX_PARTITION_COUNT); count++) {
            var entry = queued.next();
            if (all || partitions.add(entry.getKey().log().getPartition().topicPartition())) {
                batch.put(entry.getKey(), entry.getValue());
                queued.remove();
            }
        }
        if (batch.isEmpty() && !all) {
            queues.remove(brokerId);
        }
        return batch;
    }
}
