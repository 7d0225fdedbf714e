package io.sitemirror.worker.topic.reconcile;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;

/** The effective configs of local topics: new topics are described at once, and the others in rotation. */
final class TopicConfigCache {
    private static final long MAX_AGE_NANOS = Duration.ofSeconds(3).toNanos();
    private static final int MAX_REFRESH_COUNT = 200;

    private record CachedConfigs(Uuid topicId, Map<String, String> configs, long requestNanos) {}

    /** Ordered from the oldest request to the newest. */
    private final Map<String, CachedConfigs> cache = new LinkedHashMap<>();

    private final ReconcilerContext context;

    TopicConfigCache(ReconcilerContext context) {
        this.context = context;
    }

    /** Makes the cache cover exactly {@code topicIds}, which is keyed by topic name. */
    void refreshConfigs(Map<String, Uuid> topicIds) {
        cache.entrySet().removeIf(entry -> !entry.getValue().topicId().equals(topicIds.get(entry.getKey())));
        long nowNanos = context.nanoClock().getAsLong();
        List<String> names = Stream.concat(
                        topicIds.keySet().stream().filter(name -> !cache.containsKey(name)),
                        cache.entrySet().stream()
                                .limit(MAX_REFRESH_COUNT)
                                .filter(entry -> nowNanos - entry.getValue().requestNanos() >= MAX_AGE_NANOS)
                                .map(Map.Entry::getKey))
                .toList();
        Map<String, Map<String, String>> described =
                context.admin().describeConfigs(names, context.problems().createFailureHandler("DescribeConfigs"));
        names.forEach(cache::remove);
        described.forEach((name, configs) ->
                cache.put(name, new CachedConfigs(Objects.requireNonNull(topicIds.get(name)), configs, nowNanos)));
    }

    /** Returns an empty map if the last request for the topic failed. */
    Map<String, String> getConfigs(String name) {
        CachedConfigs cached = cache.get(name);
        return cached == null ? Map.of() : cached.configs();
    }

    /** Records a successful alteration, which an immediate description by a lagging broker would not show. */
    void applyChanges(String name, Map<String, String> changes) {
        CachedConfigs cached = cache.remove(name);
        if (cached != null) {
            Map<String, String> configs = new HashMap<>(cached.configs());
            configs.putAll(changes);
            cache.put(
                    name,
                    new CachedConfigs(
                            cached.topicId(), configs, context.nanoClock().getAsLong()));
        }
    }
}
