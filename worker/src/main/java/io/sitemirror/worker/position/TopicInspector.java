package io.sitemirror.worker.position;

import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Tells which of the topics in which a group has positions it reads, and which still exist. */
final class TopicInspector {
    private final TopicCatalog catalog;
    private final Set<String> readTopics;
    private final Set<String> expressions;
    private final Map<String, Long> firstSeedSeconds = new TreeMap<>();
    private boolean subscribes;

    TopicInspector(TopicCatalog catalog, GroupState group) {
        this.catalog = catalog;
        readTopics = new HashSet<>(group.getTopicsToSeed());
        expressions = new HashSet<>(group.getPatterns());
        subscribes = !readTopics.isEmpty();
        for (PositionState position : group.positions.values()) {
            for (CheckpointVersion version : position.getVersions()) {
                List<String> patterns = version.details().patterns();
                if (patterns != null) {
                    subscribes = true;
                    expressions.addAll(patterns);
                }
                if (version.kind() == CheckpointVersion.Kind.COMMIT
                        || (version.kind() == CheckpointVersion.Kind.SEED && !version.passive())) {
                    readTopics.add(position.partition.topic());
                } else if (version.kind() == CheckpointVersion.Kind.SEED) {
                    firstSeedSeconds.merge(position.partition.topic(), version.getRun(), Math::min);
                }
            }
        }
    }

    /**
     * Returns whether the group has only inferred seeds in {@code topic}, and has therefore processed none of its records.
     * That is unknown for an {@code assign()} consumer, which has no subscription.
     */
    boolean isUnread(String topic) {
        return subscribes && !readTopics.contains(topic);
    }

    boolean hasBrokerSidePattern() {
        return !expressions.isEmpty();
    }

    /** Returns the unread topics whose first seed was made before {@code timeMs}, and which are therefore older. */
    List<String> listUnreadTopicsBefore(long timeMs) {
        return firstSeedSeconds.entrySet().stream()
                .filter(entry -> isUnread(entry.getKey()) && entry.getValue() < TimeUnit.MILLISECONDS.toSeconds(timeMs))
                .map(Map.Entry::getKey)
                .toList();
    }

    boolean matchesBrokerSidePattern(String topic) {
        return SubscriptionInspector.compilePatterns(expressions).stream().anyMatch(pattern -> pattern.matches(topic));
    }

    /** Returns 0 if the origin no longer exports the local topic {@code name}, or if this site lacks it. */
    int getOriginPartitionCount(String name) {
        RemoteTopic copy = catalog.remoteTopics().get(name);
        OriginTopic origin = copy != null && copy.exported()
                ? copy.origin()
                : catalog.exportedTopics().get(name);
        return origin == null ? 0 : origin.partitionCount();
    }
}
