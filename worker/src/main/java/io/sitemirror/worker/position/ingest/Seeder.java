package io.sitemirror.worker.position.ingest;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.CommitDetails;
import io.sitemirror.worker.position.model.MergeResult;
import io.sitemirror.worker.position.model.TranslationState;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.MirrorScope;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.PresumedSeeds;
import io.sitemirror.worker.position.state.ShardState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Gives a start position to partitions that a group may read but has not committed, where it would start at the end. */
final class Seeder {
    /**
     * A group that lacks commits in more partitions of a topic than this, and in more than half of them, is taken to read
     * only a part of the topic. A seed costs as much as a position; see journal/position-speed.md.
     */
    private static final int MIN_SEED_LIMIT = 8;

    private static final int MIN_PREFIX_LENGTH = 3;
    private static final Pattern TRAILING_DIGITS = Pattern.compile("[0-9]+$");

    /** A seed of a subscribed partition costs no more than its commit would. This leaves half of the positions to commits. */
    private static final int MAX_SEEDS_PER_SHARD = 250_000;

    /** One new topic can cause inferred seeds for every group. */
    private static final int MAX_INFERRED_SEEDS_PER_SHARD = 20_000;

    /** A group that needs no more seeds than this gets them even if other groups have exhausted the limit. */
    private static final int GUARANTEED_SEED_COUNT = 100;

    /** Why a topic is seeded. Only the last two are committed at the site that makes them. */
    private enum Reason {
        SUBSCRIBED,
        ASSIGNED,
        /** An existing further origin of a topic that the group reads at this site. Other sites take it for inferred. */
        NAMESAKE,
        INFERRED,
        /** Like {@code INFERRED}, for a partition that is known to be younger than the group. */
        NEW_PARTITION;

        boolean isInferred() {
            return this != SUBSCRIBED && this != ASSIGNED;
        }
    }

    private final ShardState state;
    private final OffsetTranslator offsets;

    Seeder(ShardState state, OffsetTranslator offsets) {
        this.state = state;
        this.offsets = offsets;
    }

    /** Seeds the queued groups, and passes each to {@code onSeeded}. */
    void seedGroups(Consumer<GroupState> onSeeded) {
        Map<String, Integer> previousPartitionCounts = state.knownTopics.takePreviousPartitionCounts();
        state.presumedSeeds.queueAffectedGroups();
        state.exportLastCommitTimes();
        if (state.groupsToSeed.isEmpty()) {
            return;
        }
        Map<String, List<String>> topicsByPattern = new HashMap<>();
        List<GroupState> groups = ShardState.drainQueue(state.groupsToSeed);
        groups.forEach(group -> seedGroup(group, previousPartitionCounts, topicsByPattern));
        groups.forEach(group -> addPresumedSeeds(group, /* subscribed= */ true));
        groups.forEach(group -> addPresumedSeeds(group, /* subscribed= */ false));
        groups.forEach(group ->
                state.presumedSeeds.findExistingTopics(group).forEach(topic -> addPresumedSeeds(group, topic, 0)));
        groups.forEach(onSeeded);
    }

