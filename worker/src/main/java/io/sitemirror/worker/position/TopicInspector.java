package io.sitemirror.worker.position;

import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.MergeResult;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.Collections;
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
    private final Set<String> presumedTopics = new HashSet<>();
    private boolean subscribes;
    private boolean deletedAtSource;

    TopicInspector(TopicCatalog catalog, GroupState group) {
        this.catalog = catalog;
        readTopics = new HashSet<>(group.getTopicsToSeed());
        expressions = new HashSet<>(group.getPatterns());
        subscribes = !readTopics.isEmpty();
        Set<String> otherTopics = new HashSet<>();
        for (PositionState position : group.positions.values()) {
            (position.isSeedPresumed() ? presumedTopics : otherTopics).add(position.partition.topic());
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
        presumedTopics.removeAll(otherTopics);
        if (group.hasCommit()) {
            deletedAtSource = hasRemovedPartition(group);
        } else {
            for (PositionState position : group.positions.values()) {
                if (position.getCommittedOffset() != PositionState.NO_OFFSET
                        && (hasOffsetOfDeletedTopic(position)
                                || position.getCheckpoints().stream()
                                        .anyMatch(checkpoint ->
                                                checkpoint.position().offset() > 0))) {
                    readTopics.add(position.partition.topic());
                    deletedAtSource |= !hasOffsetOfDeletedTopic(position);
                }
            }
        }
    }

    /** Returns whether members' offsets were removed where they last ran, in only a part of a topic. */
    private boolean hasRemovedPartition(GroupState group) {
        Set<String> committedTopics = new HashSet<>();
        Set<String> retiredTopics = new HashSet<>();
        for (PositionState position : group.positions.values()) {
            MergeResult merge = position.mergeVersions();
            if (merge.getKind() == CheckpointVersion.Kind.COMMIT) {
                committedTopics.add(position.partition.topic());
            } else if (merge.getKind() == CheckpointVersion.Kind.RETIRED
                    && position.getReachedOffset() != PositionState.NO_OFFSET
                    && !hasOffsetOfDeletedTopic(position)
                    && merge.winners().stream()
                            .anyMatch(winner -> winner.details().patterns() != null
                                    && winner.details().lastCommitTimeMs() != 0)) {
                retiredTopics.add(position.partition.topic());
            }
        }
        return !Collections.disjoint(committedTopics, retiredTopics);
    }

    /** Returns whether the group has offsets here, although they expired or were deleted where it last ran. That may have been a reset. */
    boolean isDeletedAtSource() {
        return deletedAtSource;
    }

    /** Returns whether {@code position} has an offset in a copy whose origin has been deleted since the last commit. */
    private boolean hasOffsetOfDeletedTopic(PositionState position) {
        RemoteTopic copy = catalog.remoteTopics().get(position.partition.topic());
        return copy != null
                && position.getCommittedOffset() != PositionState.NO_OFFSET
                && position.getCheckpoints().stream()
                        .filter(checkpoint -> !checkpoint.version().passive())
                        .anyMatch(checkpoint -> checkpoint.version().details().topicDeleted()
                                || !checkpoint
                                        .position()
                                        .topicId()
                                        .equals(copy.origin().topicId()));
    }

    /**
     * Returns whether the group has only inferred seeds in {@code topic}, and has therefore processed none of its records.
     * For an {@code assign()} consumer, which has no subscription, that is assumed only of presumed seeds.
     */
    boolean isUnread(String topic) {
        return (subscribes || presumedTopics.contains(topic)) && !readTopics.contains(topic);
    }

    boolean mayHaveClientSidePattern() {
        return subscribes && expressions.isEmpty();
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
