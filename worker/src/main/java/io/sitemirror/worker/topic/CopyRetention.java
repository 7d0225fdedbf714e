package io.sitemirror.worker.topic;

import static io.sitemirror.worker.topic.RetentionValues.COMPACTED;
import static io.sitemirror.worker.topic.RetentionValues.UNLIMITED;
import static io.sitemirror.worker.topic.RetentionValues.hasDeletePolicy;
import static io.sitemirror.worker.topic.RetentionValues.parseLimit;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.DELETE_RETENTION_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MAX_COMPACTION_LAG_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.REMOTE_LOG_STORAGE_ENABLE_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.RETENTION_BYTES_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.RETENTION_MS_CONFIG;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.apache.commons.lang3.math.NumberUtils;

/**
 * Derives the configs of a copy that delete records.
 *
 * <p>The brokers do not expire a copy's records. The workers delete them after the origin has, as {@link TrimPolicy} says.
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

    /** The configs with which the brokers expire records. */
    public static final List<String> EXPIRY_NAMES = List.of(RETENTION_BYTES_CONFIG, RETENTION_MS_CONFIG);

    /**
     * A record without a timestamp expires with the newest entry before it. The sink keeps that entry younger than half of
     * this time, which is added to a time limit of the copy.
     */
    public static final Duration TIMESTAMP_MARGIN = Duration.ofMinutes(10);

    /**
     * The time within which a copy follows an origin that stops compacting, or pauses its compaction. The brokers compact
     * no younger record, and none after a younger fence marker. The last digits are those of a temporary limit.
     */
    public static final Duration MIN_COMPACTION_LAG = Duration.ofMillis(27_317);

    /** A copy's lag is known only within this time, so it can miss a tombstone with a shorter retention unnoticed. */
    public static final Duration MIN_TOMBSTONE_RETENTION = Duration.ofSeconds(10);

    private final CopyInputs inputs;
    private final Map<String, String> requestedConfigs;
    private final Map<String, Long> originLimits = new HashMap<>();
    private final Map<String, Long> keptLimits = new HashMap<>();

    public CopyRetention(CopyInputs inputs) {
        this.inputs = inputs;
        requestedConfigs = overlayConfigs(inputs.origin().configs());
        for (String name : NAMES) {
            originLimits.put(name, parseLimit(requestedConfigs, name));
            long keptLimit = Math.max(selectKeptLimit(name), selectFormerLimit(name));
            if (keptLimit >= 0) {
                keptLimits.put(name, keptLimit);
            }
        }
        if (inputs.compaction() == CopyInputs.Compaction.SUSPENDED) {
            originLimits.put(CLEANUP_POLICY_CONFIG, UNLIMITED);
        }
    }

    /** Returns the limits that workers did not derive. The copy never follows its origin below them. */
    public Map<String, Long> getKeptLimits() {
        return Map.copyOf(keptLimits);
    }

    /** Returns what former topics need of the kept limits, given the previous result {@code storedLimits}. */
    public Map<String, Long> findFormerLimits(Map<String, Long> storedLimits) {
        OriginTopic previous = inputs.previousOrigin();
        Map<String, Long> limits = new HashMap<>();
        keptLimits.forEach((name, keptLimit) -> {
            long limit = Math.max(storedLimits.getOrDefault(name, -1L), selectFormerLimit(name));
            if (previous == null) {
                // The catalog does not know which topics this copy has followed.
                limit = keptLimit;
            } else if (!previous.topicId().equals(inputs.origin().topicId())) {
                long previousLimit = parseLimit(previous.configs(), name);
                boolean needed = previousLimit > getOriginLimit(name) || keptLimits.containsKey(CLEANUP_POLICY_CONFIG);
                limit = Math.max(limit, needed ? previousLimit : -1);
            }
            if (limit >= 0) {
                limits.put(name, Math.min(limit, keptLimit));
            }
        });
        return Map.copyOf(limits);
    }

    /** Returns the values with which the copy retains more than its origin, without an override. */
    public Map<String, String> getKeptConfigs() {
        Map<String, String> configs = new TreeMap<>();
        keptLimits.forEach((name, limit) -> {
            boolean effective = isCompacted()
                    || !(name.equals(DELETE_RETENTION_MS_CONFIG) || name.equals(MIN_COMPACTION_LAG_MS_CONFIG));
            if (effective && limit > getOriginLimit(name)) {
                configs.put(name, formatLimit(name, limit));
            }
        });
        return configs;
    }

    /** Returns the limits by which the brokers expire records, because a topic policy rejects larger ones. */
    public List<String> getEnforcedNames() {
        return EXPIRY_NAMES.stream()
                .filter(name -> inputs.rejectedNames().contains(name) && isTrimmed(name))
                .toList();
    }

    /** Returns whether the brokers should compact nothing, but reject the necessary lag. */
    public boolean isCompactionEnforced() {
        return inputs.limits().isCompactionPaused()
                && followsOriginsCompaction()
                && !inputs.overrides().containsKey(MAX_COMPACTION_LAG_MS_CONFIG)
                && !RetentionValues.isTrimmedValue(selectCompactionLagMs());
    }

    /** Returns whether the origin is compacted, but an override or a pause decides on the compaction of the copy. */
    public boolean ignoresOriginsCompaction() {
        return overridesOriginsCompaction()
                || (inputs.origin().isCompacted() && RetentionValues.isTrimmedValue(selectCompactionLagMs()));
    }

    /** Returns whether the origin is compacted, but an override or a kept policy decides on the compaction of the copy. */
    public boolean overridesOriginsCompaction() {
        return inputs.origin().isCompacted()
                && (keptLimits.containsKey(CLEANUP_POLICY_CONFIG)
                        || inputs.overrides().containsKey(CLEANUP_POLICY_CONFIG)
                        || inputs.overrides().containsKey(MIN_COMPACTION_LAG_MS_CONFIG));
    }

    /** Returns whether {@code configs} are those of {@link CopyLimits#withCompactionPaused}. */
    public static boolean isCompactionPaused(Map<String, String> configs) {
        return RetentionValues.isTrimmedValue(parseLimit(configs, MIN_COMPACTION_LAG_MS_CONFIG));
    }

    /** Returns whether local disks hold all that the origin keeps in tiered storage, without an override that says so. */
    public boolean lacksTieredStorage() {
        return isTiered(inputs.origin().configs())
                && inputs.rejectedNames().contains(REMOTE_LOG_STORAGE_ENABLE_CONFIG)
                && EXPIRY_NAMES.stream().noneMatch(inputs.overrides()::containsKey);
    }

    /** Returns the time for which the copy usually holds a record, or {@link Long#MAX_VALUE}. */
    long getRetentionMs() {
        return getLimit(RETENTION_MS_CONFIG);
    }

    Map<String, String> toConfigs() {
        Map<String, String> configs = new HashMap<>();
        NAMES.forEach(name -> configs.put(name, formatLimit(name, getLimit(name))));
        if (isTrimmed(RETENTION_MS_CONFIG)) {
            configs.put(RETENTION_MS_CONFIG, Long.toString(selectTimeLimit()));
        }
        if (isTrimmed(RETENTION_BYTES_CONFIG)) {
            configs.put(RETENTION_BYTES_CONFIG, Long.toString(selectSizeLimit()));
        }
        configs.put(MIN_COMPACTION_LAG_MS_CONFIG, Long.toString(selectCompactionLagMs()));
        return configs;
    }

    /** Returns {@link Long#MAX_VALUE} unless the origin of {@code copy} is compacted, or has been. */
    public static long getTombstoneRetentionMs(RemoteTopic copy) {
        OriginTopic origin = copy.origin();
        return origin.isCompacted() || copy.history().compactionEndedMs() > 0
                ? parseLimit(origin.configs(), DELETE_RETENTION_MS_CONFIG)
                : UNLIMITED;
    }

    /** Returns whether {@code value} is a limit that workers have raised, and lower again if the brokers reject it. */
    public static boolean isRaisedLimit(String name, String value) {
        return NAMES.contains(name) && RetentionValues.isWorkerValue(NumberUtils.toLong(value));
    }

    /** Returns whether the brokers delete old records of a topic with {@code configs}. */
    public static boolean hasExpiryLimit(Map<String, String> configs) {
        return EXPIRY_NAMES.stream()
                .mapToLong(name -> parseLimit(configs, name))
                .anyMatch(limit -> limit != UNLIMITED && !RetentionValues.isTrimmedValue(limit));
    }

    /** Returns replacements for the raised limits in {@code currentConfigs}, with which a copy needs no worker. */
    public static Map<String, String> getPlainLimits(OriginTopic origin, Map<String, String> currentConfigs) {
        Map<String, String> configs = new CopyRetention(new CopyInputs(
                        origin,
                        currentConfigs,
                        false,
                        origin,
                        Map.of(),
                        Map.of(),
                        Map.of(),
                        CopyLimits.NONE,
                        0,
                        false,
                        CopyInputs.Compaction.NORMAL,
                        NAMES))
                .toConfigs();
        // A temporary expiry limit is finite, and may cover a kept limit that only the catalog has.
        configs.keySet()
                .removeIf(name -> EXPIRY_NAMES.contains(name)
                        ? !RetentionValues.isTrimmedValue(parseLimit(currentConfigs, name))
                        : !isRaisedLimit(name, currentConfigs.getOrDefault(name, "")));
        long maxLagMs = CopyConfigs.getNumber(origin.configs(), MAX_COMPACTION_LAG_MS_CONFIG, UNLIMITED);
        if (RetentionValues.isWorkerValue(CopyConfigs.getNumber(currentConfigs, MAX_COMPACTION_LAG_MS_CONFIG, 0))) {
            configs.put(
                    MAX_COMPACTION_LAG_MS_CONFIG,
                    Long.toString(Math.max(maxLagMs, parseLimit(configs, MIN_COMPACTION_LAG_MS_CONFIG))));
        }
        return configs;
    }

    static boolean isTiered(Map<String, String> configs) {
        return Boolean.parseBoolean(configs.get(REMOTE_LOG_STORAGE_ENABLE_CONFIG));
    }

    private String formatLimit(String name, long limit) {
        boolean deletes = !isCompacted()
                || hasDeletePolicy(requestedConfigs)
                || inputs.limits().deletionPending();
        if (name.equals(CLEANUP_POLICY_CONFIG)) {
            String compactionPolicy = deletes ? "compact,delete" : "compact";
            return limit == COMPACTED ? compactionPolicy : "delete";
        }
        if (EXPIRY_NAMES.contains(name) && limit == UNLIMITED) {
            return deletes ? "-1" : requestedConfigs.getOrDefault(name, "-1");
        }
        return Long.toString(limit);
    }

    /** Returns whether the workers enforce the limit. An origin without the policy {@code delete} has none to follow. */
    private boolean isTrimmed(String name) {
        return !inputs.overrides().containsKey(name)
                && hasDeletePolicy(inputs.origin().configs())
                && getLimit(name) != UNLIMITED;
    }

    private long selectTimeLimit() {
        long limit = getLimit(RETENTION_MS_CONFIG);
        if (inputs.rejectedNames().contains(RETENTION_MS_CONFIG)) {
            return keptLimits.containsKey(RETENTION_MS_CONFIG) || !inputs.hasRetentionMargin()
                    ? limit
                    : limit + TIMESTAMP_MARGIN.toMillis();
        }
        return RetentionValues.encodeTrimmedLimit(keptLimits.getOrDefault(RETENTION_MS_CONFIG, 0L));
    }

    /** The workers measure no sizes when they delete, so the brokers enforce a kept size limit. */
    private long selectSizeLimit() {
        long limit = getLimit(RETENTION_BYTES_CONFIG);
        long originLimit = getOriginLimit(RETENTION_BYTES_CONFIG);
        if (limit > originLimit || inputs.rejectedNames().contains(RETENTION_BYTES_CONFIG)) {
            return Math.max(
                    limit, RetentionValues.getMaxCopySize(inputs.origin().configs()));
        }
        return RetentionValues.encodeTrimmedLimit(keptLimits.getOrDefault(RETENTION_BYTES_CONFIG, 0L));
    }

    private long selectCompactionLagMs() {
        long limit = getLimit(MIN_COMPACTION_LAG_MS_CONFIG);
        if (!followsOriginsCompaction() || inputs.rejectedNames().contains(MIN_COMPACTION_LAG_MS_CONFIG)) {
            return limit;
        }
        // Brokers reject a minimum lag above the maximum, which is raised with it where that is allowed.
        boolean maxLagRejected = inputs.rejectedNames().contains(MAX_COMPACTION_LAG_MS_CONFIG);
        long maxLagMs = CopyConfigs.getNumber(
                maxLagRejected ? inputs.currentConfigs() : requestedConfigs, MAX_COMPACTION_LAG_MS_CONFIG, UNLIMITED);
        boolean maxLagFixed = maxLagMs != UNLIMITED
                && (maxLagRejected || inputs.overrides().containsKey(MAX_COMPACTION_LAG_MS_CONFIG));
        if (inputs.limits().isCompactionPaused() && !maxLagFixed) {
            return RetentionValues.encodeTrimmedLimit(keptLimits.getOrDefault(MIN_COMPACTION_LAG_MS_CONFIG, 0L));
        }
        long lagMs = Math.min(inputs.limits().compactionLagMs(), maxLagMs - RetentionValues.SUFFIX_MODULUS);
        if (!maxLagFixed || maxLagMs >= MIN_COMPACTION_LAG.toMillis()) {
            lagMs = Math.max(lagMs, MIN_COMPACTION_LAG.toMillis());
        }
        return lagMs > limit ? RetentionValues.encodeTemporaryLimit(lagMs) : limit;
    }

    private boolean followsOriginsCompaction() {
        return isCompacted()
                && !inputs.overrides().containsKey(CLEANUP_POLICY_CONFIG)
                && !inputs.overrides().containsKey(MIN_COMPACTION_LAG_MS_CONFIG);
    }

    private boolean isCompacted() {
        return getLimit(CLEANUP_POLICY_CONFIG) == COMPACTED;
    }

    private long getLimit(String name) {
        return Math.max(getOriginLimit(name), keptLimits.getOrDefault(name, 0L));
    }

    private long getOriginLimit(String name) {
        return Objects.requireNonNull(originLimits.get(name));
    }

    /** Returns -1 unless a peer holds records of a former topic that need a higher limit than the origin's. */
    private long selectFormerLimit(String name) {
        long limit = RetentionValues.decodeKeptLimit(inputs.formerLimits().getOrDefault(name, 0L));
        return limit > getOriginLimit(name) && !inputs.overrides().containsKey(name) ? limit : -1;
    }

    /** Returns -1 if the copy keeps no limit. */
    private long selectKeptLimit(String name) {
        OriginTopic previous = inputs.previousOrigin();
        if (inputs.overrides().containsKey(name) || inputs.empty()) {
            return -1;
        }
        long originLimit = getOriginLimit(name);
        long currentLimit = parseLimit(inputs.currentConfigs(), name);
        long storedLimit = RetentionValues.decodeKeptLimit(inputs.keptLimits().getOrDefault(name, 0L));
        boolean sameTopic =
                previous != null && previous.topicId().equals(inputs.origin().topicId());
        boolean policyKept = hasKeptPolicy((previous != null && sameTopic ? previous : inputs.origin()).configs());
        boolean chosenByWorkers = RetentionValues.isWorkerValue(currentLimit)
                || (previous != null
                        && name.equals(RETENTION_BYTES_CONFIG)
                        && RetentionValues.isScaledSizeLimit(currentLimit, previous.configs()));
        if (chosenByWorkers) {
            // The records of a former topic keep that topic's limit.
            long formerLimit = previous == null || sameTopic ? 0 : parseLimit(previous.configs(), name);
            long encodedLimit =
                    RetentionValues.isWorkerValue(currentLimit) ? RetentionValues.decodeKeptLimit(currentLimit) : 0;
            long limit = Math.max(Math.max(storedLimit, encodedLimit), formerLimit > originLimit ? formerLimit : 0);
            return limit > 0 ? limit : -1;
        }
        boolean derived = (name.equals(CLEANUP_POLICY_CONFIG) && inputs.compaction() == CopyInputs.Compaction.SUSPENDED)
                || (previous != null && sameTopic && !policyKept && isDerivedLimit(name, currentLimit, previous));
        // Brokers refuse to compact a tiered topic, and disabling its tiering would delete records.
        boolean changeable = derived && !(name.equals(CLEANUP_POLICY_CONFIG) && isTiered(inputs.currentConfigs()));
        if (!changeable && (currentLimit > originLimit || (policyKept && currentLimit == originLimit))) {
            return currentLimit;
        }
        return storedLimit > 0 && storedLimit <= currentLimit ? storedLimit : -1;
    }

    /** The limits of an uncompacted copy of a compacted origin are its own, even where they equal the origin's. */
    private boolean hasKeptPolicy(Map<String, String> originConfigs) {
        return inputs.compaction() == CopyInputs.Compaction.NORMAL
                && parseLimit(inputs.currentConfigs(), CLEANUP_POLICY_CONFIG)
                        > parseLimit(overlayConfigs(originConfigs), CLEANUP_POLICY_CONFIG);
    }

    private boolean isDerivedLimit(String name, long limit, OriginTopic origin) {
        long originLimit = parseLimit(overlayConfigs(origin.configs()), name);
        return limit == originLimit
                || (name.equals(RETENTION_MS_CONFIG) && limit - TIMESTAMP_MARGIN.toMillis() == originLimit)
                || (name.equals(CLEANUP_POLICY_CONFIG) && inputs.compaction() == CopyInputs.Compaction.RESUMING);
    }

    private Map<String, String> overlayConfigs(Map<String, String> originConfigs) {
        Map<String, String> configs = new HashMap<>(originConfigs);
        NAMES.stream()
                .filter(name -> !EXPIRY_NAMES.contains(name))
                .forEach(name -> configs.computeIfAbsent(name, inputs.currentConfigs()::get));
        configs.putAll(inputs.overrides());
        return configs;
    }
}
