package io.sitemirror.worker.topic;

import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.DELETE_RETENTION_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.LOCAL_LOG_RETENTION_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.REMOTE_LOG_STORAGE_ENABLE_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.RETENTION_BYTES_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.RETENTION_MS_CONFIG;

import io.sitemirror.client.OriginHeader;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Derives the configs of a copy that delete records.
 *
 * <p>Each config becomes a limit, of which a higher value retains more. A limit falls only by an override, or together
 * with the origin's if the copy still has the value that workers derived. Any other value was chosen by an operator or
 * for the records of an earlier topic.
 */
public final class CopyRetention {
    /** These configs depend on each other, so a request sets all of them or none. */
    public static final Set<String> NAMES = Set.of(
            CLEANUP_POLICY_CONFIG,
            RETENTION_MS_CONFIG,
            RETENTION_BYTES_CONFIG,
            DELETE_RETENTION_MS_CONFIG,
            MIN_COMPACTION_LAG_MS_CONFIG);

    private static final long UNLIMITED = Long.MAX_VALUE;
    private static final long COMPACTED = 0;
    private static final long DEFAULT_RETENTION_MS = Duration.ofDays(7).toMillis();
    private static final long DEFAULT_DELETE_RETENTION_MS = Duration.ofDays(1).toMillis();

    /** The origin header with its two lengths, and one more byte in the record's length. */
    private static final int RECORD_GROWTH_BYTES = OriginHeader.KEY.length() + OriginHeader.SIZE + 3;

    /** The growth of the smallest record, which has 7 bytes. */
    private static final double MAX_GROWTH_FACTOR = 8;

    /** With few factors, a derived size limit rarely changes and is distinguishable from an operator's. */
    private static final List<Double> GROWTH_FACTORS = List.of(1.125, 1.25, 1.5, 2.0, 3.0, 5.0, MAX_GROWTH_FACTOR);

    private final CopyInputs inputs;
    private final Map<String, String> requestedConfigs;
    private final Map<String, Long> originLimits;
    private final Map<String, Long> limits = new HashMap<>();

    public CopyRetention(CopyInputs inputs) {
        this.inputs = inputs;
        requestedConfigs = overlayConfigs(inputs.origin().configs());
        originLimits = parseLimits(requestedConfigs);
        if (!inputs.overrides().containsKey(RETENTION_BYTES_CONFIG)) {
            originLimits.put(
                    RETENTION_BYTES_CONFIG, scaleSizeLimit(inputs.origin().configs(), selectGrowthFactor()));
        }
        originLimits.forEach((name, limit) -> limits.put(name, selectLimit(name, limit)));
        if (inputs.compaction() == CopyInputs.Compaction.SUSPENDED) {
            limits.put(CLEANUP_POLICY_CONFIG, UNLIMITED);
            originLimits.put(CLEANUP_POLICY_CONFIG, UNLIMITED);
        }
    }

    /** Returns the configs with which the copy retains more than its origin, without an override. */
    public List<String> getKeptNames() {
        return NAMES.stream()
                .filter(name -> getLimit(limits, name) > getLimit(originLimits, name))
                .filter(name -> isCompacted()
                        || !(name.equals(DELETE_RETENTION_MS_CONFIG) || name.equals(MIN_COMPACTION_LAG_MS_CONFIG)))
                .sorted()
                .toList();
    }

    /** Returns whether the copy retains less than its origin because only the origin has tiered storage. */
    public boolean lacksTieredStorage() {
        return isTiered(inputs.origin().configs()) && getRetentionMs() < getLimit(originLimits, RETENTION_MS_CONFIG);
    }

    /** Returns {@link Long#MAX_VALUE} if records do not expire. */
    long getRetentionMs() {
        return getLimit(limits, RETENTION_MS_CONFIG);
    }

    Map<String, String> toConfigs() {
        Map<String, String> configs = new HashMap<>();
        limits.forEach((name, limit) -> configs.put(name, Long.toString(limit)));
        boolean deletes = !isCompacted() || hasDeletePolicy(requestedConfigs);
        String compactionPolicy = deletes ? "compact,delete" : "compact";
        configs.put(CLEANUP_POLICY_CONFIG, isCompacted() ? compactionPolicy : "delete");
        for (String name : List.of(RETENTION_MS_CONFIG, RETENTION_BYTES_CONFIG)) {
            if (getLimit(limits, name) == UNLIMITED) {
                configs.put(name, deletes ? "-1" : requestedConfigs.getOrDefault(name, "-1"));
            }
        }
        return configs;
    }

    static boolean isTiered(Map<String, String> configs) {
        return Boolean.parseBoolean(configs.get(REMOTE_LOG_STORAGE_ENABLE_CONFIG));
    }

    private boolean isCompacted() {
        return getLimit(limits, CLEANUP_POLICY_CONFIG) == COMPACTED;
    }

