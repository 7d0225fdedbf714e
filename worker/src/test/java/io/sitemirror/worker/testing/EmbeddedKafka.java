package io.sitemirror.worker.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.test.JaasUtils;
import org.apache.kafka.common.test.KafkaClusterTestKit;
import org.apache.kafka.common.test.TestKitNodes;

/** Real Kafka brokers inside the test JVM, for tests of one worker component. */
public final class EmbeddedKafka implements AutoCloseable {
    private static EmbeddedKafka shared;

    private final KafkaClusterTestKit cluster;
    private final SecurityProtocol protocol;

    /** Starts {@code brokerCount} brokers with {@code brokerProperties} over the test defaults. */
    public EmbeddedKafka(int brokerCount, Map<String, String> brokerProperties) {
        this(brokerCount, brokerProperties, SecurityProtocol.PLAINTEXT);
    }

    /** With {@code SASL_PLAINTEXT}, the brokers have an authorizer, and this class's clients are superusers. */
    public EmbeddedKafka(int brokerCount, Map<String, String> brokerProperties, SecurityProtocol protocol) {
        this.protocol = protocol;
        TestKitNodes nodes = new TestKitNodes.Builder()
                .setBaseDirectory(createBaseDirectory())
                .setBrokerSecurityProtocol(protocol)
                .setControllerSecurityProtocol(protocol)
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

    /** A shutdown hook deletes Kafka's default directory, and the shared broker then halts the JVM with exit code 1. */
    private static Path createBaseDirectory() {
        try {
            return Files.createTempDirectory(Path.of("target").toAbsolutePath(), "kafka-");
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot create the brokers' base directory in target", e);
        }
    }

    public KafkaClusterTestKit getCluster() {
        return cluster;
    }

    public Map<String, Object> getClientProperties() {
        return protocol == SecurityProtocol.PLAINTEXT
                ? Map.of("bootstrap.servers", cluster.bootstrapServers())
                : Map.of(
                        "bootstrap.servers",
                        cluster.bootstrapServers(),
                        "security.protocol",
                        protocol.name,
                        "sasl.mechanism",
                        "PLAIN",
                        "sasl.jaas.config",
                        createJaasConfig(JaasUtils.KAFKA_PLAIN_ADMIN, JaasUtils.KAFKA_PLAIN_ADMIN_PASSWORD));
    }

    public static String createJaasConfig(String user, String password) {
        return "%s required username=\"%s\" password=\"%s\";"
                .formatted(PlainLoginModule.class.getName(), user, password);
    }

    public Admin createAdmin() {
        return Admin.create(getClientProperties());
    }

    @Override
    public void close() throws Exception {
        cluster.close();
    }
}
