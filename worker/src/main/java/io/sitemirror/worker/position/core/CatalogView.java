package io.sitemirror.worker.position.core;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the site knows about its topics and the other sites, for {@link SeedSelector}. Topics have their local names. */
public interface CatalogView {
    long getCurrentTimeMs();

    @Nullable
    TopicView findTopic(String name);

    /** Returns the local names that a topic called {@code originName} has for each configured origin, existing or not. */
    List<String> listLocalNames(String originName);

    /** Returns the topics whose local names match a broker-side {@code pattern}, or none if it is invalid. */
    List<String> findMatchingTopics(String pattern);

    /** Returns the topics that match the declared subscription of {@code group}, or null if it has none. */
    @Nullable
    List<String> findDeclaredTopics(String group);

    /** Returns the former partition count of each topic that has appeared or grown since all groups were last seeded. */
    Map<String, Integer> getPreviousPartitionCounts();

    /** Returns the topics that appeared from {@code startMs} until before {@code endMs}. */
    List<String> findTopicsCreatedBetween(long startMs, long endMs);

    /** Returns the time of the last import from each site that is unreachable. A site whose imports are only late is not. */
    Map<String, Long> getOutageStartsMs();

    /** Returns, by reachable site, the topics that it lacks because it is cut off from their origin. */
    Map<String, List<String>> getMissingTopics();
}
