package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.TestTopics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BrokerTransactionClientIT {
    private final EmbeddedKafka kafka = EmbeddedKafka.getShared();
    private final KafkaEventLoop eventLoop = new KafkaClients(kafka.getClientProperties()).startEventLoop("test");
    private final TransactionClient transactions = new BrokerTransactionClient(eventLoop);

    @AfterEach
    void closeEventLoop() {
        eventLoop.close();
    }

    @Test
    void keepsEpochAcrossCommitsUntilFenced() throws Exception {
        TopicPartition partition = createPartition("transaction-epoch");
        ProducerIdentity producer = initProducer("transaction-epoch");
        for (int commitIndex = 0; commitIndex < 3; commitIndex++) {
            assertThat(addPartitions(producer, partition)).isEmpty();
            call((onSuccess, onFailure) ->
                    transactions.endTransaction(producer, true, () -> onSuccess.accept(true), onFailure));
        }

        assertThat(initProducer("transaction-epoch").epoch()).isEqualTo((short) (producer.epoch() + 1));
        assertThatThrownBy(() -> addPartitions(producer, partition)).hasCauseInstanceOf(ProducerFencedException.class);
    }

    @Test
    void reportsOnlyRejectedPartitions() throws Exception {
        TopicPartition missingPartition = new TopicPartition("transaction-missing", 0);

        assertThat(addPartitions(
                        initProducer("transaction-rejected"),
                        createPartition("transaction-rejected"),
                        missingPartition))
                .containsOnlyKeys(missingPartition);
    }

    @Test
    void commitsATransactionWithoutPartitionsAndWithinTheMaximumTimeout() throws Exception {
        ProducerIdentity producer = call((onSuccess, onFailure) ->
                transactions.initProducer("transaction-empty", Duration.ofHours(1), onSuccess, onFailure));
        addPartitions(producer);
        call((onSuccess, onFailure) ->
                transactions.endTransaction(producer, true, () -> onSuccess.accept(true), onFailure));

        try (Admin admin = kafka.createAdmin()) {
            await().untilAsserted(() -> assertThat(admin.describeTransactions(List.of(producer.transactionalId()))
                            .description(producer.transactionalId())
                            .get())
                    .returns(TransactionState.COMPLETE_COMMIT, TransactionDescription::state)
                    .returns(900_000L, TransactionDescription::transactionTimeoutMs));
        }
    }

    private TopicPartition createPartition(String topic) throws Exception {
        TopicPartition partition = new TopicPartition(topic, 0);
        try (Admin admin = kafka.createAdmin()) {
            TestTopics.createTopicAndWait(admin, topic, 1);
        }
        return partition;
    }

    private ProducerIdentity initProducer(String transactionalId) throws Exception {
        return call((onSuccess, onFailure) ->
                transactions.initProducer(transactionalId, Duration.ofMinutes(1), onSuccess, onFailure));
    }

    private Map<TopicPartition, KafkaException> addPartitions(ProducerIdentity producer, TopicPartition... partitions)
            throws Exception {
        return call((onSuccess, onFailure) ->
                transactions.addPartitions(producer, List.of(partitions), onSuccess, onFailure));
    }

    private <T> T call(BiConsumer<Consumer<T>, Consumer<KafkaException>> operation) throws Exception {
        CompletableFuture<T> result = new CompletableFuture<>();
        eventLoop.execute(() -> operation.accept(result::complete, result::completeExceptionally));
        return result.get(1, TimeUnit.MINUTES);
    }
}
