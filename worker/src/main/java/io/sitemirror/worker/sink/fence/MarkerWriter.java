package io.sitemirror.worker.sink.fence;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.produce.PartitionAppender;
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

    private final Set<Request> requests = new LinkedHashSet<>();
    private final List<IdentityWaiter> identityWaiters = new ArrayList<>();
    private final FenceContext context;
    private final String transactionalId;
    private final boolean commits;
    private final Consumer<String> onEpochLost;
    private @Nullable ProducerIdentity identity;
    private boolean busy;
    private boolean closed;

    /**
     * Starts to obtain an epoch.
     *
     * @param commits whether the transactions are committed or aborted
     * @param onEpochLost receives the reason why the epoch became unusable
     */
    MarkerWriter(FenceContext context, String transactionalId, boolean commits, Consumer<String> onEpochLost) {
        this.context = context;
        this.transactionalId = transactionalId;
        this.commits = commits;
        this.onEpochLost = onEpochLost;
        initProducer(producer -> {
            identity = producer;
            identityWaiters.forEach(waiter -> awaitIdentity(waiter.isCancelled(), waiter.callback(), waiter.onError()));
            identityWaiters.clear();
        });
    }

    /** Returns the identity, which is known once {@link #awaitIdentity} has called back or a marker is committed. */
    ProducerIdentity getIdentity() {
        return requireNonNull(identity);
    }

    /** Runs {@code callback} when the identity is known, which may be inside this call, unless {@code isCancelled} by then. */
    void awaitIdentity(BooleanSupplier isCancelled, Runnable callback, Consumer<KafkaException> onError) {
        if (identity == null) {
            identityWaiters.add(new IdentityWaiter(isCancelled, callback, onError));
        } else if (!isCancelled.getAsBoolean()) {
            callback.run();
        }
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

    public void close() {
        closed = true;
        requests.clear();
    }

    private void initProducer(Consumer<ProducerIdentity> onSuccess) {
        if (!closed) {
            context.transactions().initProducer(transactionalId, TRANSACTION_TIMEOUT, onSuccess, error -> {
                reportCoordinatorError(error);
                context.scheduler().schedule(RETRY_BACKOFF, () -> initProducer(onSuccess));
            });
        }
    }

    private void startTransaction() {
        if (!busy && !requests.isEmpty()) {
            busy = true;
            context.producer()
                    .refreshMetadata(() -> awaitIdentity(
                            () -> closed, () -> addPartitions(List.copyOf(requests), Map.of()), error -> {}));
        }
    }

    private void addPartitions(List<Request> candidates, Map<TopicPartition, KafkaException> rejections) {
        List<Request> included = new ArrayList<>();
        Set<TopicPartition> partitions = new LinkedHashSet<>();
        for (Request request : candidates.stream().filter(requests::contains).toList()) {
            TopicPartition partition = request.appender.getPartition().topicPartition();
            KafkaException error =
                    rejections.containsKey(partition) ? rejections.get(partition) : request.appender.findWriteError();
            if (error == null) {
                included.add(request);
                partitions.add(partition);
            } else {
                request.onError.accept(error);
            }
        }
        if (included.isEmpty()) {
            scheduleRetry();
            return;
        }
        context.transactions()
                .addPartitions(
                        getIdentity(),
                        partitions,
                        newRejections -> {
                            if (newRejections.isEmpty()) {
                                context.transactions()
                                        .endTransaction(
                                                getIdentity(), commits, () -> onCommit(included), this::onFailure);
                            } else {
                                addPartitions(included, newRejections);
                            }
                        },
                        this::onFailure);
    }

    private void onCommit(List<Request> included) {
        for (Request request : included) {
            if (requests.remove(request)) {
                request.onCommit.run();
            }
        }
        finishAttempt();
    }

    private void onFailure(KafkaException error) {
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
        context.scheduler().schedule(RETRY_BACKOFF, this::finishAttempt);
    }

    private void finishAttempt() {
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
