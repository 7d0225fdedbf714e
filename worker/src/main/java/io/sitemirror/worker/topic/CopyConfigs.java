package io.sitemirror.worker.topic;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.commons.lang3.math.NumberUtils;
import org.apache.kafka.common.config.TopicConfig;

/** Derives a copy's topic configs from its origin's. Replication, flushing and throttling stay site-local. */
public final class CopyConfigs {
    /** The entries that an origin's leader adds to a topic's configs. No broker gets them. */
    /** Marks, only in a peer's list of its copies, a topic that the origin no longer exports. */
    public static final String DELETED_ANNOTATION = "sitemirror.deleted";

    /** Marks, only in a peer's list of its copies, a topic of a lost origin whose copy has adopted records. */
    public static final String ADOPTED_ANNOTATION = "sitemirror.adopted";

    /** See {@link OriginTopic#hasCleanElections}. */
    public static final String CLEAN_ELECTIONS_ANNOTATION = "sitemirror.clean-elections";

    private static final Set<String> ANNOTATION_NAMES = Set.of(
            Restriction.CONFIG_NAME,
            FlowTargets.CONFIG_NAME,
            FormerTopics.CONFIG_NAME,
            DELETED_ANNOTATION,
            ADOPTED_ANNOTATION,
            CLEAN_ELECTIONS_ANNOTATION);

    private static final int MAX_VALUE_LENGTH = 100;

    /** Holds the names of all sites. */
    private static final int MAX_ANNOTATION_LENGTH = 2_048;

    private static final int MAX_INTERNED_COUNT = 1_000;
    private static final long DEFAULT_MAX_MESSAGE_BYTES = 1_048_588;
    private static final long DEFAULT_SEGMENT_BYTES = 1 << 30;
    private static final long ORIGIN_HEADER_ALLOWANCE_BYTES = 1_024;

    /** Kafka 3 takes the largest value for unset, and applies {@code message.timestamp.difference.max.ms} instead. */
    private static final String MAX_TIMESTAMP_DIFFERENCE_MS = Long.toString(Long.MAX_VALUE - 1);

    /** Kafka 4 rejects the smaller segments that Kafka 3 allows. */
    private static final long MIN_SEGMENT_BYTES = 1 << 20;

