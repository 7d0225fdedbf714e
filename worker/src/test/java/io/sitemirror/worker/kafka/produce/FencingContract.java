package io.sitemirror.worker.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.TransactionClient;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The broker behavior that fencing relies on. A real and the simulated cluster must both show it. */
abstract class FencingContract {
    private static final long EXPIRED_TIMESTAMP = 1_000;

    /** The clients of a cluster with one new partition. */
    record Clients(
            Scheduler scheduler,
            TopicIdPartition partition,
            ProduceClient producer,
            TransactionClient transactions,
            LogReader reader) {}

    private final String name = "fencing-" + Uuid.randomUuid();
    private Clients clients;

    abstract Clients createPartition(String topic) throws Exception;

    abstract void waitUntil(BooleanSupplier condition);

    @BeforeEach
    void createClients() throws Exception {
        clients = createPartition(name);
        waitUntil(() -> this.<Boolean>call(result -> result.complete(
                clients.producer().createAppender(clients.partition()).findWriteError() == null)));
    }

    @Test
    void deduplicatesRetryAlsoAfterMarkerOfSameEpoch() {
        ProducerIdentity producer = fencePartition(name);
        assertThat(appendRecent(producer, 0)).isEqualTo(1L);
        commitMarker(producer);

        assertThat(appendRecent(producer, 0)).isEqualTo(1L);
        assertThat(appendRecent(producer, 2)).isEqualTo(4L);
    }

    @Test
    void describesNextSequenceOfCurrentEpoch() {
        ProducerIdentity producer = fencePartition(name);
        long timestamp = clients.scheduler().getCurrentTimeMillis();
        append(producer, 0, timestamp);
        Map<Long, ProducerState> expected =
                Map.of(producer.producerId(), new ProducerState(producer.epoch(), 2, false, true, timestamp));
        assertThat(findProducerStates()).isEqualTo(expected);
        commitMarker(producer);
        assertThat(findProducerStates())
                .usingRecursiveComparison()
                .ignoringFieldsMatchingRegexes(".*lastTimestamp")
                .isEqualTo(expected);

        ProducerIdentity successor = fencePartition(name);

        assertThat(findProducerStates())
                .usingRecursiveComparison()
                .ignoringFieldsMatchingRegexes(".*lastTimestamp")
                .isEqualTo(
                        Map.of(producer.producerId(), new ProducerState(successor.epoch(), 0, false, true, timestamp)));
    }

    @Test
    void rejectsSequenceGap() {
        ProducerIdentity producer = fencePartition(name);

        assertThat(appendRecent(producer, 1)).isInstanceOf(OutOfOrderSequenceException.class);
        assertThat(appendRecent(producer, 0)).isEqualTo(1L);
        assertThat(appendRecent(producer, 3)).isInstanceOf(OutOfOrderSequenceException.class);
    }

    @Test
    void rejectsOldEpochOnlyAfterMarker() {
        ProducerIdentity zombie = fencePartition(name);
        ProducerIdentity owner = initProducer(name);
        assertThat(appendRecent(zombie, 0)).isEqualTo(1L);

        commitMarker(owner);

        assertThat(appendRecent(zombie, 2)).isInstanceOf(InvalidProducerEpochException.class);
    }

    @Test
    void expiresOnlyFenceOfProducerIdThatWroteOldTimestamp() {
        ProducerIdentity otherIdZombie = fencePartition(name + "-other");
        append(otherIdZombie, 0, EXPIRED_TIMESTAMP);
        fencePartition(name + "-other");
        ProducerIdentity sameIdZombie = fencePartition(name);
        append(fencePartition(name), 0, EXPIRED_TIMESTAMP);

        waitUntil(() -> append(sameIdZombie, 0, EXPIRED_TIMESTAMP) instanceof Long);

        assertThat(append(otherIdZombie, 2, EXPIRED_TIMESTAMP)).isInstanceOf(InvalidProducerEpochException.class);
    }

    @Test
    void acceptsAnyFirstSequenceWithoutStateAndWrapsIt() {
        ProducerIdentity producer = initProducer(name);
        assertThat(appendRecent(producer, Integer.MAX_VALUE)).isEqualTo(0L);

        assertThat(appendRecent(producer, 0)).isInstanceOf(OutOfOrderSequenceException.class);
        assertThat(appendRecent(
                        producer, createBatch(producer, Integer.MAX_VALUE, 0).getNextSequence()))
                .isEqualTo(2L);
    }

    private ProducerIdentity fencePartition(String transactionalId) {
        ProducerIdentity producer = initProducer(transactionalId);
        commitMarker(producer);
        return producer;
    }

    private ProducerIdentity initProducer(String transactionalId) {
        return call(result -> clients.transactions()
                .initProducer(transactionalId, Duration.ofMinutes(1), result::complete, result::completeExceptionally));
    }

    private void commitMarker(ProducerIdentity producer) {
        long endOffset = getEndOffset();
        call(result -> clients.transactions()
                .addPartitions(
                        producer,
                        List.of(clients.partition().topicPartition()),
                        rejections -> clients.transactions()
                                .endTransaction(
                                        producer, true, () -> result.complete(true), result::completeExceptionally),
                        result::completeExceptionally));
        waitUntil(() -> getEndOffset() > endOffset);
    }

    private Map<Long, ProducerState> findProducerStates() {
        return call(result -> clients.reader()
                .findProducerStates(clients.partition().topicPartition(), result::complete, error -> {}));
    }

    private long getEndOffset() {
        return this.<Long>call(result -> clients.reader()
                .listOffset(
                        clients.partition().topicPartition(),
                        LogReader.LATEST_TIMESTAMP,
                        IsolationLevel.READ_COMMITTED,
                        result::complete,
                        error -> {}));
    }

    private Object appendRecent(ProducerIdentity producer, int sequence) {
        return append(producer, sequence, clients.scheduler().getCurrentTimeMillis());
    }

    /** Appends two records, and returns their base offset or the rejection. */
    private Object append(ProducerIdentity producer, int sequence, long timestamp) {
        return call(result -> clients.producer()
                .createAppender(clients.partition())
                .append(
                        createBatch(producer, sequence, timestamp),
                        new CompletingListener(result, result::completeExceptionally)));
    }

    private static ProduceBatch createBatch(ProducerIdentity producer, int sequence, long timestamp) {
        ProduceBatch.Builder batch = new ProduceBatch.Builder(producer, sequence, "none", 100);
        batch.addRecord(timestamp, null, null, new Header[0]);
        batch.addRecord(timestamp, null, null, new Header[0]);
        return batch.build();
    }

    private <T> T call(Consumer<CompletableFuture<T>> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        clients.scheduler().execute(() -> operation.accept(result));
        waitUntil(result::isDone);
        return result.join();
    }
}
