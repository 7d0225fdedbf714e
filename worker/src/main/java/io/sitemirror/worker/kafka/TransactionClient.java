package io.sitemirror.worker.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * The transaction coordinator's protocol, in the versions that keep the epoch across commits.
 *
 * <p>Retriable errors are retried for the request timeout, after which {@code onFailure} receives the last one and the
 * outcome is unknown. A newer epoch causes a {@link org.apache.kafka.common.errors.ProducerFencedException}.
 */
public interface TransactionClient {
    /** Aborts any open transaction of {@code transactionalId} and obtains a new epoch. */
    void initProducer(
            String transactionalId,
            Duration transactionTimeout,
            Consumer<ProducerIdentity> onSuccess,
            Consumer<KafkaException> onFailure);

    /** Looks up the prepared transaction of {@code transactionalId}, if it has one (DescribeTransactions). */
    void findPreparedTransaction(
            String transactionalId,
            Consumer<Optional<PreparedTransaction>> onResult,
            Consumer<KafkaException> onFailure);

    /**
     * Adds partitions to the transaction, all or none.
     *
     * @param onResult receives the partitions that were rejected, which is empty if all were added
     */
    void addPartitions(
            ProducerIdentity producer,
            Collection<TopicPartition> partitions,
            Consumer<Map<TopicPartition, KafkaException>> onResult,
            Consumer<KafkaException> onFailure);

    /** Adds the {@code __consumer_offsets} partition of {@code groupId}, which covers all groups of that partition. */
    void addOffsets(ProducerIdentity producer, String groupId, Runnable onSuccess, Consumer<KafkaException> onFailure);

    /** Commits or aborts the transaction. Its markers may be written after {@code onSuccess}. */
    void endTransaction(
            ProducerIdentity producer, boolean commit, Runnable onSuccess, Consumer<KafkaException> onFailure);

    /**
     * As {@link #endTransaction}, but fails instead of resending a request that got no response. That request could
     * still end the epoch's next transaction, so the caller must get a new epoch after {@code onFailure}.
     */
    void endTransactionOnce(
            ProducerIdentity producer, boolean commit, Runnable onSuccess, Consumer<KafkaException> onFailure);
}
