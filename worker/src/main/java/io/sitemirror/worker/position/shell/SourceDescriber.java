package io.sitemirror.worker.position.shell;

import com.google.re2j.Pattern;
import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.core.Checkpoint;
import io.sitemirror.worker.position.core.LocalFacts;
import io.sitemirror.worker.position.query.StreamsDetector;
import io.sitemirror.worker.position.shell.GroupReading.Row;
import io.sitemirror.worker.proto.GroupSummary;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Describes a group to the site {@code target}, which may move it there. */
final class SourceDescriber {
    private final GroupReading reading;
    private final GroupSummary.Builder summary;
    private final MirrorScope scope;
    private final LocalFacts local;
    private final String target;

    /** The subscribed topics or, without members, those whose current commit was made here. */
    private final Set<String> currentTopics;

    private final Map<String, Set<String>> committingSitesByTopic = new HashMap<>();

    /** Whether another site's commit has replaced one of this site. */
    private boolean movedAway;

    SourceDescriber(GroupReading reading, String target) {
        this.reading = reading;
        this.target = target;
        summary = reading.summary;
        scope = reading.scope;
        local = reading.local;
        currentTopics = new TreeSet<>(local.memberTopics);
        for (Row row : reading.rows) {
            boolean ownSource = row.tracked().source.equals(scope.site());
            if (local.memberTopics.isEmpty() && row.position().hasOwnCommit() && ownSource) {
                currentTopics.add(row.getTopic());
            }
            for (Checkpoint checkpoint : row.position().checkpoints) {
                if (checkpoint.version().seed()) {
                    continue;
                }
                if (checkpoint.getSite().equals(scope.site())) {
                    movedAway |= !ownSource && row.isCommit();
                } else {
                    committingSitesByTopic
                            .computeIfAbsent(row.getTopic(), unused -> new HashSet<>())
                            .add(checkpoint.getSite());
                }
            }
        }
    }

    /** {@code seededTopics} are those in which the target has seeds, by their names there. */
    GroupSummary describeGroup(List<String> seededTopics) {
        reading.describeActivity();
        describeSubscription();
        describeDeclaration();
        Set<String> unmatchedTopics = new TreeSet<>();
        Set<String> unfinishedTopics = new TreeSet<>();
        Set<String> unfinishedTopicsOfTarget = new TreeSet<>();
        for (Row row : reading.rows) {
            OriginPartition origin = scope.findExportedOrigin(row.getPartition(), target);
            if (origin == null) {
                continue;
            }
            String targetName = origin.toLocalPartition(target).topic();
            if (reading.isUnmatched(row.getTopic())) {
                unmatchedTopics.add(targetName);
            }
            if (origin.site().equals(target)) {
                // The origin cannot tell markers and aborted records from others without reading them, but a copy can.
                row.position()
                        .checkpoints
                        .forEach(rewind -> summary.addAllEmptyRewoundRanges(
                                reading.listRewoundRanges(row, rewind, targetName, false)));
            }
            // This site may hold more than the target, although the group has only run elsewhere.
            if (isReadHere(row.getTopic())
                    || (row.isCommit() && !row.tracked().source.equals(scope.site()))) {
                reading.addFormerTopicEnd(row, targetName, true);
                if (hasUnreadLostTail(row)) {
                    summary.addUnreadLostTailTopics(targetName);
                }
            }
            if (addMirroredTopic(row.getPartition(), targetName)) {
                continue;
            }
            if (isReadHere(row.getTopic()) || hasRemovedSource(row)) {
                if (addFinalCopyEnd(row.getPartition(), reading.findStart(row), targetName)) {
                    unfinishedTopics.add(targetName);
                }
            } else if (isReadAtTarget(row) && reading.hasUnreadRecords(row.getPartition(), reading.findStart(row))) {
                unfinishedTopicsOfTarget.add(targetName);
            }
        }
        for (TopicPartition partition : reading.listResetPolicyPartitions()) {
            String targetName = findTargetName(partition.topic());
            if (targetName != null
                    && !addMirroredTopic(partition, targetName)
                    && isReadHere(partition.topic())
                    && addFinalCopyEnd(partition, reading.findTopicStart(partition.topic()), targetName)) {
                unfinishedTopics.add(targetName);
            }
        }
        seededTopics.stream().filter(this::isUnmatched).forEach(unmatchedTopics::add);
        return summary.setListsMirroredTopics(true)
                .addAllUnmatchedTopics(unmatchedTopics)
                .addAllUnfinishedDeletedTopics(unfinishedTopics)
                .addAllUnfinishedTopicsOfTarget(unfinishedTopicsOfTarget)
                .build();
    }

