package io.sitemirror.worker.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.client.PositionLookup;
import io.sitemirror.worker.kafka.BrokerTransactionClient;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.TransactionClient;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.testing.TestTopics;
import io.sitemirror.worker.topic.admin.InternalTopics;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the writer, the decoder and the client's lookup against a real broker and real consumers. */
class BrokerGroupWriterIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final EmbeddedKafka kafka = EmbeddedKafka.getShared();
    private final String group = "group-writer-" + System.nanoTime();
    private final TopicPartition partition = new TopicPartition(group, 0);
    private final Admin admin = kafka.createAdmin();
    private final KafkaEventLoop eventLoop = new KafkaClients(kafka.getClientProperties()).startEventLoop(group);
    private final TransactionClient transactions = new BrokerTransactionClient(eventLoop);
    private final GroupWriter writer = new BrokerGroupWriter(eventLoop);

    @BeforeEach
    void createTopic() throws Exception {
        TestTopics.createTopicAndWait(admin, partition.topic(), 2);
    }

    @AfterEach
    void closeClients() {
        eventLoop.close();
        admin.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"classic", "consumer"})
    void commitsForAGroupWithMembersAndDecodesItsLifeCycle(String protocol) throws Exception {
        try (KafkaConsumer<ByteBuffer, ByteBuffer> member =
                createConsumer(Map.of("group.id", group, "group.protocol", protocol))) {
            if (protocol.equals("classic")) {
                member.subscribe(Pattern.compile(partition.topic()));
            } else {
                member.subscribe(new SubscriptionPattern(partition.topic()));
            }
            await().atMost(TIMEOUT)
                    .pollInSameThread()
                    .until(() -> member.poll(Duration.ofMillis(50)).isEmpty()
                            && !member.assignment().isEmpty());
            ProducerIdentity producer = beginTransaction();
            TopicPartition other = new TopicPartition(partition.topic(), 1);
            assertThat(commitOffsets(
                            producer,
                            Map.of(
                                    partition,
                                    new OffsetAndMetadata(5, "metadata"),
                                    other,
                                    new OffsetAndMetadata(6, "x".repeat(5_000)))))
                    .containsOnlyKeys(other)
                    .extractingByKey(other)
                    .isInstanceOf(OffsetMetadataTooLarge.class);
            commitTransaction(producer);

            assertThat(member.committed(Set.of(partition)))
                    .containsEntry(partition, new OffsetAndMetadata(5, "metadata"));
            assertThat(readSubscriptions())
                    .anyMatch(Subscription::hasMembers)
                    .anyMatch(part -> part.topics().equals(Set.of(partition.topic())));
        }
        await().atMost(TIMEOUT).until(() -> readSubscriptions().stream().noneMatch(Subscription::hasMembers));
        admin.deleteConsumerGroups(List.of(group)).all().get();

        Uuid topicId = admin.describeTopics(List.of(partition.topic()))
                .topicNameValues()
                .get(partition.topic())
                .get()
                .topicId();
        assertThat(readGroupRecords())
                .containsSubsequence(
                        new GroupRecord.OffsetCommit(group, partition, 5, -1, "metadata", topicId),
                        new GroupRecord.OffsetRemoval(group, partition));
        assertThat(readSubscriptions()).isEmpty();
    }

    @Test
    void fencedTranslatorCommitsNothing() throws Exception {
        ProducerIdentity zombie = beginTransaction();
        assertThat(commitOffsets(zombie, Map.of(partition, new OffsetAndMetadata(5))))
                .isEmpty();
        commitTransaction(beginTransaction());

        assertThatThrownBy(() -> commitOffsets(zombie, Map.of(partition, new OffsetAndMetadata(6))))
                .hasCauseInstanceOf(KafkaException.class);
        assertThatThrownBy(() -> commitTransaction(zombie)).hasCauseInstanceOf(KafkaException.class);
        assertThat(admin.listConsumerGroupOffsets(group)
                        .partitionsToOffsetAndMetadata()
                        .get())
                .isEmpty();
    }

    @Test
    void lookupReadsOnlyTheRecordsOfItsGroupAndNoneOfAFormerOwner() throws Exception {
        int partitionCount;
        try (InternalTopics topics = new InternalTopics(
                admin, new ObservableValue<>(TestConfigs.createThreeSites("")), new ProblemRegistry())) {
            partitionCount = topics.ensureTopic(ClampedPosition.TOPIC, 1, Map.of())
                    .get()
                    .partitions()
                    .size();
        }
        TopicPartition target =
                new TopicPartition(ClampedPosition.TOPIC, ClampedPosition.getGroupPartition(group, partitionCount));
        ClampedPosition position = new ClampedPosition(new OriginPosition(Uuid.randomUuid(), 3, 100), 80);
        byte[] removedKey = ClampedPosition.encodeKey(group, new TopicPartition("removed", 1));
        List<GroupWriter.KeyValue> records = List.of(
                new GroupWriter.KeyValue(ClampedPosition.encodeKey(group, partition), position.encodeValue()),
                new GroupWriter.KeyValue(
                        ClampedPosition.encodeKey(group + "2", new TopicPartition("other", 0)), position.encodeValue()),
                new GroupWriter.KeyValue(removedKey, position.encodeValue()),
                new GroupWriter.KeyValue(removedKey, null));
        ProducerIdentity formerOwner = new ProducerIdentity("", Long.MAX_VALUE - 1, (short) 0);
        ProducerIdentity owner = new ProducerIdentity("", formerOwner.producerId(), (short) 1);

        await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> appendRecords(owner, target, records));
        List<GroupWriter.KeyValue> staleRecords = List.of(new GroupWriter.KeyValue(removedKey, position.encodeValue()));

        assertThatThrownBy(() -> appendRecords(formerOwner, target, staleRecords))
                .hasCauseInstanceOf(InvalidProducerEpochException.class);
        try (PositionLookup lookup = new PositionLookup(kafka.getClientProperties(), group)) {
            assertThat(lookup.readPositions(TIMEOUT)).isEqualTo(Map.of(partition, position));
        }
    }

    @Test
    void commitsAndFetchesMetadataForAPartitionOfTheOffsetsTopic() throws Exception {
        TopicPartition key = new TopicPartition(GroupRecord.TOPIC, 0);
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> fetchMetadata(key).isEmpty());
        assertThat(fetchAllOffsets()).isEmpty();

        runOnEventLoop(result ->
                writer.commitMetadata(group, key, "claim", () -> result.complete(null), result::completeExceptionally));

        assertThat(fetchMetadata(key)).isEqualTo("claim");
        assertThat(fetchAllOffsets()).isEqualTo(Map.of(key, 0L));
    }

    private Map<TopicPartition, Long> fetchAllOffsets() throws Exception {
        return runOnEventLoop(result -> writer.fetchOffsets(group, result::complete, result::completeExceptionally));
    }

    private String fetchMetadata(TopicPartition key) throws Exception {
        return runOnEventLoop(
                result -> writer.fetchMetadata(group, key, result::complete, result::completeExceptionally));
    }

    private void appendRecords(ProducerIdentity producer, TopicPartition target, List<GroupWriter.KeyValue> records)
            throws Exception {
        ProduceBatch.Builder batch = new ProduceBatch.Builder(producer, 0, "none", 1 << 10);
        records.forEach(record -> batch.addRecord(
                System.currentTimeMillis(),
                ByteBuffer.wrap(record.key()),
                record.value() == null ? null : ByteBuffer.wrap(record.value()),
                new Header[0]));
        runOnEventLoop(result ->
                writer.appendBatch(target, batch.build(), () -> result.complete(null), result::completeExceptionally));
    }

    private ProducerIdentity beginTransaction() throws Exception {
        return runOnEventLoop(result -> transactions.initProducer(
                group,
                TIMEOUT,
                producer -> transactions.addOffsets(
                        producer, group, () -> result.complete(producer), result::completeExceptionally),
                result::completeExceptionally));
    }

    private Map<TopicPartition, KafkaException> commitOffsets(
            ProducerIdentity producer, Map<TopicPartition, OffsetAndMetadata> offsets) throws Exception {
        return runOnEventLoop(result ->
                writer.commitOffsets(producer, group, group, offsets, result::complete, result::completeExceptionally));
    }

    private void commitTransaction(ProducerIdentity producer) throws Exception {
        runOnEventLoop(result -> transactions.endTransactionOnce(
                producer, true, () -> result.complete(null), result::completeExceptionally));
    }

    private <T> T runOnEventLoop(Consumer<CompletableFuture<T>> operation) throws Exception {
        CompletableFuture<T> result = new CompletableFuture<>();
        eventLoop.execute(() -> operation.accept(result));
        return result.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    private Collection<Subscription> readSubscriptions() {
        Map<String, Subscription> subscriptions = new HashMap<>();
        for (GroupRecord record : readGroupRecords()) {
            if (record instanceof GroupRecord.SubscriptionChange change) {
                subscriptions.compute(change.key(), (key, previous) -> change.subscription());
            }
        }
        return subscriptions.values();
    }

    private List<GroupRecord> readGroupRecords() {
        try (KafkaConsumer<ByteBuffer, ByteBuffer> reader = createConsumer(Map.of("auto.offset.reset", "earliest"))) {
            TopicPartition log = new TopicPartition(
                    GroupRecord.TOPIC,
                    ClampedPosition.getGroupPartition(
                            group, reader.partitionsFor(GroupRecord.TOPIC).size()));
            reader.assign(List.of(log));
            long endOffset = reader.endOffsets(List.of(log)).get(log);
            List<GroupRecord> records = new ArrayList<>();
            while (reader.position(log) < endOffset) {
                reader.poll(Duration.ofMillis(50))
                        .forEach(record -> records.add(GroupRecordDecoder.decode(record.key(), record.value())));
            }
            return records.stream()
                    .filter(record -> record != null && record.group().equals(group))
                    .toList();
        }
    }

    private KafkaConsumer<ByteBuffer, ByteBuffer> createConsumer(Map<String, String> overrides) {
        Map<String, Object> properties = new HashMap<>(kafka.getClientProperties());
        properties.putAll(Map.of("enable.auto.commit", "false", "fetch.max.wait.ms", "20"));
        properties.putAll(overrides);
        return new KafkaConsumer<>(properties, new ByteBufferDeserializer(), new ByteBufferDeserializer());
    }
}
