package io.sitemirror.worker.position.query;

import io.sitemirror.worker.position.core.TranslationState;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.GroupSummary.CopyEnd;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Compares what the target of a move holds of one group's topics with what the other sites hold.
 *
 * @param local the target's summary
 * @param others those of all other sites, because one that is no source can also hold records that the target lacks
 */
record CopyComparison(MoveSites sites, GroupSummary local, List<GroupSummary> others) {
    /** Returns the deleted, recreated and truncated topics of which another site holds more unread records. */
    List<String> listUnfinishedTopics() {
        if (others.stream()
                .allMatch(other -> other.getUnfinishedDeletedTopicsCount()
                                + other.getUnfinishedTopicsOfTargetCount()
                                + other.getFormerTopicEndsCount()
                                + other.getUnreadLostTailTopicsCount()
                        == 0)) {
            return List.of();
        }
        Map<TopicPartition, CopyEnd> targetEnds = indexEnds(local.getFinalCopyEndsList());
        Stream<String> deletedTopics = streamSources()
                .flatMap(source -> source.getUnfinishedDeletedTopicsList().stream())
                .filter(topic -> local.containsFirstMissingPartitions(topic)
                        || streamFinalEnds().anyMatch(end -> end.getTopic().equals(topic) && mayPass(end, targetEnds)));
        return Stream.of(deletedTopics, streamLostTopics(), streamShorterFormerTopics(), streamLostTails())
                .flatMap(Function.identity())
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns the topics that their origin no longer serves, and of which another site has yet to send records to the target. */
    List<String> listFillingTopics() {
        if (others.stream().allMatch(other -> other.getServedCopyEndsCount() == 0)) {
            return List.of();
        }
        Map<TopicPartition, CopyEnd> targetEnds = indexEnds(local.getFinalCopyEndsList());
        return others.stream()
                .filter(other -> !sites.isAssumedLost(other.getSite()))
                .flatMap(other -> other.getServedCopyEndsList().stream())
                .filter(end -> isAwaited(end, targetEnds.get(getPartition(end))))
                .map(CopyEnd::getTopic)
                .distinct()
                .sorted()
                .toList();
    }

    /** The copy of a deleted topic does not return after its own deletion, but that of a lost site does. */
    private boolean isAwaited(CopyEnd end, @Nullable CopyEnd targetEnd) {
        return targetEnd == null
                ? end.getOriginLost() && local.containsFirstMissingPartitions(end.getTopic())
                : targetEnd.getTopicId().equals(end.getTopicId()) && targetEnd.getOffset() < end.getOffset();
    }

    /** The target reports the end of its copy once the origin has told it of the deletion. */
    boolean isEndPending(List<String> unfinishedTopics) {
        Map<TopicPartition, CopyEnd> targetEnds = indexEnds(local.getFinalCopyEndsList());
        return streamFinalEnds()
                .anyMatch(end -> !targetEnds.containsKey(getPartition(end))
                        && !unfinishedTopics.contains(end.getTopic())
                        && sites.isReachable(sites.findOrigin(end.getTopic()))
                        && others.stream()
                                .noneMatch(other ->
                                        other.getMirroredTopicsOrDefault(end.getTopic(), 0) > end.getPartition()));
    }

    /** Returns the group's topics that the target lacks in part or whole, and that their origin has not deleted. */
    List<String> listAwaitedTopics() {
        Stream<String> committed = local.getMissingTopicsList().stream()
                .filter(topic -> !sites.isReachable(sites.findOrigin(topic))
                        || others.stream()
                                .anyMatch(other -> !other.getListsMirroredTopics()
                                        || other.getMirroredTopicsOrDefault(topic, 0)
                                                > local.getFirstMissingPartitionsOrDefault(topic, 0)));
        Stream<String> declared = others.stream()
                .flatMap(other -> other.getDeclaredPartitionCountsMap().entrySet().stream())
                .filter(entry -> local.getDeclared()
                        && entry.getValue() > local.getDeclaredPartitionCountsOrDefault(entry.getKey(), 0))
                .map(Map.Entry::getKey);
        return Stream.concat(committed, declared).distinct().sorted().toList();
    }

    /** A restored target has lost such a topic. One that has deleted it under the group has given its records up. */
    private Stream<String> streamLostTopics() {
        return others.stream()
                .flatMap(other -> other.getUnfinishedTopicsOfTargetList().stream())
                .filter(local.getUnseenTopicsList()::contains);
    }

    /** A target that has the gap itself is {@code DIVERGED}, the state that operators name in the gate's accept parameter. */
    private Stream<String> streamShorterFormerTopics() {
        Map<TopicPartition, CopyEnd> targetEnds = indexEnds(local.getFormerTopicEndsList());
        return others.stream()
                .flatMap(other -> other.getFormerTopicEndsList().stream())
                .filter(end -> !local.getGapAhead() && mayPass(end, targetEnds))
                .map(CopyEnd::getTopic);
    }

    /** A target that has the gap of a lost tail itself, or a position in that tail, is {@code DIVERGED}. */
    private Stream<String> streamLostTails() {
        return local.getGapAhead() || local.getPositionCountsOrDefault(TranslationState.DIVERGED.name(), 0) > 0
                ? Stream.of()
                : others.stream().flatMap(other -> other.getUnreadLostTailTopicsList().stream());
    }

    private Stream<GroupSummary> streamSources() {
        return others.stream().filter(other -> sites.isInvolved(other.getSite()));
    }

    private Stream<CopyEnd> streamFinalEnds() {
        return streamSources().flatMap(source -> source.getFinalCopyEndsList().stream());
    }

    /** Offsets of different incarnations of a topic are not comparable. */
    private static boolean mayPass(CopyEnd end, Map<TopicPartition, CopyEnd> targetEnds) {
        CopyEnd targetEnd = targetEnds.get(getPartition(end));
        return targetEnd != null
                && (!targetEnd.getTopicId().equals(end.getTopicId()) || targetEnd.getOffset() < end.getOffset());
    }

    private static Map<TopicPartition, CopyEnd> indexEnds(List<CopyEnd> ends) {
        return ends.stream().collect(Collectors.toMap(CopyComparison::getPartition, Function.identity()));
    }

    private static TopicPartition getPartition(CopyEnd end) {
        return new TopicPartition(end.getTopic(), end.getPartition());
    }
}
