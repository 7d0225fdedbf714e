package io.sitemirror.worker.testing;

import io.sitemirror.worker.kafka.PreparedTransaction;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.TransactionClient;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.InvalidPidMappingException;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/**
 * The transaction coordinator of a {@link SimulatedCluster}. Markers arrive after the commit has returned. That of a
 * leaderless partition is skipped, and a partition below min-ISR blocks the transactional ID.
 */
public final class SimulatedTransactionCoordinator {
    private static final Duration RETRY_BACKOFF = Duration.ofMillis(20);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(2);

    private final Map<String, Transaction> transactions = new LinkedHashMap<>();
    private final List<Runnable> droppedMarkers = new ArrayList<>();
    private final SimulatedCluster cluster;
    private long nextProducerId = 1_000;

    private double markerLossProbability;
    private BiPredicate<String, TopicPartition> dropsMarker = (transactionalId, partition) -> false;
    private BiFunction<String, TopicPartition, Duration> markerDelay = (transactionalId, partition) -> Duration.ZERO;
    private @Nullable CompletableFuture<Void> nextEndDelivery;

    SimulatedTransactionCoordinator(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Sets the next epoch of {@code transactionalId}, which brings epoch exhaustion within reach of a test. */
    public void setNextEpoch(String transactionalId, int epoch) {
        transactions.put(transactionalId, new Transaction(transactionalId, epoch));
    }

    /** Loses up to {@code epochCount} epochs of each idle transactional ID, as an unflushed transaction log does. */
    public void loseEpochs(int epochCount) {
        for (Transaction transaction : transactions.values()) {
            ProducerIdentity producer = transaction.producer;
            if (transaction.partitions.isEmpty()) {
                transaction.producer = new ProducerIdentity(producer.transactionalId(), producer.producerId(), (short)
                        Math.max(0, producer.epoch() - epochCount));
            }
        }
    }

    /** Removes the transactional IDs that have been idle for {@code expiration}. */
    public void expireTransactionalIds(Duration expiration) {
        long maxUpdateNanos = cluster.getSimulation().getNanoTime() - expiration.toNanos();
        transactions
                .values()
                .removeIf(transaction -> transaction.partitions.isEmpty()
                        && transaction.pendingMarkerCount == 0
                        && transaction.updateNanos <= maxUpdateNanos);
    }

    /** Sets the probability that a partition is leaderless just when its marker is due. */
    public void setMarkerLossProbability(double probability) {
        markerLossProbability = probability;
    }

    /**
     * Selects, by transactional ID and partition, the markers that fail with an error that the coordinator does not
     * retry. Their transactions stay prepared.
     */
    public void setMarkerDropFilter(BiPredicate<String, TopicPartition> filter) {
        dropsMarker = filter;
    }

    /** Sets, by transactional ID and partition, how long a marker waits in the coordinator's queue for a slow broker. */
    public void setMarkerDelay(BiFunction<String, TopicPartition, Duration> delay) {
        markerDelay = delay;
    }

    /** Sends the dropped markers again, as a coordinator does when it loads its transactions. */
    public void resendDroppedMarkers() {
        droppedMarkers.forEach(Runnable::run);
        droppedMarkers.clear();
    }

    public boolean hasDroppedMarkers() {
        return !droppedMarkers.isEmpty();
    }

    /** Lets the next EndTxn request time out, and returns the task that delivers it to the coordinator. */
    public Runnable delayNextEndRequest() {
        CompletableFuture<Void> delivery = new CompletableFuture<>();
        nextEndDelivery = delivery;
        return () -> delivery.complete(null);
    }

    /** Throws the broker's error unless {@code partition} is in the open transaction of {@code producer}. */
    public void verifyPartition(ProducerIdentity producer, TopicPartition partition) {
        if (!getTransaction(producer).partitions.contains(partition)) {
            throw new InvalidTxnStateException("Partition " + partition + " was not added to the transaction.");
        }
    }

    TransactionClient createClient(Scheduler process) {
        return new Client(process);
    }

    private Transaction getTransaction(ProducerIdentity producer) {
        Transaction transaction = transactions.get(producer.transactionalId());
        if (transaction == null || transaction.producer.producerId() != producer.producerId()) {
            throw new InvalidPidMappingException("Producer ID " + producer.producerId() + " is not current.");
        }
        if (transaction.producer.epoch() != producer.epoch()) {
            throw new ProducerFencedException("Epoch " + producer.epoch() + " is fenced.");
        }
        transaction.checkMarkersWritten();
        return transaction;
    }

    private final class Transaction {
        private ProducerIdentity producer;
        private Set<TopicPartition> partitions = new LinkedHashSet<>();
        private Duration timeout;
        private long deadlineNanos;
        private long updateNanos;
        private boolean startedEmpty;
        private int pendingMarkerCount;
        private @Nullable Boolean lastResult;

        Transaction(String transactionalId, int initialEpoch) {
            producer = new ProducerIdentity(transactionalId, nextProducerId++, (short) (initialEpoch - 1));
        }

        ProducerIdentity initProducer(Duration transactionTimeout) {
            abortIfOpen();
            checkMarkersWritten();
            if (producer.epoch() >= Short.MAX_VALUE - 1) {
                producer = new ProducerIdentity(producer.transactionalId(), nextProducerId++, (short) -1);
            }
            bumpEpoch();
            timeout = transactionTimeout;
            lastResult = null;
            updateNanos = cluster.getSimulation().getNanoTime();
            return producer;
        }

        Map<TopicPartition, KafkaException> addPartitions(Collection<TopicPartition> additions) {
            Map<TopicPartition, KafkaException> rejections = new LinkedHashMap<>();
            additions.stream()
                    .filter(partition -> cluster.getLog(partition) == null)
                    .forEach(partition -> rejections.put(partition, new UnknownTopicOrPartitionException()));
            if (rejections.isEmpty()) {
                if (partitions.isEmpty()) {
                    startTimeout();
                }
                partitions.addAll(additions);
                startedEmpty = additions.isEmpty();
            }
            return rejections;
        }

        boolean end(boolean commit) {
            if (partitions.isEmpty() && !startedEmpty && !Objects.equals(lastResult, commit)) {
                throw new InvalidTxnStateException("No transaction is open.");
            }
            startedEmpty = false;
            lastResult = commit;
            updateNanos = cluster.getSimulation().getNanoTime();
            pendingMarkerCount = partitions.size();
            partitions.forEach(partition -> queueMarker(partition, producer, commit));
            partitions = new LinkedHashSet<>();
            return commit;
        }

        PreparedTransaction describe() {
            return new PreparedTransaction(producer, (deadlineNanos - timeout.toNanos()) / 1_000_000, lastResult);
        }

        void checkMarkersWritten() {
            if (pendingMarkerCount > 0) {
                throw new ConcurrentTransactionsException(pendingMarkerCount + " markers are pending.");
            }
        }

        private void startTimeout() {
            Scheduler clock = cluster.getSimulation();
            deadlineNanos = clock.getNanoTime() + timeout.toNanos();
            clock.schedule(timeout, () -> {
                if (clock.getNanoTime() >= deadlineNanos) {
                    abortIfOpen();
                }
            });
        }

        private void abortIfOpen() {
            if (!partitions.isEmpty()) {
                bumpEpoch();
                end(false);
            }
        }

        private void bumpEpoch() {
            producer = new ProducerIdentity(
                    producer.transactionalId(), producer.producerId(), (short) (producer.epoch() + 1));
        }

        private void queueMarker(TopicPartition partition, ProducerIdentity identity, boolean commit) {
            Duration delay = markerDelay.apply(identity.transactionalId(), partition);
            if (delay.isZero()) {
                sendMarker(partition, identity, commit);
            } else {
                cluster.getSimulation().schedule(delay, () -> sendMarker(partition, identity, commit));
            }
        }

        private void sendMarker(TopicPartition partition, ProducerIdentity identity, boolean commit) {
            cluster.scheduleMarker(identity.transactionalId(), partition, () -> {
                SimulatedLog log = cluster.getLog(partition);
                SimulatedLog.Health health = log == null ? SimulatedLog.Health.LEADERLESS : log.getHealth();
                if (health == SimulatedLog.Health.BELOW_MIN_ISR) {
                    log.awaitChange(() -> sendMarker(partition, identity, commit));
                    return;
                }
                if (health == SimulatedLog.Health.WRITABLE
                        && (log.isFenced(identity) || dropsMarker.test(identity.transactionalId(), partition))) {
                    // After loseEpochs, the prepared transaction is an earlier one, which partitions may reject
                    // forever.
                    droppedMarkers.add(() -> sendMarker(partition, producer, commit));
                    return;
                }
                if (health == SimulatedLog.Health.WRITABLE
                        && cluster.getRandom().nextDouble() >= markerLossProbability) {
                    log.appendMarker(identity, commit);
                }
                pendingMarkerCount--;
            });
        }
    }

    private final class Client implements TransactionClient {
        private static final String OFFSETS_TOPIC = "__consumer_offsets";

        private final Scheduler process;

        Client(Scheduler process) {
            this.process = process;
        }

        @Override
        public void initProducer(
                String transactionalId,
                Duration timeout,
                Consumer<ProducerIdentity> onSuccess,
                Consumer<KafkaException> onFailure) {
            sendRequest(
                    transactionalId,
                    () -> transactions
                            .computeIfAbsent(transactionalId, id -> new Transaction(id, 0))
                            .initProducer(timeout),
                    onSuccess,
                    onFailure);
        }

        @Override
        public void findPreparedTransaction(
                String transactionalId,
                Consumer<Optional<PreparedTransaction>> onResult,
                Consumer<KafkaException> onFailure) {
            cluster.sendRead(
                    process,
                    SimulatedBrokers.getTransactionPartition(transactionalId),
                    () -> Optional.ofNullable(transactions.get(transactionalId))
                            .filter(transaction -> transaction.pendingMarkerCount > 0)
                            .map(Transaction::describe),
                    onResult,
                    onFailure);
        }

        @Override
        public void addPartitions(
                ProducerIdentity producer,
                Collection<TopicPartition> partitions,
                Consumer<Map<TopicPartition, KafkaException>> onResult,
                Consumer<KafkaException> onFailure) {
            List<TopicPartition> additions = List.copyOf(partitions);
            sendRequest(
                    producer.transactionalId(),
                    () -> getTransaction(producer).addPartitions(additions),
                    onResult,
                    onFailure);
        }

        @Override
        public void addOffsets(
                ProducerIdentity producer, String groupId, Runnable onSuccess, Consumer<KafkaException> onFailure) {
            int partitionCount = 1;
            while (cluster.getLog(new TopicPartition(OFFSETS_TOPIC, partitionCount)) != null) {
                partitionCount++;
            }
            TopicPartition partition = new TopicPartition(OFFSETS_TOPIC, Math.abs(groupId.hashCode() % partitionCount));
            addPartitions(producer, List.of(partition), rejections -> onSuccess.run(), onFailure);
        }

        @Override
        public void endTransaction(
                ProducerIdentity producer, boolean commit, Runnable onSuccess, Consumer<KafkaException> onFailure) {
            sendEndRequest(producer, commit, true, onSuccess, onFailure);
        }

        @Override
        public void endTransactionOnce(
                ProducerIdentity producer, boolean commit, Runnable onSuccess, Consumer<KafkaException> onFailure) {
            sendEndRequest(producer, commit, false, onSuccess, onFailure);
        }

        private void sendEndRequest(
                ProducerIdentity producer,
                boolean commit,
                boolean resend,
                Runnable onSuccess,
                Consumer<KafkaException> onFailure) {
            Supplier<Boolean> handler = () -> getTransaction(producer).end(commit);
            if (nextEndDelivery != null) {
                var unused = nextEndDelivery.thenApply(ignored -> handler.get());
                nextEndDelivery = null;
                if (!resend) {
                    process.execute(() -> onFailure.accept(new DisconnectException("The request timed out.")));
                    return;
                }
            }
            retryUntil(
                    producer.transactionalId(),
                    process.getNanoTime() + RETRY_TIMEOUT.toNanos(),
                    resend,
                    handler,
                    result -> onSuccess.run(),
                    onFailure);
        }

        private <T> void sendRequest(
                String transactionalId, Supplier<T> handler, Consumer<T> onResult, Consumer<KafkaException> onFailure) {
            retryUntil(
                    transactionalId,
                    process.getNanoTime() + RETRY_TIMEOUT.toNanos(),
                    true,
                    handler,
                    onResult,
                    onFailure);
        }

        private <T> void retryUntil(
                String transactionalId,
                long deadlineNanos,
                boolean resend,
                Supplier<T> handler,
                Consumer<T> onResult,
                Consumer<KafkaException> onFailure) {
            TopicPartition partition = SimulatedBrokers.getTransactionPartition(transactionalId);
            Consumer<T> onReplicated = cluster.delayByReplication(process, partition, onResult);
            cluster.sendWrite(process, partition, handler, onReplicated, error -> {
                if (error instanceof RetriableException
                        && (resend || !(error instanceof DisconnectException))
                        && process.getNanoTime() < deadlineNanos) {
                    process.schedule(
                            RETRY_BACKOFF,
                            () -> retryUntil(transactionalId, deadlineNanos, resend, handler, onResult, onFailure));
                } else {
                    onFailure.accept(error);
                }
            });
        }
    }
}
