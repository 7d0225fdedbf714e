package io.sitemirror.testbed.bench;

import io.sitemirror.testbed.load.NumberedTopic;
import io.sitemirror.worker.route.SiteSlots;
import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * A topic with an origin at each site, whose partitions get few records each. Its consumers have Kafka's default settings, and
 * wait for each record. A wrong or missing record causes an {@link IllegalStateException}.
 */
final class SparseTopic {
    private static final int PARTITIONS_PER_ORIGIN = 20;
    private static final int CONSUMER_COUNT = 16;
    private static final int WRITE_INTERVAL_MS = 5;
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<String> origins;
    private final String name;

    /** {@code origins} has the bootstrap servers of each site, by slot. */
    SparseTopic(List<String> origins, String name) {
        this.origins = origins;
        this.name = name;
    }

    void createOrigins() {
        for (String brokers : origins) {
            try (Admin admin = Admin.create(Map.of("bootstrap.servers", brokers))) {
                TopicAdmin.getResult(admin.createTopics(
                                List.of(new NewTopic(name, Optional.of(PARTITIONS_PER_ORIGIN), Optional.empty())))
                        .all());
            }
        }
    }

    /**
     * Writes {@code recordCount} records to random partitions, while each consumer reads all partitions. Returns the fetches
     * per second of {@code cpuNanos}, without the consumers' start.
     */
    double measureFetchRate(String gateway, int recordCount, LongSupplier cpuNanos) throws InterruptedException {
        List<TopicPartition> partitions = IntStream.range(0, PARTITIONS_PER_ORIGIN * SiteSlots.DEFAULT_SLOT_COUNT)
                .filter(index -> index % SiteSlots.DEFAULT_SLOT_COUNT < origins.size())
                .mapToObj(index -> new TopicPartition(name, index))
                .toList();
        List<KafkaProducer<byte[], byte[]>> producers =
                origins.stream().map(SparseTopic::createProducer).toList();
        try {
            long runId = System.nanoTime();
            CountDownLatch started = new CountDownLatch(CONSUMER_COUNT);
            List<CompletableFuture<Long>> readers = new ArrayList<>();
            for (int index = 0; index < CONSUMER_COUNT; index++) {
                readers.add(CompletableFuture.supplyAsync(
                        () -> readRecords(gateway, partitions, runId, recordCount, started),
                        task -> DaemonThreads.createThread("load-reader", task).start()));
            }
            producers.forEach(producer -> producer.partitionsFor(name));
            started.await();
            long startNanos = cpuNanos.getAsLong();
            writeRecords(producers, partitions, runId, recordCount);
            long fetchCount =
                    readers.stream().mapToLong(CompletableFuture::join).sum();
            return fetchCount * 1e9 / (cpuNanos.getAsLong() - startNanos);
        } catch (CompletionException e) {
            throw new IllegalStateException(ExceptionUtils.getRootCauseMessage(e), e);
        } finally {
            producers.forEach(KafkaProducer::close);
        }
    }

    private void writeRecords(
            List<KafkaProducer<byte[], byte[]>> producers, List<TopicPartition> partitions, long runId, int recordCount)
            throws InterruptedException {
        int[] nextIndexes = new int[PARTITIONS_PER_ORIGIN * SiteSlots.DEFAULT_SLOT_COUNT];
        for (int count = 0; count < recordCount; count++) {
            int partition = partitions.get(random.nextInt(partitions.size())).partition();
            byte[] value = ByteBuffer.allocate(NumberedTopic.RECORD_BYTES)
                    .putLong(runId)
                    .putInt(partition)
                    .putInt(nextIndexes[partition]++)
                    .array();
            producers
                    .get(partition % SiteSlots.DEFAULT_SLOT_COUNT)
                    .send(new ProducerRecord<>(name, partition / SiteSlots.DEFAULT_SLOT_COUNT, null, value));
            Thread.sleep(WRITE_INTERVAL_MS);
        }
    }

    /** Returns the number of fetches since the start. */
    private long readRecords(
            String gateway,
            Collection<TopicPartition> partitions,
            long runId,
            int recordCount,
            CountDownLatch started) {
        try (var consumer = new KafkaConsumer<>(
                Map.of("bootstrap.servers", gateway), new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            try {
                consumer.assign(partitions);
                partitions.forEach(consumer::position);
                consumer.poll(Duration.ofSeconds(1));
            } finally {
                started.countDown();
            }
            int[] nextIndexes = new int[PARTITIONS_PER_ORIGIN * SiteSlots.DEFAULT_SLOT_COUNT];
            long startFetchCount = NumberedTopic.countFetches(consumer);
            int readCount = 0;
            while (readCount < recordCount) {
                var records = consumer.poll(STALL_TIMEOUT);
                if (records.isEmpty() && records.nextOffsets().isEmpty()) {
                    throw new IllegalStateException(
                            "Only " + readCount + " of " + recordCount + " records of " + name + " have arrived");
                }
                for (ConsumerRecord<byte[], byte[]> record : records) {
                    ByteBuffer fields = ByteBuffer.wrap(record.value());
                    int expectedIndex = nextIndexes[record.partition()]++;
                    if (fields.getLong() != runId
                            || fields.getInt() != record.partition()
                            || fields.getInt() != expectedIndex) {
                        throw new IllegalStateException("Offset " + record.offset() + " is not record " + expectedIndex
                                + " of " + name + "-" + record.partition());
                    }
                    readCount++;
                }
            }
            return NumberedTopic.countFetches(consumer) - startFetchCount;
        }
    }

    private static KafkaProducer<byte[], byte[]> createProducer(String brokers) {
        return new KafkaProducer<>(
                Map.of("bootstrap.servers", brokers, "linger.ms", 0),
                new ByteArraySerializer(),
                new ByteArraySerializer());
    }
}
