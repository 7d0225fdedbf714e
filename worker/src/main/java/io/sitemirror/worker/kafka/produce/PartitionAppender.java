package io.sitemirror.worker.kafka.produce;

import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.jspecify.annotations.Nullable;

/** Appends to one partition. Batches that are submitted in one task share one request per broker. */
public interface PartitionAppender {
    TopicIdPartition getPartition();

    /** Returns the leader's broker ID in the cached metadata, or -1. */
    int getLeaderId();

    /** Returns the broker IDs of all replicas in the cached metadata. The caller must not change the array. */
    int[] getReplicaIds();

    /** Returns the leader epoch in the cached metadata, or -1. It changes when the log may have been truncated. */
    int getLeaderEpoch();

    /**
     * Returns the error that the cached metadata predicts for an append or a marker, such as a missing leader or too
     * few in-sync replicas, or null if the partition is writable. An error also requests new metadata.
     */
    @Nullable
    KafkaException findWriteError();

    /**
     * Sends {@code batch} once, and calls exactly one method of {@code listener}. An idempotent batch is rejected with
     * a retriable error if the log may have lost records since {@link #getLeaderEpoch}, or unless {@code knownEnd}
     * {@link KnownLogEnd#permitsAppend permits} it.
     */
    void append(ProduceBatch batch, KnownLogEnd knownEnd, AppendListener listener);

    default void append(ProduceBatch batch, AppendListener listener) {
        append(batch, KnownLogEnd.ANY, listener);
    }
}
