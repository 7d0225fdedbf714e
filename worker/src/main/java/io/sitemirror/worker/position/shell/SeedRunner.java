package io.sitemirror.worker.position.shell;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.position.core.CatalogView;
import io.sitemirror.worker.position.core.GroupEvent;
import io.sitemirror.worker.position.core.Seed;
import io.sitemirror.worker.position.core.SeedSelector;
import io.sitemirror.worker.position.core.TopicView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Shows the catalog to the {@link SeedSelector}, and applies the seeds that the shard's limits permit. */
final class SeedRunner implements CatalogView {
    /** Speculative seeds are committed during an outage, and must not delay the positions. */
    static final int MAX_SPECULATIVE_SEED_COUNT = 4_500;

    /** The topics from before an outage, and {@code assign()} groups, must leave room for later topics. */
    private static final int MAX_UNLIKELY_SEED_COUNT = 1_500;

    /** Existing topics must leave room for new ones. */
    private static final int MAX_EXISTING_TOPIC_SEED_COUNT = 500;

    /** A seed of a subscribed partition costs no more than its commit would. This leaves half of the positions to commits. */
    private static final int MAX_SEED_COUNT = 250_000;

    /** One new topic can cause inferred seeds for every group. */
    private static final int MAX_INFERRED_SEED_COUNT = 20_000;

    /** A group that needs no more seeds than this gets them even if other groups have exhausted the limit. */
    private static final int GUARANTEED_SEED_COUNT = 100;

    private static final List<Seed.Reason> SPECULATIVE_REASONS =
            List.of(Seed.Reason.OUTAGE, Seed.Reason.OUTAGE_UNLIKELY, Seed.Reason.OUTAGE_EXISTING);

    private final Map<String, List<String>> topicsByPattern = new HashMap<>();
    private final GroupTable table;
    private final SiteReachability reachability;
    private final TopicInterests interests;
    private Map<String, Integer> previousPartitionCounts = Map.of();
    private Map<String, List<String>> missingTopics = Map.of();
    private Map<String, Long> seededOutageStartsMs = Map.of();
    private Declarations declarations;
    private int seedCount;
    private int inferredSeedCount;
    private int speculativeSeedCount;

    SeedRunner(GroupTable table, SiteReachability reachability) {
        this.table = table;
        this.reachability = reachability;
        interests = new TopicInterests(table);
        declarations = new Declarations(table.getScope(), "");
    }

    /** Seeds the queued groups and those that a change of the outages affects, and passes each to {@code onSeeded}. */
    void seedGroups(Consumer<TrackedGroup> onSeeded) {
        previousPartitionCounts = table.knownTopics.takePreviousPartitionCounts();
        Map<String, List<String>> currentMissingTopics = findMissingTopics();
        Map<String, Long> outageStartsMs = getOutageStartsMs();
        if (!outageStartsMs.equals(seededOutageStartsMs) || !currentMissingTopics.equals(missingTopics)) {
            // The end of an outage adds no seed, and the first import after it needs the thread.
            boolean ended = seededOutageStartsMs.entrySet().containsAll(outageStartsMs.entrySet())
                    && missingTopics.entrySet().containsAll(currentMissingTopics.entrySet());
            seededOutageStartsMs = Map.copyOf(outageStartsMs);
            missingTopics = currentMissingTopics;
            table.groups.values().stream()
                    .filter(group -> !ended || group.speculativeSeedLimitExceeded)
                    .forEach(table.groupsToSeed::add);
        }
        for (String name : GroupTable.drainSet(table.topicsToSeed)) {
            TopicView topic = findTopic(name);
            if (topic != null && !outageStartsMs.isEmpty()) {
                table.groupsToSeed.addAll(table.groups.values());
                break;
            } else if (topic != null) {
                interests.forEachGroup(name, topic.originName(), table.groupsToSeed::add);
            }
        }
        if (table.groupsToSeed.isEmpty()) {
            return;
        }
        List<TrackedGroup> groups = GroupTable.drainSet(table.groupsToSeed);
        topicsByPattern.clear();
        declarations = new Declarations(table.getScope(), "");
        groups.forEach(this::countSeeds);
        Map<TrackedGroup, List<Seed>> speculativeSeeds = new LinkedHashMap<>();
        for (TrackedGroup group : groups) {
            Map<Boolean, List<Seed>> seeds = SeedSelector.selectSeeds(group, this).stream()
                    .collect(Collectors.partitioningBy(seed -> seed.reason().isSpeculative()));
            group.speculativeSeedLimitExceeded = false;
            applySeeds(group, limitSeeds(group, Objects.requireNonNull(seeds.get(false))));
            interests.addGroup(
                    group,
                    SeedSelector.listTopicPrefixes(group, this),
                    table.getScope().groups().findSubscription(group.getName()).isPresent());
            speculativeSeeds.put(group, Objects.requireNonNull(seeds.get(true)));
        }
        SPECULATIVE_REASONS.forEach(
                reason -> speculativeSeeds.forEach((group, seeds) -> addSpeculativeSeeds(group, seeds, reason)));
        groups.forEach(onSeeded);
    }

    @Override
    public long getCurrentTimeMs() {
        return table.clock.getCurrentTimeMillis();
    }

    @Override
    public @Nullable TopicView findTopic(String name) {
        return PartitionView.findTopic(table.getScope(), name);
    }

    @Override
    public List<String> listLocalNames(String originName) {
        MirrorScope scope = table.getScope();
        return scope.configuredSites().stream()
                .sorted()
                .map(origin -> new OriginPartition(origin, originName, 0)
                        .toLocalPartition(scope.site())
                        .topic())
                .toList();
    }

