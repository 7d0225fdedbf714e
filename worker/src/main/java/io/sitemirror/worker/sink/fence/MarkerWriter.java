package io.sitemirror.worker.sink.fence;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.produce.PartitionAppender;
import io.sitemirror.worker.runtime.Backoff;
import io.sitemirror.worker.runtime.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;
import org.apache.kafka.common.errors.InvalidPidMappingException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Holds one epoch of a transactional ID, and ends empty transactions over the partitions that request a marker.
 * Unwritable partitions wait for a later transaction, because one of them would block the transactional ID.
 */
public final class MarkerWriter {
    /**
     * Epochs from here on write markers but no records. The coordinator replaces the producer ID after epoch 32,766,
     * and a marker of the new ID would not fence the old one.
     */
    public static final short FIRST_RESERVED_EPOCH = 32_700;

    private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_BACKOFF = Duration.ofMillis(200);

    private static final Duration INITIAL_POLL_INTERVAL = Duration.ofMillis(5);

    /** Keeps the coordinator's record of a transaction below 1 MB, also if each partition has its own topic. */
    private static final int MAX_PARTITION_COUNT = 2_000;

    enum Role {
        /** Skips epoch 0, so that its batches differ from those of a backfill ID. */
        PRIMARY,
        BACKFILL,
        /**
         * Aborts its transactions. They cover many shards, so they need no permit of the {@link TransactionLimiter}.
         */
        CLAIM
    }

    private final Set<Request> requests = new LinkedHashSet<>();
    private final List<IdentityWaiter> identityWaiters = new ArrayList<>();
    private final FenceContext context;
    private final String transactionalId;
    private final Role role;
    private final Consumer<String> onEpochLost;
    private @Nullable ProducerIdentity identity;
    private Cancellable permit = () -> {};
    private Cancellable writabilityRetry = () -> {};
    private long progressNanos;
    private long renewalNanos = Long.MIN_VALUE;
    private boolean busy;
    private boolean prepared;
    private boolean closed;

    /**
     * Starts to obtain an epoch.
     *
     * @param onEpochLost receives the reason why the epoch became unusable
     */
    MarkerWriter(FenceContext context, String transactionalId, Role role, Consumer<String> onEpochLost) {
        this.context = context;
        this.transactionalId = transactionalId;
        this.role = role;
        this.onEpochLost = onEpochLost;
        recordProgress();
        initProducer(producer -> {
            identity = producer;
            recordProgress();
            identityWaiters.forEach(waiter -> awaitIdentity(waiter.isCancelled(), waiter.callback(), waiter.onError()));
            identityWaiters.clear();
        });
    }

    /** Returns the identity, which is known once {@link #awaitIdentity} has called back or a marker is committed. */
    ProducerIdentity getIdentity() {
        return requireNonNull(identity);
    }

    /**
     * Runs {@code callback} when the identity is known, which may be inside this call, unless {@code isCancelled} by
     * then.
     */
    void awaitIdentity(BooleanSupplier isCancelled, Runnable callback, Consumer<KafkaException> onError) {
        if (identity == null) {
            identityWaiters.add(new IdentityWaiter(isCancelled, callback, onError));
        } else if (!isCancelled.getAsBoolean()) {
            callback.run();
        }
    }

    boolean hasIdentity() {
        return identity != null;
    }

    /** Returns whether this writer waits for its epoch or for a transaction. */
    boolean isWaiting() {
        return identity == null || busy;
    }

    /** Returns when the coordinator last completed a step of this writer, or a partition read its marker. */
    long getProgressNanos() {
        return progressNanos;
    }

    void recordProgress() {
        progressNanos = context.scheduler.getNanoTime();
    }

    boolean hasProducerId(long producerId) {
        return identity != null && identity.producerId() == producerId;
    }

    public boolean hasWritten(LogBatch batch) {
        return identity != null && batch.isWrittenBy(identity);
    }

    boolean hasOtherIdentityThan(ProducerIdentity producer) {
        return identity != null && !identity.equals(producer);
    }

    boolean isExhausted() {
        return identity != null && identity.epoch() >= FIRST_RESERVED_EPOCH;
    }

    /**
     * Includes {@code partition} in a transaction.
     *
     * @param onCommit runs after the commit; the marker may arrive later, or never
     * @param onError receives each failure before it is retried
     */
    Cancellable requestMarker(PartitionAppender partition, Runnable onCommit, Consumer<KafkaException> onError) {
        Request request = new Request(partition, onCommit, onError);
        requests.add(request);
        startTransaction();
        return () -> requests.remove(request);
    }

    /** Consumes the reserved epochs, so that the coordinator assigns a new producer ID. */
    void rotateProducerId() {
        initProducer(producer -> {
            if (producer.epoch() >= FIRST_RESERVED_EPOCH) {
                rotateProducerId();
            } else {
                onEpochLost.accept("the epochs of " + transactionalId + " were exhausted");
            }
        });
    }

    /**
     * Commits a transaction without partitions, which writes no marker but keeps the coordinator from expiring the ID.
     */
    void renewTransactionalId() {
        if (!isWaiting()) {
            busy = true;
            Consumer<KafkaException> onFailure = error -> {
                checkExpiration(error);
                finishAttempt();
            };
            Runnable onCommit = () -> {
                renewalNanos = context.scheduler.getNanoTime();
                finishAttempt();
            };
            context.transactions.addPartitions(
                    getIdentity(),
                    List.of(),
                    unused -> context.transactions.endTransaction(getIdentity(), true, onCommit, onFailure),
                    onFailure);
        }
    }

