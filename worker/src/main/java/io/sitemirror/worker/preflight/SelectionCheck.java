package io.sitemirror.worker.preflight;

import io.sitemirror.worker.config.FlowConfig;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.NamePattern;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.PrivateTopics;
import io.sitemirror.worker.topic.TopicNames;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;

/** Checks that the patterns select something, and no state of Kafka Connect. */
final class SelectionCheck {
    private static final NamePattern ANY_NAME = new NamePattern(".*");
    private static final int PROBED_RECORD_COUNT = 100;

    private final SiteTopics topics;
    private final Findings findings;

    SelectionCheck(SiteTopics topics, Findings findings) {
        this.topics = topics;
        this.findings = findings;
    }

    /** {@code copiesCurrent} means that this site has a copy of every topic that flows to it. */
    void checkPatterns(Collection<String> groupIds, boolean copiesCurrent) {
        MirrorConfig config = topics.config();
        Set<String> localNames =
                topics.topics().stream().map(TopicDescription::name).collect(Collectors.toSet());
        Set<String> originNames =
                topics.topics().stream().map(topics::getOriginName).collect(Collectors.toSet());
        List<FlowConfig> flows = Objects.requireNonNullElse(config.flows(), List.of());
        boolean complete = copiesCurrent
                && flows.stream()
                        .allMatch(flow -> flow.from().equals(topics.site()) || isCoveredByFlowHere(flow, flows));
        checkMatches("topics.include", "topic", config.topics().include(), originNames, complete);
        checkMatches("groups.include", "group", config.groups().include(), groupIds, complete);
        flows.stream()
                .filter(flow -> flow.from().equals(topics.site()))
                .forEach(flow ->
                        checkMatches("include of the flow to " + flow.to(), "topic", flow.include(), localNames, true));
    }

    /** Names the topics that need an entry of their own, and finds a config topic of Connect by its records. */
    void checkPrivateTopics(RangeReader reader) {
        Set<String> omitted = new TreeSet<>(topics.findPrivateNames());
        omitted.removeIf(name ->
                TopicNames.findExclusion(topics.config(), topics.site(), name).isPresent());
        if (!omitted.isEmpty()) {
            findings.addFailure(
                    "private topics",
                    "These topics are included but not mirrored, because they seem to hold the state of brokers or of Kafka Connect: "
                            + Findings.summarizeNames(omitted) + ".",
                    "Add them to topics.exclude. To mirror one, add its exact name to topics.include.");
        }
        List<TopicPartition> candidates = SiteTopics.listPartitions(topics.getOriginTopics().stream()
                .filter(topic -> topic.partitions().size() == 1
                        && SiteTopics.isReadable(topic)
                        && topics.findConfig(topic, TopicConfig.CLEANUP_POLICY_CONFIG)
                                .filter(OriginTopic::isCompactionPolicy)
                                .isPresent()
                        && !topics.config().topics().isIncludedExplicitly(topic.name()))
                .toList());
        Map<TopicPartition, Integer> readCounts = new HashMap<>();
        Set<String> configTopics = new TreeSet<>();
        reader.readRanges(reader.getLogRanges(candidates), (partition, record) -> {
            if (PrivateTopics.isConnectConfig(record)) {
                configTopics.add(partition.topic());
            }
            return readCounts.merge(partition, 1, Integer::sum) < PROBED_RECORD_COUNT;
        });
        if (!configTopics.isEmpty()) {
            findings.addFailure(
                    "private topics",
                    "These topics are included, and hold Kafka Connect's configs, which can include passwords: "
                            + Findings.summarizeNames(configTopics) + ".",
                    "Add them to topics.exclude, and delete any copies. To mirror one, add its exact name to topics.include.");
        }
    }

    private boolean isCoveredByFlowHere(FlowConfig flow, List<FlowConfig> flows) {
        return flows.stream()
                .anyMatch(other ->
                        other.from().equals(flow.from()) && other.to().equals(topics.site()) && flow.isSubsetOf(other));
    }

    private void checkMatches(
            String setting, String noun, List<NamePattern> patterns, Collection<String> names, boolean complete) {
        for (NamePattern pattern : patterns) {
            if (!pattern.equals(ANY_NAME) && names.stream().noneMatch(pattern::matches)) {
                findings.addResult(
                        complete ? Findings.Severity.FAILURE : Findings.Severity.WARNING,
                        setting,
                        "The pattern '" + pattern + "' matches no " + noun
                                + (complete ? "." : " at this site. Those of the other sites are unknown."),
                        "Correct or remove it. A pattern must match the whole name, so end a prefix with .*");
            }
        }
    }
}