    private void seedGroup(
            GroupState group, Map<String, Integer> previousPartitionCounts, Map<String, List<String>> topicsByPattern) {
        boolean hasCommit = group.hasCommit();
        if (!hasCommit) {
            retireSeeds(group);
        }
        // A group that never commits chooses its start at every restart, and does so at another site too.
        Map<TopicPartition, Reason> seeds = Map.of();
        List<String> possibleTopics = List.of();
        boolean seeded = group.included && hasCommit;
        if (seeded) {
            group.positions.values().forEach(this::upgradeSeed);
            Map<String, Integer> counts =
                    group.seeded ? previousPartitionCounts : addEarlierTopics(group, previousPartitionCounts);
            Map<String, Reason> topics = findTopics(group, counts, topicsByPattern);
            // Only a subscription shows that the group has not applied its reset policy to the earlier topics.
            seeds = findSeeds(group, topics, group.getTopicsToSeed().isEmpty() ? previousPartitionCounts : counts);
            possibleTopics = findAllOrigins(topics.keySet().stream())
                    .filter(name -> !topics.containsKey(name))
                    .toList();
        } else if (group.included) {
            seedRemainingTranslations(group, previousPartitionCounts, topicsByPattern);
            possibleTopics = findTopicsWithUnknownCommits(group);
        }
        state.presumedSeeds.setPossibleTopics(group, possibleTopics);
        group.presumedSeedLimitExceeded = false;
        if (group.seeded != seeded) {
            group.seeded = seeded;
            group.positions.values().forEach(state::requestStore);
        }
        group.setExceededSeedLimit(addSeeds(group, seeds));
    }

    /** The group's topic or its source's offsets were deleted, and it can still continue on the translations. */
    private void seedRemainingTranslations(
            GroupState group, Map<String, Integer> previousPartitionCounts, Map<String, List<String>> topicsByPattern) {
        if (group.hasLocalOffset()) {
            for (String name :
                    findTopics(group, previousPartitionCounts, topicsByPattern).keySet()) {
                addPresumedSeeds(
                        group,
                        new PresumedSeeds.Topic(name, PresumedSeeds.MAX_SEED_COUNT),
                        previousPartitionCounts.getOrDefault(name, Integer.MAX_VALUE));
            }
        }
    }

    /** Another site's seed shows that the group has commits, even if none has arrived here. */
    private List<String> findTopicsWithUnknownCommits(GroupState group) {
        if (group.hasLocalClients() || group.positions.values().stream().anyMatch(Seeder::isRetired)) {
            return List.of();
        }
        return findAllOrigins(group.positions.keySet().stream().map(TopicPartition::topic))
                .toList();
    }

    private Stream<String> findAllOrigins(Stream<String> topics) {
        return topics.distinct()
                .flatMap(name -> state.getScope().findNamesakes(name).stream())
                .distinct()
                .sorted();
    }

    /** Adds the topics that appeared between the group's start and its first commit or inclusion, and that it has not discovered. */
    private Map<String, Integer> addEarlierTopics(GroupState group, Map<String, Integer> previousPartitionCounts) {
        List<String> names = state.knownTopics.findTopicsCreatedBetween(group.getStartTimeMs(), Long.MAX_VALUE);
        if (names.isEmpty()) {
            return previousPartitionCounts;
        }
        Map<String, Integer> counts = new HashMap<>(previousPartitionCounts);
        names.stream().filter(name -> !group.getTopicsToSeed().contains(name)).forEach(name -> counts.put(name, 0));
        return counts;
    }

    /** Adds the {@code seeds} that the limits permit. Returns the description of an exceeded limit, or null. */
    private @Nullable String addSeeds(GroupState group, Map<TopicPartition, Reason> seeds) {
        String shardLimit = "one partition of __consumer_offsets is limited to ";
        if (seeds.size() > Math.max(GUARANTEED_SEED_COUNT, MAX_SEEDS_PER_SHARD - state.getSeedCount())) {
            return describeLimit(seeds.size(), shardLimit + MAX_SEEDS_PER_SHARD + " seeds");
        }
        int inferredCount =
                (int) seeds.values().stream().filter(Reason::isInferred).count();
        boolean exceeded = inferredCount
                > Math.max(GUARANTEED_SEED_COUNT, MAX_INFERRED_SEEDS_PER_SHARD - state.getInferredSeedCount());
        seeds.forEach((partition, reason) -> {
            if (!exceeded || !reason.isInferred()) {
                seedPartition(group, partition, reason);
            }
        });
        return exceeded
                ? describeLimit(inferredCount, shardLimit + MAX_INFERRED_SEEDS_PER_SHARD + " inferred seeds")
                : null;
    }

