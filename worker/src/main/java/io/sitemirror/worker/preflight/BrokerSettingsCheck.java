package io.sitemirror.worker.preflight;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ApiException;

/** Recommends the broker settings that shorten Kafka's own failover, during which positions are not updated. */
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
                    "offsets.topic.segment.bytes",
                    TopicConfig.SEGMENT_BYTES_CONFIG,
                    size -> size <= 4 << 20,
                    "A new coordinator loaded a full segment of 100 MiB in 3.9 to 9.4 s, and a partition with 4 MiB segments in 0.2 to 0.6 s.",
                    "Set segment.bytes=4194304 on __consumer_offsets, and offsets.topic.segment.bytes to the same."),
            new Recommendation(
                    "log.index.size.max.bytes",
                    TopicConfig.SEGMENT_INDEX_BYTES_CONFIG,
                    size -> size >= 10 << 20,
                    "With 65536, followers of __consumer_offsets stopped on a full time index.",
                    "Restore the default of 10485760."));

    private BrokerSettingsCheck() {}

    static void run(Admin admin, int brokerId, SiteTopics topics, Findings findings) {
        ConfigResource broker = new ConfigResource(ConfigResource.Type.BROKER, Integer.toString(brokerId));
        Config brokerConfig;
        try {
            brokerConfig = Objects.requireNonNull(
                    TopicAdmin.getResult(admin.describeConfigs(List.of(broker)).all())
                            .get(broker));
        } catch (ApiException e) {
            findings.addWarning(
                    "broker settings", "Cannot read them: " + e.getMessage(), "Grant DescribeConfigs on the cluster.");
            return;
        }
        Config offsetsConfig = topics.configs().getOrDefault(GroupRecord.TOPIC, new Config(List.of()));
        for (Recommendation recommendation : RECOMMENDATIONS) {
            ConfigEntry topicEntry = offsetsConfig.get(recommendation.topicKey());
            ConfigEntry entry = topicEntry == null ? brokerConfig.get(recommendation.brokerKey()) : topicEntry;
            if (entry != null
                    && entry.value() != null
                    && !recommendation.accepted().test(Long.parseLong(entry.value()))) {
                findings.addWarning(
                        recommendation.brokerKey(),
                        "It is " + entry.value() + ". " + recommendation.cause(),
                        recommendation.fix());
            }
        }
    }
}
