package io.sitemirror.testbed.failover;

import static io.sitemirror.testbed.failover.MirroredTopic.waitUntil;
import static io.sitemirror.testbed.launcher.Testbed.HARBOR;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.testbed.testing.InjectsFaults;
import io.sitemirror.worker.position.session.ShardId;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

@InjectsFaults
class IncompleteTransactionIT extends NorthTopicFixture {
    private static final ConfigResource STATE_TOPIC =
            new ConfigResource(ConfigResource.Type.TOPIC, ShardId.STATE_TOPIC);

    @Test
    void translatesPositionsWhileTheStatePartitionLacksAMarker() throws Exception {
        group.consumeAt(NORTH, 0, 20);
        group.awaitPosition(HARBOR, 20, LAST_VALUE);
        Admin admin = topic.getAdmin(HARBOR);
        int shardCount = admin.describeTopics(List.of(ShardId.STATE_TOPIC))
                .allTopicNames()
                .get()
                .get(ShardId.STATE_TOPIC)
                .partitions()
                .size();
        ShardId shard = new ShardId(ClampedPosition.getGroupPartition(group.id(), shardCount), shardCount);
        try {
            IntStream.range(0, testbed.getOptions().workerCount())
                    .forEach(worker -> testbed.killWorker(HARBOR, worker));
            commitWithoutMarker(admin, shard);
            testbed.startWorkers(HARBOR);

            group.consumeAt(NORTH, 20, 50);

            group.awaitPosition(HARBOR, 50, LAST_VALUE);
            group.consumeAt(HARBOR, 50, 70);
            group.awaitPosition(NORTH, 70, LAST_VALUE);
            assertThat(fetchState(admin, shard)).isEqualTo(TransactionState.PREPARE_COMMIT);
        } finally {
            testbed.killBroker(HARBOR, 0);
            testbed.startBroker(HARBOR, 0);
        }
        waitUntil(() -> assertThat(fetchState(admin, shard)).isNotEqualTo(TransactionState.PREPARE_COMMIT));
        group.consumeAt(NORTH, 70, 90);
        group.awaitPosition(HARBOR, 90, LAST_VALUE);
    }

    /** The coordinator never retries a marker that fails with {@code MESSAGE_TOO_LARGE}. */
    private void commitWithoutMarker(Admin admin, ShardId shard) throws Exception {
        Map<String, Object> properties = Map.of(
                "bootstrap.servers",
                testbed.getBootstrapServers(HARBOR),
                "transactional.id",
                shard.getTransactionalId(0));
        String initialLimit = fetchMessageLimit(admin);
        try (Producer<String, String> producer =
                new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(ShardId.STATE_TOPIC, shard.index(), "unused-key", null))
                    .get();
            // The broker describes a change before its log applies it, but applies it before the next.
            setMessageLimit(admin, "2");
            setMessageLimit(admin, "1");
            producer.commitTransaction();
            Path brokerLogFile = testbed.getBrokerDataDirectory(HARBOR, 0).resolveSibling("output.log");
            waitUntil(() -> assertThat(brokerLogFile)
                    .content()
                    .contains("while sending txn marker for " + shard.getTransactionalId(0)));
        } finally {
            setMessageLimit(admin, initialLimit);
        }
    }

    private static TransactionState fetchState(Admin admin, ShardId shard) throws Exception {
        return admin.describeTransactions(List.of(shard.getTransactionalId(0)))
                .description(shard.getTransactionalId(0))
                .get()
                .state();
    }

    private static String fetchMessageLimit(Admin admin) throws Exception {
        return admin.describeConfigs(List.of(STATE_TOPIC))
                .all()
                .get()
                .get(STATE_TOPIC)
                .get(TopicConfig.MAX_MESSAGE_BYTES_CONFIG)
                .value();
    }

    private static void setMessageLimit(Admin admin, String limit) throws Exception {
        AlterConfigOp operation = new AlterConfigOp(
                new ConfigEntry(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, limit), AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(Map.of(STATE_TOPIC, List.of(operation)))
                .all()
                .get();
        waitUntil(() -> assertThat(fetchMessageLimit(admin)).isEqualTo(limit));
    }
}