    private static String describeLimit(int seedCount, String limit) {
        return "The group has no commit in " + seedCount + " partitions. They get no start position, because " + limit
                + ".";
    }

    private void addPresumedSeeds(GroupState group, boolean subscribed) {
        if (group.included) {
            for (PresumedSeeds.Topic topic : state.presumedSeeds.findTopics(group, subscribed)) {
                group.presumedSeedLimitExceeded |= !addPresumedSeeds(group, topic, 0);
            }
        }
    }

    /** Seeds the partitions from {@code firstIndex} on, and those that missed a seed. Returns false if that exceeds the limit. */
    private boolean addPresumedSeeds(GroupState group, PresumedSeeds.Topic topic, int firstIndex) {
        MirrorScope.Topic local = state.getScope().topics().get(topic.name());
        for (int index = 0; local != null && index < local.partitionCount(); index++) {
            TopicPartition partition = new TopicPartition(topic.name(), index);
            PositionState position = group.positions.get(partition);
            if (position == null ? index >= firstIndex : wasRetiredBeforeTranslation(position)) {
                if (state.presumedSeeds.getSeedCount() >= topic.maxSeedCount()) {
                    return false;
                }
                seedPartition(group, partition, Reason.INFERRED);
                Optional.ofNullable(group.positions.get(partition)).ifPresent(state.presumedSeeds::addSeed);
            }
        }
        return true;
    }

    /** Returns whether other sites have retired their seeds of a partition that never had an offset here. */
    private boolean wasRetiredBeforeTranslation(PositionState position) {
        return position.getRecordOffset() == PositionState.NO_OFFSET
                && isRetired(position)
                && position.getCheckpoints().stream()
                        .allMatch(checkpoint -> checkpoint.position().offset() == 0
                                && !checkpoint.getSite().equals(state.getScope().site()));
    }

    /** The seeds of a deleted group would be committed again wherever it is deleted next. */
    private void retireSeeds(GroupState group) {
        if (group.positions.values().stream().anyMatch(position -> position.hasCheckpoints() && isRetired(position))) {
            boolean hasLocalOffset = group.hasLocalOffset();
            group.positions.values().forEach(position -> state.applyMerge(position, position.mergeVersions()));
            for (PositionState position : group.positions.values()) {
                if (hasLocalOffset && awaitsFirstTranslation(position)) {
                    // The group can continue on the remaining offsets, and a retired seed is not committed.
                    state.groupsToSeed.add(group);
                } else if (!(hasLocalOffset && position.isSeedPresumed())) {
                    state.retireLocalCheckpoint(position, /* deleted= */ true);
                }
            }
        }
    }

    private boolean awaitsFirstTranslation(PositionState position) {
        return position.getRecordOffset() == PositionState.NO_OFFSET
                && position.mergeVersions().getKind() == CheckpointVersion.Kind.SEED
                && !position.isSeedPresumed()
                && position.group.included
                && (position.getTranslationState() == TranslationState.NONE
                        || position.getTranslationState() == TranslationState.PENDING);
    }

