package io.sitemirror.worker.topic;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.config.TopicConfig;

/** Derives a copy's topic configs from its origin's. Replication, flushing, throttling and tiering stay site-local. */
public final class CopyConfigs {
    private static final int MAX_VALUE_LENGTH = 100;
    private static final int MAX_INTERNED_COUNT = 1_000;
    private static final long DEFAULT_MAX_MESSAGE_BYTES = 1_048_588;
    private static final long DEFAULT_SEGMENT_BYTES = 1 << 30;
    private static final long ORIGIN_HEADER_ALLOWANCE_BYTES = 1_024;

    /** Kafka 4 rejects the smaller segments that Kafka 3 allows. */
    private static final long MIN_SEGMENT_BYTES = 1 << 20;

    /** An allowlist, because a target rejects the unknown configs of a newer or commercial origin. */
    private static final Set<String> EXPORTED_NAMES = Set.of(
            TopicConfig.CLEANUP_POLICY_CONFIG,
            TopicConfig.COMPRESSION_TYPE_CONFIG,
            TopicConfig.COMPRESSION_GZIP_LEVEL_CONFIG,
            TopicConfig.COMPRESSION_LZ4_LEVEL_CONFIG,
            TopicConfig.COMPRESSION_ZSTD_LEVEL_CONFIG,
            TopicConfig.DELETE_RETENTION_MS_CONFIG,
            TopicConfig.MAX_COMPACTION_LAG_MS_CONFIG,
            TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
            TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG,
            TopicConfig.MIN_CLEANABLE_DIRTY_RATIO_CONFIG,
            TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG,
            TopicConfig.RETENTION_BYTES_CONFIG,
            TopicConfig.RETENTION_MS_CONFIG,
            TopicConfig.SEGMENT_BYTES_CONFIG,
            TopicConfig.SEGMENT_JITTER_MS_CONFIG,
            TopicConfig.SEGMENT_MS_CONFIG);

    /** Most topics of a cluster have one of a few config sets. */
    private static final Map<Map<String, String>, Map<String, String>> INTERNED = new ConcurrentHashMap<>();

    private CopyConfigs() {}

    /** Returns the subset of {@code configs} that an origin exports. */
    public static Map<String, String> selectExported(Map<String, String> configs) {
        Map<String, String> exported = configs.entrySet().stream()
                .filter(entry -> EXPORTED_NAMES.contains(entry.getKey())
                        && entry.getValue().length() <= MAX_VALUE_LENGTH)
                .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
        return intern(exported);
    }

    /** Returns a shared instance that equals the immutable map {@code configs}. */
    public static Map<String, String> intern(Map<String, String> configs) {
        if (INTERNED.size() > MAX_INTERNED_COUNT) {
            INTERNED.clear();
        }
        return INTERNED.computeIfAbsent(configs, key -> key);
    }

    /** Returns the configs that a copy must have, given its effective {@code currentConfigs} if it exists. */
    public static Map<String, String> computeExpected(
            Map<String, String> originConfigs, Map<String, String> currentConfigs) {
        Map<String, String> expected = new HashMap<>(originConfigs);
        expected.put(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, "CreateTime");
        expected.put(TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG, Long.toString(Long.MAX_VALUE));
        expected.put(TopicConfig.MESSAGE_TIMESTAMP_AFTER_MAX_MS_CONFIG, Long.toString(Long.MAX_VALUE));
        // The eighth covers recompression at a lower level. The limit never decreases, because a backlog may hold
        // records that the origin accepted under a higher one.
        long originLimit = getMaxMessageBytes(originConfigs);
        long limit =
                Math.max(getSize(currentConfigs, TopicConfig.MAX_MESSAGE_BYTES_CONFIG, 0), addHeadroom(originLimit));
        expected.put(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, Long.toString(limit));
        // A broker also rejects a batch that is larger than a segment.
        long segmentBytes = getSize(originConfigs, TopicConfig.SEGMENT_BYTES_CONFIG, DEFAULT_SEGMENT_BYTES);
        long maxBatchBytes = addHeadroom(Math.min(originLimit, segmentBytes));
        expected.put(
                TopicConfig.SEGMENT_BYTES_CONFIG,
                Long.toString(Math.max(MIN_SEGMENT_BYTES, Math.max(segmentBytes, maxBatchBytes))));
        return expected;
    }

    public static int getMaxMessageBytes(Map<String, String> configs) {
        return (int) getSize(configs, TopicConfig.MAX_MESSAGE_BYTES_CONFIG, DEFAULT_MAX_MESSAGE_BYTES);
    }

    private static long addHeadroom(long size) {
        return Math.min(Integer.MAX_VALUE, size + size / 8 + ORIGIN_HEADER_ALLOWANCE_BYTES);
    }

    private static long getSize(Map<String, String> configs, String name, long defaultSize) {
        String value = configs.get(name);
        try {
            return value == null ? defaultSize : Math.max(0, Integer.parseInt(value.strip()));
        } catch (NumberFormatException e) {
            return defaultSize;
        }
    }
}
