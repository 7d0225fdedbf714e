package io.sitemirror.worker.position.core;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;

/** The topics of one site, for seeds and verdicts. */
final class SimulatedCatalog implements CatalogView {
    final Map<String, Integer> previousPartitionCounts = new HashMap<>();
    final Map<String, Long> outageStartsMs = new HashMap<>();
    List<String> declaredTopics;

    private final Map<String, TopicView> topics = new TreeMap<>();
    private final Map<String, Long> creationTimesMs = new TreeMap<>();
    private final CoreSite site;

    /** Creates a catalog in which North's {@code orders} has that name, as in {@link CoreSite}. */
    SimulatedCatalog(CoreSite site) {
        this.site = site;
        topics.put("orders", site.log.findTopic());
    }

    void createTopic(String name, String originSite, String originName, int partitionCount) {
        topics.put(name, new TopicView(originSite, originName, Uuid.ONE_UUID, Uuid.ONE_UUID, partitionCount));
        creationTimesMs.put(name, getCurrentTimeMs());
        previousPartitionCounts.put(name, 0);
    }

    /** Selects the group's seeds, and applies them. */
    List<Seed> addSeeds() {
        List<Seed> seeds = SeedSelector.selectSeeds(site.group, this);
        site.applyEvent(new GroupEvent.SeedsSelected(seeds, getCurrentTimeMs()));
        previousPartitionCounts.clear();
        site.runTasks();
        return seeds;
    }

    @Override
    public long getCurrentTimeMs() {
        return site.log.timeMs;
    }

    @Override
    public TopicView findTopic(String name) {
        return topics.get(name);
    }

    @Override
    public List<String> listLocalNames(String originName) {
        return List.of(originName, "east." + originName, "harbor." + originName);
    }

    @Override
    public List<String> findMatchingTopics(String pattern) {
        return topics.keySet().stream().filter(name -> name.matches(pattern)).toList();
    }

    @Override
    public List<String> findDeclaredTopics(String group) {
        return declaredTopics;
    }

    @Override
    public Map<String, Integer> getPreviousPartitionCounts() {
        return previousPartitionCounts;
    }

    @Override
    public List<String> findTopicsCreatedBetween(long startMs, long endMs) {
        return creationTimesMs.keySet().stream()
                .filter(name -> creationTimesMs.get(name) >= startMs && creationTimesMs.get(name) < endMs)
                .toList();
    }

    @Override
    public Map<String, Long> getOutageStartsMs() {
        return outageStartsMs;
    }

    @Override
    public Map<String, List<String>> getMissingTopics() {
        return Map.of();
    }
}
