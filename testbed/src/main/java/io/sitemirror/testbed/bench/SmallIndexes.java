package io.sitemirror.testbed.bench;

import io.sitemirror.testbed.launcher.TestbedOptions;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;

/**
 * Gives the load's topics and their copies {@link TestbedOptions#SMALL_INDEX_BYTES}, while internal topics keep Kafka's
 * default. Workers do not mirror that config, so it must be the cluster's default.
 */
final class SmallIndexes {
    /** A follower fails if its index fills up. A segment of 16 MiB rolls first, after at most 4,096 of 5,461 entries. */
    static final Map<String, String> TOPIC_CONFIG =
            Map.of(TopicConfig.SEGMENT_BYTES_CONFIG, Integer.toString(16 << 20));

    private static final String DEFAULT_INDEX_BYTES = Integer.toString(10 << 20);

    private SmallIndexes() {}

    static void applyToNewTopics(String bootstrapServers) throws InterruptedException {
        try (Admin admin = Admin.create(Map.of(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers))) {
            // Brokers create the coordinators' topics on first use.
            admin.listConsumerGroupOffsets("testbed").all().get();
            admin.fenceProducers(List.of("testbed")).all().get();
            Map<ConfigResource, Collection<AlterConfigOp>> changes = new HashMap<>();
            for (String topic : admin.listTopics(new ListTopicsOptions().listInternal(true))
                    .names()
                    .get()) {
                changes.put(
                        new ConfigResource(ConfigResource.Type.TOPIC, topic),
                        createChange(TopicConfig.SEGMENT_INDEX_BYTES_CONFIG, DEFAULT_INDEX_BYTES));
            }
            changes.put(
                    new ConfigResource(ConfigResource.Type.BROKER, ""),
                    createChange("log.index.size.max.bytes", TestbedOptions.SMALL_INDEX_BYTES));
            admin.incrementalAlterConfigs(changes).all().get();
        } catch (ExecutionException e) {
            throw new IllegalStateException(
                    "Cannot set the index sizes at " + bootstrapServers + ": " + e.getMessage(), e);
        }
    }

    private static List<AlterConfigOp> createChange(String name, String value) {
        return List.of(new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET));
    }
}
