package io.sitemirror.testbed.launcher;

import static io.sitemirror.testbed.launcher.Testbed.EAST;
import static io.sitemirror.testbed.launcher.Testbed.HARBOR;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.testbed.testing.InjectsFaults;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** Outages and the budget check are valid only if no connection between sites bypasses the shaper. */
@InjectsFaults
class WorkerRoutingIT {
    private static final String TOPIC = "worker-routing";

    @Test
    void theShaperCutsAndCountsTheWorkersTraffic(Testbed testbed) throws Exception {
        byte[] incompressibleValue = new byte[800_000];
        new Random(1).nextBytes(incompressibleValue);
        Map<String, Object> properties = Map.of("bootstrap.servers", testbed.getBootstrapServers(NORTH));
        try (var producer = new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
                var eastCopy = createCopyConsumer(testbed, EAST);
                var harborCopy = createCopyConsumer(testbed, HARBOR)) {
            producer.send(new ProducerRecord<>(TOPIC, new byte[1])).get();
            waitForRecord(eastCopy);
            waitForRecord(harborCopy);

            testbed.cutSite(HARBOR);
            producer.send(new ProducerRecord<>(TOPIC, incompressibleValue)).get();
            waitForRecord(eastCopy);
            assertThat(harborCopy.poll(Duration.ofMillis(500))).isEmpty();

            long bytesBeforeHeal = testbed.getLinkBytes(NORTH, HARBOR).payloadBytes();
            testbed.healSite(HARBOR);
            waitForRecord(harborCopy);
            await().until(() ->
                    testbed.getLinkBytes(NORTH, HARBOR).payloadBytes() - bytesBeforeHeal >= incompressibleValue.length);
        }
    }

    private static KafkaConsumer<byte[], byte[]> createCopyConsumer(Testbed testbed, String site) {
        Map<String, Object> properties = Map.of(
                "bootstrap.servers",
                testbed.getBootstrapServers(site),
                "auto.offset.reset",
                "earliest",
                "allow.auto.create.topics",
                false);
        var consumer = new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        consumer.assign(List.of(new TopicPartition(NORTH + "." + TOPIC, 0)));
        return consumer;
    }

    private static void waitForRecord(KafkaConsumer<byte[], byte[]> consumer) {
        await().atMost(Duration.ofMinutes(2))
                .pollInSameThread()
                .until(() -> consumer.poll(Duration.ofMillis(100)).count() == 1);
    }
}
