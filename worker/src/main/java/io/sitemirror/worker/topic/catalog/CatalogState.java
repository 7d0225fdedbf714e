package io.sitemirror.worker.topic.catalog;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.TopicNames;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Adoption;
import io.sitemirror.worker.topic.catalog.CatalogEntry.CompactionSuspension;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Copy;
import io.sitemirror.worker.topic.catalog.CatalogEntry.KeptLimits;
import io.sitemirror.worker.topic.catalog.CatalogEntry.ListingComplete;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Local;
import io.sitemirror.worker.topic.catalog.CatalogEntry.RequiredBatchSize;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** An immutable snapshot of the catalog topic, with the latest entry of each key. */
public record CatalogState(Map<String, CatalogEntry> entries) {
    static final CatalogState EMPTY = new CatalogState(Map.of());

    public <T extends CatalogEntry> List<T> getEntries(Class<T> type) {
        return entries.values().stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    @Nullable
    public Local getLocal(String name) {
        return (Local) entries.get(Local.toKey(name));
    }

    @Nullable
    public Copy getCopy(String name) {
        return (Copy) entries.get(Copy.toKey(name));
    }

    @Nullable
    public Adoption findAdoption(String name, Uuid topicId) {
        return entries.get(Adoption.toKey(name)) instanceof Adoption adoption
                        && adoption.topicId().equals(topicId)
                ? adoption
                : null;
    }

    public Map<String, Long> getKeptLimits(String name, Uuid topicId) {
        return getLimitsEntry(name, topicId).limits();
    }

    /** See {@link KeptLimits#formerLimits}. */
    public Map<String, Long> getFormerLimits(String name, Uuid topicId) {
        return getLimitsEntry(name, topicId).formerLimits();
    }

    /** Returns an entry without limits if none is stored. */
    public KeptLimits getLimitsEntry(String name, Uuid topicId) {
        return entries.get(KeptLimits.toKey(name)) instanceof KeptLimits kept
                        && kept.topicId().equals(topicId)
                ? kept
                : new KeptLimits(name, topicId, Map.of());
    }

    /** Returns 0 if the copy has rejected no batch. */
    public int getRequiredBatchSize(String name) {
        return entries.get(RequiredBatchSize.toKey(name)) instanceof RequiredBatchSize size ? size.sizeInBytes() : 0;
    }

    @Nullable
    public CompactionSuspension findSuspension(String name) {
        return (CompactionSuspension) entries.get(CompactionSuspension.toKey(name));
    }

    public CatalogEntry.@Nullable TopicFilter findTopicFilter() {
        return (CatalogEntry.TopicFilter) entries.get(CatalogEntry.TopicFilter.KEY);
    }

    public boolean hasRetentionMargin(String name) {
        return contains(new CatalogEntry.RetentionMargin(name));
    }

    boolean contains(CatalogEntry entry) {
        return entry.equals(entries.get(entry.getKey()));
    }

    /** Decides the role of each topic. A name that was ever reserved for a copy is never exported. */
    TopicCatalog toCatalog(String site, MirrorConfig config) {
        if (!contains(new ListingComplete())) {
            return TopicCatalog.NOT_LOADED;
        }
        Map<String, OriginTopic> exportedTopics = new HashMap<>();
        Map<String, RemoteTopic> remoteTopics = new HashMap<>();
        Map<String, String> excludedTopics = new HashMap<>();
        getEntries(Copy.class).stream()
                .filter(Copy::isWritable)
                .forEach(copy ->
                        remoteTopics.put(copy.topic().name(), addAdoptedPrefixes(applyRefillRelease(copy.topic()))));
        for (Local topic : getEntries(Local.class)) {
            if (!remoteTopics.containsKey(topic.name())) {
                findExclusionReason(site, config, topic)
                        .ifPresentOrElse(
                                reason -> excludedTopics.put(topic.name(), reason),
                                () -> exportedTopics.put(
                                        topic.name(),
                                        new OriginTopic(
                                                site,
                                                topic.name(),
                                                topic.topicId(),
                                                topic.partitionCount(),
                                                topic.configs())));
            }
        }
        return new TopicCatalog(
                true,
                Collections.unmodifiableMap(exportedTopics),
                Collections.unmodifiableMap(remoteTopics),
                Collections.unmodifiableMap(excludedTopics));
    }

    private RemoteTopic applyRefillRelease(RemoteTopic topic) {
        return contains(new CatalogEntry.RefillRelease(topic.name(), topic.topicId()))
                ? topic.withHistory(topic.history().withReplacementTime(0))
                : topic;
    }

    private RemoteTopic addAdoptedPrefixes(RemoteTopic topic) {
        Adoption adoption = findAdoption(topic.name(), topic.topicId());
        return adoption == null ? topic : topic.withAdoptedPrefixes(adoption.prefixes());
    }

    private Optional<String> findExclusionReason(String site, MirrorConfig config, Local topic) {
        Copy copy = getCopy(topic.name());
        if (copy != null) {
            return Optional.of("its name is reserved for a copy from site "
                    + copy.topic().origin().site());
        }
        return TopicNames.findExclusion(config, site, topic.name())
                .map(TopicNames.Exclusion::reason)
                .or(() -> topic.configs().isEmpty()
                        ? Optional.of("it is private or an unused alias, or its configs have not been read")
                        : Optional.empty());
    }
}
