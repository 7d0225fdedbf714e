package io.sitemirror.worker.position.core;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What all sites know about a group besides its checkpoints. {@link #merge} commutes.
 *
 * @param generation the time of the last {@code delete-group} command, or 0. Raising it discards everything else
 * @param topics the local names of the topics to which members have subscribed at any site
 * @param inferredTopics the topics that some site has seeded without a subscription, each with the index of the first
 *     partition that its origin knows to be younger than the group, or {@link Integer#MAX_VALUE}
 * @param patterns the broker-side patterns of its members
 * @param activeUntilMs a time after the group's last commit or member at any site, or 0 if it has never committed
 * @param deletions by site, the last deletion of offsets that the group had used there
 * @param acknowledgedDeletions the deletions after which the group has committed, or an operator has moved it
 * @param runs by site, a logical clock of the last run. It is even while the run may continue, and above that of each run
 *     that was known at its start
 */
public record GroupFacts(
        long generation,
        Set<String> topics,
        Map<String, Integer> inferredTopics,
        Set<String> patterns,
        Set<Trait> traits,
        long activeUntilMs,
        VersionVector deletions,
        VersionVector acknowledgedDeletions,
        VersionVector runs) {
    public static final GroupFacts EMPTY = createEmpty(0);

    /** Keeps the facts small. The patterns that sort first remain. */
    public static final int MAX_PATTERN_COUNT = 4;

    public static final int MAX_PATTERN_LENGTH = 1_000;

    /** A property that the group has shown at some site. */
    public enum Trait {
        /** It has had members. */
        SUBSCRIBES,
        /** Its members' subscription was compacted before a worker read it. */
        SUBSCRIPTION_UNKNOWN,
        /** It has committed a leader epoch. */
        COMMITS_EPOCHS,
        /** It is a Kafka Streams application with internal topics. */
        STATEFUL_STREAMS,
        /** Its members at one site have subscribed to a topic in which another site has committed, or it has also run without members. */
        SHARES_TOPICS
    }

    public GroupFacts {
        topics = Set.copyOf(topics);
        inferredTopics = Map.copyOf(inferredTopics);
        patterns = patterns.stream()
                .filter(pattern -> !pattern.isEmpty() && pattern.length() <= MAX_PATTERN_LENGTH)
                .sorted()
                .limit(MAX_PATTERN_COUNT)
                .collect(Collectors.toUnmodifiableSet());
        patterns = patterns.isEmpty() ? Set.of() : patterns;
        traits = Set.copyOf(traits);
    }

    /** Creates facts without inferred topics and runs. */
    public GroupFacts(
            long generation,
            Set<String> topics,
            Set<String> patterns,
            Set<Trait> traits,
            long activeUntilMs,
            VersionVector deletions,
            VersionVector acknowledgedDeletions) {
        this(
                generation,
                topics,
                Map.of(),
                patterns,
                traits,
                activeUntilMs,
                deletions,
                acknowledgedDeletions,
                VersionVector.EMPTY);
    }

    static GroupFacts createEmpty(long generation) {
        return new GroupFacts(generation, Set.of(), Set.of(), Set.of(), 0, VersionVector.EMPTY, VersionVector.EMPTY);
    }

    public GroupFacts merge(GroupFacts other) {
        if (generation != other.generation) {
            return generation > other.generation ? this : other;
        }
        Map<String, Integer> inferred = new HashMap<>(inferredTopics);
        other.inferredTopics.forEach((topic, index) -> inferred.merge(topic, index, Math::min));
        return new GroupFacts(
                generation,
                unite(topics, other.topics),
                inferred,
                unite(patterns, other.patterns),
                unite(traits, other.traits),
                Math.max(activeUntilMs, other.activeUntilMs),
                deletions.join(other.deletions),
                acknowledgedDeletions.join(other.acknowledgedDeletions),
                runs.join(other.runs));
    }

    public boolean hasPendingDeletion() {
        return !acknowledgedDeletions.includes(deletions);
    }

    /** Returns whether {@code other} has a deletion, or the acknowledgement of one, that these facts lack. */
    boolean lacksDeletion(GroupFacts other) {
        return generation == other.generation
                ? !deletions.includes(other.deletions) || !acknowledgedDeletions.includes(other.acknowledgedDeletions)
                : generation < other.generation;
    }
    /** Returns whether a commit without members and without a leader epoch cannot be that of the group's consumers. */
    boolean distinguishesResets() {
        return traits.contains(Trait.SUBSCRIBES) || traits.contains(Trait.COMMITS_EPOCHS);
    }

    GroupFacts addSubscription(Set<String> newTopics, Set<String> newPatterns) {
        return topics.containsAll(newTopics) && patterns.containsAll(newPatterns)
                ? this
                : merge(new GroupFacts(
                        generation, newTopics, newPatterns, Set.of(), 0, deletions, acknowledgedDeletions));
    }

    GroupFacts addInferredTopics(Map<String, Integer> added) {
        return added.isEmpty()
                ? this
                : merge(new GroupFacts(
                        generation, Set.of(), added, Set.of(), Set.of(), 0, deletions, acknowledgedDeletions, runs));
    }

    GroupFacts addTrait(Trait trait) {
        return traits.contains(trait)
                ? this
                : merge(new GroupFacts(
                        generation, Set.of(), Set.of(), Set.of(trait), 0, deletions, acknowledgedDeletions));
    }

    /** Returns these facts with activity at {@code timeMs}. They change at most once per {@code intervalMs}. */
    GroupFacts addActivity(long timeMs, long intervalMs) {
        return timeMs <= activeUntilMs ? this : addCounters(timeMs + intervalMs, deletions, acknowledgedDeletions);
    }

    GroupFacts addDeletion(String site, long timestampMs) {
        long counter = Math.max(timestampMs, acknowledgedDeletions.getCounter(site) + 1);
        return addCounters(0, deletions.raiseCounter(site, counter), acknowledgedDeletions);
    }

    GroupFacts acknowledgeDeletions() {
        return hasPendingDeletion() ? addCounters(0, deletions, deletions) : this;
    }

    /** Returns whether the last run at {@code site} began after that at {@code otherSite}. */
    boolean hasLaterRun(String site, String otherSite) {
        return runs.getCounter(site) / 2 > runs.getCounter(otherSite) / 2;
    }

    /** Returns the sites at which a run has begun since {@code former}. */
    List<String> listNewRuns(GroupFacts former) {
        return runs.counters().keySet().stream()
                .filter(site -> runs.getCounter(site) / 2 != former.runs.getCounter(site) / 2)
                .toList();
    }

    /** Returns whether the last run at {@code site} has ended, and an earlier one of another site has gone on. */
    boolean isOutlasted(String site) {
        return runs.getCounter(site) % 2 == 1;
    }

    GroupFacts startRun(String site) {
        long maxCounter = runs.counters().values().stream().reduce(0L, Math::max);
        return raiseRun(site, (maxCounter | 1) + 1);
    }

    GroupFacts markOutlasted(String site) {
        return raiseRun(site, runs.getCounter(site) | 1);
    }

    private GroupFacts raiseRun(String site, long counter) {
        return new GroupFacts(
                generation,
                topics,
                inferredTopics,
                patterns,
                traits,
                activeUntilMs,
                deletions,
                acknowledgedDeletions,
                runs.raiseCounter(site, counter));
    }

    private GroupFacts addCounters(long untilMs, VersionVector deleted, VersionVector acknowledged) {
        return merge(new GroupFacts(generation, Set.of(), Set.of(), Set.of(), untilMs, deleted, acknowledged));
    }

    private static <T> Set<T> unite(Set<T> first, Set<T> second) {
        return first.containsAll(second)
                ? first
                : Stream.concat(first.stream(), second.stream()).collect(Collectors.toUnmodifiableSet());
    }
}
