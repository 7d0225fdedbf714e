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
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the configs of a copy that delete records.
 *
 * <p>Each config becomes a limit, of which a higher value retains more. A limit falls only by an override, or together
 * with the origin's if the copy still has the value that workers derived. Any other value was chosen by an operator or
 * for the records of an earlier topic. It is stored as a kept limit, because the origin may later have the same value.
 */
public final class CopyRetention {
    /** These configs depend on each other, so a request sets all of them or none. */
    public static final Set<String> NAMES = Set.of(
            CLEANUP_POLICY_CONFIG,
            RETENTION_MS_CONFIG,
            RETENTION_BYTES_CONFIG,
            DELETE_RETENTION_MS_CONFIG,
            MIN_COMPACTION_LAG_MS_CONFIG);

    /**
     * A record without a timestamp expires with the newest entry before it. The sink keeps that entry younger than half of
     * this time, and the copy retains for this much longer than its origin.
     */
    public static final Duration TIMESTAMP_MARGIN = Duration.ofMinutes(10);

    private static final long UNLIMITED = Long.MAX_VALUE;
    private static final long COMPACTED = 0;
    private static final long DEFAULT_RETENTION_MS = Duration.ofDays(7).toMillis();
    private static final long DEFAULT_DELETE_RETENTION_MS = Duration.ofDays(1).toMillis();

    /** More than 30,000 years. */
    private static final long MAX_FINITE_RETENTION_MS = 1_000_000_000_000_000L;

    /** The origin header with its two lengths, and one more byte in the record's length. */
    private static final int RECORD_GROWTH_BYTES = OriginHeader.KEY.length() + OriginHeader.SIZE + 3;

    /** The growth of the smallest record, which has 7 bytes, by its header. Recompression can exceed it. */
    private static final double MAX_GROWTH_FACTOR = 8;

    /** The headers of five million records, which may arrive before the next measurement raises the factor. */
    private static final long UNMEASURED_GROWTH_BYTES = 256 << 20;

    /** With few factors, a derived size limit rarely changes and is distinguishable from an operator's. */
    private static final List<Double> GROWTH_FACTORS = Stream.concat(
                    Stream.of(1.125, 1.25, 1.5, 2.0, 3.0, 5.0),
                    Stream.iterate(MAX_GROWTH_FACTOR, factor -> factor * 2).limit(30))
            .toList();

    private final CopyInputs inputs;
    private final Map<String, String> requestedConfigs;
    private final Map<String, Long> originLimits;
    private final Map<String, Long> limits = new HashMap<>();
    private final Map<String, Long> keptLimits = new HashMap<>();
    private final List<String> keptNames;
    private final OptionalLong boundMs;

    public CopyRetention(CopyInputs inputs) {
        this.inputs = inputs;
        requestedConfigs = overlayConfigs(inputs.origin().configs());
        originLimits = parseLimits(requestedConfigs);
        if (!inputs.overrides().containsKey(RETENTION_BYTES_CONFIG)) {
            originLimits.put(
                    RETENTION_BYTES_CONFIG,
                    scaleSizeLimit(inputs.origin().configs(), selectGrowthFactor(), UNMEASURED_GROWTH_BYTES));
        }
        originLimits.put(RETENTION_MS_CONFIG, addMargin(getLimit(originLimits, RETENTION_MS_CONFIG)));
        originLimits.forEach((name, limit) -> limits.put(name, selectLimit(name, limit)));
        long originRetentionMs = getLimit(originLimits, RETENTION_MS_CONFIG);
        boundMs = getRetentionMs() < originRetentionMs ? OptionalLong.of(getRetentionMs()) : OptionalLong.empty();
        if (boundMs.isPresent()
                && (inputs.bound() == CopyInputs.Bound.SUSPENDED
                        || (inputs.bound() == CopyInputs.Bound.UNCHANGED && hasSuspendedBound()))) {
            limits.put(RETENTION_MS_CONFIG, getSuspendedBoundMs(inputs.origin().configs()));
        }
        if (inputs.compaction() == CopyInputs.Compaction.SUSPENDED) {
            limits.put(CLEANUP_POLICY_CONFIG, UNLIMITED);
            originLimits.put(CLEANUP_POLICY_CONFIG, UNLIMITED);
        }
        keptNames = findKeptNames();
    }

    /** Returns the limits that workers did not derive. The copy never follows its origin below them. */
    public Map<String, Long> getKeptLimits() {
        return Map.copyOf(keptLimits);
    }

