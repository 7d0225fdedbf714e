package io.sitemirror.worker.topic;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.math.NumberUtils;

/**
 * What the records of former origin topics need from each copy that gets them. The origin no longer knows that, so a peer
 * adds it to the configs in the list of its copies.
 *
 * @param partitionCount covers all partitions with such records; 0 if the origin's count does
 * @param limits by config name, as in {@link CopyRetention#getKeptLimits}
 */
public record FormerTopics(int partitionCount, Map<String, Long> limits) {
    public static final FormerTopics NONE = new FormerTopics(0, Map.of());

    /** The value is the partition count, followed by {@code ,NAME=LIMIT} for each limit. */
    static final String CONFIG_NAME = "sitemirror.former-topics";

    /** Ignores the parts of the value that are invalid. */
    public static FormerTopics fromConfigs(Map<String, String> configs) {
        String value = configs.get(CONFIG_NAME);
        if (value == null) {
            return NONE;
        }
        int partitionCount = NumberUtils.toInt(StringUtils.substringBefore(value, ','));
        return new FormerTopics(
                partitionCount <= TopicCodec.MAX_PARTITION_COUNT ? partitionCount : 0,
                Arrays.stream(value.split(",", -1))
                        .filter(part -> CopyRetention.NAMES.contains(StringUtils.substringBefore(part, '=')))
                        .collect(Collectors.toUnmodifiableMap(
                                part -> StringUtils.substringBefore(part, '='),
                                part -> NumberUtils.toLong(StringUtils.substringAfter(part, '=')),
                                Math::max)));
    }

    public Map<String, String> addToConfigs(Map<String, String> configs) {
        if (equals(NONE)) {
            return configs;
        }
        StringBuilder value = new StringBuilder().append(partitionCount);
        new TreeMap<>(limits)
                .forEach((name, limit) ->
                        value.append(',').append(name).append('=').append(limit));
        return CopyConfigs.addAnnotation(configs, CONFIG_NAME, value.toString());
    }

    /** Returns what covers the needs of both. */
    public FormerTopics mergeWith(FormerTopics other) {
        Map<String, Long> merged = new HashMap<>(limits);
        other.limits.forEach((name, limit) -> merged.merge(name, limit, Math::max));
        return new FormerTopics(Math.max(partitionCount, other.partitionCount), Map.copyOf(merged));
    }
}
