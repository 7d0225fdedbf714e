package io.sitemirror.worker.kafka.group;

import io.sitemirror.client.ClampedPosition;
import java.util.List;

/** The replicas of {@code __consumer_offsets} and {@code __transaction_state} by partition, or none if unknown. */
public record CoordinatorReplicas(List<Replicas> offsetsPartitions, List<Replicas> transactionPartitions) {
    public static final CoordinatorReplicas UNKNOWN = new CoordinatorReplicas(List.of(), List.of());

    private static final Replicas NO_REPLICAS = new Replicas(-1, List.of(), List.of());

    /** The broker IDs of one partition. {@code leader} is -1 if there is none. */
    public record Replicas(int leader, List<Integer> assigned, List<Integer> inSync) {}

    public Replicas getOffsetsReplicas(int partition) {
        return partition < offsetsPartitions.size() ? offsetsPartitions.get(partition) : NO_REPLICAS;
    }

    public Replicas getTransactionReplicas(String transactionalId) {
        // Kafka partitions transactional IDs and groups with the same function.
        return transactionPartitions.isEmpty()
                ? NO_REPLICAS
                : transactionPartitions.get(
                        ClampedPosition.getGroupPartition(transactionalId, transactionPartitions.size()));
    }
}
