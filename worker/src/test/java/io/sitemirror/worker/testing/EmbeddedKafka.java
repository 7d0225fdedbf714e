package io.sitemirror.worker.testing;

import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.test.KafkaClusterTestKit;
import org.apache.kafka.common.test.TestKitNodes;

/** Real Kafka brokers inside the test JVM, for tests of one worker component. */
public final class EmbeddedKafka implements AutoCloseable {
    private static EmbeddedKafka shared;

    private final KafkaClusterTestKit cluster;

    /** Starts {@code brokerCount} brokers with {@code brokerProperties} over the test defaults. */
    public EmbeddedKafka(int brokerCount, Map<String, String> brokerProperties) {
        TestKitNodes nodes = new TestKitNodes.Builder()
                .setNumControllerNodes(1)
                .setNumBrokerNodes(brokerCount)
                .build();
        String replicationFactor = Integer.toString(Math.min(brokerCount, 3));
        KafkaClusterTestKit.Builder builder = new KafkaClusterTestKit.Builder(nodes)
                .setConfigProp("offsets.topic.replication.factor", replicationFactor)
                .setConfigProp("offsets.topic.num.partitions", "4")
                .setConfigProp("transaction.state.log.replication.factor", replicationFactor)
                .setConfigProp("transaction.state.log.num.partitions", "4")
                .setConfigProp("transaction.state.log.min.isr", "1")
                .setConfigProp("group.initial.rebalance.delay.ms", "0")
                .setConfigProp("producer.id.expiration.check.interval.ms", "100")
                .setConfigProp("log.index.size.max.bytes", "65536");
        brokerProperties.forEach(builder::setConfigProp);
        try {
            cluster = builder.build();
            cluster.format();
            cluster.startup();
            cluster.waitForReadyBrokers();
        } catch (Exception e) {
            throw new IllegalStateException("Cannot start " + brokerCount + " embedded brokers", e);
        }
    }

    /** Returns one broker that all tests of this JVM share. Its users need unique topic and group names. */
    public static synchronized EmbeddedKafka getShared() {
        if (shared == null) {
            shared = new EmbeddedKafka(1, Map.of());
        }
        return shared;
    }

    public KafkaClusterTestKit getCluster() {
        return cluster;
    }

    public Map<String, Object> getClientProperties() {
        return Map.of("bootstrap.servers", cluster.bootstrapServers());
    }

    public Admin createAdmin() {
        return Admin.create(getClientProperties());
    }

    @Override
    public void close() throws Exception {
        cluster.close();
    }
}
