package io.sitemirror.worker.position;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.kafka.group.Subscription;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.MirrorScope;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.proto.GroupSummary;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Finds the topics that a group reads at this site, or read before it stopped, and would not read at another. */
final class SubscriptionInspector {
    private final MirrorScope scope;
    private final GroupState group;
    /** The subscribed topics or, without members, those whose current commit was made here. */
    private final Set<String> currentTopics;

    private final Set<String> lastSubscription;
    private final Set<String> expressions;

    /** The patterns of the topics whose members stopped before the last ones. */
    private final Map<String, Set<String>> formerExpressionsByTopic = new HashMap<>();

    private final Map<String, Set<String>> committingSitesByTopic = new HashMap<>();
    private boolean movedAway;

    SubscriptionInspector(MirrorScope scope, GroupState group) {
        this.scope = scope;
        this.group = group;
        currentTopics = new TreeSet<>(group.getSubscribedTopics());
        lastSubscription = new HashSet<>(group.getTopicsToSeed());
        expressions = new HashSet<>(group.getPatterns());
        for (PositionState position : group.positions.values()) {
            if (group.getSubscribedTopics().isEmpty()
                    && position.hasOwnCommit()
                    && position.getSource().equals(scope.site())) {
                currentTopics.add(position.partition.topic());
            }
            if (group.getSubscribedTopics().isEmpty() && position.isUnsubscribed()) {
                addFormerSubscription(position);
            }
            position.getCheckpoints().forEach(checkpoint -> addCheckpoint(position, checkpoint));
            movedAway |= !position.getSource().equals(scope.site())
                    && isCommit(position.findVersion(scope.site()))
                    && isCommit(position.findVersion(position.getSource()));
        }
    }

    private void addFormerSubscription(PositionState position) {
        CheckpointVersion own = position.findVersion(scope.site());
        List<String> commitPatterns = own == null ? null : own.details().patterns();
        formerExpressionsByTopic
                .computeIfAbsent(position.partition.topic(), unused -> new HashSet<>())
                .addAll(commitPatterns == null ? List.of() : commitPatterns);
    }

    /** Returns whether the group runs or last ran at this site, with {@code topic} among its topics. */
    boolean isReadHere(String topic) {
        return !movedAway && (wasSubscribed(topic) || (lastSubscription.isEmpty() && currentTopics.contains(topic)));
    }

    /** Like {@link #isReadHere}, but also true if the group last committed the position at another site. */
    boolean isReadAtAnySite(PositionState position) {
        return isReadHere(position.partition.topic())
                || (!position.getSource().equals(scope.site()) && isCommit(position.findVersion(position.getSource())));
    }

