package io.sitemirror.worker.overview;

import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.status.TopicStatus;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What a site tells other sites of its status. It names no worker and no group, and only topics that the receiver also has.
 *
 * @param unreachableSites the sites to which none of its workers has a connection
 * @param worstTopics its worst blocked or lagging copies, apart from those of {@code unreachableSites}
 */
public record SiteSummary(
        String site,
        int workerCount,
        int answeringWorkerCount,
        List<SiteStatus.Flow> flows,
        List<CheckpointStatus> checkpoints,
        List<String> unreachableSites,
        Map<String, Integer> problemCounts,
        List<TopicStatus> worstTopics) {
    private static final int MAX_TOPIC_COUNT = 5;

    static SiteSummary summarizeSite(SiteStatus status, TopicReport topics, Predicate<TopicStatus> isVisible) {
        List<String> unreachableSites = status.listUnreachableSites();
        return new SiteSummary(
                status.site(),
                status.workers().size(),
                (int) status.workers().stream()
                        .filter(SiteStatus.Worker::reachable)
                        .count(),
                status.flows(),
                status.checkpoints(),
                unreachableSites,
                status.problemCounts(),
                topics.streamTopics()
                        .filter(topic -> topic.needsAttention() && !unreachableSites.contains(topic.origin()))
                        .filter(isVisible)
                        .limit(MAX_TOPIC_COUNT)
                        .toList());
    }

    long getLagMs(String origin) {
        return flows.stream()
                .filter(flow -> flow.origin().equals(origin))
                .mapToLong(SiteStatus.Flow::computeCompleteAgeMs)
                .findFirst()
                .orElse(SiteStatus.Flow.UNKNOWN_LAG_MS);
    }

    long getCheckpointAgeMs(String source) {
        return checkpoints.stream()
                .filter(checkpoint -> checkpoint.source().equals(source))
                .mapToLong(CheckpointStatus::ageMs)
                .findFirst()
                .orElse(SiteStatus.Flow.UNKNOWN_LAG_MS);
    }
}
