package io.sitemirror.worker.kafka.produce;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.TestTopics;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import kafka.server.BrokerServer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.FencedLeaderEpochException;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

class LogContinuityIT {
    private static final TopicPartition PARTITION = new TopicPartition("north.orders", 0);

    @Test
    void rejectsBatchOfAnEarlierLeaderEpochAfterBrokerLostItsLog() throws Exception {
        try (EmbeddedKafka kafka = new EmbeddedKafka(1, Map.of());
                Admin admin = kafka.createAdmin();
                KafkaEventLoop eventLoop = new KafkaClients(kafka.getClientProperties()).startEventLoop("continuity")) {
            Uuid topicId = TestTopics.createTopic(admin, PARTITION.topic(), 1).topicId();
            StaleAppender appender = new StaleAppender(
                    eventLoop,
                    new ProduceQueue(eventLoop, 0, false, 1, () -> 0, new SlowBrokerDetector(), new AppendLatencyLog()),
                    new TopicIdPartition(topicId, PARTITION),
                    new LogContinuity());
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> appender.appendRecord(0, KnownLogEnd.ANY).equals(0L));

            KnownLogEnd staleEnd = new KnownLogEnd(
                    0, eventLoop.getNanoTime() - Duration.ofSeconds(2).toNanos());
            assertThat(appender.appendRecord(1, staleEnd)).isInstanceOf(OffsetNotAvailableException.class);

            restartWithEmptyLog(kafka.getCluster().brokers().get(0));
            Object result = await().atMost(Duration.ofMinutes(1))
                    .until(
                            () -> appender.appendRecord(1, KnownLogEnd.ANY),
                            outcome -> outcome instanceof Long || outcome instanceof FencedLeaderEpochException);

            assertThat(result).isInstanceOf(FencedLeaderEpochException.class);
            assertThat(admin.listOffsets(Map.of(PARTITION, OffsetSpec.latest()))
                            .partitionResult(PARTITION)
                            .get()
                            .offset())
                    .isZero();
        }
    }

    @Test
    void rejectsOnlyTheBatchWhoseEncodingFails() throws Exception {
        try (EmbeddedKafka kafka = new EmbeddedKafka(1, Map.of());
                Admin admin = kafka.createAdmin();
                KafkaEventLoop eventLoop = new KafkaClients(kafka.getClientProperties()).startEventLoop("encoding")) {
            Uuid topicId = TestTopics.createTopic(admin, PARTITION.topic(), 1).topicId();
            ProduceQueue queue =
                    new ProduceQueue(eventLoop, 0, true, 1, () -> 0, new SlowBrokerDetector(), new AppendLatencyLog());
            StaleAppender appender =
                    new StaleAppender(eventLoop, queue, new TopicIdPartition(topicId, PARTITION), new LogContinuity());
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> appender.appendRecord(0, KnownLogEnd.ANY).equals(0L));
            CompletableFuture<Object> result = new CompletableFuture<>();
            ProduceBatch faultyBatch =
                    new ProduceBatch(new ProducerIdentity("", 7, (short) 0), 1, 1, 100, true, buffer -> {
                        throw new IllegalStateException("injected fault");
                    });

            eventLoop.execute(() -> queue.add(new ProduceQueue.Append(
                    appender.partition(),
                    0,
                    KnownLogEnd.ANY,
                    appender.continuity(),
                    faultyBatch,
                    new CompletingListener(result, result::completeExceptionally))));

            assertThat(result.get(20, TimeUnit.SECONDS)).asString().contains("injected fault");
            assertThat(appender.appendRecord(1, KnownLogEnd.ANY)).isEqualTo(1L);
        }
    }

    @Test
    void acknowledgedRecordIsOnDiskUnderTheDefaultFlushSettings() throws Exception {
        EmbeddedKafka kafka = EmbeddedKafka.getShared();
        try (Admin admin = kafka.createAdmin()) {
            admin.createTopics(List.of(
                            new NewTopic("flushed", 1, (short) 1).configs(Map.of("flush.messages", "1")),
                            new NewTopic("unflushed", 1, (short) 1)))
                    .all()
                    .get();
        }

        assertThat(produceAndGetFlushedOffset(kafka, "flushed")).isEqualTo(1);
        long flushedOffset = produceAndGetFlushedOffset(kafka, "unflushed");

        expectFailure(
                "power-loss-at-origin",
                "flushed offset",
                () -> assertThat(flushedOffset).as("flushed offset").isEqualTo(1));
    }

    private static long produceAndGetFlushedOffset(EmbeddedKafka kafka, String topic) throws Exception {
        try (KafkaProducer<String, String> producer =
                new KafkaProducer<>(kafka.getClientProperties(), new StringSerializer(), new StringSerializer())) {
            producer.send(new ProducerRecord<>(topic, "value")).get();
        }
        return kafka.getCluster().brokers().values().stream()
                .flatMap(broker -> broker.logManager().getLog(new TopicPartition(topic, 0), false).stream())
                .mapToLong(log -> log.recoveryPoint())
                .max()
                .orElseThrow();
    }

    /** Leaves what a power loss leaves of a log that was never flushed. */
    private static void restartWithEmptyLog(BrokerServer broker) throws Exception {
        broker.shutdown();
        try (Stream<Path> files = Files.list(Path.of(broker.config().logDirs().get(0), PARTITION.toString()))) {
            for (Path file :
                    files.filter(path -> !path.endsWith("partition.metadata")).toList()) {
                Files.delete(file);
            }
        }
        broker.startup();
    }

    /** An appender whose metadata stays at leader epoch 0. */
    private record StaleAppender(
            KafkaEventLoop eventLoop, ProduceQueue queue, TopicIdPartition partition, LogContinuity continuity) {
        /** Returns the base offset or the error. */
        Object appendRecord(int sequence, KnownLogEnd knownEnd) throws Exception {
            ProduceBatch.Builder batch =
                    new ProduceBatch.Builder(new ProducerIdentity("", 7, (short) 0), sequence, "none", 100);
            batch.addRecord(System.currentTimeMillis(), null, null, new Header[0]);
            CompletableFuture<Object> result = new CompletableFuture<>();
            eventLoop.execute(() -> queue.add(new ProduceQueue.Append(
                    partition,
                    0,
                    knownEnd,
                    continuity,
                    batch.build(),
                    new CompletingListener(result, result::complete))));
            return result.get(1, TimeUnit.MINUTES);
        }
    }
}
