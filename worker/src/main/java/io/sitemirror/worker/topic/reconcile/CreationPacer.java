package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.OriginTopic;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Creates copies no faster than the brokers open their logs. A new replica's files and first append occupy the threads that
 * replicate the applications' writes, and a controller accepts thousands of replicas per broker at once.
 */
final class CreationPacer {
    /** A controller rejects a request of more than 10,000 metadata records: one per partition and one per config. */
    private static final int MAX_RECORDS_PER_BATCH = 4_000;

    private static final int CONFIG_RECORDS_PER_TOPIC = 25;
    private static final int MAX_REPLICAS_PER_BROKER = 100;

    /** The interval until the next cycle then leaves the brokers time for the first appends. */
    private static final long MAX_NANOS_PER_CYCLE = Duration.ofSeconds(1).toNanos();

    private CreationPacer() {}

    /**
     * Passes batches of {@code origins} to {@code createCopies}, which returns the names that it has created. The rest is left
     * to the next cycle once the brokers have needed {@link #MAX_NANOS_PER_CYCLE}.
     */
    static void createInBatches(
            ReconcilerContext context,
            Map<String, OriginTopic> origins,
            Function<Map<String, OriginTopic>, Set<String>> createCopies) {
        if (origins.isEmpty()) {
            return;
        }
        long maxPartitionCount = (long) MAX_REPLICAS_PER_BROKER
                * context.admin().countBrokers()
                / context.admin()
                        .resolveDurability(context.config().get().replication().factor())
                        .replicationFactor();
        long busyNanos = 0;
        Map<String, OriginTopic> batch = new TreeMap<>();
        long partitionCount = 0;
        for (Map.Entry<String, OriginTopic> entry : origins.entrySet()) {
            partitionCount += entry.getValue().partitionCount();
            if (!batch.isEmpty()
                    && (partitionCount > maxPartitionCount
                            || partitionCount + (batch.size() + 1L) * CONFIG_RECORDS_PER_TOPIC
                                    > MAX_RECORDS_PER_BATCH)) {
                long startNanos = context.nanoClock().getAsLong();
                batch.keySet().retainAll(createCopies.apply(batch));
                // Refused topics use none of the cycle's time, or they could keep the later ones from being created.
                if (!batch.isEmpty()) {
                    context.admin()
                            .waitForLeaders(batch.entrySet().stream()
                                    .collect(Collectors.toMap(
                                            Map.Entry::getKey,
                                            copy -> copy.getValue().partitionCount())));
                    busyNanos += context.nanoClock().getAsLong() - startNanos;
                }
                if (busyNanos > MAX_NANOS_PER_CYCLE) {
                    return;
                }
                batch = new TreeMap<>();
                partitionCount = entry.getValue().partitionCount();
            }
            batch.put(entry.getKey(), entry.getValue());
        }
        Set<String> unused = createCopies.apply(batch);
    }
}
