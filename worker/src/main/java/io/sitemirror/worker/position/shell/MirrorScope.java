package io.sitemirror.worker.position.shell;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.config.GroupOwner;
import io.sitemirror.worker.config.GroupsConfig;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.position.query.StreamsDetector;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.FlowTargets;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.TopicNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * The groups and topics whose positions one site mirrors.
 *
 * @param topics origin topics and copies, by local name
 * @param unadoptedCopies the copies that another replicator may still write
 * @param excludedTopics the local topics that exist but are not mirrored
 */
public record MirrorScope(
        String site,
        Set<String> configuredSites,
        GroupsConfig groups,
        Map<String, Topic> topics,
        Set<String> unadoptedCopies,
        Set<String> excludedTopics,
        StreamsDetector streamsDetector,
        MirrorConfig config) {
    /** A local topic. Positions in it are sent only to the sites in {@code targets}. */
    public record Topic(
            String originSite,
            String originName,
            Uuid originId,
            Uuid localId,
            int partitionCount,
            Set<String> targets,
            Map<Integer, AdoptedPrefix> adoptedPrefixes,

            int initialPartitionCount) {}

    public static MirrorScope of(String site, MirrorConfig config, TopicCatalog catalog) {
        Map<String, Topic> topics = new HashMap<>();
        catalog.exportedTopics()
                .forEach((name, topic) -> topics.put(
                        name,
                        new Topic(
                                site,
                                name,
                                topic.topicId(),
                                topic.topicId(),
                                topic.partitionCount(),
                                FlowTargets.findHolders(config, topic),
                                Map.of(),
                                0)));
        catalog.remoteTopics()
                .forEach((name, topic) -> topics.put(
                        name,
                        new Topic(
                                topic.origin().site(),
                                topic.origin().name(),
                                topic.origin().topicId(),
                                topic.topicId(),
                                topic.partitionCount(),
                                config.topics().isIncluded(topic.origin().name())
                                        ? FlowTargets.findHolders(config, topic.origin())
                                        : Set.of(),
                                topic.adoptedPrefixes(),
                                topic.getInitialPartitionCount())));
        Set<String> unadoptedCopies = catalog.excludedTopics().keySet().stream()
                .filter(name -> config.migration().adoptTopics()
                        && config.getOtherSites(site).stream().anyMatch(origin -> name.startsWith(origin + ".")))
                .collect(Collectors.toSet());
        return new MirrorScope(
                site,
                Set.copyOf(config.sites().keySet()),
                config.groups(),
                topics,
                unadoptedCopies,
                catalog.excludedTopics().keySet(),
                new StreamsDetector(catalog),
                config);
    }

    /** Returns the local names of the topics that were added, changed or removed since {@code previous}. */
    public Set<String> findChangedTopics(MirrorScope previous) {
        return Stream.concat(topics.keySet().stream(), previous.topics.keySet().stream())
                .filter(name -> !Objects.equals(topics.get(name), previous.topics.get(name)))
                .collect(Collectors.toSet());
    }

    /** Kafka accepts a plain commit with an empty group ID, but no transactional one, so no site could get its offsets. */
    public boolean includesGroup(String group) {
        return !group.isEmpty() && !group.startsWith(TopicNames.INTERNAL_PREFIX) && groups.isIncluded(group);
    }

    public boolean includesPartition(TopicPartition partition) {
        return partition.partition() < countPartitions(partition.topic());
    }

    /** Returns 0 if the topic {@code name} is not mirrored. */
    int countPartitions(String name) {
        Topic topic = topics.get(name);
        return topic == null ? 0 : topic.partitionCount();
    }

    /** Returns whether {@code offset} is between two of a copy's adopted records. */
    public boolean isAmongAdoptedRecords(TopicPartition partition, long offset) {
        AdoptedPrefix prefix = findAdoptedPrefix(partition);
        return prefix != null && offset > 0 && offset < prefix.copyEndOffset();
    }

    /** Returns whether {@code partition} is a copy that omits no record on purpose. */
    public boolean isCopiedFromEarliest(TopicPartition partition) {
        Topic topic = topics.get(partition.topic());
        return topic != null
                && !isOrigin(partition)
                && (partition.partition() >= topic.initialPartitionCount()
                        || config.topics().getRule(topic.originName()).start().equals(StartPosition.EARLIEST));
    }

    public boolean isOrigin(TopicPartition partition) {
        Topic topic = topics.get(partition.topic());
        return topic != null && topic.originSite().equals(site);
    }

    @Nullable
    public String findOwner(String group) {
        return groups.owners().stream()
                .filter(owner -> owner.pattern().matches(group))
                .map(GroupOwner::site)
                .findFirst()
                .orElse(null);
    }

    /** Returns the origin of a local partition, or null if its positions are not exported to {@code target}. */
    @Nullable
    public OriginPartition findExportedOrigin(TopicPartition partition, String target) {
        Topic topic = topics.get(partition.topic());
        return topic == null || !topic.targets().contains(target)
                ? null
                : new OriginPartition(topic.originSite(), topic.originName(), partition.partition());
    }

    /** Returns whether this site has deleted its topic {@code name} with {@code topicId}, and {@code target} may hold a copy. */
    public boolean isDeletedOrigin(String name, Uuid topicId, String target) {
        Topic current = topics.get(name);
        return (current == null
                        || (current.originSite().equals(site)
                                && !current.originId().equals(topicId)))
                && !excludedTopics.contains(name)
                && !isCopyName(name)
                && config.topics().isIncluded(name)
                && config.hasFlow(site, target, name);
    }

    /** Returns the local names of the topics of all origins that have the origin name of {@code localName}. */
    public List<String> findNamesakes(String localName) {
        return listPossibleNamesakes(localName).stream()
                .filter(topics::containsKey)
                .toList();
    }

    /** Like {@link #findNamesakes}, including the topics that this site lacks. */
    public List<String> listPossibleNamesakes(String localName) {
        Topic topic = topics.get(localName);
        return topic == null
                ? List.of()
                : configuredSites.stream()
                        .map(origin -> new OriginPartition(origin, topic.originName(), 0)
                                .toLocalPartition(site)
                                .topic())
                        .toList();
    }

    /** Returns whether all records before {@code offset} are ones that another replicator wrote. */
    public boolean isInAdoptedPrefix(TopicPartition partition, long offset) {
        AdoptedPrefix prefix = findAdoptedPrefix(partition);
        return prefix != null && offset <= prefix.copyEndOffset();
    }

    public boolean isAfterAdoptedPrefix(TopicPartition partition, long offset) {
        AdoptedPrefix prefix = findAdoptedPrefix(partition);
        return prefix != null && offset > prefix.copyEndOffset();
    }

    private @Nullable AdoptedPrefix findAdoptedPrefix(TopicPartition partition) {
        Topic topic = topics.get(partition.topic());
        return topic == null ? null : topic.adoptedPrefixes().get(partition.partition());
    }

    public boolean startsAtLatest(String group) {
        return groups.latest().stream().anyMatch(pattern -> pattern.matches(group));
    }

    /** Returns whether {@code topic} has the name of a copy, even if it does not exist. */
    public boolean isCopyName(String topic) {
        return configuredSites.stream().anyMatch(origin -> !origin.equals(site) && topic.startsWith(origin + "."));
    }

    /** Returns the origin that the name of {@code partition} denotes, even if that does not exist, or null if it is no copy's name. */
    @Nullable
    OriginPartition parseCopyName(TopicPartition partition) {
        for (String origin : config.getOrigins(site)) {
            String prefix = OriginPartition.getRemoteTopicName(origin, "");
            if (partition.topic().startsWith(prefix)) {
                return new OriginPartition(origin, partition.topic().substring(prefix.length()), partition.partition());
            }
        }
        return null;
    }

    public @Nullable Uuid findLocalTopicId(TopicPartition partition) {
        Topic topic = topics.get(partition.topic());
        return topic == null ? null : topic.localId();
    }
}
