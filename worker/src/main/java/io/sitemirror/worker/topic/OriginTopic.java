package io.sitemirror.worker.topic;

import java.util.Map;
import org.apache.commons.lang3.math.NumberUtils;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;

/**
 * A topic as its origin site exports it.
 *
 * @param configs effective topic configs, including those inherited from broker defaults
 */
public record OriginTopic(String site, String name, Uuid topicId, int partitionCount, Map<String, String> configs) {
    public OriginTopic withConfigs(Map<String, String> newConfigs) {
        return new OriginTopic(site, name, topicId, partitionCount, newConfigs);
    }

    public boolean isCompacted() {
        return isCompactionPolicy(configs.getOrDefault(TopicConfig.CLEANUP_POLICY_CONFIG, ""));
    }

    /**
     * Returns whether each partition has several replicas and no automatic unclean elections. A log then loses records only
     * while it has no leader, and that period has a leader epoch of its own.
     */
    public boolean hasCleanElections() {
        return configs.containsKey(CopyConfigs.CLEAN_ELECTIONS_ANNOTATION);
    }

    public boolean hasRestriction() {
        return configs.containsKey(Restriction.CONFIG_NAME);
    }

    public long getRestrictionTimeMs() {
        return hasRestriction() ? Restriction.fromConfigs(configs).timeMs() : 0;
    }

    /** Returns the retention time, or {@link Long#MAX_VALUE} if it is unlimited. */
    public long getRetentionMs() {
        return getRetentionLimit(TopicConfig.RETENTION_MS_CONFIG);
    }

    /** Returns the size limit of a partition, or {@link Long#MAX_VALUE} if it is unlimited. */
    public long getRetentionBytes() {
        return getRetentionLimit(TopicConfig.RETENTION_BYTES_CONFIG);
    }

    private long getRetentionLimit(String configName) {
        // The value comes from another site and stays in the catalog, so an exception would recur at each start.
        long limit = NumberUtils.toLong(configs.getOrDefault(configName, "-1").strip(), -1);
        boolean deletes = configs.getOrDefault(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE)
                .contains(TopicConfig.CLEANUP_POLICY_DELETE);
        return deletes && limit >= 0 ? limit : Long.MAX_VALUE;
    }

    public static boolean isCompactionPolicy(String cleanupPolicy) {
        return cleanupPolicy.contains(TopicConfig.CLEANUP_POLICY_COMPACT);
    }
}
