package io.sitemirror.testbed.topics;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.testing.UsesTestbed;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

@UsesTestbed
class RecordContentIT extends ThreeSiteTestBase {
    RecordContentIT(Testbed testbed) {
        super(testbed);
    }

    @Test
    void preservesNullsEmptyValuesHeadersAndThePartition() throws Exception {
        east.createTopic("nullable", 2, Map.of());
        ProducerRecord<String, String> withHeaders = new ProducerRecord<>("nullable", 1, null, "");
        withHeaders.headers().add("b", new byte[] {1}).add("a", null).add("b", new byte[0]);
        east.sendRecord(withHeaders);
        east.sendRecord(new ProducerRecord<>("nullable", 1, "", null));

        List<ConsumerRecord<String, String>> copies = north.readRecords("east.nullable", 1, 2);
        assertThat(copies).extracting(ConsumerRecord::key).containsExactly(null, "");
        assertThat(copies).extracting(ConsumerRecord::value).containsExactly("", null);
        assertThat(copies.get(0).headers().toArray())
                .hasSize(4)
                .startsWith(withHeaders.headers().toArray());
    }

    @Test
    void preservesOldTimestampsInATopicThatRejectedThem() throws Exception {
        east.createTopic("north.backdated", 1, Map.of("message.timestamp.before.max.ms", "1000"));
        north.createTopic("backdated", 1, Map.of("retention.ms", "-1"));
        north.sendRecord(new ProducerRecord<>("backdated", 0, 1_000_000L, "key", "value"));

        assertThat(east.readRecords("north.backdated", 0, 1))
                .extracting(ConsumerRecord::timestamp)
                .containsExactly(1_000_000L);
    }

    @Test
    void preservesTheAppendTimeOfTheOrigin() throws Exception {
        north.createTopic("append-time", 1, Map.of("message.timestamp.type", "LogAppendTime"));
        long appendTimeMs = north.sendRecord(new ProducerRecord<>("append-time", 0, 1L, "key", "value"))
                .timestamp();

        assertThat(appendTimeMs).isGreaterThan(1);
        assertThat(harbor.readRecords("north.append-time", 0, 1))
                .extracting(ConsumerRecord::timestamp)
                .containsExactly(appendTimeMs);
    }

    @Test
    void copiesARecordAtTheOriginsSizeLimitAfterTheCopysLimitWasLowered() throws Exception {
        // The batch and record headers take 74 bytes, which leaves no room for the origin header.
        String value = "v".repeat(2_000_000);
        north.createTopic("oversize", 1, Map.of("max.message.bytes", "2000080"));
        north.sendValues("oversize", 0, "small");
        harbor.assertValues("north.oversize", 0, "small");
        harbor.setConfig("north.oversize", "max.message.bytes", "1000");
        north.sendRecord(new ProducerRecord<>("oversize", value));
        north.sendValues("oversize", 0, "z");

        assertThat(harbor.readRecords("north.oversize", 0, 3))
                .extracting(ConsumerRecord::serializedValueSize)
                .containsExactly(5, value.length(), 1);
    }

    @Test
    void copiesABatchThatGrowsAboveTheLimitWhenItIsCompressedAgain() throws Exception {
        // This takes 95 KB at gzip's default level, and more than 120 KB at level 1.
        String value =
                new Random(1).ints(600_000, 0, 2).mapToObj(Integer::toString).collect(Collectors.joining());
        north.createTopic("growing", 1, Map.of("max.message.bytes", "100000"));
        try (KafkaProducer<String, String> producer =
                north.createProducer(Map.of(ProducerConfig.COMPRESSION_TYPE_CONFIG, "gzip"))) {
            producer.send(new ProducerRecord<>("growing", value)).get();
        }

        east.assertValues("north.growing", 0, value);
    }

    @Test
    void copiesRecordsThatTheOriginsCurrentConfigsWouldReject() throws Exception {
        // A name collision delays the copy until the configs have changed.
        east.createTopic("north.restricted", 1, Map.of());
        east.sendValues("north.restricted", 0, "local");
        String largeValue = "v".repeat(2_000_000);
        north.createTopic("restricted", 1, Map.of("max.message.bytes", "3000000"));
        north.sendRecord(new ProducerRecord<>("restricted", "keyless"));
        north.sendRecord(new ProducerRecord<>("restricted", "key", largeValue));
        north.setConfig("restricted", "max.message.bytes", "1000");
        north.setConfig("restricted", "cleanup.policy", "compact");
        north.setConfig("restricted", "min.compaction.lag.ms", "123400");
        harbor.waitForConfig("north.restricted", "min.compaction.lag.ms", "123400");

        east.deleteTopic("north.restricted");

        SiteClient.waitUntil(() -> east.assertValues("north.restricted", 0, "keyless", largeValue));
    }

    @Test
    void copiesOnlyCommittedRecords() throws Exception {
        mirrorTopic("partly-aborted", "plain");
        try (KafkaProducer<String, String> producer =
                north.createProducer(Map.of(ProducerConfig.TRANSACTIONAL_ID_CONFIG, "partly-aborted"))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("partly-aborted", "aborted")).get();
            north.sendValues("partly-aborted", 0, "interleaved");
            producer.abortTransaction();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("partly-aborted", "committed")).get();
            producer.commitTransaction();
        }

        harbor.assertValues("north.partly-aborted", 0, "plain", "interleaved", "committed");
    }
}
