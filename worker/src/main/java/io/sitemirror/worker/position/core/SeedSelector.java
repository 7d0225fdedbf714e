package io.sitemirror.worker.position.core;

import com.google.re2j.Pattern;
import io.sitemirror.worker.position.core.Position.Flag;
import io.sitemirror.worker.position.core.Position.State;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** Finds the partitions that a group may read and has not committed. Every site does so from its own catalog. */
public final class SeedSelector {
    /**
     * A group that lacks commits in more partitions of a topic than this, and in more than half of them, is taken to read
     * only a part of the topic.
     */
    private static final int MIN_SEED_LIMIT = 8;

    private static final int MIN_PREFIX_LENGTH = 3;
    private static final Pattern TRAILING_DIGITS = Pattern.compile("[0-9]+$");

    /** The default {@code metadata.max.age.ms}, plus the time for a rebalance and the export of its subscription. */
    static final long MAX_DISCOVERY_TIME_MS = 315_000;

    private final Group group;
    private final CatalogView catalog;
    private final List<Position> positions;
    private final Map<String, Integer> previousCounts;
    private final Map<String, Seed.Reason> topics = new TreeMap<>();
    private final Map<TopicPartition, Seed> seeds = new LinkedHashMap<>();

    /** The topics whose existing partitions this site leaves to the consumer's reset policy. */
    private final Set<String> localTopics = new HashSet<>();

    private SeedSelector(Group group, CatalogView catalog) {
        this.group = group;
        this.catalog = catalog;
        positions = group.readPositions();
        previousCounts = new HashMap<>(catalog.getPreviousPartitionCounts());
    }

    /** Returns the seeds that {@code group} lacks, with the speculative ones last. */
    public static List<Seed> selectSeeds(Group group, CatalogView catalog) {
        return isSeedable(group, catalog.getCurrentTimeMs()) ? new SeedSelector(group, catalog).findSeeds() : List.of();
    }

    /**
     * Returns prefixes of origin names. Apart from its patterns, its declaration and outages, {@code group} gets seeds only in
     * a topic that has one of them.
     */
    public static Set<String> listTopicPrefixes(Group group, CatalogView catalog) {
        Set<String> names = new HashSet<>(group.facts.topics());
        names.addAll(group.facts.inferredTopics().keySet());
        for (int index = 0; index < group.getIndexLimit(); index++) {
            if (group.hasPosition(index)) {
                names.add(group.getPartition(index).topic());
            }
        }
        Set<String> prefixes = listSimilarPrefixes(group, catalog);
        for (String name : names) {
            TopicView topic = catalog.findTopic(name);
            // A missing topic is an origin, or a copy whose name begins with its site's.
            prefixes.addAll(
                    topic == null ? List.of(name, name.substring(name.indexOf('.') + 1)) : List.of(topic.originName()));
        }
        return prefixes;
    }

    /** A group that never commits chooses its start at every restart, and does so at another site too. */
    static boolean isSeedable(Group group, long timeMs) {
        return group.settings.included() && group.facts.activeUntilMs() != 0 && group.acceptsNewOffsets(timeMs);
    }

    private List<Seed> findSeeds() {
        if (!group.local.seeded) {
            // These topics appeared between the group's start and its first commit, and it has not discovered them.
            catalog.findTopicsCreatedBetween(group.local.startTimeMs, Long.MAX_VALUE).stream()
                    .filter(name -> !group.local.runTopics.contains(name))
                    .forEach(name -> previousCounts.put(name, 0));
        }
        findTopics();
        topics.forEach(this::addSeeds);
        addExportedSeeds();
        addOutageSeeds();
        return List.copyOf(seeds.values());
    }

