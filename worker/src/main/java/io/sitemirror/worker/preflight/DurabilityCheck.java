package io.sitemirror.worker.preflight;

import io.sitemirror.worker.config.Risk;
import io.sitemirror.worker.topic.CopyRetention;
import io.sitemirror.worker.topic.OriginTopic;
import java.time.Duration;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.config.TopicConfig;
import org.jspecify.annotations.Nullable;

/** Checks the topic settings on which P1 and P7 depend. */
final class DurabilityCheck {
    /** The outage that retention should outlast. */
    static final Duration MIN_RETENTION = Duration.ofHours(24);

    private static final String TRANSACTION_LOG = "__transaction_state";

    private final SiteTopics topics;
    private final int brokerCount;
    private final Findings findings;

    DurabilityCheck(SiteTopics topics, int brokerCount, Findings findings) {
        this.brokerCount = brokerCount;
        this.topics = topics;
        this.findings = findings;
    }

    void run() {
        checkQuorums();
        checkTopics(
                Risk.FEW_REPLICAS,
                "replication factor",
                topic -> getReplicaCount(topic) < 3,
                "With fewer than 3 replicas, one broker failure loses saved records or stops writes",
                "Reassign the partitions to 3 replicas.");

        checkTopics(
                Risk.POWER_LOSS,
                TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG,
                hasNumber(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG, count -> count > 1),
                "A power loss of the whole site can lose the last saved records",
                "Set flush.messages=1 on topics that must survive it.");
        checkTopics(
                Risk.SHORT_RETENTION,
                TopicConfig.RETENTION_MS_CONFIG,
                hasNumber(
                        TopicConfig.RETENTION_MS_CONFIG,
                        retentionMs -> retentionMs >= 0 && retentionMs < MIN_RETENTION.toMillis()),
                "An outage of under " + MIN_RETENTION.toHours()
                        + " hours lets retention delete records before they are copied",
                "Raise retention.ms above the longest outage plus its recovery time.");
        checkTopics(
                Risk.SHORT_RETENTION,
                TopicConfig.DELETE_RETENTION_MS_CONFIG,
                hasTombstoneRetentionBelow(MIN_RETENTION),
                "An outage of under " + MIN_RETENTION.toHours()
                        + " hours lets compaction remove tombstones before they are copied",
                "Raise delete.retention.ms above the longest outage plus its recovery time.");
        checkTopics(
                /* risk= */ null,
                topics.getOriginTopics(),
                "missed tombstones",
                hasTombstoneRetentionBelow(CopyRetention.MIN_TOMBSTONE_RETENTION),
                "With a delete.retention.ms below " + CopyRetention.MIN_TOMBSTONE_RETENTION.toSeconds()
                        + " s, a copy can keep a deleted key without an incident",
                "Raise delete.retention.ms above the longest outage plus its recovery time.");
        checkTransactionLog();
        PlacementCheck.run(topics.topics(), findings);
    }

    /** Under these settings, the failure of one broker loses saved records although the cluster has others. */
    private void checkQuorums() {
        List<TopicDescription> checked = Stream.concat(
                        topics.getOriginTopics().stream(), topics.getWrittenTopics().stream())
                .toList();
        checkTopics(
                /* risk= */ null,
                checked,
                TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG,
                topic -> (brokerCount > 1 && getReplicaCount(topic) == 1)
                        || (getReplicaCount(topic) > 1
                                && hasNumber(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, count -> count < 2)
                                        .test(topic)),
                "A write is acknowledged when only one of several brokers has it",
                "Use 3 replicas with min.insync.replicas=2, and acks=all in producers.");
        checkTopics(
                /* risk= */ null,
                checked,
                "unclean election",
                topic -> topics.findConfig(topic, TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG)
                        .map(Boolean::parseBoolean)
                        .orElse(false),
                "A replica that lacks saved records can become leader",
                "Set unclean.leader.election.enable=false.");
    }

    private Predicate<TopicDescription> hasTombstoneRetentionBelow(Duration limit) {
        return hasNumber(TopicConfig.DELETE_RETENTION_MS_CONFIG, retentionMs -> retentionMs < limit.toMillis())
                .and(topic -> topics.findConfig(topic, TopicConfig.CLEANUP_POLICY_CONFIG)
                        .map(OriginTopic::isCompactionPolicy)
                        .orElse(false));
    }

    private static int getReplicaCount(TopicDescription topic) {
        return topic.partitions().stream()
                .mapToInt(partition -> partition.replicas().size())
                .min()
                .orElse(0);
    }

    private void checkTransactionLog() {
        boolean flushed = topics.topics().stream()
                .filter(topic -> topic.name().equals(TRANSACTION_LOG))
                .anyMatch(hasNumber(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG, count -> count == 1));
        if (flushed) {
            findings.addSuccess(TRANSACTION_LOG, "Has flush.messages=1.");
        } else {
            findings.addRisk(
                    Risk.POWER_LOSS,
                    topics.config(),
                    TRANSACTION_LOG,
                    "Without flush.messages=1 on it, a power loss of the whole site during a takeover can leave a shard blocked.",
                    "Set flush.messages=1 on " + TRANSACTION_LOG
                            + ". This check sees the setting only with DescribeConfigs on that topic.");
        }
    }

    private Predicate<TopicDescription> hasNumber(String key, LongPredicate condition) {
        return topic -> topics.findConfig(topic, key)
                .map(value -> condition.test(Long.parseLong(value)))
                .orElse(false);
    }

    private void checkTopics(Risk risk, String check, Predicate<TopicDescription> unsafe, String cause, String fix) {
        checkTopics(risk, topics.getOriginTopics(), check, unsafe, cause, fix);
    }

    /** {@code risk} is null if the file cannot accept an unsafe value. */
    private void checkTopics(
            @Nullable Risk risk,
            List<TopicDescription> checked,
            String check,
            Predicate<TopicDescription> unsafe,
            String cause,
            String fix) {
        List<String> unsafeNames =
                checked.stream().filter(unsafe).map(TopicDescription::name).toList();
        long readCount = checked.stream()
                .filter(topic -> topics.configs().containsKey(topic.name()))
                .count();
        if (unsafeNames.isEmpty()) {
            findings.addSuccess(
                    check,
                    "No unsafe value on " + readCount + " topics."
                            + (readCount < checked.size()
                                    ? " The configs of " + (checked.size() - readCount) + " are unreadable."
                                    : ""));
            return;
        }
        String message = cause + ": " + Findings.summarizeNames(unsafeNames) + ".";
        if (risk == null) {
            findings.addFailure(check, message, fix);
        } else {
            findings.addRisk(risk, topics.config(), check, message, fix);
        }
    }
}
