package io.sitemirror.worker.position.shell;

import com.google.re2j.Pattern;
import io.sitemirror.worker.position.core.Checkpoint;
import io.sitemirror.worker.position.core.GroupFacts;
import io.sitemirror.worker.position.core.TranslationState;
import io.sitemirror.worker.position.shell.GroupReading.Row;
import io.sitemirror.worker.proto.GroupSummary;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** Adds to the target's summary of a group what this site knows of the topics that the group would read here. */
final class SubscriptionDescriber {
    private final GroupReading reading;
    private final GroupSummary.Builder summary;
    private final MirrorScope scope;
    private final GroupFacts facts;
    private final List<Pattern> patterns;

    /** The sites at which the group has committed, by local topic. */
    private final Map<String, Set<String>> committingSites = new TreeMap<>();

    /** The topics in which the current commit is another site's. */
    private final Set<String> movedTopics = new TreeSet<>();

    SubscriptionDescriber(GroupReading reading) {
        this.reading = reading;
        summary = reading.summary;
        scope = reading.scope;
        facts = reading.group.getFacts();
        patterns = SeedRunner.compilePatterns(facts.patterns());
        for (Row row : reading.rows) {
            for (Checkpoint checkpoint : row.position().checkpoints) {
                if (!checkpoint.version().seed() && scope.includesPartition(row.getPartition())) {
                    committingSites
                            .computeIfAbsent(row.getTopic(), unused -> new HashSet<>())
                            .add(checkpoint.getSite());
                    if (row.isCommit() && !row.tracked().source.equals(scope.site())) {
                        movedTopics.add(row.getTopic());
                    }
                }
            }
        }
    }

    void describeSubscription() {
        for (String topic : committingSites.keySet()) {
            if (reading.isDeclared(topic) || isKnownToMatch(topic)) {
                summary.addVerifiedTopics(topic);
            } else if (movedTopics.contains(topic)) {
                summary.addUnverifiedTopics(topic);
            }
        }
        Declarations.Declaration declaration = reading.declaration;
        if (declaration != null) {
            describeDeclaration(declaration.localTopics());
        } else if (!movedTopics.isEmpty()) {
            summary.addAllIncompleteTopics(listIncompleteTopics());
        }
        describeTopology();
    }

    /** Returns whether a broker-side pattern or the declaration matches {@code topic}. */
    boolean isMatched(String topic) {
        return reading.isDeclared(topic) || patterns.stream().anyMatch(pattern -> pattern.matches(topic));
    }

    /** Returns whether the group, which has committed in {@code name}, is known to read it under that name. */
    private boolean isKnownToMatch(String name) {
        String origin = Objects.requireNonNull(scope.topics().get(name)).originSite();
        Set<String> sites = Objects.requireNonNull(committingSites.get(name));
        // A copy has the same name at all sites.
        boolean sameName = sites.contains(scope.site())
                || (!origin.equals(scope.site()) && sites.stream().anyMatch(site -> !site.equals(origin)));
        List<String> origins = scope.findNamesakes(name);
        return sameName
                || reading.local.runTopics.contains(name)
                || isMatched(name)
                || (origins.size() > 1
                        && origins.stream()
                                .allMatch(other -> committingSites.containsKey(other)
                                        || facts.topics().contains(other)));
    }

    private void describeDeclaration(List<String> topics) {
        topics.forEach(name -> summary.putDeclaredPartitionCounts(
                name, Objects.requireNonNull(scope.topics().get(name)).partitionCount()));
        summary.addAllUnseededTopics(listTopicsWithoutOffset(topics));
    }

    /** Seeds follow only a known subscription, and only up to the limits. */
    private List<String> listIncompleteTopics() {
        boolean compacted = facts.traits().contains(GroupFacts.Trait.SUBSCRIPTION_UNKNOWN) && !reading.subscribes();
        if (patterns.isEmpty() && (compacted || reading.group.speculativeSeedLimitExceeded)) {
            return List.copyOf(movedTopics);
        }
        Stream<String> candidates = reading.subscribes()
                ? facts.topics().stream().filter(unused -> summary.getResetPolicyApplies())
                : movedTopics.stream().flatMap(topic -> scope.findNamesakes(topic).stream());
        return listTopicsWithoutOffset(candidates.distinct().sorted().toList());
    }

    /** The state of a position that is about to get its offset, or is refused one, is a finding by itself. */
    private List<String> listTopicsWithoutOffset(List<String> topics) {
        return CommandRunner.listPartitionsWithoutOffset(reading.group, topics).stream()
                .filter(partition -> {
                    TrackedPosition position = reading.group.findTracked(partition);
                    return position == null
                            || (position.state != TranslationState.PENDING
                                    && position.state != TranslationState.REJECTED);
                })
                .map(TopicPartition::topic)
                .distinct()
                .toList();
    }

    /** Adds the origins of an input that the local topology lacks. Brokers refuse to extend a topology. */
    private void describeTopology() {
        Set<String> inputTopics = reading.getTopologyTopics();
        List<String> origins = inputTopics.stream()
                .flatMap(topic -> scope.findNamesakes(topic).stream())
                .filter(topic -> !inputTopics.contains(topic))
                .distinct()
                .sorted()
                .toList();
        summary.addAllOriginsOutsideTopology(origins);
        for (String topic : origins) {
            if (committingSites.containsKey(topic) || reading.isDeclared(topic)) {
                summary.addTopicsOutsideTopology(topic);
            } else {
                // Only the source knows whether its topology has this input.
                summary.addUnverifiedTopics(topic);
            }
        }
    }
}