    /** A reset has no subscription, so that of a commit which it superseded still applies. */
    private static @Nullable List<String> findPatterns(PositionState position, MergeResult merge) {
        return Stream.concat(merge.winners().stream(), position.getVersions().stream())
                .filter(version -> version.kind() == merge.getKind())
                .map(version -> version.details().patterns())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private static boolean isRetired(PositionState position) {
        return position.mergeVersions().getKind() == CheckpointVersion.Kind.RETIRED;
    }

    private Map<String, Reason> findTopics(
            GroupState group, Map<String, Integer> previousPartitionCounts, Map<String, List<String>> topicsByPattern) {
        MirrorScope scope = state.getScope();
        Map<String, Reason> topics = new TreeMap<>();
        Map<String, Integer> commitCounts = new HashMap<>();
        Set<String> ownTopics = new HashSet<>();
        Set<String> patterns = new HashSet<>(group.getPatterns());
        boolean subscribes = !group.getTopicsToSeed().isEmpty();
        boolean hasCommit = group.hasCommit();
        for (PositionState position : group.positions.values()) {
            MergeResult merge = position.mergeVersions();
            String topic = position.partition.topic();
            boolean hasOffset = position.getCommittedOffset() != PositionState.NO_OFFSET;
            if (hasCommit ? merge.getKind() == CheckpointVersion.Kind.COMMIT : hasOffset) {
                List<String> commitPatterns = findPatterns(position, merge);
                commitCounts.merge(topic, 1, Integer::sum);
                if (commitPatterns != null) {
                    subscribes = true;
                    patterns.addAll(commitPatterns);
                    topics.put(topic, Reason.INFERRED);
                }
                if (position.hasOwnCommit()) {
                    ownTopics.add(topic);
                }
            } else if (merge.getKind() == CheckpointVersion.Kind.RETIRED
                    && position.hasCheckpoints()
                    && previousPartitionCounts.getOrDefault(topic, -1) == 0) {
                // The offset was deleted with a topic that has now been recreated.
                topics.put(topic, Reason.INFERRED);
            } else if (merge.getKind() == CheckpointVersion.Kind.SEED
                    && !position.isSeedPresumed()
                    && previousPartitionCounts.getOrDefault(topic, 0) > 0) {
                // The reason for which the topic was seeded applies to its new partitions too.
                topics.put(topic, Reason.INFERRED);
            }
        }
        if (subscribes && patterns.isEmpty()) {
            findSimilarNewTopics(
                            Stream.concat(topics.keySet().stream(), group.getTopicsToSeed().stream()),
                            previousPartitionCounts)
                    .forEach(name -> topics.put(name, Reason.INFERRED));
        }
        commitCounts.forEach((name, commitCount) -> {
            MirrorScope.Topic topic = scope.topics().get(name);
            int previousCount = previousPartitionCounts.getOrDefault(name, 0);
            if (topic != null
                    && (previousCount > 0 ? previousCount : topic.partitionCount()) - commitCount
                            <= Math.max(commitCount, MIN_SEED_LIMIT)) {
                topics.put(name, Reason.INFERRED);
            }
        });
        ownTopics.forEach(name -> topics.replace(name, Reason.ASSIGNED));
        group.getTopicsToSeed().forEach(name -> topics.put(name, Reason.SUBSCRIBED));
        for (String name : List.copyOf(topics.keySet())) {
            // A classic consumer does not reveal its pattern, which is presumed to match a further origin of its topic.
            List<String> unread = scope.findNamesakes(name).stream()
                    .filter(other -> !topics.containsKey(other))
                    .toList();
            boolean readHere = topics.get(name) != Reason.INFERRED;
            unread.stream()
                    .filter(other -> unread.size() == 1 || previousPartitionCounts.getOrDefault(other, -1) == 0)
                    .forEach(other -> topics.put(other, readHere ? Reason.NAMESAKE : Reason.INFERRED));
        }
        List<String> missingTopics = commitCounts.keySet().stream()
                .filter(name -> !scope.topics().containsKey(name))
                .toList();
        previousPartitionCounts.forEach((name, previousCount) -> {
            if (previousCount == 0
                    && !missingTopics.isEmpty()
                    && scope.listPossibleNamesakes(name).stream().anyMatch(missingTopics::contains)) {
                topics.putIfAbsent(name, Reason.INFERRED);
            }
        });
        for (String pattern : patterns) {
            // The broker resolves a member's new pattern up to 10 s late.
            boolean subscribed = !group.getSubscribedTopics().isEmpty()
                    && group.getPatterns().contains(pattern);
            topicsByPattern
                    .computeIfAbsent(pattern, this::findMatchingTopics)
                    .forEach(name -> topics.put(
                            name, subscribed ? Reason.SUBSCRIBED : topics.getOrDefault(name, Reason.INFERRED)));
        }
        if (!subscribes && !ownTopics.isEmpty()) {
            addCompactedSubscription(group, ownTopics, topics, previousPartitionCounts, topicsByPattern);
        }
        return topics;
    }

    /** Members read all partitions of {@code ownTopics}. Their pattern, if unknown, may match any origin and similar new topics. */
    private void addCompactedSubscription(
            GroupState group,
            Set<String> ownTopics,
            Map<String, Reason> topics,
            Map<String, Integer> previousPartitionCounts,
            Map<String, List<String>> topicsByPattern) {
        Set<String> patterns = group.getCompactedPatterns();
        if (patterns == null) {
            return;
        }
        ownTopics.forEach(name -> topics.put(name, Reason.ASSIGNED));
        if (patterns.isEmpty()) {
            findSimilarNewTopics(ownTopics.stream(), previousPartitionCounts)
                    .forEach(name -> topics.putIfAbsent(name, Reason.INFERRED));
        }
        Stream<List<String>> matches = patterns.isEmpty()
                ? ownTopics.stream().map(state.getScope()::findNamesakes)
                : patterns.stream().map(pattern -> topicsByPattern.computeIfAbsent(pattern, this::findMatchingTopics));
        matches.flatMap(List::stream).forEach(name -> topics.putIfAbsent(name, Reason.NAMESAKE));
    }

    /**
     * Returns the new topics that a classic consumer's pattern probably matches: their origin names start with that of a
     * subscribed topic without its trailing digits, or with the common prefix of all.
     */
    private List<String> findSimilarNewTopics(
            Stream<String> subscribedTopics, Map<String, Integer> previousPartitionCounts) {
        if (!previousPartitionCounts.containsValue(0)) {
            return List.of();
        }
        Map<String, MirrorScope.Topic> topics = state.getScope().topics();
        TreeSet<String> prefixes = subscribedTopics
                .map(topics::get)
                .filter(Objects::nonNull)
                .map(MirrorScope.Topic::originName)
                .collect(Collectors.toCollection(TreeSet::new));
        List<String> shortened = new ArrayList<>();
        prefixes.forEach(name -> shortened.add(TRAILING_DIGITS.matcher(name).replaceFirst("")));
        if (prefixes.size() > 1) {
            int commonLength = Arrays.mismatch(
                    prefixes.first().toCharArray(), prefixes.last().toCharArray());
            shortened.add(prefixes.first().substring(0, commonLength));
        }
        shortened.stream()
                .filter(prefix -> prefix.length() >= MIN_PREFIX_LENGTH)
                .forEach(prefixes::add);
        List<String> similarTopics = new ArrayList<>();
        previousPartitionCounts.forEach((name, previousCount) -> {
            MirrorScope.Topic topic = topics.get(name);
            if (previousCount == 0
                    && topic != null
                    && IntStream.rangeClosed(1, topic.originName().length())
                            .anyMatch(length ->
                                    prefixes.contains(topic.originName().substring(0, length)))) {
                similarTopics.add(name);
            }
        });
        return similarTopics;
    }

    private List<String> findMatchingTopics(String expression) {
        try {
            return state.getScope().topics().keySet().stream()
                    .filter(Pattern.compile(expression)::matches)
                    .toList();
        } catch (PatternSyntaxException e) {
            // Brokers use the same library and reject such a subscription.
            return List.of();
        }
    }

    private Map<TopicPartition, Reason> findSeeds(
            GroupState group, Map<String, Reason> topics, Map<String, Integer> previousPartitionCounts) {
        Map<TopicPartition, Reason> seeds = new LinkedHashMap<>();
        Set<String> restoredTopics = group.takeRestoredTopics();
        topics.forEach((name, reason) -> {
            MirrorScope.Topic topic = state.getScope().topics().get(name);
            int firstNewIndex = previousPartitionCounts.getOrDefault(name, Integer.MAX_VALUE);
            for (int index = 0; topic != null && index < topic.partitionCount(); index++) {
                TopicPartition partition = new TopicPartition(name, index);
                PositionState position = group.positions.get(partition);
                if (position != null) {
                    state.presumedSeeds.confirmSeed(position);
                }
                if (position != null && mistookNewPartition(position, topic.originSite())) {
                    seeds.put(partition, Reason.NEW_PARTITION);
                } else if (position == null || needsSeed(position, reason, index >= firstNewIndex)) {
                    Reason existingReason =
                            position == null && restoredTopics.contains(name) ? Reason.INFERRED : reason;
                    seeds.put(partition, index >= firstNewIndex ? Reason.NEW_PARTITION : existingReason);
                }
            }
        });
        Map<String, Long> firstRecordOffsets = new HashMap<>();
        for (PositionState position : group.positions.values()) {
            if ((position.isSeedDue() || position.isOffsetDeleted())
                    && state.getScope().includesPartition(position.partition)
                    && isRetired(position)
                    && (position.isSeedDue() || isResetByDeletion(position, firstRecordOffsets))
                    && confirmTopic(position)) {
                seeds.putIfAbsent(position.partition, Reason.ASSIGNED);
            }
        }
        return seeds;
    }

    /**
     * Returns whether a member's offset was deleted where the group last ran, and another of its topic was kept. Members
     * read whole topics, so that is no cleanup. {@code firstRecordOffsets} caches the oldest remaining record by topic.
     */
    private boolean isResetByDeletion(PositionState deleted, Map<String, Long> firstRecordOffsets) {
        CheckpointVersion own = deleted.findVersion(state.getScope().site());
        if (own == null
                || own.details().patterns() == null
                || !deleted.group.isLastActiveSite()
                || !deleted.mergeVersions().includesSite(own.site())) {
            return false;
        }
        long firstRecordOffset = firstRecordOffsets.computeIfAbsent(
                deleted.partition.topic(),
                topic -> deleted.group.positions.values().stream()
                        .filter(other -> other.partition.topic().equals(topic)
                                && other.getCommittedOffset() != PositionState.NO_OFFSET)
                        .mapToLong(PositionState::getRecordOffset)
                        .min()
                        .orElse(Long.MAX_VALUE));
        return firstRecordOffset < deleted.getRecordOffset();
    }

    /** Returns whether this site leaves a partition to the reset policy, although its origin saw it appear after the group. */
    private boolean mistookNewPartition(PositionState position, String originSite) {
        if (position.getCommittedOffset() != PositionState.NO_OFFSET) {
            return false;
        }
        CheckpointVersion own = position.findVersion(state.getScope().site());
        CheckpointVersion origin = position.findVersion(originSite);
        return own != null
                && origin != null
                && origin.details().newPartition()
                && (!own.passive() || position.isSeedRemoteOnly())
                && origin.lineage().includes(own.lineage())
                && position.getUnconvertedCommit() == null
                && position.getVersions().stream().allMatch(version -> version.kind() == CheckpointVersion.Kind.SEED);
    }

    /** Only a subscription replaces an offset that expired or was deleted. A recreated topic needs a new seed. */
    private boolean needsSeed(PositionState position, Reason reason, boolean isNewPartition) {
        return position.getCommittedOffset() == PositionState.NO_OFFSET
                && switch (position.mergeVersions().getKind()) {
                    case COMMIT -> false;
                    case SEED -> isNewPartition && position.getTranslationState() == TranslationState.LOCAL;
                    case RETIRED ->
                        isNewPartition
                                || !position.hasCheckpoints()
                                || (reason == Reason.SUBSCRIBED && confirmTopic(position));
                };
    }

    /** A deleted topic loses its offsets before it leaves the scope. The group is queued again once the result is known. */
    private boolean confirmTopic(PositionState position) {
        if (state.restarts.awaitsFirstImport(position)) {
            state.groupsToSeed.add(position.group);
            return false;
        }
        boolean confirmed = state.confirmTopic(position, offsets);
        if (!confirmed) {
            state.suspendPosition(position);
        }
        return confirmed;
    }

    private void seedPartition(GroupState group, TopicPartition partition, Reason reason) {
        PositionState position = state.findOrCreatePosition(group.name, partition);
        if (position == null) {
            return;
        }
        Uuid topicId = Objects.requireNonNull(state.getScope().topics().get(partition.topic()))
                .originId();
        // A recreation at the origin removes no offset in a copy, so this one was removed from the group itself.
        boolean restartsInCopy = (position.isSeedDue() || position.isOffsetDeleted())
                && !reason.isInferred()
                && !state.getScope().isOrigin(partition);
        Checkpoint former = restartsInCopy ? null : findLowestWinner(position);
        CheckpointVersion version = state.createSeedVersion(position, reason.isInferred());
        position.setSeedRemoteOnly(reason == Reason.NAMESAKE);
        if (former != null
                && (reason.isInferred() || !former.position().topicId().equals(topicId))) {
            // The topic was recreated. This position precedes the new records, and the unread ones that copies still
            // hold.
            state.setLocalCheckpoint(
                    position,
                    former.withVersion(version.withDetails(former.version().details())));
        } else if (!reason.isInferred()
                && state.getScope().startsAtLatest(group.name)
                && (position.isSubscribed()
                        || (reason == Reason.ASSIGNED && hasRecentCommit(group, partition.topic())))) {
            state.addLogEndSeed(position, version);
        } else {
            OriginPosition start = new OriginPosition(topicId, OriginPosition.UNKNOWN_EPOCH, 0);
            // A copy also appears when an old topic becomes mirrored, so only the origin knows that a partition is new.
            CheckpointVersion marked =
                    reason == Reason.NEW_PARTITION && state.getScope().isOrigin(partition)
                            ? state.internVersion(version.withDetails(CommitDetails.ofNewPartition()))
                            : markCopy(version, partition);
            state.setLocalCheckpoint(position, new Checkpoint(marked, start, ""));
        }
    }

    /** A position in a copy that has passed no gap precedes the records of the topic's former incarnations. */
    private CheckpointVersion markCopy(CheckpointVersion seed, TopicPartition partition) {
        return state.getScope().isOrigin(partition)
                ? seed
                : state.internVersion(seed.withDetails(new CommitDetails(null, true, List.of())));
    }

    /** Former releases did not mark their seeds in copies. */
    private void upgradeSeed(PositionState position) {
        Checkpoint own = position.findCheckpoint(state.getScope().site());
        if (own != null
                && own.version().kind() == CheckpointVersion.Kind.SEED
                && own.version().details().gaps() == null
                && own.position().offset() == 0
                && position.getUnconvertedCommit() == null
                && !state.getScope().isOrigin(position.partition)) {
            state.setLocalCheckpoint(position, own.withVersion(markCopy(own.version(), position.partition)));
        }
    }

    private boolean hasRecentCommit(GroupState group, String topic) {
        long nowMs = state.getCurrentTimeMillis();
        return group.positions.values().stream()
                .anyMatch(position -> position.partition.topic().equals(topic)
                        && position.getHistory().hasRecentCommit(nowMs));
    }

    private static @Nullable Checkpoint findLowestWinner(PositionState position) {
        MergeResult merge = position.mergeVersions();
        return position.getCheckpoints().stream()
                .filter(checkpoint -> merge.includesSite(checkpoint.getSite()))
                .min(Comparator.comparing(
                                (Checkpoint checkpoint) -> checkpoint.version().passive())
                        .thenComparingLong(checkpoint -> checkpoint.position().offset()))
                .orElse(null);
    }
}
