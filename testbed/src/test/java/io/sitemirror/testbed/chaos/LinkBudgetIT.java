package io.sitemirror.testbed.chaos;

import static io.sitemirror.testbed.launcher.Testbed.EAST;
import static io.sitemirror.testbed.launcher.Testbed.HARBOR;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.testbed.launcher.JvmProfile;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.launcher.TestbedOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * Checks P6 over windows that begin before their records exist. A stall of any process delays bytes, which can overfill a
 * sliding window but not these.
 */
@Isolated
class LinkBudgetIT {
    private static final int BUDGET_BYTES_PER_SECOND = 500_000;
    private static final int RECORD_SIZE = 20_000;
    private static final int RECORDS_PER_SITE = 125;
    private static final int PARTITION_COUNT = 8;
    private static final String TOPIC = "burst";

    /** A window of 1 s may be full at its start, and control messages can be in flight when the measurement begins. */
    private static final int SLACK_BYTES = BUDGET_BYTES_PER_SECOND * 3 / 2;

    @Test
    void burstAtAllSitesStaysWithinTheBudgetOfBothDirections() throws Exception {
        TestbedOptions options = TestbedOptions.builder(Path.of("target", "link-budget"))
                .jvmProfile(JvmProfile.SMALL)
                .budgetBitsPerSecond((long) Byte.SIZE * BUDGET_BYTES_PER_SECOND)
                .build();
        List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
        try (Testbed testbed = Testbed.start(options)) {
            for (String site : Testbed.SITES) {
                producers.add(createTopicAndProducer(testbed.getBootstrapServers(site)));
            }
            for (String site : Testbed.SITES) {
                waitForCopies(testbed, site);
            }

            long startNanos = System.nanoTime();
            Map<String, Long> startBytes = getWireBytes(testbed);
            List<Future<?>> writes = sendBurst(producers);

            await().pollInSameThread().atMost(Duration.ofMinutes(5)).until(() -> {
                Map<String, Long> bytes = getWireBytes(testbed);
                bytes.replaceAll((direction, count) -> count - startBytes.get(direction));
                double seconds = (System.nanoTime() - startNanos) / 1e9;
                bytes.forEach((direction, count) -> assertThat(count)
                        .as("wire bytes %s in %.1f s", direction, seconds)
                        .isLessThanOrEqualTo((long) (seconds * BUDGET_BYTES_PER_SECOND) + SLACK_BYTES));
                return bytes.values().stream().allMatch(count -> count >= 2L * RECORDS_PER_SITE * RECORD_SIZE);
            });
            for (Future<?> write : writes) {
                write.get();
            }
        } finally {
            producers.forEach(producer -> producer.close(Duration.ZERO));
        }
    }

    private static KafkaProducer<byte[], byte[]> createTopicAndProducer(String servers) throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
            admin.createTopics(List.of(new NewTopic(TOPIC, PARTITION_COUNT, (short) 1)))
                    .all()
                    .get();
        }
        // Pipelined batches can overtake a first batch that the new partition's leader rejects.
        return new KafkaProducer<>(
                Map.of("bootstrap.servers", servers, "max.in.flight.requests.per.connection", 1),
                new ByteArraySerializer(),
                new ByteArraySerializer());
    }

    /** Time before the first copy would count as unused budget. */
    private static void waitForCopies(Testbed testbed, String site) {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", testbed.getBootstrapServers(site)))) {
            await().pollInSameThread()
                    .atMost(Duration.ofMinutes(5))
                    .untilAsserted(() -> assertThat(admin.listTopics().names().get())
                            .containsAll(Testbed.getOtherSites(site).stream()
                                    .map(origin -> origin + "." + TOPIC)
                                    .toList()));
        }
    }

    /** The values are random, so that compression cannot shrink them. */
    private static List<Future<?>> sendBurst(List<KafkaProducer<byte[], byte[]>> producers) {
        SplittableRandom random = new SplittableRandom(0);
        List<Future<?>> writes = new ArrayList<>();
        for (int index = 0; index < RECORDS_PER_SITE; index++) {
            for (KafkaProducer<byte[], byte[]> producer : producers) {
                byte[] value = new byte[RECORD_SIZE];
                random.nextBytes(value);
                writes.add(producer.send(new ProducerRecord<>(TOPIC, index % PARTITION_COUNT, null, value)));
            }
        }
        return writes;
    }

    private static Map<String, Long> getWireBytes(Testbed testbed) {
        Map<String, Long> bytes = new HashMap<>();
        for (String peer : List.of(NORTH, EAST)) {
            bytes.merge("to harbor", testbed.getLinkBytes(peer, HARBOR).wireBytes(), Long::sum);
            bytes.merge("from harbor", testbed.getLinkBytes(HARBOR, peer).wireBytes(), Long::sum);
        }
        return bytes;
    }
}