    private void describeDeclaration() {
        Declarations.Declaration declaration = reading.declaration;
        if (declaration == null) {
            return;
        }
        boolean hasUnmirroredTopic = declaration.hasExcludedTopic();
        for (String topic : declaration.localTopics()) {
            String targetName = findTargetName(topic);
            hasUnmirroredTopic |= targetName == null;
            if (targetName != null) {
                summary.putDeclaredPartitionCounts(targetName, reading.getOriginPartitionCount(topic));
            }
        }
        if (hasUnmirroredTopic && !currentTopics.isEmpty()) {
            summary.setPartlyMirrored(true);
        }
    }

    /** Returns whether the current commit in the row, or for a seed in its topic, is one of the target. */
    private boolean isReadAtTarget(Row row) {
        return row.isCommit()
                ? row.tracked().source.equals(target)
                : committingSitesByTopic.getOrDefault(row.getTopic(), Set.of()).contains(target);
    }

    /** No site speaks for a removed one, so each describes its own copy. */
    private boolean hasRemovedSource(Row row) {
        return row.isCommit() && !scope.configuredSites().contains(row.tracked().source);
    }

    /** Returns whether a move must bring {@code topic} along, in which the group has committed or to which it has subscribed. */
    private boolean isRequired(String topic) {
        Set<String> lastTopics = reading.group.lastTopics;
        boolean dropped = reading.declaration != null
                && !reading.isDeclared(topic)
                && !lastTopics.isEmpty()
                && !lastTopics.contains(topic);
        // The state of a Streams application includes its repartition topics, and is a finding of its own.
        boolean internal =
                summary.getStatefulStreams() && StreamsDetector.isInternalTopicOf(topic, reading.group.getName());
        return !dropped && !internal && !isUnusedAlias(topic);
    }

    /** Brokers create the missing topics of a consumer that lists a topic's names at all sites. Nothing writes to those. */
    private boolean isUnusedAlias(String name) {
        int separatorIndex = name.indexOf('.');
        MirrorScope.Topic topic = scope.topics().get(name);
        return separatorIndex > 0
                && scope.configuredSites().contains(name.substring(0, separatorIndex))
                && local.runTopics.contains(name.substring(separatorIndex + 1))
                && (topic == null || topic.originSite().equals(scope.site()))
                && !scope.unadoptedCopies().contains(name)
                && reading.rows.stream()
                        .noneMatch(row ->
                                row.getTopic().equals(name) && row.position().getCommittedOffset() > 0);
    }

    /** Returns false if the origin has deleted the partition. */
    private boolean addMirroredTopic(TopicPartition partition, String targetName) {
        int partitionCount = reading.getOriginPartitionCount(partition.topic());
        if (partition.partition() < partitionCount) {
            summary.putMirroredTopics(targetName, partitionCount);
        } else if (!reading.isUnread(partition.topic())) {
            reading.addServedCopyEnd(partition, target, targetName);
        }
        return partition.partition() < partitionCount;
    }

    /** Returns whether the group has unread records after {@code start} in the copy of a deleted partition. */
    private boolean addFinalCopyEnd(TopicPartition partition, @Nullable OriginPosition start, String targetName) {
        boolean unfinished = reading.hasUnreadRecords(partition, start);
        if (unfinished) {
            reading.addFinalCopyEnd(partition, targetName);
        }
        return unfinished;
    }

    private @Nullable String findTargetName(String topic) {
        OriginPartition origin = scope.findExportedOrigin(new TopicPartition(topic, 0), target);
        return origin == null ? null : origin.toLocalPartition(target).topic();
    }

    /** Returns whether members here have discovered the target's topic {@code targetName} without subscribing to it. */
    private boolean isUnmatched(String targetName) {
        String ownPrefix = OriginPartition.getRemoteTopicName(scope.site(), "");
        Stream<String> localNames = targetName.startsWith(ownPrefix)
                ? Stream.of(targetName.substring(ownPrefix.length()))
                : Stream.of(targetName, OriginPartition.getRemoteTopicName(target, targetName));
        return localNames.anyMatch(name -> findTargetName(name) != null && reading.isUnmatched(name));
    }

    /** Returns whether the group runs or last ran at this site, with {@code topic} among its topics. */
    private boolean isReadHere(String topic) {
        return !movedAway
                && (local.runTopics.contains(topic) || (local.runTopics.isEmpty() && currentTopics.contains(topic)));
    }

