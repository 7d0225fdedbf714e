package io.sitemirror.worker.topic;

import static io.sitemirror.worker.topic.RetentionValues.UNLIMITED;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.RETENTION_BYTES_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.RETENTION_MS_CONFIG;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which records the workers delete from a copy, once its origin no longer has them.
 *
 * @param minAgeMs the age below which the copy keeps a record nevertheless, or 0
 * @param replacedRetentionMs how long records stay after their origin history has ended; {@link Long#MAX_VALUE} if unlimited
 * @param limitedByVolume whether the origin deletes records because newer ones arrive, whatever their age
 */
public record TrimPolicy(long minAgeMs, long replacedRetentionMs, boolean limitedByVolume) {
    /**
     * Returns null if the workers delete no record of the copy.
     *
     * @param keptLimits the stored result of {@link CopyRetention#getKeptLimits}
     */
    public static @Nullable TrimPolicy derivePolicy(
            OriginTopic origin, Map<String, String> overrides, Map<String, Long> keptLimits) {
        Map<String, String> configs = new HashMap<>(origin.configs());
        configs.putAll(overrides);
        long originMs = RetentionValues.parseLimit(origin.configs(), RETENTION_MS_CONFIG);
        long originBytes = RetentionValues.parseLimit(origin.configs(), RETENTION_BYTES_CONFIG);
        long copyMs = selectLimit(RETENTION_MS_CONFIG, configs, overrides, keptLimits);
        // An origin without the policy delete may have had it when its log start moved.
        if ((overrides.containsKey(CLEANUP_POLICY_CONFIG) && !RetentionValues.hasDeletePolicy(overrides))
                || (overrides.containsKey(RETENTION_MS_CONFIG)
                        && RetentionValues.parseRetentionMs(overrides)
                                >= RetentionValues.parseRetentionMs(origin.configs()))) {
            return null;
        }
        if (copyMs > originMs || selectLimit(RETENTION_BYTES_CONFIG, configs, overrides, keptLimits) > originBytes) {
            return copyMs == UNLIMITED ? null : new TrimPolicy(copyMs, copyMs, false);
        }
        // The origin may have deleted the first records under an earlier limit, below the one that the copy keeps.
        long minAgeMs = copyMs == UNLIMITED
                ? RetentionValues.decodeKeptLimit(keptLimits.getOrDefault(RETENTION_MS_CONFIG, 0L))
                : 0;
        // Kafka Streams purges its repartition topics with DeleteRecords.
        return minAgeMs == UNLIMITED
                ? null
                : new TrimPolicy(
                        minAgeMs,
                        copyMs,
                        originBytes != UNLIMITED || origin.name().endsWith("-repartition"));
    }

    private static long selectLimit(
            String name, Map<String, String> configs, Map<String, String> overrides, Map<String, Long> keptLimits) {
        long limit = RetentionValues.parseLimit(configs, name);
        return overrides.containsKey(name)
                ? limit
                : Math.max(limit, RetentionValues.decodeKeptLimit(keptLimits.getOrDefault(name, 0L)));
    }
}
