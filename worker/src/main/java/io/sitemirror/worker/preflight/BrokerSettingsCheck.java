package io.sitemirror.worker.preflight;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.Risk;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.topic.admin.BrokerSettings;
import java.time.Duration;
import java.util.List;
import java.util.function.LongPredicate;
import org.apache.commons.lang3.ObjectUtils;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.TopicConfig;
import org.jspecify.annotations.Nullable;

/** Checks the broker settings on which fencing and the export of commits depend, and those that lengthen Kafka's own failover. */
final class BrokerSettingsCheck {
    /** {@code topicKey} overrides {@code brokerKey} on {@code __consumer_offsets}, or is empty. */
    private record Recommendation(
            String brokerKey, String topicKey, LongPredicate accepted, String cause, String fix) {}

    private static final List<Recommendation> RECOMMENDATIONS = List.of(
            // The session timeout belongs to the controllers, which clients cannot describe.
            new Recommendation(
                    "broker.heartbeat.interval.ms",
                    "",
                    intervalMs -> intervalMs <= 500,
                    "With the default session timeout, a crashed broker delayed commits by 8 to 10 s; with 3 s, by 4 to 5 s.",
                    "Set broker.heartbeat.interval.ms=500 on brokers, then broker.session.timeout.ms=3000 on controllers. A broker that pauses for 3 s is then fenced."),
            new Recommendation(
                    "log.index.size.max.bytes",
                    TopicConfig.SEGMENT_INDEX_BYTES_CONFIG,
                    size -> size >= 10 << 20,
                    "With 65536, followers of __consumer_offsets stopped on a full time index.",
                    "Restore the default of 10485760."));

    private static final String OFFSETS_SEGMENT_KEY = "offsets.topic.segment.bytes";
    private static final long DEFAULT_OFFSETS_SEGMENT_BYTES = 100 << 20;

    /** About the time in which 50,000 commits per second fill the default segments of 50 partitions. */
    private static final Duration MIN_COMPACTION_LAG = Duration.ofMinutes(15);

    private static final int KAFKA_4_3_METADATA_VERSION = 30;
    private static final int KAFKA_4_5_METADATA_VERSION = 34;

    private BrokerSettingsCheck() {}

    static void run(BrokerSettings settings, SiteTopics topics, Findings findings) {
        if (settings.configs().isEmpty()) {
            findings.addFailure(
                    "broker settings",
                    "Cannot read them, so it is unknown whether their timeouts exclude duplicates.",
                    "Grant DescribeConfigs on the cluster.");
            return;
        }
        settings.findUnsafeTimeouts()
                .ifPresent(cause -> findings.addResult(
                        topics.config().replication().allowUnsafeTimeouts()
                                ? Findings.Severity.WARNING
                                : Findings.Severity.FAILURE,
                        "broker timeouts",
                        cause,
                        BrokerSettings.TIMEOUTS_FIX));
        settings.findTakeoverWait()
                .ifPresent(wait -> findings.addRisk(
                        Risk.EXPIRING_TRANSACTIONAL_IDS,
                        topics.config(),
                        "transactional.id.expiration.ms",
                        "It is so short that copying can stop for " + wait.toSeconds() + " s after a takeover.",
                        "Set it to at least five times connections.max.idle.ms."));
        Config brokerConfig = settings.configs().get(0);
        Config offsetsConfig = topics.configs().getOrDefault(GroupRecord.TOPIC, new Config(List.of()));
        checkOffsetsCompaction(brokerConfig, offsetsConfig, topics.config(), findings);
        for (Recommendation recommendation : RECOMMENDATIONS) {
            Long value = findValue(offsetsConfig, recommendation.topicKey(), brokerConfig, recommendation.brokerKey());
            if (value != null && !recommendation.accepted().test(value)) {
                findings.addWarning(
                        recommendation.brokerKey(),
                        "It is " + value + ". " + recommendation.cause(),
                        recommendation.fix());
            }
        }
    }

    /** Only the active segment and the compaction lag keep a commit until a worker has read it. */
    static void checkOffsetsCompaction(
            Config brokerConfig, Config offsetsConfig, MirrorConfig config, Findings findings) {
        Long lagMs = findValue(
                offsetsConfig,
                TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG,
                brokerConfig,
                "log.cleaner.min.compaction.lag.ms");
        Long segmentBytes =
                findValue(offsetsConfig, TopicConfig.SEGMENT_BYTES_CONFIG, brokerConfig, OFFSETS_SEGMENT_KEY);
        if (lagMs != null && lagMs >= MIN_COMPACTION_LAG.toMillis()) {
            findings.addSuccess(GroupRecord.TOPIC, "Keeps every commit for " + lagMs + " ms.");
            return;
        }
        boolean readable = !offsetsConfig.entries().isEmpty();
        boolean smallSegments = segmentBytes != null && segmentBytes < DEFAULT_OFFSETS_SEGMENT_BYTES;
        String cause = "Compaction can remove a commit or rewind that no worker has read, as soon as a segment of "
                + segmentBytes + " bytes is full.";
        String fix = "Set its min.compaction.lag.ms above the longest time without workers, and to at least "
                + MIN_COMPACTION_LAG.toMillis() + "."
                + (readable ? "" : " This check sees the setting only with DescribeConfigs on that topic.");
        if (smallSegments) {
            findings.addFailure(GroupRecord.TOPIC, cause, fix);
        } else {
            findings.addRisk(Risk.COMPACTED_COMMITS, config, GroupRecord.TOPIC, cause, fix);
        }
    }

    /** A broker's highest supported {@code metadata.version} shows its minor release, but not its patch release. */
    static void checkReleases(List<Integer> maxMetadataVersions, MirrorConfig config, Findings findings) {
        if (maxMetadataVersions.stream()
                .anyMatch(version -> version >= KAFKA_4_3_METADATA_VERSION && version < KAFKA_4_5_METADATA_VERSION)) {
            findings.addRisk(
                    Risk.SKIPPED_MARKERS,
                    config,
                    "Kafka release",
                    "A broker runs Kafka 4.3 or 4.4. Releases 4.3.0 to 4.3.2 and 4.4.0 can lose committed transactions (KAFKA-20734), and brokers do not name their patch release.",
                    "Run a release without that bug.");
        }
    }

    private static @Nullable Long findValue(
            Config topicConfig, String topicKey, Config brokerConfig, String brokerKey) {
        ConfigEntry entry = ObjectUtils.firstNonNull(topicConfig.get(topicKey), brokerConfig.get(brokerKey));
        return entry == null || entry.value() == null
                ? null
                : Long.valueOf(entry.value().strip());
    }
}
