package io.sitemirror.worker.migration;

import static io.sitemirror.worker.testing.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.config.MirrorMakerConnector;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.testing.TestTopics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

class BrokerTargetClusterIT {
    @Test
    void findsTheLargestTimestampOfEachPartition() throws Exception {
        EmbeddedKafka kafka = EmbeddedKafka.getShared();
        String topic = "north.adopted-timestamps";
        long nowMs = System.currentTimeMillis();
        try (Admin admin = kafka.createAdmin();
                KafkaProducer<String, String> producer = new KafkaProducer<>(
                        kafka.getClientProperties(), new StringSerializer(), new StringSerializer())) {
            TestTopics.createTopic(admin, topic, 2);
            for (long timestamp : List.of(nowMs - 2, nowMs, nowMs - 1)) {
                producer.send(new ProducerRecord<>(topic, 0, timestamp, "key", "value"))
                        .get();
            }

            assertThat(new BrokerTargetCluster(
                                    admin,
                                    new KafkaClients(kafka.getClientProperties()),
                                    BrokerTargetClusterIT::getConnector)
                            .findMaxTimestamps(topic, Set.of(0, 1)))
                    .isEqualTo(Map.of(0, nowMs, 1, -1L));
        }
    }

    @Test
    void findsWhereWorkersHaveContinuedEachPartition() throws Exception {
        EmbeddedKafka kafka = EmbeddedKafka.getShared();
        String topic = "north.adopted-twice";
        // M is a record of MirrorMaker 2, and W one of a worker.
        List<String> writers = List.of("MMMWWWWW", "MMM", "MWWWWWM", "WW", "");
        List<TopicPartition> partitions = new ArrayList<>();
        try (Admin admin = kafka.createAdmin();
                KafkaProducer<String, String> producer = new KafkaProducer<>(
                        kafka.getClientProperties(), new StringSerializer(), new StringSerializer())) {
            TestTopics.createTopic(admin, topic, writers.size());
            for (int index = 0; index < writers.size(); index++) {
                partitions.add(new TopicPartition(topic, index));
                for (int offset = 0; offset < writers.get(index).length(); offset++) {
                    ProducerRecord<String, String> record = new ProducerRecord<>(topic, index, "key", "value");
                    if (writers.get(index).charAt(offset) == 'W') {
                        record.headers().add(OriginHeader.KEY, new OriginHeader(Uuid.ONE_UUID, 0, offset).encode());
                    }
                    producer.send(record).get();
                }
            }
            assertThat(new BrokerTargetCluster(
                                    admin,
                                    new KafkaClients(kafka.getClientProperties()),
                                    BrokerTargetClusterIT::getConnector)
                            .findCopiedStartOffsets(partitions, Uuid.ONE_UUID))
                    .isEqualTo(Map.of(partitions.get(0), 3L, partitions.get(3), 0L));
        }
    }

    @Test
    void readsTheProgressOfAListedConnector() throws Exception {
        EmbeddedKafka kafka = EmbeddedKafka.getShared();
        String topic = getConnector("north").offsetTopic();
        String key = "[\"%s\",{\"cluster\":\"north\",\"partition\":0,\"topic\":\"orders\"}]";
        try (Admin admin = kafka.createAdmin();
                KafkaProducer<String, String> producer = new KafkaProducer<>(
                        kafka.getClientProperties(), new StringSerializer(), new StringSerializer())) {
            TestTopics.createTopic(admin, topic, 1);
            producer.send(new ProducerRecord<>(
                            topic, key.formatted("north->east.MirrorSourceConnector"), "{\"offset\":41}"))
                    .get();
            producer.send(new ProducerRecord<>(topic, key.formatted("MirrorSourceConnector"), "{\"offset\":99}"))
                    .get();

            assertThat(new BrokerTargetCluster(
                                    admin,
                                    new KafkaClients(kafka.getClientProperties()),
                                    BrokerTargetClusterIT::getConnector)
                            .readProgress("north")
                            .findNextOffset(new TopicPartition("orders", 0)))
                    .isEqualTo(42);
        }
    }

    @Test
    void listedConnectorRunsWhileItsGroupHasAMember() throws Exception {
        EmbeddedKafka kafka = EmbeddedKafka.getShared();
        String topic = "listed-connector-input";
        Map<String, Object> properties = new HashMap<>(kafka.getClientProperties());
        properties.put("group.id", "listed-connect-cluster");
        try (Admin admin = kafka.createAdmin();
                KafkaConsumer<String, String> member =
                        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
            BrokerTargetCluster cluster = new BrokerTargetCluster(
                    admin, new KafkaClients(kafka.getClientProperties()), BrokerTargetClusterIT::getConnector);
            TestTopics.createTopic(admin, topic, 1);
            member.subscribe(List.of(topic));
            waitUntil(() -> {
                member.poll(Duration.ofMillis(100));
                assertThat(member.assignment()).isNotEmpty();
            });
            assertThat(cluster.isMirrorMakerRunning("north")).isTrue();

            member.unsubscribe();

            waitUntil(() -> assertThat(cluster.isMirrorMakerRunning("north")).isFalse());
        }
    }

    private static MirrorMakerConnector getConnector(String origin) {
        return TestConfigs.createThreeSites(
                        "migration: {connectors: [{from: North, to: east, name: north->east.MirrorSourceConnector, group: listed-connect-cluster, offset-topic: listed-connector-offsets}]}")
                .migration()
                .getConnector(origin, "east");
    }
}