    private static final long MIN_DERIVED_SEGMENT_MS = Duration.ofMinutes(10).toMillis();
    private static final long DEFAULT_SEGMENT_MS = Duration.ofDays(7).toMillis();
    private static final Set<String> TIERING_NAMES = Set.of(
            TopicConfig.REMOTE_LOG_STORAGE_ENABLE_CONFIG,
            TopicConfig.LOCAL_LOG_RETENTION_MS_CONFIG,
            TopicConfig.LOCAL_LOG_RETENTION_BYTES_CONFIG);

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
                .filter(entry -> ANNOTATION_NAMES.contains(entry.getKey())
                        ? entry.getValue().length() <= MAX_ANNOTATION_LENGTH
                        : (EXPORTED_NAMES.contains(entry.getKey())
                                        || (TIERING_NAMES.contains(entry.getKey()) && CopyRetention.isTiered(configs)))
                                && entry.getValue().length() <= MAX_VALUE_LENGTH)
                .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
        return intern(exported);
    }

    /** Returns the entries of an origin's {@code configs} that brokers know. */
    public static Map<String, String> removeAnnotations(Map<String, String> configs) {
        Map<String, String> brokerConfigs = new HashMap<>(configs);
        brokerConfigs.keySet().removeAll(ANNOTATION_NAMES);
        return brokerConfigs;
    }

    /** Returns {@code configs} with an annotation. Empty configs mean that a topic is not exported, and stay empty. */
    public static Map<String, String> addAnnotation(Map<String, String> configs, String name, String value) {
        if (configs.isEmpty() || value.equals(configs.get(name))) {
            return configs;
        }
        Map<String, String> result = new HashMap<>(configs);
        result.put(name, value);
        return intern(Map.copyOf(result));
    }

    /** Returns {@code configs} without the annotations that describe a peer's copy instead of its origin. */
    public static Map<String, String> removePeerAnnotations(Map<String, String> configs) {
        if (!configs.containsKey(DELETED_ANNOTATION)
                && !configs.containsKey(ADOPTED_ANNOTATION)
                && !configs.containsKey(FormerTopics.CONFIG_NAME)) {
            return configs;
        }
        Map<String, String> result = new HashMap<>(configs);
        result.remove(DELETED_ANNOTATION);
        result.remove(ADOPTED_ANNOTATION);
        result.remove(FormerTopics.CONFIG_NAME);
        return intern(Map.copyOf(result));
    }

    /** Returns a shared instance that equals the immutable map {@code configs}. */
    public static Map<String, String> intern(Map<String, String> configs) {
        if (INTERNED.size() > MAX_INTERNED_COUNT) {
            INTERNED.clear();
        }
        return INTERNED.computeIfAbsent(configs, key -> key);
    }

    /** Returns whether {@code configs} have the timestamp limits that only workers set. */
    public static boolean isCopyConfig(Map<String, String> configs) {
        return MAX_TIMESTAMP_DIFFERENCE_MS.equals(configs.get(TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG))
                && MAX_TIMESTAMP_DIFFERENCE_MS.equals(configs.get(TopicConfig.MESSAGE_TIMESTAMP_AFTER_MAX_MS_CONFIG));
    }

    /** Returns the configs that a copy must have. */
    public static Map<String, String> computeExpected(CopyInputs inputs) {
        Map<String, String> originConfigs = inputs.origin().configs();
        Map<String, String> expected = new HashMap<>(originConfigs);
        expected.keySet().removeAll(ANNOTATION_NAMES);
        CopyRetention retention = new CopyRetention(inputs);
        limitSegmentAge(expected, retention.getRetentionMs());
        expected.putAll(inputs.overrides());
        expected.putAll(retention.toConfigs());
        raiseMaxCompactionLag(inputs, expected);
        // Batches arrive in their origin's codec. A broker that recompresses them can alter or reject records.
        expected.keySet().removeIf(name -> name.startsWith("compression."));
        expected.put(TopicConfig.COMPRESSION_TYPE_CONFIG, "producer");
        expected.put(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, "CreateTime");
        expected.put(TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG, MAX_TIMESTAMP_DIFFERENCE_MS);
        expected.put(TopicConfig.MESSAGE_TIMESTAMP_AFTER_MAX_MS_CONFIG, MAX_TIMESTAMP_DIFFERENCE_MS);
        // The eighth covers recompression at a lower level. The limit never decreases, because a backlog may hold
        // records that the origin accepted under a higher one.
        long originLimit = getMaxMessageBytes(originConfigs);
        long requiredLimit = Math.max(originLimit, inputs.requiredBatchSize());
        long limit = Math.max(
                getSize(inputs.currentConfigs(), TopicConfig.MAX_MESSAGE_BYTES_CONFIG, 0),
                inputs.rejectedNames().contains(TopicConfig.MAX_MESSAGE_BYTES_CONFIG)
                        ? requiredLimit
                        : addHeadroom(requiredLimit));
        // A broker also rejects a batch that is larger than a segment.
        long maxBatchBytes = addHeadroom(
                Math.max(inputs.requiredBatchSize(), Math.min(originLimit, getSegmentBytes(originConfigs))));
        expected.put(
                TopicConfig.SEGMENT_BYTES_CONFIG,
                Long.toString(Math.max(MIN_SEGMENT_BYTES, Math.max(getSegmentBytes(expected), maxBatchBytes))));
        expected.keySet()
                .removeIf(name -> inputs.rejectedNames().contains(name)
                        && !CopyRetention.NAMES.contains(name)
                        && !inputs.overrides().containsKey(name));
        expected.put(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, Long.toString(limit));
        limitLocalRetention(
                inputs, expected, TopicConfig.LOCAL_LOG_RETENTION_MS_CONFIG, TopicConfig.RETENTION_MS_CONFIG);
        limitLocalRetention(
                inputs, expected, TopicConfig.LOCAL_LOG_RETENTION_BYTES_CONFIG, TopicConfig.RETENTION_BYTES_CONFIG);
        return expected;
    }

    /** Brokers reject a maximum lag below the minimum. */
    private static void raiseMaxCompactionLag(CopyInputs inputs, Map<String, String> expected) {
        long minLagMs = getNumber(expected, TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG, 0);
        if (!inputs.overrides().containsKey(TopicConfig.MAX_COMPACTION_LAG_MS_CONFIG)
                && getNumber(expected, TopicConfig.MAX_COMPACTION_LAG_MS_CONFIG, Long.MAX_VALUE) < minLagMs) {
            expected.put(TopicConfig.MAX_COMPACTION_LAG_MS_CONFIG, Long.toString(minLagMs));
        }
    }

    /** Brokers reject a tiered topic whose local limit exceeds its total limit. The value -2 makes them equal. */
    private static void limitLocalRetention(
            CopyInputs inputs, Map<String, String> expected, String localName, String totalName) {
        Map<String, String> effective = new HashMap<>(inputs.currentConfigs());
        effective.putAll(expected);
        long localLimit = getNumber(effective, localName, -2);
        long totalLimit = getNumber(effective, totalName, -1);
        if (CopyRetention.isTiered(effective)
                && !inputs.overrides().containsKey(localName)
                && totalLimit >= 0
                && (localLimit == -1 || localLimit > totalLimit)) {
            expected.put(localName, "-2");
        }
    }

    /** Brokers free the disk space of deleted records only with their whole segment. */
    private static void limitSegmentAge(Map<String, String> configs, long retentionMs) {
        long maxSegmentMs = Math.max(retentionMs / 4, MIN_DERIVED_SEGMENT_MS);
        if (maxSegmentMs < getNumber(configs, TopicConfig.SEGMENT_MS_CONFIG, DEFAULT_SEGMENT_MS)) {
            long jitterMs = getNumber(configs, TopicConfig.SEGMENT_JITTER_MS_CONFIG, 0);
            configs.put(TopicConfig.SEGMENT_MS_CONFIG, Long.toString(maxSegmentMs));
            configs.put(TopicConfig.SEGMENT_JITTER_MS_CONFIG, Long.toString(Math.min(jitterMs, maxSegmentMs / 2)));
        }
    }

    public static long getSegmentBytes(Map<String, String> configs) {
        return getSize(configs, TopicConfig.SEGMENT_BYTES_CONFIG, DEFAULT_SEGMENT_BYTES);
    }

    public static int getMaxMessageBytes(Map<String, String> configs) {
        return (int) getSize(configs, TopicConfig.MAX_MESSAGE_BYTES_CONFIG, DEFAULT_MAX_MESSAGE_BYTES);
    }

    private static long addHeadroom(long size) {
        return Math.min(Integer.MAX_VALUE, size + size / 8 + ORIGIN_HEADER_ALLOWANCE_BYTES);
    }

    private static long getSize(Map<String, String> configs, String name, long defaultSize) {
        long size = getNumber(configs, name, defaultSize);
        return size > Integer.MAX_VALUE ? defaultSize : Math.max(0, size);
    }

    static long getNumber(Map<String, String> configs, String name, long defaultValue) {
        String value = configs.get(name);
        return value == null ? defaultValue : NumberUtils.toLong(value.strip(), defaultValue);
    }
}
