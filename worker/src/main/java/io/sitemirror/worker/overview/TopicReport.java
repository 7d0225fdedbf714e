package io.sitemirror.worker.overview;

import io.sitemirror.worker.position.query.StreamsDetector;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.status.TopicStatus;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The copies of one site, with one entry per origin. */
public record TopicReport(List<Origin> origins) {
    /** Keeps a report below the size limit of a message. */
    private static final int MAX_LISTED_TOPIC_COUNT = 2_000;

    /**
     * The copies of the topics of {@code origin}.
     *
     * @param laggingTopicCount those that are not known to be within {@link SiteStatus#MAX_LAG_MS}
     * @param topics the worst of them first, up to a limit
     * @param absentTopics the origin's names of those for which this site has no topic that producers could write to
     */
    public record Origin(
            String origin,
            int topicCount,
            int laggingTopicCount,
            int blockedTopicCount,
            List<TopicStatus> topics,
            List<String> absentTopics) {}

    /** Combines the {@code shares} of the workers that have answered. The lag of a flow bounds that of its other partitions. */
    static TopicReport aggregateShares(TopicCatalog catalog, List<SiteStatus.Flow> flows, List<TopicStatus> shares) {
        Map<String, TopicStatus> reported = shares.stream()
                .collect(Collectors.toMap(TopicStatus::topic, Function.identity(), TopicStatus::addPartitions));
        return new TopicReport(flows.stream()
                .map(flow -> describeOrigin(catalog, flow, reported))
                .toList());
    }

    /** Returns the listed copies of all origins, the worst first. */
    Stream<TopicStatus> streamTopics() {
        return origins.stream().flatMap(origin -> origin.topics().stream()).sorted(TopicStatus.WORST_FIRST);
    }

    private static Origin describeOrigin(
            TopicCatalog catalog, SiteStatus.Flow flow, Map<String, TopicStatus> reported) {
        List<RemoteTopic> copies = catalog.remoteTopics().values().stream()
                .filter(copy -> copy.exported() && copy.origin().site().equals(flow.origin()))
                .toList();
        List<TopicStatus> topics = copies.stream()
                .map(copy -> describeCopy(copy, reported.get(copy.name()), flow.lagMs()))
                .sorted(TopicStatus.WORST_FIRST)
                .toList();
        return new Origin(
                flow.origin(),
                topics.size(),
                (int) topics.stream()
                        .filter(topic -> topic.lagMs() > SiteStatus.MAX_LAG_MS)
                        .count(),
                (int) topics.stream()
                        .filter(topic -> topic.blockedPartitionCount() > 0)
                        .count(),
                topics.subList(0, Math.min(MAX_LISTED_TOPIC_COUNT, topics.size())),
                copies.stream()
                        .map(copy -> copy.origin().name())
                        .filter(name -> !catalog.exportedTopics().containsKey(name)
                                && !catalog.excludedTopics().containsKey(name)
                                && !StreamsDetector.isInternalTopic(name))
                        .sorted()
                        .toList());
    }

    private static TopicStatus describeCopy(RemoteTopic copy, @Nullable TopicStatus reported, long flowLagMs) {
        int partitionCount = copy.origin().partitionCount();
        TopicStatus complete = reported != null && reported.partitionCount() == partitionCount ? reported : null;
        return new TopicStatus(
                copy.name(),
                copy.origin().site(),
                partitionCount,
                reported == null ? 0 : reported.blockedPartitionCount(),
                complete == null ? null : complete.backlogRecords(),
                complete == null || complete.lagMs() == SiteStatus.Flow.UNKNOWN_LAG_MS ? flowLagMs : complete.lagMs());
    }
}