    private void findTopics() {
        GroupFacts facts = group.facts;
        LocalFacts local = group.local;
        boolean subscribes = facts.traits().contains(GroupFacts.Trait.SUBSCRIBES);
        boolean unknownSubscription = facts.traits().contains(GroupFacts.Trait.SUBSCRIPTION_UNKNOWN);
        facts.inferredTopics().keySet().forEach(name -> topics.put(name, Seed.Reason.INFERRED));
        facts.topics().forEach(name -> topics.put(name, Seed.Reason.SUBSCRIBED));
        Map<String, Integer> commitCounts = new HashMap<>();
        for (Position position : positions) {
            if (position.listVersions().stream().anyMatch(version -> !version.seed())) {
                commitCounts.merge(position.partition.topic(), 1, Integer::sum);
            }
            if (position.hasOwnCommit()
                    || (position.state == State.RESET_POLICY
                            && !position.listVersions().isEmpty())) {
                localTopics.add(position.partition.topic());
            }
        }
        localTopics.addAll(local.runTopics);
        if ((subscribes || unknownSubscription) && facts.patterns().isEmpty()) {
            findSimilarNewTopics().forEach(name -> topics.putIfAbsent(name, Seed.Reason.INFERRED));
        }
        commitCounts.forEach((name, commitCount) -> {
            TopicView topic = catalog.findTopic(name);
            int previousCount = previousCounts.getOrDefault(name, 0);
            if (topic != null
                    && (previousCount > 0 ? previousCount : topic.partitionCount()) - commitCount
                            <= Math.max(commitCount, MIN_SEED_LIMIT)) {
                topics.putIfAbsent(name, Seed.Reason.SUBSCRIBED);
            }
        });
        addOtherOrigins(
                commitCounts.keySet(), unknownSubscription && facts.patterns().isEmpty());
        for (String pattern : facts.patterns()) {
            List<String> matches = catalog.findMatchingTopics(pattern);
            matches.forEach(name -> topics.put(name, Seed.Reason.SUBSCRIBED));
            if (local.patterns.contains(pattern) || local.subscriptionCompacted) {
                localTopics.addAll(matches);
            }
        }
        if (hasMovedAway()) {
            localTopics.clear();
        }
        List<String> declared = Objects.requireNonNullElse(catalog.findDeclaredTopics(group.getName()), List.of());
        declared.forEach(name -> topics.put(name, Seed.Reason.SUBSCRIBED));
    }

    /** The group has then run elsewhere on seeds, so a return without them would skip records. */
    private boolean hasMovedAway() {
        return group.local.movedAway && group.local.memberTopics.isEmpty();
    }

    /** Adds the seeds that this site exports and must also commit, because a later start at the log end would pass them. */
    private void addExportedSeeds() {
        List<Position> exported = Selection.filter(positions, Position::hasUncommittedSeed);
        boolean continuedElsewhere = !exported.isEmpty()
                && hasMovedAway()
                && findSources().stream().anyMatch(source -> !source.equals(group.settings.site()));
        for (Position position : exported) {
            if (continuedElsewhere
                    || position.listVersions().stream().allMatch(Version::fallback)
                    || (group.settings.startsAtLatest()
                            && group.local.runTopics.contains(position.partition.topic()))) {
                seeds.put(position.partition, new Seed(position.partition, Seed.Reason.SUBSCRIBED, false));
            }
        }
    }

    /** A classic consumer does not reveal its pattern, which is presumed to match a further origin of its topic. */
    private void addOtherOrigins(Set<String> committedTopics, boolean all) {
        for (String name : List.copyOf(topics.keySet())) {
            List<String> origins = listOrigins(name);
            List<String> unread =
                    origins.stream().filter(other -> !topics.containsKey(other)).toList();
            unread.stream()
                    .filter(other -> all || unread.size() == 1 || isNewTopic(other))
                    .forEach(other -> topics.put(other, Seed.Reason.INFERRED));
            if (localTopics.contains(name)) {
                localTopics.addAll(origins);
            }
        }
        // The copy that the group reads can be missing here.
        for (String name : previousCounts.keySet()) {
            TopicView topic = catalog.findTopic(name);
            if (topic != null
                    && isNewTopic(name)
                    && catalog.listLocalNames(topic.originName()).stream()
                            .anyMatch(other -> committedTopics.contains(other) && catalog.findTopic(other) == null)) {
                topics.putIfAbsent(name, Seed.Reason.INFERRED);
            }
        }
    }