    private boolean hasUnreadLostTail(Row row) {
        OriginPosition start = reading.findStart(row);
        return start != null
                && scope.includesPartition(row.getPartition())
                && reading.resolveLookup(reading.logs.hasLostTailAfter(
                        row.getPartition(), row.position().getCommittedOffset(), start));
    }

    /** Adds the topics that the group reads here and would not read at the target. */
    private void describeSubscription() {
        if (!movedAway) {
            reading.getTopologyTopics().stream()
                    .sorted()
                    .map(this::findTargetName)
                    .filter(Objects::nonNull)
                    .forEach(summary::addTopologyTopics);
        }
        List<Pattern> lastPatterns = SeedRunner.compilePatterns(local.patterns);
        List<Pattern> runPatterns = SeedRunner.compilePatterns(reading.group.runPatterns);
        for (String topic : currentTopics) {
            // The members that read the topic may have stopped before the last ones.
            List<Pattern> patterns =
                    lastPatterns.stream().anyMatch(pattern -> pattern.matches(topic)) ? lastPatterns : runPatterns;
            String targetName = findTargetName(topic);
            if (targetName == null
                    || !isRequired(topic)
                    || currentTopics.contains(targetName)
                    || reading.group.lastTopics.contains(targetName)
                    || patterns.stream().anyMatch(pattern -> pattern.matches(targetName))) {
                continue;
            }
            // A classic consumer reveals only what its pattern matches here, which must be all origins of the topic.
            List<String> otherOrigins = scope.findNamesakes(topic).stream()
                    .filter(name -> !name.equals(topic))
                    .toList();
            List<String> unreadOrigins = otherOrigins.stream()
                    .filter(name -> !readsBothTopics(topic, name))
                    .toList();
            boolean subscribed = local.runTopics.contains(topic);
            if (subscribed
                    && (hasKnownPatterns(topic, patterns)
                            || unreadOrigins.stream().anyMatch(reading::isDiscovered))) {
                summary.addMissedTopics(targetName);
            } else if (unreadOrigins.size() == otherOrigins.size() || (!subscribed && !unreadOrigins.isEmpty())) {
                summary.addUnverifiedTopics(targetName);
            }
        }
        if (!currentTopics.isEmpty() && (hasUnmirroredCommit() || hasUnmirroredSubscription())) {
            summary.setPartlyMirrored(true);
        }
        // Kafka accepts no commit in a partition that does not exist, so the catalog lacks an added one.
        if (reading.rows.stream()
                .anyMatch(row -> row.position().hasOwnCommit()
                        && row.position().pendingCommit != null
                        && !scope.includesPartition(row.getPartition())
                        && findTargetName(row.getTopic()) != null)) {
            summary.setLookupPending(true);
        }
    }

    private boolean hasUnmirroredCommit() {
        return reading.rows.stream()
                .filter(row -> row.position().hasOwnCommit())
                .map(Row::getTopic)
                .anyMatch(topic -> findTargetName(topic) == null
                        && (local.runTopics.isEmpty() || local.runTopics.contains(topic))
                        && isRequired(topic));
    }

    /** Many clients commit nothing in an idle topic. A subscription can also name a topic that does not exist. */
    private boolean hasUnmirroredSubscription() {
        return local.runTopics.stream()
                .filter(topic -> scope.topics().containsKey(topic)
                        || scope.excludedTopics().contains(topic))
                .anyMatch(topic -> findTargetName(topic) == null && isRequired(topic));
    }

    /** A group keeps a limited number of patterns, which may lack the one that matches {@code topic}. */
    private static boolean hasKnownPatterns(String topic, List<Pattern> patterns) {
        return patterns.size() < TrackedGroup.MAX_RUN_PATTERN_COUNT
                ? !patterns.isEmpty()
                : patterns.stream().anyMatch(pattern -> pattern.matches(topic));
    }

    /** A stopped group's subscription may predate {@code otherTopic}; another site's commits then show the pattern. */
    private boolean readsBothTopics(String topic, String otherTopic) {
        Set<String> lastTopics = reading.group.lastTopics;
        return (lastTopics.contains(topic) ? lastTopics : local.runTopics).contains(otherTopic)
                || (local.memberTopics.isEmpty()
                        && !Collections.disjoint(
                                committingSitesByTopic.getOrDefault(topic, Set.of()),
                                committingSitesByTopic.getOrDefault(otherTopic, Set.of())));
    }
}
