package io.sitemirror.worker.preflight;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.topic.CopyConfigs;
import io.sitemirror.worker.topic.CopyInputs;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.TopicNames;
import io.sitemirror.worker.topic.admin.ConfigRejection;
import io.sitemirror.worker.topic.admin.Durability;
import io.sitemirror.worker.topic.admin.InternalTopics;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;

/** Lets the controller validate the topics that workers would create. */
final class CreationCheck {
    private static final String CHECK = "topic creation";
    private static final String PROBE_NAME = "creation-check";

    private final Admin admin;
    private final SiteTopics topics;
    private final Findings findings;

    CreationCheck(Admin admin, SiteTopics topics, Findings findings) {
        this.admin = admin;
        this.topics = topics;
        this.findings = findings;
    }

    void run() {
        try {
            Durability durability =
                    Durability.resolve(admin, topics.config().replication().factor());
            validateTopic(
                            durability,
                            TopicNames.INTERNAL_PREFIX + PROBE_NAME,
                            InternalTopics.DEFAULT_CONFIGS,
                            Set.of(),
                            "internal topics")
                    .ifPresent(topic -> checkBrokerDefaults(durability, topic));
            List<String> originSites = topics.config().getOtherSites(topics.site());
            originSites.forEach(site -> validateCopy(durability, site, Map.of(), "copies from " + site));
            topics.config().topics().overrides().stream()
                    .filter(override -> override.includesSite(topics.site()))
                    .forEach(override -> validateCopy(
                            durability,
                            originSites.get(0),
                            override.configs(),
                            "the override for " + override.pattern()));
        } catch (AuthorizationException e) {
            findings.addFailure(CHECK, "Not checked: " + e.getMessage(), "Grant the missing permissions.");
        } catch (InvalidReplicationFactorException e) {
            findings.addFailure(
                    CHECK, String.valueOf(e.getMessage()), "Start more brokers, or lower replication.factor.");
        }
    }

    private void validateCopy(Durability durability, String originSite, Map<String, String> overrides, String subject) {
        OriginTopic origin = new OriginTopic(originSite, PROBE_NAME, Uuid.ZERO_UUID, 1, Map.of());
        Map<String, String> configs = CopyConfigs.computeExpected(CopyInputs.forNewCopy(origin, overrides));
        // Workers omit the headroom if the brokers reject it.
        configs.put(
                TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
                Integer.toString(CopyConfigs.getMaxMessageBytes(origin.configs())));
        validateTopic(
                        durability,
                        OriginPartition.getRemoteTopicName(originSite, PROBE_NAME),
                        configs,
                        overrides.keySet(),
                        subject)
                .ifPresent(topic -> findings.addSuccess(CHECK, "The brokers accept " + subject + "."));
    }

    /** Returns the topic as a worker would create it, or adds a failure. */
    private Optional<NewTopic> validateTopic(
            Durability durability,
            String name,
            Map<String, String> configs,
            Set<String> overriddenNames,
            String subject) {
        ConfigRejection.Validator validator =
                trial -> TopicAdmin.validateTopic(admin, durability.defineTopic(name, 1, trial));
        Map<String, String> acceptedConfigs = new HashMap<>(configs);
        try {
            validator.validateConfigs(configs);
        } catch (KafkaException e) {
            if (!ConfigRejection.isRejection(e)) {
                throw e;
            }
            ConfigRejection rejection = ConfigRejection.findCause(configs, overriddenNames, validator);
            if (rejection.optionalNames().isEmpty()) {
                findings.addFailure(
                        CHECK, "The brokers reject " + subject + ": " + e.getMessage(), rejection.describeFix(configs));
                return Optional.empty();
            }
            acceptedConfigs.keySet().removeAll(rejection.optionalNames());
        }
        return Optional.of(durability.defineTopic(name, 1, acceptedConfigs));
    }

    private void checkBrokerDefaults(Durability durability, NewTopic topic) {
        topic.configs().remove(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG);
        Config defaults;
        try {
            defaults =
                    TopicAdmin.getResult(TopicAdmin.validateTopic(admin, topic).config(topic.name()));
        } catch (ApiException e) {
            findings.addWarning(
                    CHECK,
                    "Cannot read the brokers' version and topic defaults: " + e.getMessage(),
                    "Use Kafka 3.9 or newer, and a replication.factor above min.insync.replicas.");
            return;
        }
        checkVersion(defaults, findings);
        ConfigEntry minReplicas = defaults.get(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG);
        if (minReplicas != null && Integer.parseInt(minReplicas.value()) > durability.getMinInSyncReplicas()) {
            findings.addFailure(
                    "replication.factor",
                    "With %d replica(s), copies and internal topics get min.insync.replicas=%d, below the brokers' %s."
                            .formatted(
                                    durability.replicationFactor(),
                                    durability.getMinInSyncReplicas(),
                                    minReplicas.value()),
                    Durability.describeFix(Integer.parseInt(minReplicas.value())));
        }
    }

    /** Brokers do not report their release. Kafka 3.9 added the config that this looks for. */
    static void checkVersion(Config topicDefaults, Findings findings) {
        if (topicDefaults.get(TopicConfig.REMOTE_LOG_COPY_DISABLE_CONFIG) == null) {
            findings.addFailure(
                    "brokers", "The cluster runs a Kafka release before 3.9.", "Upgrade it to 3.9 or newer.");
        }
    }
}
