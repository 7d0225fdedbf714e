package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.metadata.TopicLister.ListedTopic;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.PrivateTopics;
import io.sitemirror.worker.topic.TopicNames;
import io.sitemirror.worker.topic.admin.HiddenTopics;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.ApiException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports the topics that the configuration includes, but that the workers may not describe. */
final class HiddenTopicMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(HiddenTopicMonitor.class);
    private static final long SCAN_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

    private final ReconcilerContext context;
    private final Admin admin;
    private List<ListedTopic> hiddenTopics = List.of();
    private long nextScanNanos;

    HiddenTopicMonitor(ReconcilerContext context, Admin admin) {
        this.context = context;
        this.admin = admin;
        nextScanNanos = context.nanoClock().getAsLong();
    }

    /** Reports and returns them, without IDs and configs. The discovery reports a topic that was exported before. */
    List<OriginTopic> reportHiddenTopics(Map<String, ListedTopic> listing) {
        scanLogs(listing);
        if (hiddenTopics.isEmpty()) {
            return List.of();
        }
        MirrorConfig config = context.config().get();
        Set<String> privateNames = PrivateTopics.findPrivateTopics(
                        config.topics(),
                        Stream.concat(listing.values().stream(), hiddenTopics.stream())
                                .toList())
                .keySet();
        List<OriginTopic> topics = hiddenTopics.stream()
                .filter(topic -> !listing.containsKey(topic.name())
                        && !privateNames.contains(topic.name())
                        && context.store().getState().getCopy(topic.name()) == null
                        && !context.store().getCatalog().get().exportedTopics().containsKey(topic.name())
                        && TopicNames.findExclusion(config, context.site(), topic.name())
                                .isEmpty())
                .map(topic -> new OriginTopic(
                        context.site(), topic.name(), topic.topicId(), topic.partitionCount(), Map.of()))
                .sorted(Comparator.comparing(OriginTopic::name))
                .toList();
        topics.forEach(topic -> context.problems()
                .report(
                        "topic_hidden",
                        topic.name(),
                        "The topic of site " + context.site()
                                + " is not mirrored, because the workers may not describe it.",
                        "Grant the workers Read and DescribeConfigs on it, or add it to topics.exclude."));
        return topics;
    }

    private void scanLogs(Map<String, ListedTopic> listing) {
        long nowNanos = context.nanoClock().getAsLong();
        if (nowNanos - nextScanNanos >= 0) {
            nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS;
            try {
                hiddenTopics = HiddenTopics.findHiddenTopics(admin, listing.keySet());
            } catch (ApiException e) {
                // The ACL step needs the same permission, and reports its absence.
                LOG.debug("Cannot list the brokers' logs", e);
            }
        }
    }
}
