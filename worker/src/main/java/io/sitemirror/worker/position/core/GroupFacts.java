package io.sitemirror.worker.position.core;

import io.sitemirror.worker.position.model.VersionVector;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What all sites know about a group besides its checkpoints. {@link #merge} commutes.
 *
 * @param generation the time of the last {@code delete-group} command, or 0. Raising it discards everything else
 * @param topics the local names of the topics that the group reads at any site, or probably reads
 * @param patterns the broker-side patterns of its members
 * @param activeUntilMs a time after the group's last commit or member at any site, or 0 if it has never committed
 * @param deletions by site, the last deletion of offsets that the group had used there
 * @param acknowledgedDeletions the deletions after which the group has committed, or an operator has moved it
 */
public record GroupFacts(
        long generation,
        Set<String> topics,
        Set<String> patterns,
        Set<Trait> traits,
        long activeUntilMs,
        VersionVector deletions,
        VersionVector acknowledgedDeletions) {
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
        STATEFUL_STREAMS
    }

    public GroupFacts {
        topics = Set.copyOf(topics);
        patterns = patterns.stream()
                .filter(pattern -> !pattern.isEmpty() && pattern.length() <= MAX_PATTERN_LENGTH)
                .sorted()
                .limit(MAX_PATTERN_COUNT)
                .collect(Collectors.toUnmodifiableSet());
        patterns = patterns.isEmpty() ? Set.of() : patterns;
        traits = Set.copyOf(traits);
    }

    static GroupFacts createEmpty(long generation) {
        return new GroupFacts(generation, Set.of(), Set.of(), Set.of(), 0, VersionVector.EMPTY, VersionVector.EMPTY);
    }

    public GroupFacts merge(GroupFacts other) {
        if (generation != other.generation) {
            return generation > other.generation ? this : other;
        }
        return new GroupFacts(
                generation,
                unite(topics, other.topics),
                unite(patterns, other.patterns),
                unite(traits, other.traits),
                Math.max(activeUntilMs, other.activeUntilMs),
                deletions.join(other.deletions),
                acknowledgedDeletions.join(other.acknowledgedDeletions));
    }

    public boolean hasPendingDeletion() {
        return !acknowledgedDeletions.includes(deletions);
    }

    /** Returns whether a commit without members and without a leader epoch cannot be that of the group's consumers. */
    boolean distinguishesResets() {
        return traits.contains(Trait.SUBSCRIBES) || traits.contains(Trait.COMMITS_EPOCHS);
    }

    GroupFacts addSubscription(Set<String> newTopics, Set<String> newPatterns) {
        return new GroupFacts(
                generation,
                unite(topics, newTopics),
                unite(patterns, newPatterns),
                traits,
                activeUntilMs,
                deletions,
                acknowledgedDeletions);
    }

    GroupFacts addTrait(Trait trait) { return traits.contains(trait) ? this : new GroupFacts(
                generation,
                topics,
                patterns,
                unite(traits, Set.of(trait)),
                activeUntilMs,
                deletions,
                acknowledgedDeletions);
    }

    /** Returns these facts with activity at {@code timeMs}. They change at most once per {@code intervalMs}. */
    GroupFacts addActivity(long timeMs, long intervalMs) {
        return timeMs <= activeUntilMs
                ? this
                : new GroupFacts(
                        generation, topics, patterns, traits, timeMs + intervalMs, deletions, acknowledgedDeletions);
    }

    GroupFacts addDeletion(String site, long timestampMs) {
        long counter = Math.max(timestampMs, acknowledgedDeletions.getCounter(site) + 1);
        return new GroupFacts(
                generation,
                topics,
                patterns,
                traits,
                activeUntilMs,
                deletions.raiseCounter(site, counter),
                acknowledgedDeletions);
    }

    GroupFacts acknowledgeDeletions() { return !hasPendingDeletion() ? this : new GroupFacts(
                generation, topics, patterns, traits, activeUntilMs, deletions, acknowledgedDeletions.join(deletions));
    }

    private static <T> Set<T> unite(Set<T> first, Set<T> second) {
        return first.containsAll(second)
                ? first
                : Stream.concat(first.stream(), second.stream()).collect(Collectors.toUnmodifiableSet());
    }
}
