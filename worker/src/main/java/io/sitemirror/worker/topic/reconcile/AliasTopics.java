package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.kafka.metadata.TopicLister.ListedTopic;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Local;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds topics such as {@code north.scans} at North, which brokers create for a consumer that lists the names of {@code
 * scans} at all sites. Its copy would look like the copy of a copy, so such a topic is exported only once it has a record.
 */
final class AliasTopics {
    private final ReconcilerContext context;
    private final EndOffsetPoller poller;
    private Map<String, OriginTopic> aliases = Map.of();

    AliasTopics(ReconcilerContext context) {
        this.context = context;
        poller = new EndOffsetPoller(context.admin());
    }

    /** Returns those of {@code exportableNames} that must not be exported yet. */
    Set<String> findUnusedAliases(Map<String, ListedTopic> listing, Set<String> exportableNames) {
        aliases = new HashMap<>();
        exportableNames.stream()
                .filter(name -> isAlias(name, listing.keySet()))
                .map(listing::get)
                .filter(topic -> topic != null && !wasExported(topic))
                .forEach(topic -> aliases.put(
                        topic.name(),
                        new OriginTopic(
                                context.site(), topic.name(), topic.topicId(), topic.partitionCount(), Map.of())));
        poller.pollEndOffsets(aliases);
        return aliases.values().stream()
                .filter(alias -> listEndOffsets(alias).stream().noneMatch(offset -> offset > 0))
                .map(OriginTopic::name)
                .collect(Collectors.toSet());
    }

    /** Returns whether the last lookups have shown that no site lacks a record of {@code topic}. */
    boolean isEmptyAlias(ListedTopic topic) {
        OriginTopic alias = aliases.get(topic.name());
        return alias != null && listEndOffsets(alias).stream().allMatch(offset -> offset == 0);
    }

    private boolean isAlias(String name, Set<String> localNames) {
        String prefix = OriginPartition.getRemoteTopicName(context.site(), "");
        if (!name.startsWith(prefix)) {
            return false;
        }
        String baseName = name.substring(prefix.length());
        return localNames.contains(baseName)
                || context.config().get().getOtherSites(context.site()).stream()
                        .anyMatch(site -> localNames.contains(OriginPartition.getRemoteTopicName(site, baseName)));
    }

    private boolean wasExported(ListedTopic topic) {
        Local stored = context.store().getState().getLocal(topic.name());
        return stored != null
                && stored.topicId().equals(topic.topicId())
                && !stored.configs().isEmpty();
    }

    /** An unknown offset is -1. */
    private List<Long> listEndOffsets(OriginTopic alias) {
        return IntStream.range(0, alias.partitionCount())
                .mapToObj(index -> poller.getEndOffsets().getOrDefault(new TopicPartition(alias.name(), index), -1L))
                .toList();
    }
}