    /**
     * Returns the prefixes of the origin names that a classic consumer's pattern probably matches: that of each subscribed topic
     * without its trailing digits, and the common prefix of all.
     */
    private static Set<String> listSimilarPrefixes(Group group, CatalogView catalog) {
        TreeSet<String> prefixes = group.facts.topics().stream()
                .map(catalog::findTopic)
                .filter(Objects::nonNull)
                .map(TopicView::originName)
                .collect(Collectors.toCollection(TreeSet::new));
        List<String> shortened = new ArrayList<>();
        prefixes.forEach(name -> shortened.add(removeTrailingDigits(name)));
        if (prefixes.size() > 1) {
            int commonLength = Arrays.mismatch(
                    prefixes.first().toCharArray(), prefixes.last().toCharArray());
            shortened.add(prefixes.first().substring(0, commonLength));
        }
        shortened.stream()
                .filter(prefix -> prefix.length() >= MIN_PREFIX_LENGTH)
                .forEach(prefixes::add);
        return prefixes;
    }

    static String removeTrailingDigits(String name) {
        return TRAILING_DIGITS.matcher(name).replaceFirst("");
    }

    private List<String> findSimilarNewTopics() {
        if (!previousCounts.containsValue(0)) {
            return List.of();
        }
        Set<String> prefixes = listSimilarPrefixes(group, catalog);
        return previousCounts.keySet().stream()
                .filter(name -> {
                    TopicView topic = isNewTopic(name) ? catalog.findTopic(name) : null;
                    return topic != null
                            && IntStream.rangeClosed(1, topic.originName().length())
                                    .anyMatch(length ->
                                            prefixes.contains(topic.originName().substring(0, length)));
                })
                .toList();
    }

    private void addSeeds(String name, Seed.Reason reason) {
        TopicView topic = catalog.findTopic(name);
        if (topic == null) {
            return;
        }
        // Only a subscription shows that the group has not applied its reset policy to a topic from before its first
        // commit.
        Map<String, Integer> counts =
                group.local.runTopics.isEmpty() ? catalog.getPreviousPartitionCounts() : previousCounts;
        int firstNewIndex = Math.min(
                counts.getOrDefault(name, Integer.MAX_VALUE),
                group.facts.inferredTopics().getOrDefault(name, Integer.MAX_VALUE));
        boolean running = group.local.memberTopics.contains(name) || hasRecentCommit(name);
        Seed.Reason localReason =
                running && group.settings.startsAtLatest() ? Seed.Reason.LATEST : Seed.Reason.RESET_POLICY;
        for (int index = 0; index < topic.partitionCount(); index++) {
            Seed.Reason existingReason = localTopics.contains(name) ? localReason : reason;
            addSeed(
                    new TopicPartition(name, index),
                    index >= firstNewIndex ? Seed.Reason.INFERRED : existingReason,
                    topic);
        }
    }

    private void addSeed(TopicPartition partition, Seed.Reason reason, TopicView topic) {
        int index = group.findIndex(partition);
        Position position = index < 0 ? null : group.readPosition(index);
        boolean hasSeed = position != null
                && position.hasFlag(Flag.SEEDED)
                && (reason.isSpeculative() || !position.hasFlag(Flag.SEED_SPECULATIVE));
        boolean hasCommit = position != null && (!position.listVersions().isEmpty() || position.hasOwnCommit());
        // Only a subscription replaces a seed that an operator has deleted.
        boolean deleted = position != null
                && position.state == State.RESET_POLICY
                && !group.facts.topics().contains(partition.topic())
                && reason != Seed.Reason.SUBSCRIBED;
        boolean newAtOrigin = topic.originSite().equals(group.settings.site())
                && partition.partition()
                        >= catalog.getPreviousPartitionCounts().getOrDefault(partition.topic(), Integer.MAX_VALUE);
        if (!hasSeed && !hasCommit && !deleted) {
            seeds.putIfAbsent(partition, new Seed(partition, reason, newAtOrigin));
        }
    }

