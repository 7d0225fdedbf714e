package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.TransactionClient;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.kafka.group.GroupRecordDecoder;
import io.sitemirror.worker.kafka.group.GroupWriter;
import io.sitemirror.worker.kafka.group.Subscription;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The group coordinator behavior that the position simulation relies on. A real and the simulated one must show it. */
abstract class GroupCoordinatorContract {
    /** What a worker uses to commit translations. */
    record Clients(Scheduler scheduler, TransactionClient transactions, GroupWriter writer, LogReader reader) {}

    final String group = "coordinator-" + Uuid.randomUuid();
    final TopicPartition partition = new TopicPartition(group, 0);
    private Clients clients;

    /** Creates the topic of {@link #partition}. */
    abstract Clients createTopic() throws Exception;

    abstract void deleteTopic() throws Exception;

    /** Joins with a pattern that matches only the topic, and returns the handle that leaves the group. */
    abstract AutoCloseable joinGroup(String protocol);

    /** Commits without a member ID, and returns whether the coordinator accepted that. */
    abstract boolean resetOffset(long offset) throws Exception;

    /** Returns the committed offset, or -1, without waiting for open transactions. */
    abstract long fetchOffset();

    /** Returns whether a consumer could fetch its offset now. */
    abstract boolean isStable();

    abstract TopicPartition getOffsetsPartition();

    abstract void waitUntil(BooleanSupplier condition);

