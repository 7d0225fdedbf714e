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
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
