package io.sitemirror.worker.topic;

import java.util.Map;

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
}
