package io.sitemirror.worker.topic;

import io.sitemirror.client.OriginPartition;
import java.util.Map;
import org.apache.kafka.common.TopicIdPartition;
import org.jspecify.annotations.Nullable;

/**
 * The role of every topic at the local site. All maps are keyed by local topic name.
 *
 * @param loaded false until the first complete listing, during which a missing topic means unknown
 * @param exportedTopics origin topics that other sites may fetch
 * @param remoteTopics copies
 * @param excludedTopics all other topics, with the reason
 */
public record TopicCatalog(
        boolean loaded,
        Map<String, OriginTopic> exportedTopics,
        Map<String, RemoteTopic> remoteTopics,
        Map<String, String> excludedTopics) {
    public static final TopicCatalog NOT_LOADED = new TopicCatalog(false, Map.of(), Map.of(), Map.of());

    /** Returns what another replicator wrote to {@code partition} of a copy, or null. */
    public @Nullable AdoptedPrefix findAdoptedPrefix(TopicIdPartition partition) {
        RemoteTopic topic = remoteTopics.get(partition.topic());
        return topic != null && topic.topicId().equals(partition.topicId())
                ? topic.adoptedPrefixes().get(partition.partition())
                : null;
    }

    /** Returns the number of partitions of the writable copies that {@code originSite} exports. */
    public int countExportedPartitions(String originSite) {
        return remoteTopics.values().stream()
                .filter(copy -> copy.exported() && copy.origin().site().equals(originSite))
                .mapToInt(copy -> Math.min(copy.partitionCount(), copy.origin().partitionCount()))
                .sum();
    }

    /** Returns what this site has applied to its copy of {@code partition}. */
    public AppliedSettings getAppliedSettings(OriginPartition partition) {
        RemoteTopic copy = remoteTopics.get(OriginPartition.getRemoteTopicName(partition.site(), partition.topic()));
        return copy == null
                ? AppliedSettings.NONE
                : new AppliedSettings(copy.origin().getRestrictionTimeMs(), copy.compactsForOrigin());
    }
}
