package io.sitemirror.worker.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.TestTopics;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProduceQueueIT {
    private static final int PARTITION_COUNT = 16;
    private static final int VALUE_SIZE = 300_000;

    @ParameterizedTest
    @CsvSource({"104857600, 6", "3200000, 5", "0, 3"})
    void combinesWaitingBulkBatchesWithinTheRequestLimit(long brokerRequestLimit, int expectedBatchCount)
            throws Exception {
        EmbeddedKafka kafka = EmbeddedKafka.getShared();
        try (Admin admin = kafka.createAdmin();
                KafkaEventLoop eventLoop = new KafkaClients(kafka.getClientProperties()).startEventLoop("bulk")) {
            TopicIdPartition firstPartition =
                    TestTopics.createTopic(admin, "bulk-" + brokerRequestLimit, PARTITION_COUNT);

            // A new partition can reject a batch until the broker has become its leader.
            int batchCount = await().atMost(Duration.ofMinutes(1))
                    .pollInSameThread()
                    .until(
                            () -> countBatchesOfFirstRequest(eventLoop, brokerRequestLimit, firstPartition),
                            count -> count > 0);

            assertThat(batchCount).isEqualTo(expectedBatchCount);
        }
    }

    /** A busy event loop delays the confirmation's response, or the produce request that follows it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expiredConfirmationFailsOnlyItsOwnRequest(boolean expiresInEncoder) throws Exception {
        EmbeddedKafka kafka = EmbeddedKafka.getShared();
        try (Admin admin = kafka.createAdmin();
                KafkaEventLoop eventLoop = new KafkaClients(kafka.getClientProperties()).startEventLoop("late")) {
            TopicIdPartition partition = TestTopics.createTopic(admin, "late-" + expiresInEncoder, PARTITION_COUNT);
            await().atMost(Duration.ofMinutes(1))
                    .pollInSameThread()
                    .until(() -> countBatchesOfFirstRequest(eventLoop, 0, partition) > 0);
            ProduceQueue queue =
                    new ProduceQueue(eventLoop, 0, false, 1, () -> 0, new SlowBrokerDetector(), new AppendLatencyLog());
            Runnable blockEventLoop =
                    () -> Utils.sleep(EpochConfirmation.TIMEOUT.plusMillis(100).toMillis());
            CompletableFuture<Object> lateResult = new CompletableFuture<>();
            CompletableFuture<Object> queuedResult = new CompletableFuture<>();

            // A request has one batch per partition, so the second one waits in the queue.
            eventLoop.execute(() -> {
                queue.add(createAppend(partition, 1_000_001, expiresInEncoder ? blockEventLoop : () -> {}, lateResult));
                queue.add(createAppend(partition, 1_000_002, () -> {}, queuedResult));
                eventLoop.execute(expiresInEncoder ? () -> {} : blockEventLoop);
            });

            assertThat(lateResult.join()).isInstanceOf(TimeoutException.class);
            assertThat(queuedResult.join()).isInstanceOf(Long.class);
        }
    }

    private static ProduceQueue.Append createAppend(
            TopicIdPartition partition, long producerId, Runnable onEncode, CompletableFuture<Object> result) {
        ProducerIdentity producer = new ProducerIdentity("", producerId, (short) 0);
        ProduceBatch.Builder builder = new ProduceBatch.Builder(producer, 0, "none", 1_000);
        builder.addRecord(System.currentTimeMillis(), null, ByteBuffer.allocate(1), new Header[0]);
        ProduceBatch batch = builder.build();
        return new ProduceQueue.Append(
                partition,
                0,
                KnownLogEnd.ANY,
                new LogContinuity(),
                new ProduceBatch(producer, 0, 1, batch.maxSize(), false, buffer -> {
                    onEncode.run();
                    return batch.encoder().apply(buffer);
                }),
                new CompletingListener(result, result::complete));
    }

    /** Appends one batch to each partition, and returns 0 unless all succeed. */
    private static int countBatchesOfFirstRequest(
            KafkaEventLoop eventLoop, long brokerRequestLimit, TopicIdPartition firstPartition) {
        // The only connection of a new queue carries its whole minimum limit of two full requests.
        ProduceQueue queue = new ProduceQueue(
                eventLoop, 0, true, 1, () -> brokerRequestLimit, new SlowBrokerDetector(), new AppendLatencyLog());
        AtomicInteger batchCount = new AtomicInteger();
        List<CompletableFuture<Object>> results = new ArrayList<>();
        List<ProduceQueue.Append> appends = new ArrayList<>();
        ProducerIdentity producer = new ProducerIdentity("", -1, (short) -1);
        for (int index = 0; index < PARTITION_COUNT; index++) {
            ProduceBatch.Builder builder = new ProduceBatch.Builder(producer, -1, "none", 2 * VALUE_SIZE);
            builder.addRecord(System.currentTimeMillis(), null, ByteBuffer.allocate(VALUE_SIZE), new Header[0]);
            ProduceBatch batch = builder.build();
            CompletableFuture<Object> result = new CompletableFuture<>();
            results.add(result);
            appends.add(new ProduceQueue.Append(
                    new TopicIdPartition(firstPartition.topicId(), index, firstPartition.topic()),
                    0,
                    KnownLogEnd.ANY,
                    new LogContinuity(),
                    new ProduceBatch(producer, -1, 1, batch.maxSize(), false, buffer -> {
                        batchCount.addAndGet(results.get(0).isDone() ? 0 : 1);
                        return batch.encoder().apply(buffer);
                    }),
                    new CompletingListener(result, result::complete)));
        }
        eventLoop.execute(() -> appends.forEach(queue::add));
        return results.stream().map(CompletableFuture::join).toList().stream().allMatch(Long.class::isInstance)
                ? batchCount.get()
                : 0;
    }
}