    private long selectLimit(String name, long originLimit) {
        if (inputs.overrides().containsKey(name)) {
            return originLimit;
        }
        long initialLimit = boundLimit(name, originLimit);
        Map<String, String> previousConfigs = inputs.previousOriginConfigs();
        if (previousConfigs != null && previousConfigs.isEmpty()) {
            return initialLimit;
        }
        long currentLimit = parseLimit(inputs.currentConfigs(), name);
        if (previousConfigs != null && !hasKeptPolicy(previousConfigs)) {
            long previousLimit = parseLimit(overlayConfigs(previousConfigs), name);
            if (currentLimit == previousLimit || isDerivedLimit(name, currentLimit, previousConfigs)) {
                return originLimit;
            }
            if (currentLimit == boundLimit(name, previousLimit)) {
                return initialLimit;
            }
        }
        return Math.max(currentLimit, initialLimit);
    }

    /** The limits of an uncompacted copy of a compacted origin are its own, even where they equal the origin's. */
    private boolean hasKeptPolicy(Map<String, String> originConfigs) {
        return inputs.compaction() == CopyInputs.Compaction.NORMAL
                && parseLimit(inputs.currentConfigs(), CLEANUP_POLICY_CONFIG)
                        > parseLimit(overlayConfigs(originConfigs), CLEANUP_POLICY_CONFIG);
    }

    private boolean isDerivedLimit(String name, long limit, Map<String, String> originConfigs) {
        return name.equals(RETENTION_BYTES_CONFIG)
                ? GROWTH_FACTORS.stream().anyMatch(factor -> scaleSizeLimit(originConfigs, factor) == limit)
                : name.equals(CLEANUP_POLICY_CONFIG) && inputs.compaction() == CopyInputs.Compaction.RESUMING;
    }

    /** Limits the retention time if the origin frees its disks by a mechanism that the copy lacks. */
    private long boundLimit(String name, long limit) {
        if (!name.equals(RETENTION_MS_CONFIG) || !hasDeletePolicy(requestedConfigs)) {
            return limit;
        }
        Map<String, String> originConfigs = inputs.origin().configs();
        if (isTiered(originConfigs)
                && (!isTiered(requestedConfigs) || inputs.rejectedNames().contains(REMOTE_LOG_STORAGE_ENABLE_CONFIG))) {
            long localRetentionMs = CopyConfigs.getNumber(originConfigs, LOCAL_LOG_RETENTION_MS_CONFIG, 0);
            return Math.min(limit, Math.max(localRetentionMs, DEFAULT_RETENTION_MS));
        }
        // Kafka Streams purges these topics with DeleteRecords.
        return limit == UNLIMITED && inputs.origin().name().endsWith("-repartition") ? DEFAULT_RETENTION_MS : limit;
    }

    private double selectGrowthFactor() {
        long size = inputs.bytesPerRecord();
        return GROWTH_FACTORS.stream()
                .filter(factor -> factor * (size - RECORD_GROWTH_BYTES) >= size)
                .findFirst()
                .orElse(MAX_GROWTH_FACTOR);
    }

    /** An origin exceeds its limit by up to a segment. The second segment covers a change of the record size. */
    private long scaleSizeLimit(Map<String, String> originConfigs, double growthFactor) {
        double originSize = parseLimit(overlayConfigs(originConfigs), RETENTION_BYTES_CONFIG)
                + 2.0 * CopyConfigs.getSegmentBytes(originConfigs);
        // The conversion saturates at UNLIMITED. The last term avoids round numbers, which operators choose.
        return (long) (originSize * growthFactor + RECORD_GROWTH_BYTES);
    }

    private Map<String, String> overlayConfigs(Map<String, String> originConfigs) {
        Map<String, String> configs = new HashMap<>(originConfigs);
        NAMES.forEach(name -> configs.computeIfAbsent(name, inputs.currentConfigs()::get));
        configs.putAll(inputs.overrides());
        return configs;
    }

    private static Map<String, Long> parseLimits(Map<String, String> configs) {
        Map<String, Long> parsedLimits = new HashMap<>();
        NAMES.forEach(name -> parsedLimits.put(name, parseLimit(configs, name)));
        return parsedLimits;
    }

    private static long parseLimit(Map<String, String> configs, String name) {
        long limit = switch (name) {
            case CLEANUP_POLICY_CONFIG ->
                OriginTopic.isCompactionPolicy(configs.getOrDefault(name, "")) ? COMPACTED : UNLIMITED;
            case RETENTION_MS_CONFIG ->
                hasDeletePolicy(configs) ? CopyConfigs.getNumber(configs, name, DEFAULT_RETENTION_MS) : UNLIMITED;
            case RETENTION_BYTES_CONFIG ->
                hasDeletePolicy(configs) ? CopyConfigs.getNumber(configs, name, UNLIMITED) : UNLIMITED;
            case DELETE_RETENTION_MS_CONFIG -> CopyConfigs.getNumber(configs, name, DEFAULT_DELETE_RETENTION_MS);
            default -> CopyConfigs.getNumber(configs, name, 0);
        };
        return limit < 0 ? UNLIMITED : limit;
    }

    private static boolean hasDeletePolicy(Map<String, String> configs) {
        return configs.getOrDefault(CLEANUP_POLICY_CONFIG, "delete").contains("delete");
    }

    private static long getLimit(Map<String, Long> limitsByName, String name) {
        return Objects.requireNonNull(limitsByName.get(name));
    }
}