    @BeforeEach
    void createClients() throws Exception {
        clients = createTopic();
        assertThat(resetOffset(1)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void openTransactionBlocksFetchesAndTakesEffectOnlyIfCommitted(boolean commit) {
        ProducerIdentity producer = beginTranslation(group, 5);
        assertThat(isStable()).isFalse();
        assertThat(fetchOffset()).isEqualTo(1);

        endTransaction(producer, commit);
        waitUntil(this::isStable);

        assertThat(fetchOffset()).isEqualTo(commit ? 5 : 1);
    }

    @Test
    void lastRecordWinsWhateverTheOrderOfMarkers() throws Exception {
        ProducerIdentity first = beginTranslation(group, 100);
        endTransaction(beginTranslation(group + "-second", 20), true);
        waitUntil(() -> fetchOffset() == 20);
        endTransaction(first, true);
        waitUntil(this::isStable);
        assertThat(fetchOffset()).isEqualTo(20);

        ProducerIdentity third = beginTranslation(group, 200);
        resetOffset(7);
        endTransaction(third, true);
        waitUntil(this::isStable);
        assertThat(fetchOffset()).isEqualTo(7);
    }

    @Test
    void rejectsOffsetsOfAFencedProducerAndOutsideATransaction() {
        ProducerIdentity zombie = beginTranslation(group, 5);
        ProducerIdentity successor = initProducer(group);
        waitUntil(this::isStable);

        assertThatThrownBy(() -> sendOffset(zombie, 6)).hasCauseInstanceOf(KafkaException.class);
        assertThatThrownBy(() -> sendOffset(successor, 7)).hasCauseInstanceOf(KafkaException.class);
        waitUntil(this::isStable);
        assertThat(fetchOffset()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"classic", "consumer"})
    void memberIsLoggedAndPreventsResetsButNotTranslations(String protocol) throws Exception {
        AutoCloseable member = joinGroup(protocol);
        try (member) {
            assertThat(isSubscriptionLogged()).isTrue();
            assertThat(resetOffset(2)).isFalse();
            endTransaction(beginTranslation(group, 5), true);
            waitUntil(this::isStable);
            assertThat(fetchOffset()).isEqualTo(5);
        }

        waitUntil(() -> readSubscriptions().stream()
                .noneMatch(part -> part.hasMembers() || !part.topics().isEmpty()));
        assertThat(resetOffset(2)).isTrue();
        // The simulated coordinator stores no topic ID, like a broker before Kafka 4.3.
        assertThat(readGroupRecords())
                .last()
                .isInstanceOfSatisfying(
                        GroupRecord.OffsetCommit.class,
                        commit -> assertThat(commit)
                                .isEqualTo(
                                        new GroupRecord.OffsetCommit(group, partition, 2, -1, "", commit.topicId())));
    }

    @Test
    void topicDeletionRemovesCommittedAndPendingOffsets() throws Exception {
        ProducerIdentity producer = beginTranslation(group, 5);

        deleteTopic();
        waitUntil(() -> fetchOffset() == -1);

        assertThat(sendOffset(producer, 6))
                .extractingByKey(partition)
                .isInstanceOf(UnknownTopicOrPartitionException.class);
        endTransaction(producer, true);
        // A new epoch is granted only after the markers have been written.
        initProducer(group);
        assertThat(fetchOffset()).isEqualTo(-1);
        assertThat(readGroupRecords()).endsWith(new GroupRecord.OffsetRemoval(group, partition));
    }

    final boolean isSubscriptionLogged() {
        Collection<Subscription> parts = readSubscriptions();
        return parts.stream().anyMatch(Subscription::hasMembers)
                && parts.stream().anyMatch(part -> part.topics().equals(Set.of(partition.topic())));
    }

    private ProducerIdentity initProducer(String transactionalId) {
        return call(result -> clients.transactions()
                .initProducer(transactionalId, Duration.ofMinutes(1), result::complete, result::completeExceptionally));
    }

    private ProducerIdentity beginTranslation(String transactionalId, long offset) {
        ProducerIdentity producer = initProducer(transactionalId);
        call(result -> clients.transactions()
                .addOffsets(producer, group, () -> result.complete(true), result::completeExceptionally));
        assertThat(sendOffset(producer, offset)).isEmpty();
        return producer;
    }

    private Map<TopicPartition, KafkaException> sendOffset(ProducerIdentity producer, long offset) {
        return call(result -> clients.writer()
                .commitOffsets(
                        producer,
                        group,
                        group,
                        Map.of(partition, new OffsetAndMetadata(offset)),
                        result::complete,
                        result::completeExceptionally));
    }

    private void endTransaction(ProducerIdentity producer, boolean commit) {
        call(result -> clients.transactions()
                .endTransaction(producer, commit, () -> result.complete(true), result::completeExceptionally));
    }

    private Collection<Subscription> readSubscriptions() {
        Map<String, Subscription> parts = new HashMap<>();
        readGroupRecords().stream()
                .filter(GroupRecord.SubscriptionChange.class::isInstance)
                .map(GroupRecord.SubscriptionChange.class::cast)
                .forEach(change -> parts.compute(change.key(), (key, previous) -> change.subscription()));
        return parts.values();
    }

    private List<GroupRecord> readGroupRecords() {
        TopicIdPartition log = new TopicIdPartition(Uuid.ZERO_UUID, getOffsetsPartition());
        List<LogBatch> batches = new ArrayList<>();
        call(result -> {
            LogCursor cursor = clients.reader()
                    .openCursor(log, LogPosition.ofOffset(0), IsolationLevel.READ_UNCOMMITTED, new LogListener() {
                        @Override
                        public void onChunk(LogChunk chunk) {
                            if (!result.isDone()) {
                                batches.addAll(chunk.batches());
                            }
                            if (chunk.nextPosition().offset() >= chunk.highWatermark()) {
                                result.complete(true);
                            }
                        }

                        @Override
                        public void onTruncation(long previousOffset, LogPosition end) {}

                        @Override
                        public void onRecordsDeleted(long firstDeletedOffset, long logStartOffset) {}

                        @Override
                        public void onError(KafkaException error) {}
                    });
            var unused = result.thenRun(cursor::cancel);
        });
        return batches.stream()
                .flatMap(batch -> batch.readRecords().stream())
                .map(record -> GroupRecordDecoder.decode(record.key(), record.value()))
                .filter(record -> record != null && record.group().equals(group))
                .toList();
    }

    private <T> T call(Consumer<CompletableFuture<T>> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        clients.scheduler().execute(() -> operation.accept(result));
        waitUntil(result::isDone);
        return result.join();
    }
}
