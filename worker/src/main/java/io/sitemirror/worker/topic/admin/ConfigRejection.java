package io.sitemirror.worker.topic.admin;

import io.sitemirror.worker.topic.CopyRetention;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.PolicyViolationException;

/**
 * The configs because of which a cluster rejects a request for one topic.
 *
 * @param optionalNames the request succeeds without these, which only tune storage or are limits that workers can lower
 * @param requiredNames the request succeeds without any one of these, which the topic needs
 */
public record ConfigRejection(Set<String> optionalNames, Set<String> requiredNames) {
    private static final List<String> OPTIONAL_NAMES = List.of(
            TopicConfig.SEGMENT_BYTES_CONFIG,
            TopicConfig.SEGMENT_MS_CONFIG,
            TopicConfig.SEGMENT_JITTER_MS_CONFIG,
            TopicConfig.SEGMENT_INDEX_BYTES_CONFIG,
            TopicConfig.MIN_CLEANABLE_DIRTY_RATIO_CONFIG,
            TopicConfig.MAX_COMPACTION_LAG_MS_CONFIG,
            TopicConfig.REMOTE_LOG_STORAGE_ENABLE_CONFIG,
            TopicConfig.LOCAL_LOG_RETENTION_MS_CONFIG,
            TopicConfig.LOCAL_LOG_RETENTION_BYTES_CONFIG);

    /** Sends a request that changes nothing. */
    @FunctionalInterface
    public interface Validator {
        /** Throws {@link KafkaException} unless the cluster accepts {@code configs}. */
        void validateConfigs(Map<String, String> configs);
    }

    /** Returns whether a config can be the cause of {@code failure}. */
    public static boolean isRejection(KafkaException failure) {
        // Authorization failures are subclasses of InvalidConfigurationException.
        return failure instanceof PolicyViolationException
                || failure.getClass() == InvalidConfigurationException.class
                || failure instanceof InvalidRequestException;
    }

    /** Finds the rejected configs by trial, because a policy's message is free text. No override is optional. */
    public static ConfigRejection findCause(
            Map<String, String> configs, Set<String> overriddenNames, Validator validator) {
        List<String> candidates = Stream.concat(
                        OPTIONAL_NAMES.stream(),
                        new TreeMap<>(configs)
                                .entrySet().stream()
                                        .filter(entry -> CopyRetention.isRaisedLimit(entry.getKey(), entry.getValue()))
                                        .map(Map.Entry::getKey))
                .filter(name -> configs.containsKey(name) && !overriddenNames.contains(name))
                .toList();
        Set<String> omittedNames = new TreeSet<>(candidates);
        if (isAccepted(configs, omittedNames, validator)) {
            for (String name : candidates) {
                omittedNames.remove(name);
                if (!isAccepted(configs, omittedNames, validator)) {
                    omittedNames.add(name);
                }
            }
            return new ConfigRejection(omittedNames, Set.of());
        }
        Set<String> requiredNames = new TreeSet<>();
        for (String name : configs.keySet()) {
            if (omittedNames.add(name)) {
                if (isAccepted(configs, omittedNames, validator)) {
                    requiredNames.add(name);
                }
                omittedNames.remove(name);
            }
        }
        return new ConfigRejection(Set.of(), requiredNames);
    }

    /** Returns the fix for a rejection of {@code configs} that omitting optional ones does not resolve. */
    public String describeFix(Map<String, String> configs) {
        Map<String, String> suspects = new TreeMap<>(configs);
        if (requiredNames.isEmpty()) {
            return "Make the brokers and their topic policy accept the topic's partitions, replication and configs "
                    + suspects + ".";
        }
        suspects.keySet().retainAll(requiredNames);
        return "Make the brokers and their topic policy accept the required config " + suspects + ".";
    }

    private static boolean isAccepted(Map<String, String> configs, Set<String> omittedNames, Validator validator) {
        Map<String, String> remainingConfigs = new HashMap<>(configs);
        remainingConfigs.keySet().removeAll(omittedNames);
        try {
            validator.validateConfigs(remainingConfigs);
            return true;
        } catch (KafkaException e) {
            if (isRejection(e)) {
                return false;
            }
            throw e;
        }
    }
}
