package io.sitemirror.worker.topic.admin;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.TopicConfig;

/** The replication settings of the topics that workers create. */
public record Durability(short replicationFactor) {
    private static final int DEFAULT_FACTOR = 3;

    /**
     * Resolves {@code replication.factor}, where 0 selects 3 or the broker count if lower. A broker that is down is
     * missing from the cluster metadata, so the replicas of {@code __consumer_offsets} count as brokers too.
     */
    public static Durability resolve(Admin admin, int configuredFactor) {
        if (configuredFactor > 0) {
            return new Durability((short) configuredFactor);
        }
        Set<Integer> brokerIds = new HashSet<>();
        TopicAdmin.getResult(admin.describeCluster().nodes()).forEach(broker -> brokerIds.add(broker.id()));
        TopicAdmin.describeOffsetsTopic(admin)
                .partitions()
                .forEach(partition -> partition.replicas().forEach(broker -> brokerIds.add(broker.id())));
        return new Durability((short) Math.min(DEFAULT_FACTOR, brokerIds.size()));
    }

    public int getMinInSyncReplicas() {
        return (replicationFactor + 1) / 2;
    }

    /** Returns the fix for topics that get a lower {@code min.insync.replicas} than {@code expectedCount}. */
    public static String describeFix(int expectedCount) {
        return "Set replication.factor to at least " + (2 * expectedCount - 1) + ".";
    }

    /** Returns the definition of a topic with these settings, which {@code configs} can override. */
    public NewTopic defineTopic(String name, int partitionCount, Map<String, String> configs) {
        Map<String, String> allConfigs = new HashMap<>(configs);
        allConfigs.putIfAbsent(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, Integer.toString(getMinInSyncReplicas()));
        allConfigs.putIfAbsent(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false");
        return new NewTopic(name, partitionCount, replicationFactor).configs(allConfigs);
    }
}
