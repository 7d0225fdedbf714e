package io.sitemirror.worker.topic.admin;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.config.TopicConfig;

/** The replication settings of the topics that workers create. */
record Durability(short replicationFactor) {
    private static final int DEFAULT_FACTOR = 3;

    /**
     * Resolves {@code replication.factor}, where 0 selects 3 or the broker count if lower. A broker that is down is
     * missing from the cluster metadata, so the replicas of {@code __consumer_offsets} count as brokers too.
     */
    static Durability resolve(Admin admin, int configuredFactor) {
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

    Map<String, String> getTopicConfigs() {
        return Map.of(
                TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG,
                replicationFactor >= DEFAULT_FACTOR ? "2" : "1",
                TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG,
                "false");
    }
}