    void close() {
        closed = true;
        permit.cancel();
        requests.clear();
    }

    private void initProducer(Consumer<ProducerIdentity> onSuccess) {
        if (closed) {
            return;
        }
        context.transactions.initProducer(
                transactionalId,
                TRANSACTION_TIMEOUT,
                producer -> {
                    if (role == Role.PRIMARY && producer.epoch() == 0) {
                        initProducer(onSuccess);
                    } else {
                        onSuccess.accept(producer);
                    }
                },
                error -> {
                    reportCoordinatorError(error);
                    // Nothing closes the writer of a claim ID.
                    if (role != Role.CLAIM || !identityWaiters.isEmpty()) {
                        context.scheduler.schedule(RETRY_BACKOFF, () -> initProducer(onSuccess));
                    }
                });
    }

    private void startTransaction() {
        if (!busy && !requests.isEmpty()) {
            busy = true;
            if (prepared) {
                awaitCompletion(new Backoff(INITIAL_POLL_INTERVAL, RETRY_BACKOFF));
            } else {
                context.producer.refreshMetadata(() -> awaitIdentity(() -> closed, this::acquirePermit, error -> {}));
            }
        }
    }

    private void acquirePermit() {
        Runnable transaction = () -> addPartitions(List.copyOf(requests), Map.of());
        if (role == Role.CLAIM) {
            transaction.run();
        } else {
            permit = context.limiter.acquirePermit(transaction);
        }
    }

    private void addPartitions(List<Request> candidates, Map<TopicPartition, KafkaException> rejections) {
        List<Request> included = new ArrayList<>();
        Set<TopicPartition> partitions = new LinkedHashSet<>();
        for (Request request : candidates.stream().filter(requests::contains).toList()) {
            TopicPartition partition = request.appender.getPartition().topicPartition();
            KafkaException error =
                    rejections.containsKey(partition) ? rejections.get(partition) : request.appender.findWriteError();
            if (error != null) {
                request.onError.accept(error);
            } else if (partitions.size() < MAX_PARTITION_COUNT) {
                included.add(request);
                partitions.add(partition);
            }
        }
        if (included.isEmpty()) {
            // The request of a writable partition need not wait for the retry.
            permit.cancel();
            busy = false;
            writabilityRetry.cancel();
            writabilityRetry = context.scheduler.schedule(RETRY_BACKOFF, this::startTransaction);
            return;
        }
        context.transactions.addPartitions(
                getIdentity(),
                partitions,
                newRejections -> {
                    if (newRejections.isEmpty()) {
                        recordProgress();
                        context.transactions.endTransaction(
                                getIdentity(), role != Role.CLAIM, () -> onCommit(included), this::onFailure);
                    } else {
                        addPartitions(included, newRejections);
                    }
                },
                this::onFailure);
    }

    private void onCommit(List<Request> included) {
        recordProgress();
        for (Request request : included) {
            if (requests.remove(request)) {
                request.onCommit.run();
            }
        }
        prepared = true;
        awaitCompletion(new Backoff(INITIAL_POLL_INTERVAL, RETRY_BACKOFF));
    }

    /** Meanwhile, a partition that has requested its marker again reads the queued one, and cancels the request. */
    private void awaitCompletion(Backoff pollInterval) {
        if (closed) {
            return;
        }
        context.scheduler.schedule(pollInterval.nextDelay(), () -> {
            if (role == Role.CLAIM && requests.isEmpty()) {
                finishAttempt();
                return;
            }
            context.transactions.findPreparedTransaction(
                    transactionalId,
                    transaction -> {
                        prepared = transaction.isPresent();
                        if (prepared) {
                            reportCoordinatorError(
                                    new ConcurrentTransactionsException("Its last transaction is incomplete."));
                            awaitCompletion(pollInterval);
                        } else {
                            recordProgress();
                            finishAttempt();
                        }
                    },
                    this::onFailure);
        });
    }

    private void checkExpiration(KafkaException error) {
        if (error instanceof InvalidPidMappingException) {
            context.recordExpiredId(context.scheduler.getNanoTime() - Math.max(progressNanos, renewalNanos));
        }
    }

    private void onFailure(KafkaException error) {
        checkExpiration(error);
        reportCoordinatorError(error);
        if (error instanceof RetriableException) {
            scheduleRetry();
        } else {
            onEpochLost.accept("the coordinator rejected " + transactionalId + ": " + error.getMessage());
        }
    }

    private void reportCoordinatorError(KafkaException cause) {
        KafkaException error =
                new KafkaException("Transactional ID " + transactionalId + ": " + cause.getMessage(), cause);
        requests.forEach(request -> request.onError.accept(error));
        identityWaiters.removeIf(waiter -> waiter.isCancelled().getAsBoolean());
        identityWaiters.forEach(waiter -> waiter.onError().accept(error));
    }

    private void scheduleRetry() {
        permit.cancel();
        context.scheduler.schedule(RETRY_BACKOFF, this::finishAttempt);
    }

    private void finishAttempt() {
        permit.cancel();
        busy = false;
        startTransaction();
    }

    private record IdentityWaiter(BooleanSupplier isCancelled, Runnable callback, Consumer<KafkaException> onError) {}

    /** Compared by identity, because a partition can have several requests. */
    private static final class Request {
        final PartitionAppender appender;
        final Runnable onCommit;
        final Consumer<KafkaException> onError;

        Request(PartitionAppender appender, Runnable onCommit, Consumer<KafkaException> onError) {
            this.appender = appender;
            this.onCommit = onCommit;
            this.onError = onError;
        }
    }
}