    @Override
    public List<String> findMatchingTopics(String pattern) {
        return topicsByPattern.computeIfAbsent(
                pattern,
                unused -> compilePatterns(List.of(pattern)).stream()
                        .flatMap(compiled ->
                                table.getScope().topics().keySet().stream().filter(compiled::matches))
                        .sorted()
                        .toList());
    }

    @Override
    public @Nullable List<String> findDeclaredTopics(String group) {
        return declarations
                .findDeclaration(group)
                .map(Declarations.Declaration::localTopics)
                .orElse(null);
    }

    @Override
    public Map<String, Integer> getPreviousPartitionCounts() {
        return previousPartitionCounts;
    }

    @Override
    public List<String> findTopicsCreatedBetween(long startMs, long endMs) {
        return table.knownTopics.findTopicsCreatedBetween(startMs, endMs);
    }

    @Override
    public Map<String, Long> getOutageStartsMs() {
        return reachability.getStallStartsMs();
    }

    @Override
    public Map<String, List<String>> getMissingTopics() {
        return missingTopics;
    }

    /** Returns no pattern if one is invalid. Brokers use the same library and reject such a subscription. */
    static List<Pattern> compilePatterns(Collection<String> expressions) {
        try {
            return expressions.stream().map(Pattern::compile).toList();
        } catch (PatternSyntaxException e) {
            return List.of();
        }
    }

    private Map<String, List<String>> findMissingTopics() {
        MirrorScope scope = table.getScope();
        Map<String, List<String>> topicsBySite = new HashMap<>();
        reachability.getPeerOutages().forEach((site, outage) -> {
            for (String name : findTopicsCreatedBetween(
                    outage.startMs(), outage.reportMs() - SiteReachability.OUTAGE_TIMEOUT_MS)) {
                MirrorScope.Topic topic = scope.topics().get(name);
                if (topic != null
                        && !topic.originSite().equals(site)
                        && !topic.originSite().equals(scope.site())) {
                    topicsBySite
                            .computeIfAbsent(site, unused -> new ArrayList<>())
                            .add(name);
                }
            }
        });
        return topicsBySite;
    }

    /** A group gets all of its seeds of one kind or none, because a part would only delay the other groups. */
    private List<Seed> limitSeeds(TrackedGroup group, List<Seed> seeds) {
        long addedCount = seeds.stream()
                .filter(seed -> seed.reason() != Seed.Reason.RESET_POLICY)
                .count();
        long inferredCount = seeds.stream()
                .filter(seed -> seed.reason() == Seed.Reason.INFERRED)
                .count();
        group.exceededSeedLimit = null;
        if (addedCount > Math.max(GUARANTEED_SEED_COUNT, MAX_SEED_COUNT - seedCount)) {
            group.exceededSeedLimit = describeLimit(addedCount, MAX_SEED_COUNT + " seeds");
            return List.of();
        }
        if (addedCount > 0 && !table.admitsPosition(group, (int) addedCount - 1)) {
            return List.of();
        }
        if (inferredCount > Math.max(GUARANTEED_SEED_COUNT, MAX_INFERRED_SEED_COUNT - inferredSeedCount)) {
            group.exceededSeedLimit = describeLimit(inferredCount, MAX_INFERRED_SEED_COUNT + " inferred seeds");
            return seeds.stream()
                    .filter(seed -> seed.reason() != Seed.Reason.INFERRED)
                    .toList();
        }
        group.countedInferredSeeds += (int) inferredCount;
        inferredSeedCount += (int) inferredCount;
        return seeds;
    }

    private static String describeLimit(long partitionCount, String limit) {
        return "The group has no commit in " + partitionCount
                + " partitions. They get no start position, because one partition of __consumer_offsets is limited to "
                + limit + ".";
    }

    private void addSpeculativeSeeds(TrackedGroup group, List<Seed> seeds, Seed.Reason reason) {
        int limit = switch (reason) {
            case OUTAGE -> MAX_SPECULATIVE_SEED_COUNT;
            case OUTAGE_UNLIKELY -> MAX_UNLIKELY_SEED_COUNT;
            default -> MAX_EXISTING_TOPIC_SEED_COUNT;
        };
        List<Seed> admitted = new ArrayList<>();
        for (Seed seed : seeds) {
            if (seed.reason() == reason) {
                if (speculativeSeedCount + admitted.size() < limit && table.admitsPosition(group, admitted.size())) {
                    admitted.add(seed);
                } else {
                    group.speculativeSeedLimitExceeded = true;
                }
            }
        }
        if (!admitted.isEmpty()) {
            applySeeds(group, admitted);
        }
    }

    private void applySeeds(TrackedGroup group, List<Seed> seeds) {
        table.applyEvent(group, new GroupEvent.SeedsSelected(seeds, getCurrentTimeMs()));
        countSeeds(group);
    }

    private void countSeeds(TrackedGroup group) {
        seedCount += group.countSeeds(false) - group.countedSeeds;
        speculativeSeedCount += group.countSeeds(true) - group.countedSpeculativeSeeds;
        // A position does not record why it is seeded, so the inferred seeds are taken to be the last that commits
        // replace.
        int replacedCount = Math.max(0, group.countedInferredSeeds - group.countSeeds(false));
        inferredSeedCount -= replacedCount;
        group.countedInferredSeeds -= replacedCount;
        group.countedSeeds = group.countSeeds(false);
        group.countedSpeculativeSeeds = group.countSeeds(true);
    }
}