    /** The group may read topics that appear while its site is unreachable or cut off from their origin. */
    private void addOutageSeeds() {
        Map<String, Long> outageStartsMs = catalog.getOutageStartsMs();
        if ((outageStartsMs.isEmpty() && catalog.getMissingTopics().isEmpty())
                || !group.facts.patterns().isEmpty()
                || catalog.findDeclaredTopics(group.getName()) != null) {
            return;
        }
        Set<String> sources = findSources();
        boolean subscribes = group.facts.traits().contains(GroupFacts.Trait.SUBSCRIBES);
        Seed.Reason reason = subscribes ? Seed.Reason.OUTAGE : Seed.Reason.OUTAGE_UNLIKELY;
        sources.forEach(source -> addOutageSeeds(catalog.getMissingTopics().getOrDefault(source, List.of()), reason));
        long startMs = sources.stream()
                .mapToLong(source -> outageStartsMs.getOrDefault(source, Long.MAX_VALUE))
                .min()
                .orElse(Long.MAX_VALUE);
        if (startMs != Long.MAX_VALUE) {
            addOutageSeeds(catalog.findTopicsCreatedBetween(startMs, Long.MAX_VALUE), reason);
            // A consumer discovers all topics at its start.
            long discoveredMs = Math.max(startMs - MAX_DISCOVERY_TIME_MS, group.local.startTimeMs);
            addOutageSeeds(catalog.findTopicsCreatedBetween(discoveredMs, startMs), Seed.Reason.OUTAGE_UNLIKELY);
        }
        if (!subscribes && startMs != Long.MAX_VALUE) {
            List.copyOf(topics.keySet())
                    .forEach(name -> addOutageSeeds(listOrigins(name), Seed.Reason.OUTAGE_EXISTING));
        }
    }

    private void addOutageSeeds(List<String> names, Seed.Reason reason) {
        for (String name : names) {
            TopicView topic = catalog.findTopic(name);
            for (int index = 0; topic != null && index < topic.partitionCount(); index++) {
                addSeed(new TopicPartition(name, index), reason, topic);
            }
        }
    }

    /** Returns the other sites at which the group may be running. */
    private Set<String> findSources() {
        if (!group.local.movedAway) {
            return Set.of();
        }
        Set<String> sources = new TreeSet<>();
        for (Position position : positions) {
            List<Checkpoint> winners = position.listCheckpoints(
                    Selection.of(position.listVersions(), group.settings).winners());
            long maxOffset = winners.stream()
                    .mapToLong(winner -> winner.progress().position().offset())
                    .max()
                    .orElse(0);
            winners.stream()
                    .filter(winner -> winner.progress().position().offset() == maxOffset)
                    .forEach(winner -> sources.add(winner.getSite()));
        }
        return sources;
    }

    private boolean hasRecentCommit(String name) {
        return positions.stream()
                .anyMatch(position -> position.partition.topic().equals(name)
                        && CommitRules.hasRecentCommit(
                                position.lastCommitTimeMs, group.settings, catalog.getCurrentTimeMs()));
    }

    private boolean isNewTopic(String name) {
        return previousCounts.getOrDefault(name, -1) == 0;
    }

    /** Returns the local names of the existing topics of all origins that have the origin name of {@code name}. */
    private List<String> listOrigins(String name) {
        TopicView topic = catalog.findTopic(name);
        return topic == null
                ? List.of()
                : catalog.listLocalNames(topic.originName()).stream()
                        .filter(other -> catalog.findTopic(other) != null)
                        .toList();
    }
}
