package io.sitemirror.worker.topic;

import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;

/**
 * A topic as its origin site exports it.
 *
 * @param configs effective topic configs, including those inherited from broker defaults
 */
public record OriginTopic(String site, String name, Uuid topicId, int partitionCount, Map<String, String> configs) {
    public boolean isCompacted() {
        return isCompactionPolicy(configs.getOrDefault(TopicConfig.CLEANUP_POLICY_CONFIG, ""));
    }

    public static boolean isCompactionPolicy(String cleanupPolicy) {
        return cleanupPolicy.contains(TopicConfig.CLEANUP_POLICY_COMPACT);
    }
}
