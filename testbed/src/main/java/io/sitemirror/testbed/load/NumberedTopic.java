package io.sitemirror.testbed.load;

import io.sitemirror.worker.route.SiteSlots;
import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * A topic at North whose records follow from their partition and index, so that a consumer can check each. A wrong or missing
 * record causes an {@link IllegalStateException}.
 */
public final class NumberedTopic {
    public static final int RECORD_BYTES = 1_000;

    private static final int PARTITION_COUNT = 8;
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);
    private static final byte[] FILLER = createFiller();

    /** The 99th percentiles of the time from a send until a consumer has the record. */
    public record Latencies(double directP99Ms, double gatewayP99Ms) {}

    private final String brokers;
    private final String name;
    private int recordsPerPartition;

    private NumberedTopic(String brokers, String name) {
        this.brokers = brokers;
        this.name = name;
    }

    public static NumberedTopic create(String brokers, String name) {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", brokers))) {
            TopicAdmin.getResult(
                    admin.createTopics(List.of(new NewTopic(name, Optional.of(PARTITION_COUNT), Optional.empty())))
                            .all());
        }
        return new NumberedTopic(brokers, name);
    }

    public long countRecords() {
        return (long) recordsPerPartition * PARTITION_COUNT;
    }

    /** Appends {@code count} records to each partition, in batches of 64 KiB. */
    public void writeBatches(int count) {
        try (var producer = createProducer(20)) {
            IntStream.range(0, count).forEach(unused -> writeRow(producer));
        }
    }

    /** Appends {@code count} records to each partition, so slowly that a copy has one batch for each too. */
    public void writeSingleRecords(int count) throws InterruptedException {
        try (var producer = createProducer(0)) {
            for (int index = 0; index < count; index++) {
                writeRow(producer);
                producer.flush();
                Thread.sleep(30);
            }
        }
    }

    /** Reads each partition {@code passCount} times with a consumer of its own, and returns the number of fetches. */
    public long readThroughGateway(String gateway, int passCount, int fetchBytes) {
        return IntStream.range(0, PARTITION_COUNT)
                .mapToObj(partition -> startTask(() -> {
                    try (var consumer =
                            createConsumer(gateway, partition * SiteSlots.DEFAULT_SLOT_COUNT, fetchBytes, 10)) {
                        for (int pass = 0; pass < passCount; pass++) {
                            consumer.seekToBeginning(consumer.assignment());
                            readRecords(consumer, partition, 0, recordsPerPartition, index -> {});
                        }
                        return countFetches(consumer);
                    }
                }))
                .toList()
                .stream()
                .mapToLong(NumberedTopic::waitForTask)
                .sum();
    }

    /** Appends {@code count} records to partition 0, 200 per second, while a direct consumer and one of the gateway wait for them. */
    public Latencies measureLatencies(String gateway, int count) throws InterruptedException {
        AtomicLongArray sendTimesNanos = new AtomicLongArray(count);
        int firstIndex = recordsPerPartition;
        try (var producer = createProducer(0);
                var direct = createConsumer(brokers, 0, 1 << 20, 500);
                var proxied = createConsumer(gateway, 0, 1 << 20, 500)) {
            List<CompletableFuture<Double>> percentiles = new ArrayList<>();
            for (KafkaConsumer<byte[], byte[]> consumer : List.of(direct, proxied)) {
                consumer.assignment().forEach(consumer::position);
                consumer.poll(Duration.ofSeconds(1));
                percentiles.add(startTask(() -> {
                    long[] latenciesNanos = new long[count];
                    readRecords(
                            consumer,
                            0,
                            firstIndex,
                            count,
                            index -> latenciesNanos[index] = System.nanoTime() - sendTimesNanos.get(index));
                    Arrays.sort(latenciesNanos);
                    return latenciesNanos[count * 99 / 100] / 1e6;
                }));
            }
            producer.partitionsFor(name);
            for (int index = 0; index < count; index++) {
                sendTimesNanos.set(index, System.nanoTime());
                TopicAdmin.getResult(producer.send(createRecord(0, recordsPerPartition++)));
                Thread.sleep(5);
            }
            // A consumer may be closed only after its thread has left it.
            CompletableFuture.allOf(percentiles.get(0), percentiles.get(1))
                    .exceptionally(failure -> null)
                    .join();
            return new Latencies(waitForTask(percentiles.get(0)), waitForTask(percentiles.get(1)));
        }
    }

    private void writeRow(KafkaProducer<byte[], byte[]> producer) {
        IntStream.range(0, PARTITION_COUNT)
                .forEach(partition -> producer.send(createRecord(partition, recordsPerPartition)));
        recordsPerPartition++;
    }

    private ProducerRecord<byte[], byte[]> createRecord(int partition, int index) {
        return new ProducerRecord<>(
                name,
                partition,
                null,
                ByteBuffer.wrap(FILLER.clone()).putInt(partition).putInt(index).array());
    }

    private void readRecords(
            KafkaConsumer<byte[], byte[]> consumer, int partition, int firstIndex, int count, IntConsumer onRecord) {
        int readCount = 0;
        while (readCount < count) {
            ConsumerRecords<byte[], byte[]> records = consumer.poll(STALL_TIMEOUT);
            if (records.isEmpty() && records.nextOffsets().isEmpty()) {
                throw new IllegalStateException(
                        "Record " + (firstIndex + readCount) + " of " + name + "-" + partition + " has not arrived");
            }
            for (ConsumerRecord<byte[], byte[]> record : records) {
                byte[] value = record.value();
                ByteBuffer fields = ByteBuffer.wrap(value);
                if (readCount == count
                        || !Arrays.equals(value, Long.BYTES, value.length, FILLER, Long.BYTES, RECORD_BYTES)
                        || fields.getInt() != partition
                        || fields.getInt() != firstIndex + readCount) {
                    throw new IllegalStateException("Offset " + record.offset() + " is not record "
                            + (firstIndex + readCount) + " of " + name + "-" + partition);
                }
                onRecord.accept(readCount++);
            }
        }
    }

    private KafkaProducer<byte[], byte[]> createProducer(int lingerMs) {
        return new KafkaProducer<>(
                Map.of("bootstrap.servers", brokers, "batch.size", 64 << 10, "linger.ms", lingerMs),
                new ByteArraySerializer(),
                new ByteArraySerializer());
    }

    private KafkaConsumer<byte[], byte[]> createConsumer(String servers, int partition, int fetchBytes, int maxWaitMs) {
        var consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        servers,
                        "max.partition.fetch.bytes",
                        fetchBytes,
                        "fetch.max.wait.ms",
                        maxWaitMs),
                new ByteArrayDeserializer(),
                new ByteArrayDeserializer());
        consumer.assign(List.of(new TopicPartition(name, partition)));
        return consumer;
    }

    public static long countFetches(KafkaConsumer<byte[], byte[]> consumer) {
        return consumer.metrics().entrySet().stream()
                .filter(metric -> metric.getKey().name().equals("fetch-total"))
                .mapToLong(metric -> ((Number) metric.getValue().metricValue()).longValue())
                .sum();
    }

    private static <T> CompletableFuture<T> startTask(Supplier<T> task) {
        return CompletableFuture.supplyAsync(
                task,
                runnable -> DaemonThreads.createThread("load-reader", runnable).start());
    }

    private static <T> T waitForTask(CompletableFuture<T> task) {
        try {
            return task.join();
        } catch (CompletionException e) {
            throw new IllegalStateException(ExceptionUtils.getRootCauseMessage(e), e);
        }
    }

    private static byte[] createFiller() {
        byte[] filler = new byte[RECORD_BYTES];
        new SplittableRandom(1).nextBytes(filler);
        return filler;
    }
}
