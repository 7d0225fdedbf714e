package io.sitemirror.worker.topic.reconcile;

import static org.apache.kafka.common.config.TopicConfig.MAX_MESSAGE_BYTES_CONFIG;

import io.sitemirror.worker.topic.admin.ConfigRejection;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds and remembers the configs of each copy that the local cluster rejects. */
final class RejectedConfigs {
    private static final Logger LOG = LoggerFactory.getLogger(RejectedConfigs.class);
    private static final long RETRY_INTERVAL_NANOS = Duration.ofMinutes(10).toNanos();

    private record Diagnosis(Map<String, String> configs, ConfigRejection rejection) {}

    private final Map<String, Set<String>> omittedNames = new HashMap<>();
    private final Map<String, Diagnosis> diagnoses = new HashMap<>();
    private final ReconcilerContext context;
    private long lastRetryNanos;

    RejectedConfigs(ReconcilerContext context) {
        this.context = context;
        lastRetryNanos = context.nanoClock().getAsLong();
    }

    /** Forgets the rejections periodically, because brokers and policies change. */
    void expireRejections() {
        long nowNanos = context.nanoClock().getAsLong();
        if (nowNanos - lastRetryNanos > RETRY_INTERVAL_NANOS) {
            lastRetryNanos = nowNanos;
            omittedNames.clear();
            diagnoses.clear();
        }
    }

    Set<String> getOmittedNames(String copyName) {
        return Set.copyOf(omittedNames.getOrDefault(copyName, Set.of()));
    }

    /** Omits the rejected optional configs from later requests, or reports the required ones. */
    void handleRejection(
            String copyName,
            KafkaException failure,
            Map<String, String> configs,
            Set<String> overriddenNames,
            ConfigRejection.Validator validator) {
        Diagnosis diagnosis = diagnoses.get(copyName);
        if (diagnosis == null || !diagnosis.configs().equals(configs)) {
            diagnosis = new Diagnosis(configs, ConfigRejection.findCause(configs, overriddenNames, validator));
        }
        // Only the headroom in max.message.bytes is optional, so a second rejection of that config is final.
        Set<String> optionalNames = diagnosis.rejection().requiredNames().contains(MAX_MESSAGE_BYTES_CONFIG)
                        && !getOmittedNames(copyName).contains(MAX_MESSAGE_BYTES_CONFIG)
                ? Set.of(MAX_MESSAGE_BYTES_CONFIG)
                : diagnosis.rejection().optionalNames();
        if (optionalNames.isEmpty()) {
            diagnoses.put(copyName, diagnosis);
            context.problems()
                    .report(
                            "topic_operation_failed",
                            copyName,
                            "The brokers of site " + context.site() + " reject the copy's settings: "
                                    + failure.getMessage(),
                            diagnosis.rejection().describeFix(configs)
                                    + " topics.overrides can set another retention.");
        } else {
            LOG.info("Omitting the configs {} of topic {}: {}", optionalNames, copyName, failure.getMessage());
            omittedNames.computeIfAbsent(copyName, unused -> new HashSet<>()).addAll(optionalNames);
        }
    }
}