    /** Returns the origins of an input that the local topology lacks. Brokers refuse to extend a topology. */
    static List<String> listOriginsOutsideTopology(MirrorScope scope, GroupState group) {
        Collection<String> inputTopics = getTopologyTopics(group);
        return inputTopics.stream()
                .flatMap(topic -> scope.findNamesakes(topic).stream())
                .filter(topic -> !inputTopics.contains(topic))
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns those of {@link #listOriginsOutsideTopology} in which the group has committed. */
    static List<String> listTopicsOutsideTopology(MirrorScope scope, GroupState group) {
        return listOriginsOutsideTopology(scope, group).stream()
                .filter(topic -> group.positions.values().stream()
                        .anyMatch(position -> position.partition.topic().equals(topic)
                                && isCommit(position.findVersion(position.getSource()))
                                && scope.includesPartition(position.partition)))
                .toList();
    }

    private static Collection<String> getTopologyTopics(GroupState group) {
        Subscription topology = group.subscriptions.get(Subscription.TOPOLOGY_KEY);
        return topology == null ? List.of() : topology.topics();
    }

    private static boolean isCommit(@Nullable CheckpointVersion version) {
        return version != null && version.kind() == CheckpointVersion.Kind.COMMIT;
    }

    void describeMove(String target, GroupSummary.Builder summary) {
        for (String topic : getTopologyTopics(group)) {
            OriginPartition origin = scope.findExportedOrigin(new TopicPartition(topic, 0), target);
            if (origin != null && !movedAway) {
                summary.addTopologyTopics(origin.toLocalPartition(target).topic());
            }
        }
        List<Pattern> lastPatterns = compilePatterns(expressions);
        for (String topic : currentTopics) {
            OriginPartition origin = scope.findExportedOrigin(new TopicPartition(topic, 0), target);
            if (origin == null) {
                continue;
            }
            String targetName = origin.toLocalPartition(target).topic();
            Set<String> formerExpressions = formerExpressionsByTopic.get(topic);
            List<Pattern> patterns = formerExpressions == null ? lastPatterns : compilePatterns(formerExpressions);
            if (currentTopics.contains(targetName)
                    || lastSubscription.contains(targetName)
                    || patterns.stream().anyMatch(pattern -> pattern.matches(targetName))) {
                continue;
            }
            // A classic consumer reveals only what its pattern matches here, which must be all origins of the topic.
            List<String> otherOrigins = scope.findNamesakes(topic).stream()
                    .filter(name -> !name.equals(topic))
                    .toList();
            boolean readsAllOrigins = otherOrigins.stream().allMatch(name -> readsBothTopics(topic, name));
            if (wasSubscribed(topic) && (hasKnownPatterns(topic, patterns) || !readsAllOrigins)) {
                summary.addMissedTopics(targetName);
            } else if (otherOrigins.isEmpty() || !readsAllOrigins) {
                summary.addUnverifiedTopics(targetName);
            }
        }
        if (!currentTopics.isEmpty() && (hasUnmirroredCommit(target) || hasUnmirroredSubscription(target))) {
            summary.setPartlyMirrored(true);
        }
        // Kafka accepts no commit in a partition that does not exist, so the catalog lacks an added one.
        if (group.positions.values().stream()
                .anyMatch(position -> position.hasOwnCommit()
                        && position.getUnconvertedCommit() != null
                        && !scope.includesPartition(position.partition)
                        && scope.findExportedOrigin(position.partition, target) != null)) {
            summary.setLookupPending(true);
        }
    }

    /** Returns whether any member of the group's last run subscribed to {@code topic}. */
    private boolean wasSubscribed(String topic) {
        return lastSubscription.contains(topic) || formerExpressionsByTopic.containsKey(topic);
    }

    private boolean hasUnmirroredCommit(String target) {
        return group.positions.values().stream()
                .filter(PositionState::hasOwnCommit)
                .map(position -> position.partition)
                .anyMatch(partition -> scope.findExportedOrigin(partition, target) == null
                        && (group.getTopicsToSeed().isEmpty() || wasSubscribed(partition.topic())));
    }

    /** Many clients commit nothing in an idle topic. A subscription can also name a topic that does not exist. */
    private boolean hasUnmirroredSubscription(String target) {
        Set<String> storedTopics = group.getSubscribedTopics().isEmpty() ? Set.of(group.excludedTopic) : Set.of();
        return Stream.of(lastSubscription, formerExpressionsByTopic.keySet(), storedTopics)
                .flatMap(Set::stream)
                .filter(topic -> scope.topics().containsKey(topic)
                        || scope.excludedTopics().contains(topic))
                .anyMatch(topic -> scope.findExportedOrigin(new TopicPartition(topic, 0), target) == null);
    }

    /** A group keeps a limited number of patterns, which may lack the one that matches {@code topic}. */
    private static boolean hasKnownPatterns(String topic, List<Pattern> patterns) {
        return patterns.size() < GroupState.MAX_PATTERN_COUNT
                ? !patterns.isEmpty()
                : patterns.stream().anyMatch(pattern -> pattern.matches(topic));
    }

    /** A stopped group's subscription may predate {@code otherTopic}; another site's commits then show the pattern. */
    private boolean readsBothTopics(String topic, String otherTopic) {
        return (formerExpressionsByTopic.containsKey(topic)
                        ? wasSubscribed(otherTopic)
                        : lastSubscription.contains(otherTopic))
                || (group.getSubscribedTopics().isEmpty()
                        && !Collections.disjoint(
                                committingSitesByTopic.getOrDefault(topic, Set.of()),
                                committingSitesByTopic.getOrDefault(otherTopic, Set.of())));
    }

    private void addCheckpoint(PositionState position, Checkpoint checkpoint) {
        String topic = position.partition.topic();
        CheckpointVersion version = checkpoint.version();
        if (!checkpoint.getSite().equals(scope.site())) {
            if (version.kind() == CheckpointVersion.Kind.COMMIT) {
                committingSitesByTopic
                        .computeIfAbsent(topic, unused -> new HashSet<>())
                        .add(checkpoint.getSite());
            }
        } else if (group.getTopicsToSeed().isEmpty()) {
            // An empty group's subscription is not stored, so after a takeover it is derived from the checkpoints.
            List<String> commitPatterns = version.details().patterns();
            if (commitPatterns != null) {
                lastSubscription.add(topic);
                expressions.addAll(commitPatterns);
            } else if (version.kind() == CheckpointVersion.Kind.SEED
                    && !position.isSeedRemoteOnly()
                    && position.getCommittedOffset() == PositionState.NO_OFFSET) {
                lastSubscription.add(topic);
            }
        }
    }

    static List<Pattern> compilePatterns(Set<String> expressions) {
        try {
            return expressions.stream().map(Pattern::compile).toList();
        } catch (PatternSyntaxException e) {
            // Brokers use the same library and reject such a subscription.
            return List.of();
        }
    }
}
