package io.sitemirror.worker.route;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.commons.lang3.math.NumberUtils;
import org.apache.kafka.common.config.TopicConfig;

/**
 * The stored evidence that workers have created a topic. They change no other.
 *
 * @param topicId the local topic's ID
 * @param originConfigs the configs of the active site's topic when they were last applied
 */
record PreparedTopic(String topicId, Map<String, String> originConfigs) {
    /** Its keys are {@code v1/TOPIC}, and its values this record as JSON. */
    static final String TOPIC = "__sitemirror.prepared-topics";

    static final String KEY_PREFIX = "v1/";

    /** A larger value of these, or -1, deletes and refuses nothing. */
    private static final Set<String> LIMITS = Set.of(
            TopicConfig.RETENTION_MS_CONFIG, TopicConfig.RETENTION_BYTES_CONFIG, TopicConfig.MAX_MESSAGE_BYTES_CONFIG);

    /**
     * Returns the configs to set after the origin's have become {@code newConfigs}. A topic with records may hold the only
     * replica of some, so it takes only raised limits.
     */
    Map<String, String> selectChanges(
            Map<String, String> newConfigs, Map<String, String> localConfigs, boolean hasRecords) {
        Map<String, String> changes = new TreeMap<>(newConfigs);
        changes.entrySet().removeAll(originConfigs.entrySet());
        changes.entrySet()
                .removeIf(change -> hasRecords
                        && !(LIMITS.contains(change.getKey())
                                && parseLimit(change.getValue())
                                        > parseLimit(localConfigs.getOrDefault(change.getKey(), "-1"))));
        return changes;
    }

    private static long parseLimit(String text) {
        long limit = NumberUtils.toLong(text.strip(), -1);
        return limit < 0 ? Long.MAX_VALUE : limit;
    }
}