    /** Returns the configs with which the copy retains more than its origin, without an override. */
    public List<String> getKeptNames() {
        return keptNames;
    }

    private List<String> findKeptNames() {
        return keptLimits.keySet().stream()
                .filter(name -> getLimit(limits, name) > getLimit(originLimits, name))
                .filter(name -> isCompacted()
                        || !(name.equals(DELETE_RETENTION_MS_CONFIG) || name.equals(MIN_COMPACTION_LAG_MS_CONFIG)))
                .sorted()
                .toList();
    }

    /** Returns the mechanism that frees the origin's disks and not the copy's, or null if there is none. */
    public @Nullable String findMissingCleanup() {
        if (!hasDeletePolicy(requestedConfigs) || inputs.overrides().containsKey(RETENTION_MS_CONFIG)) {
            return null;
        }
        if (lacksTieredStorage()) {
            return "tiered storage";
        }
        return inputs.origin().name().endsWith("-repartition")
                        && getLimit(originLimits, RETENTION_MS_CONFIG) == UNLIMITED
                ? "its records purged by Kafka Streams"
                : null;
    }

    /** Returns the retention time that replaces {@link #findMissingCleanup}, if it is shorter than the origin's. */
    public OptionalLong findBoundMs() {
        return boundMs;
    }

    /** Returns whether a new copy would have a bound, but this one has none or a suspended one. */
    public boolean isUnbounded() {
        long originRetentionMs = getLimit(originLimits, RETENTION_MS_CONFIG);
        return findMissingCleanup() != null
                && boundLimit(RETENTION_MS_CONFIG, originRetentionMs) < originRetentionMs
                && getRetentionMs() >= getSuspendedBoundMs(inputs.origin().configs());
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

    /** Returns {@link Long#MAX_VALUE} unless {@code origin} is compacted. */
    public static long getTombstoneRetentionMs(OriginTopic origin) {
        return origin.isCompacted() ? parseLimit(origin.configs(), DELETE_RETENTION_MS_CONFIG) : UNLIMITED;
    }

    /** Returns whether copies are bounded on the assumption that Kafka Streams purges {@code origin}. */
    public static boolean isAssumedPurged(OriginTopic origin) {
        return origin.name().endsWith("-repartition")
                && hasDeletePolicy(origin.configs())
                && parseLimit(origin.configs(), RETENTION_MS_CONFIG) == UNLIMITED;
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
        Long storedLimit = inputs.keptLimits().get(name);
        boolean policyKept =
                hasKeptPolicy(previousConfigs == null ? inputs.origin().configs() : previousConfigs);
        boolean derived = (name.equals(RETENTION_MS_CONFIG) && hasSuspendedBound())
                || (name.equals(CLEANUP_POLICY_CONFIG) && inputs.compaction() == CopyInputs.Compaction.SUSPENDED)
                || (previousConfigs != null && !policyKept && isDerivedLimit(name, currentLimit, previousConfigs));
        // Brokers refuse to compact a tiered topic, and disabling its tiering would delete records.
        boolean changeable = derived && !(name.equals(CLEANUP_POLICY_CONFIG) && isTiered(inputs.currentConfigs()));
        if (!changeable && (currentLimit > initialLimit || (policyKept && currentLimit == initialLimit))) {
            keptLimits.put(name, currentLimit);
        } else if (storedLimit != null && storedLimit <= currentLimit) {
            keptLimits.put(name, storedLimit);
        }
        long formerLimit = Math.min(currentLimit, originLimit);
        if (formerLimit > initialLimit && !hasSuspendedBound()) {
            // A bound does not shorten an existing copy.
            if (formerLimit < originLimit) {
                keptLimits.put(name, formerLimit);
            }
            initialLimit = formerLimit;
        }
        return Math.max(initialLimit, keptLimits.getOrDefault(name, initialLimit));
    }

    private boolean hasSuspendedBound() {
        Map<String, String> previousConfigs = inputs.previousOriginConfigs();
        return previousConfigs != null
                && parseLimit(inputs.currentConfigs(), RETENTION_MS_CONFIG) == getSuspendedBoundMs(previousConfigs);
    }

    /** One millisecond less than the origin's time distinguishes a suspended bound from a copy that never had one. */
    private static long getSuspendedBoundMs(Map<String, String> originConfigs) {
        return Math.min(parseLimit(originConfigs, RETENTION_MS_CONFIG), MAX_FINITE_RETENTION_MS) - 1;
    }

    private boolean lacksTieredStorage() {
        return isTiered(inputs.origin().configs())
                && (!isTiered(requestedConfigs) || inputs.rejectedNames().contains(REMOTE_LOG_STORAGE_ENABLE_CONFIG));
    }

    /** The limits of an uncompacted copy of a compacted origin are its own, even where they equal the origin's. */
    private boolean hasKeptPolicy(Map<String, String> originConfigs) {
        return inputs.compaction() == CopyInputs.Compaction.NORMAL
                && parseLimit(inputs.currentConfigs(), CLEANUP_POLICY_CONFIG)
                        > parseLimit(overlayConfigs(originConfigs), CLEANUP_POLICY_CONFIG);
    }

    private boolean isDerivedLimit(String name, long limit, Map<String, String> originConfigs) {
        long originLimit = parseLimit(overlayConfigs(originConfigs), name);
        if (limit == originLimit
                || limit == boundLimit(name, originLimit)
                || (name.equals(RETENTION_MS_CONFIG) && limit == addMargin(originLimit))) {
            return true;
        }
        return name.equals(RETENTION_BYTES_CONFIG)
                ? findGrowthFactor(limit, originConfigs).isPresent()
                : name.equals(CLEANUP_POLICY_CONFIG) && inputs.compaction() == CopyInputs.Compaction.RESUMING;
    }

    private long addMargin(long retentionMs) {
        return inputs.hasRetentionMargin()
                        && !inputs.overrides().containsKey(RETENTION_MS_CONFIG)
                        && retentionMs < MAX_FINITE_RETENTION_MS
                ? retentionMs + TIMESTAMP_MARGIN.toMillis()
                : retentionMs;
    }

    /** Limits the retention time if the origin frees its disks by a mechanism that the copy lacks. */
    private long boundLimit(String name, long limit) {
        if (!name.equals(RETENTION_MS_CONFIG) || !hasDeletePolicy(requestedConfigs)) {
            return limit;
        }
        if (lacksTieredStorage()) {
            long localRetentionMs = CopyConfigs.getNumber(inputs.origin().configs(), LOCAL_LOG_RETENTION_MS_CONFIG, 0);
            long maxLimit = Math.max(localRetentionMs, DEFAULT_RETENTION_MS);
            return limit <= addMargin(maxLimit) ? limit : maxLimit;
        }
        // Kafka Streams purges these topics with DeleteRecords.
        return limit == UNLIMITED && inputs.origin().name().endsWith("-repartition") ? DEFAULT_RETENTION_MS : limit;
    }

    /** Without the origin's record sizes, the factor does not fall. */
    private double selectGrowthFactor() {
        long size = inputs.growth().bytesPerRecord();
        double minFactor = inputs.growth().ratio() > 0
                ? inputs.growth().ratio()
                : findGrowthFactor(
                                parseLimit(inputs.currentConfigs(), RETENTION_BYTES_CONFIG),
                                Objects.requireNonNullElse(
                                        inputs.previousOriginConfigs(),
                                        inputs.origin().configs()))
                        .orElse(MAX_GROWTH_FACTOR);
        return GROWTH_FACTORS.stream()
                .filter(factor -> factor >= minFactor
                        && (factor >= MAX_GROWTH_FACTOR || factor * (size - RECORD_GROWTH_BYTES) >= size))
                .findFirst()
                .orElse(minFactor);
    }

    /** Returns the factor from which workers derive {@code limit}. Earlier releases added nothing to the factor 8. */
    private Optional<Double> findGrowthFactor(long limit, Map<String, String> originConfigs) {
        return GROWTH_FACTORS.stream()
                .filter(factor -> scaleSizeLimit(originConfigs, factor, UNMEASURED_GROWTH_BYTES) == limit
                        || (factor == MAX_GROWTH_FACTOR && scaleSizeLimit(originConfigs, factor, 0) == limit))
                .filter(factor -> limit != UNLIMITED)
                .findFirst();
    }

    /** An origin exceeds its limit by up to a segment. The second segment covers a change of the record size. */
    private long scaleSizeLimit(Map<String, String> originConfigs, double growthFactor, long slackBytes) {
        double originSize = parseLimit(overlayConfigs(originConfigs), RETENTION_BYTES_CONFIG)
                + 2.0 * CopyConfigs.getSegmentBytes(originConfigs);
        // The conversion saturates at UNLIMITED. The last term avoids round numbers, which operators choose.
        return (long) (originSize * growthFactor + slackBytes + RECORD_GROWTH_BYTES);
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
