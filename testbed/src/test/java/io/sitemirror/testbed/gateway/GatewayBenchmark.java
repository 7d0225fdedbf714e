package io.sitemirror.testbed.gateway;

import static io.sitemirror.testbed.launcher.Testbed.EAST;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;

import io.sitemirror.gateway.GatewayMain;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.gateway.route.RouteSwitch;
import io.sitemirror.gateway.site.Deployment;
import io.sitemirror.testbed.launcher.JvmProfile;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.launcher.TestbedOptions;
import io.sitemirror.worker.route.SiteSlots;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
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
 * Measures the CPU time of a gateway process under stock consumers, which check every record's index. Its argument is a
 * directory for the testbed; further ones are options for the gateway's JVM.
 */
public final class GatewayBenchmark {
    private static final int PARTITION_COUNT = 8;
    private static final int RECORD_BYTES = 1_000;
    private static final int SMALL_RECORD_COUNT = 1_000;
    private static final int LARGE_RECORD_COUNT = 100_000;
    private static final int ROUND_COUNT = 4;
    private static final String ADDRESS = "127.0.0.1:27000";

    private final Testbed testbed;
    private final ProcessHandle gateway;

    private GatewayBenchmark(Testbed testbed, ProcessHandle gateway) {
        this.testbed = testbed;
        this.gateway = gateway;
    }

    public static void main(String[] arguments) throws Exception {
        try (Testbed testbed = Testbed.start(TestbedOptions.builder(Path.of(arguments[0]))
                .workerCount(1)
                .jvmProfile(JvmProfile.BENCHMARK)
                .build())) {
            List<String> command = new ArrayList<>(List.of(
                    "java",
                    "-XX:+UseSerialGC",
                    "-Xmn64m",
                    "-Dio.netty.leakDetection.level=disabled",
                    "-cp",
                    System.getProperty("java.class.path")));
            command.addAll(List.of(arguments).subList(1, arguments.length));
            command.addAll(List.of(
                    GatewayMain.class.getName(),
                    "gateway",
                    "--config",
                    testbed.getConfigFile().toString(),
                    "--route",
                    "default",
                    "--consumers",
                    ADDRESS,
                    "--threads",
                    "1"));
            Process gateway = new ProcessBuilder(command).inheritIO().start();
            try {
                new GatewayBenchmark(testbed, gateway.toHandle()).runRounds();
            } finally {
                gateway.destroy();
                gateway.waitFor();
            }
        }
    }

    /** The first round warms the JVMs up. A switch empties the gateway's caches. */
    private void runRounds() throws Exception {
        writeTopic("small", SMALL_RECORD_COUNT, "none");
        writeTopic("large", LARGE_RECORD_COUNT, "none");
        writeTopic("compressed", LARGE_RECORD_COUNT, "zstd");
        for (int round = 0; round < ROUND_COUNT; round++) {
            for (String site : List.of(NORTH, EAST)) {
                new RouteSwitch(new Deployment(testbed.getConfigFile()), null)
                        .switchRoute("default", site, SiteSlots.DEFAULT_SLOT_COUNT);
                Thread.sleep(2_000);
                String label = "round=" + round + (site.equals(NORTH) ? " origin" : " copy");
                measureReads(label + " small", "small", SMALL_RECORD_COUNT, 25, 1);
                measureReads(label + " large_first", "large", LARGE_RECORD_COUNT, 1, 1 << 20);
                measureReads(label + " large_again", "large", LARGE_RECORD_COUNT, 3, 1 << 20);
                measureReads(label + " zstd_first", "compressed", LARGE_RECORD_COUNT, 1, 1 << 20);
            }
        }
    }

    private void writeTopic(String topic, int recordCount, String compression) throws Exception {
        Map<String, Object> properties = Map.of(
                "bootstrap.servers",
                testbed.getBootstrapServers(NORTH),
                "batch.size",
                64 << 10,
                "compression.type",
                compression);
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", testbed.getBootstrapServers(NORTH)));
                var producer = new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
            admin.createTopics(List.of(new NewTopic(topic, PARTITION_COUNT, (short) 1)))
                    .all()
                    .get();
            Thread.sleep(3_000);
            Random random = new Random(1);
            for (int index = 0; index < recordCount; index++) {
                for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                    // A quarter of each value is random, so that it compresses about as well as JSON.
                    byte[] value = new byte[RECORD_BYTES / 4];
                    random.nextBytes(value);
                    producer.send(new ProducerRecord<>(
                            topic,
                            partition,
                            null,
                            ByteBuffer.wrap(Arrays.copyOf(value, RECORD_BYTES))
                                    .putInt(index)
                                    .array()));
                }
                if (recordCount == SMALL_RECORD_COUNT) {
                    // Records that arrive together would share a batch in the copy.
                    producer.flush();
                    Thread.sleep(30);
                }
            }
        }
    }

    private void measureReads(String label, String topic, int recordCount, int passCount, int fetchBytes)
            throws Exception {
        ExecutorService consumers = Executors.newFixedThreadPool(PARTITION_COUNT);
        Duration startCpuTime = gateway.info().totalCpuDuration().orElseThrow();
        long startNanos = System.nanoTime();
        long fetchCount = 0;
        for (Future<Long> result : consumers.invokeAll(IntStream.range(0, PARTITION_COUNT)
                .<Callable<Long>>mapToObj(index -> () -> readPartition(
                        new TopicPartition(topic, index * SiteSlots.DEFAULT_SLOT_COUNT),
                        recordCount,
                        passCount,
                        fetchBytes))
                .toList())) {
            fetchCount += result.get();
        }
        consumers.shutdown();
        double cpuSeconds = gateway.info()
                        .totalCpuDuration()
                        .orElseThrow()
                        .minus(startCpuTime)
                        .toNanos()
                / 1e9;
        double totalCount = (double) recordCount * passCount * PARTITION_COUNT;
        System.out.printf(
                "%s: fetches_per_cpu_s=%.0f payload_mb_per_cpu_s=%.0f records_per_fetch=%.2f cpu_s=%.2f wall_s=%.1f%n",
                label,
                fetchCount / cpuSeconds,
                totalCount * RECORD_BYTES / 1e6 / cpuSeconds,
                totalCount / fetchCount,
                cpuSeconds,
                (System.nanoTime() - startNanos) / 1e9);
    }

    /** Returns the number of fetches. */
    private static long readPartition(TopicPartition partition, int recordCount, int passCount, int fetchBytes) {
        Map<String, Object> properties =
                Map.of("bootstrap.servers", ADDRESS, "max.partition.fetch.bytes", fetchBytes, "fetch.max.wait.ms", 10);
        try (var consumer = new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(List.of(partition));
            for (int pass = 0; pass < passCount; pass++) {
                consumer.seek(partition, VirtualOffsets.BEGINNING);
                int expectedIndex = 0;
                while (expectedIndex < recordCount) {
                    for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
                        if (ByteBuffer.wrap(record.value()).getInt() != expectedIndex++) {
                            throw new AssertionError(record + " does not have the index " + (expectedIndex - 1));
                        }
                    }
                }
            }
            return consumer.metrics().entrySet().stream()
                    .filter(metric -> metric.getKey().name().equals("fetch-total"))
                    .mapToLong(metric -> ((Number) metric.getValue().metricValue()).longValue())
                    .sum();
        }
    }
}
