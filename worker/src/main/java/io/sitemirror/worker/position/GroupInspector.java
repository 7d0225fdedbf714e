package io.sitemirror.worker.position;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.engine.LogInspector;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.MergeResult;
import io.sitemirror.worker.position.model.TranslationState;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.InexactRuns;
import io.sitemirror.worker.position.state.MirrorScope;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Describes the groups of one running shard for the {@code positions} and {@code failover} commands. */
final class GroupInspector {
    private final LegacyEngine shard;
    private final MirrorScope scope;
    private final OffsetTranslator offsets;
    private final long nowNanos;
    private final LogInspector logs;
    private final TopicCatalog catalog;

    GroupInspector(LegacyEngine shard, OffsetTranslator offsets, TopicCatalog catalog, long nowNanos) {
        this.shard = shard;
        this.catalog = catalog;
        this.offsets = offsets;
        this.nowNanos = nowNanos;
        scope = shard.state.getScope();
        logs = new LogInspector(scope, offsets);
    }

    /** Describes {@code group} to the site {@code target}, which may move it there and has seeds in {@code seededTopics}. */
    GroupSummary describeSource(GroupState group, String target, List<String> seededTopics) {
        TopicInspector topics = new TopicInspector(catalog, group);
        GroupSummary.Builder summary = describeActivity(group, topics).setListsMirroredTopics(true);
        SubscriptionInspector subscription = new SubscriptionInspector(scope, group);
        subscription.describeMove(target, summary);
        Set<String> unmatchedTopics = findUnmatchedTopics(group, topics);
        Set<String> unfinishedTopics = new TreeSet<>();
        for (PositionState position : group.positions.values()) {
            OriginPartition origin = scope.findExportedOrigin(position.partition, target);
            if (origin == null) {
                continue;
            }
            String targetName = origin.toLocalPartition(target).topic();
            if (unmatchedTopics.remove(position.partition.topic())) {
                summary.addUnmatchedTopics(targetName);
            }
            if (origin.site().equals(target)) {
                addEmptyRewoundRanges(position, targetName, summary);
            }
            if (subscription.isReadAtAnySite(position)) {
                addFormerTopicEnd(position, targetName, true, summary);
                if (hasUnreadLostTail(position, summary)) {
                    summary.addUnreadLostTailTopics(targetName);
                }
            }
            int partitionCount = topics.getOriginPartitionCount(position.partition.topic());
            if (position.partition.partition() < partitionCount) {
                summary.putMirroredTopics(targetName, partitionCount);
            } else if (subscription.isReadHere(position.partition.topic()) && hasUnreadRecords(position, summary)) {
                unfinishedTopics.add(targetName);
                addFinalCopyEnd(position.partition, targetName, summary);
            }
        }
        seededTopics.stream()
                .filter(name -> isUnmatched(group, topics, target, name))
                .forEach(summary::addUnmatchedTopics);
        return summary.addAllUnfinishedDeletedTopics(unfinishedTopics).build();
    }

    /** Returns whether members here have discovered the topic {@code targetName} of {@code target} without subscribing to it. */
    private boolean isUnmatched(GroupState group, TopicInspector topics, String target, String targetName) {
        String ownPrefix = OriginPartition.getRemoteTopicName(scope.site(), "");
        Stream<String> localNames = targetName.startsWith(ownPrefix)
                ? Stream.of(targetName.substring(ownPrefix.length()))
                : Stream.of(targetName, OriginPartition.getRemoteTopicName(target, targetName));
        long discoveryTimeMs = group.getDiscoveryTimeMs(shard.state.getCurrentTimeMillis());
        return localNames
                .filter(name ->
                        scope.findExportedOrigin(new TopicPartition(name, 0), target) != null && topics.isUnread(name))
                .mapToLong(shard.state.knownTopics::getCreationTimeMs)
                .anyMatch(creationTimeMs -> creationTimeMs >= 0 && creationTimeMs < discoveryTimeMs);
    }

    private void addTargetCopyEnds(PositionState position, boolean deletedAtOrigin, GroupSummary.Builder summary) {
        if (deletedAtOrigin && scope.includesPartition(position.partition) && !scope.isOrigin(position.partition)) {
            addFinalCopyEnd(position.partition, position.partition.topic(), summary);
        }
        addFormerTopicEnd(position, position.partition.topic(), false, summary);
    }

    private void addFinalCopyEnd(TopicPartition partition, String targetName, GroupSummary.Builder summary) {
        logs.convertCopyEnd(partition)
                .ifPresentOrElse(
                        end -> summary.addFinalCopyEnds(createCopyEnd(partition, targetName, end.position())),
                        () -> summary.setLookupPending(true));
    }

    private void addFormerTopicEnd(
            PositionState position, String targetName, boolean unreadOnly, GroupSummary.Builder summary) {
        Checkpoint checkpoint = position.findCheckpoint(position.getSource());
        MirrorScope.Topic topic = scope.topics().get(position.partition.topic());
        if (checkpoint == null
                || topic == null
                || topic.originId().equals(checkpoint.position().topicId())
                || !scope.includesPartition(position.partition)
                || scope.isOrigin(position.partition)) {
            return;
        }
        OriginPosition start = checkpoint.position();
        List<OriginGap> gaps = offsets.findGaps(position.partition);
        if (gaps == null) {
            summary.setLookupPending(true);
            return;
        }
        gaps.stream()
                .filter(gap -> gap.start().topicId().equals(start.topicId())
                        && !gap.end().topicId().equals(start.topicId()))
                .map(OriginGap::start)
                .max(Comparator.comparingLong(OriginPosition::offset))
                .filter(end -> !unreadOnly || end.offset() > start.offset())
                .ifPresent(end -> summary.addFormerTopicEnds(createCopyEnd(position.partition, targetName, end)));
    }

    private static GroupSummary.CopyEnd createCopyEnd(TopicPartition partition, String targetName, OriginPosition end) {
        return GroupSummary.CopyEnd.newBuilder()
                .setTopic(targetName)
                .setPartition(partition.partition())
                .setTopicId(TopicIds.toProto(end.topicId()))
                .setOffset(end.offset())
                .build();
    }

    /** Returns the seeded topics that members at this site have discovered without subscribing to them. */
    private Set<String> findUnmatchedTopics(GroupState group, TopicInspector topics) {
        long discoveryTimeMs = group.getDiscoveryTimeMs(shard.state.getCurrentTimeMillis());
        // A copy can be much younger than the seed that another site made.
        return topics.listUnreadTopicsBefore(discoveryTimeMs).stream()
                .filter(topic -> scope.topics().containsKey(topic)
                        && shard.state.knownTopics.getCreationTimeMs(topic) < discoveryTimeMs)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** The origin cannot tell markers and aborted records from others without reading them, but a copy can. */
    private void addEmptyRewoundRanges(PositionState position, String originName, GroupSummary.Builder summary) {
        // Checkpoints that are equal here differ at the origin, which can therefore select another one.
        for (Checkpoint rewind : position.getCheckpoints()) {
            for (Checkpoint further : listCommitsAfterRewind(position, rewind)) {
                if (!mayHaveRecordsBetween(position, rewind, further, summary)) {
                    summary.addEmptyRewoundRanges(createRewoundRange(position, originName, rewind, further));
                }
            }
        }
    }

    private static GroupSummary.OffsetRange createRewoundRange(
            PositionState position, String originName, Checkpoint rewind, Checkpoint further) {
        return GroupSummary.OffsetRange.newBuilder()
                .setTopic(originName)
                .setPartition(position.partition.partition())
                .setStartOffset(rewind.position().offset())
                .setEndOffset(further.position().offset())
                .build();
    }

    private boolean hasUnreadLostTail(PositionState position, GroupSummary.Builder summary) {
        Checkpoint checkpoint = position.findCheckpoint(position.getSource());
        return checkpoint != null
                && scope.includesPartition(position.partition)
                && resolveLookup(
                        logs.hasLostTailAfter(position.partition, position.getCommittedOffset(), checkpoint.position()),
                        summary);
    }

    private boolean hasUnreadRecords(PositionState position, GroupSummary.Builder summary) {
        Checkpoint checkpoint = position.findCheckpoint(position.getSource());
        return checkpoint != null
                && scope.includesPartition(position.partition)
                && resolveLookup(
                        logs.hasRecordsFrom(position.partition, checkpoint.position(), position.group.exportNanos),
                        summary);
    }

    /** Describes {@code group} to a command at this site. */
    GroupSummary describeTarget(GroupState group, Set<String> sites, boolean listPositions) {
        TopicInspector topics = new TopicInspector(catalog, group);
        GroupSummary.Builder summary = describeActivity(group, topics);
        for (String site : sites) {
            Long translatedNanos = findTranslatedNanos(group, site);
            if (translatedNanos != null) {
                summary.putAgeMs(site, TimeUnit.NANOSECONDS.toMillis(nowNanos - translatedNanos));
            }
        }
        Set<String> sources = new TreeSet<>();
        Set<String> conflictSites = new TreeSet<>();
        Set<String> commitSources = new TreeSet<>();
        Set<String> clampedTopics = new TreeSet<>();
        Set<String> raisedUnreadTopics = new TreeSet<>();
        Set<String> unmatchedTopics = findUnmatchedTopics(group, topics);
        Map<String, Integer> firstMissingPartitions = new TreeMap<>();
        List<GroupSummary.Position> raisedPositions = new ArrayList<>();
        for (PositionState position : group.positions.values()) {
            GroupSummary.Position described = describePosition(position);
            if (listPositions) {
                summary.addPositions(described);
            }
            // The group's pattern may yet match an unread topic, so its seed must be committed if that is possible.
            if (topics.isUnread(position.partition.topic())
                    && position.getTranslationState() != TranslationState.PENDING
                    && position.getTranslationState() != TranslationState.REJECTED) {
                if (topics.matchesBrokerSidePattern(position.partition.topic()) && isSeedRaised(position, summary)) {
                    summary.setBelowLogStart(true);
                } else if (topics.mayHaveClientSidePattern()
                        && !unmatchedTopics.contains(position.partition.topic())
                        && isSeedRaised(position, summary)) {
                    raisedUnreadTopics.add(position.partition.topic());
                }
                continue;
            }
            boolean deletedAtOrigin =
                    position.partition.partition() >= topics.getOriginPartitionCount(position.partition.topic());
            addTargetCopyEnds(position, deletedAtOrigin, summary);
            // The rest of a deleted topic is as absent as a topic that was never copied.
            TranslationState state = position.getTranslationState() == TranslationState.CLAMPED && deletedAtOrigin
                    ? TranslationState.NO_PARTITION
                    : position.getTranslationState();
            summary.putPositionCounts(state.name(), summary.getPositionCountsOrDefault(state.name(), 0) + 1);
            summary.setRewoundRecordCount(summary.getRewoundRecordCount() + countRewoundRecords(position, summary));
            sources.add(position.getSource());
            conflictSites.addAll(position.getConflictSites());
            if (state == TranslationState.NO_PARTITION) {
                firstMissingPartitions.merge(position.partition.topic(), position.partition.partition(), Math::min);
                if (isClampedToCopyEnd(position, summary)) {
                    summary.setFinalClampCount(summary.getFinalClampCount() + 1);
                }
            } else if (state == TranslationState.CLAMPED) {
                summary.setMissingRecordCount(summary.getMissingRecordCount() + described.getMissingRecordCount());
                clampedTopics.add(position.partition.topic());
            }
            Checkpoint current = position.findCheckpoint(position.getSource());
            if (current != null && current.version().kind() == CheckpointVersion.Kind.COMMIT) {
                commitSources.add(position.getSource());
            }
            if (topics.isDeletedAtSource()
                    || (current != null
                            && (isBehindCurrentCommit(position, current)
                                    || InexactRuns.hasLaterRun(shard.state, position, current.version())))) {
                summary.setInexact(true);
            }
            inspectActivePosition(position, summary);
            if (described.getState().equals(TranslationState.RAISED.name())) {
                raisedPositions.add(described);
            }
            if (described.getCommittedOffset() >= 0 && scope.includesPartition(position.partition)) {
                inspectLog(position.partition, described.getCommittedOffset(), summary);
            }
        }
        sources.removeAll(Set.of("", scope.site()));
        describeExclusion(group, summary);
        return summary.setDeletedRecordCount(countDeletedRecords(raisedPositions))
                .addAllSources(sources)
                .addAllConflictSites(conflictSites)
                .addAllCommitSources(commitSources)
                .addAllClampedTopics(clampedTopics)
                .addAllUnmatchedTopics(unmatchedTopics)
                .addAllTopicsOutsideTopology(SubscriptionInspector.listTopicsOutsideTopology(scope, group))
                .addAllOriginsOutsideTopology(SubscriptionInspector.listOriginsOutsideTopology(scope, group))
                .addAllRaisedUnreadTopics(raisedUnreadTopics)
                .addAllMissingTopics(firstMissingPartitions.keySet())
                .putAllFirstMissingPartitions(firstMissingPartitions)
                .build();
    }

    /** An unvalidated translation has the same state, but is below the copy's end. */
    private boolean isClampedToCopyEnd(PositionState position, GroupSummary.Builder summary) {
        Checkpoint checkpoint = position.findCheckpoint(position.getSource());
        return checkpoint != null
                && position.getTranslationState() == TranslationState.CLAMPED
                && scope.includesPartition(position.partition)
                && resolveLookup(
                        Optional.ofNullable(offsets.toLocal(position.partition, checkpoint.position()))
                                .map(local -> local.kind() == LocalPosition.Kind.CLAMPED
                                        && local.offset() == position.getCommittedOffset()),
                        summary);
    }

    /** No other site describes a group of which it exports nothing to this one. */
    private void describeExclusion(GroupState group, GroupSummary.Builder summary) {
        if (scope.exportsGroup(group, scope.site())) {
            return;
        }
        List<TopicPartition> excluded = group.positions.keySet().stream()
                .filter(partition -> scope.includesPartition(partition)
                        || scope.excludedTopics().contains(partition.topic()))
                .toList();
        if (!excluded.isEmpty()) {
            summary.setOnlyOriginsExcluded(!summary.getPartlyMirrored()
                            && excluded.stream().map(TopicPartition::topic).noneMatch(scope::isCopyName))
                    .setPartlyMirrored(true);
        }
    }

    /** Returns whether {@code group} has members, or a commit that no translation has replaced, in a copy of {@code origin}. */
    boolean hasRunInCopy(GroupState group, String origin) {
        String prefix = OriginPartition.getRemoteTopicName(origin, "");
        return group.positions.values().stream()
                .filter(position -> position.partition.topic().startsWith(prefix))
                .filter(position -> group.included || position.hasCheckpoints())
                .anyMatch(position -> {
                    CheckpointVersion own = position.findVersion(scope.site());
                    return position.isSubscribed()
                            || position.hasOwnCommit()
                            || (own != null && own.kind() != CheckpointVersion.Kind.SEED && !own.passive());
                });
    }

    /** A seed has the same state whether or not the log still starts at it. */
    private boolean isSeedRaised(PositionState position, GroupSummary.Builder summary) {
        Checkpoint seed = position.findCheckpoint(position.getSource());
        return seed != null
                && position.getTranslationState() == TranslationState.SEEDED
                && scope.includesPartition(position.partition)
                && resolveLookup(
                        Optional.ofNullable(offsets.toLocal(position.partition, seed.position()))
                                // This also refreshes the cached log start, on which the translation depends.
                                .filter(local -> offsets.findLogStart(position.partition) >= 0)
                                .map(local -> local.kind() == LocalPosition.Kind.RAISED),
                        summary);
    }

    /** The pending positions of other groups do not count. */
    private @Nullable Long findTranslatedNanos(GroupState group, String source) {
        Long shardNanos = shard.importProgress.getTranslatedNanos(source);
        Map<PositionState, Long> pendingNanos = shard.summary.getFigures(source).pendingSinceNanos;
        return shardNanos == null
                ? null
                : group.positions.values().stream()
                        .map(position -> pendingNanos.getOrDefault(position, Long.MAX_VALUE))
                        .reduce(shardNanos, Math::min);
    }

    /** The late commit of an old consumer looks like a rewind, so an operator must see what it would repeat. */
    private long countRewoundRecords(PositionState position, GroupSummary.Builder summary) {
        Checkpoint current = position.findCheckpoint(position.getSource());
        if (current == null) {
            return 0;
        }
        GroupSummary.OffsetRange range = listCommitsAfterRewind(position, current).stream()
                .filter(further -> mayHaveRecordsBetween(position, current, further, summary))
                .map(further -> createRewoundRange(position, position.partition.topic(), current, further))
                .max(Comparator.comparingLong(GroupSummary.OffsetRange::getEndOffset))
                .orElse(null);
        if (range == null) {
            return 0;
        }
        if (scope.includesPartition(position.partition) && scope.isOrigin(position.partition)) {
            summary.addRewoundRanges(range);
        }
        return range.getEndOffset() - range.getStartOffset();
    }

    private static List<Checkpoint> listCommitsAfterRewind(PositionState position, Checkpoint current) {
        if (!current.version().isRewind() || position.mergeVersions().isIndependent()) {
            return List.of();
        }
        return position.getCheckpoints().stream()
                .filter(other -> other.version().kind() == CheckpointVersion.Kind.COMMIT && other.isAtOrAfter(current))
                .filter(other -> other.position().offset() > current.position().offset())
                .toList();
    }

    /** Origin offsets that differ only by markers and aborted records have the same offset in a copy. */
    private boolean mayHaveRecordsBetween(
            PositionState position, Checkpoint rewind, Checkpoint checkpoint, GroupSummary.Builder summary) {
        if (!scope.includesPartition(position.partition) || scope.isOrigin(position.partition)) {
            return true;
        }
        LocalPosition translation = offsets.toLocal(position.partition, checkpoint.position());
        LocalPosition current = offsets.toLocal(position.partition, rewind.position());
        summary.setLookupPending(summary.getLookupPending() || translation == null || current == null);
        return current == null
                || current.kind() != LocalPosition.Kind.EXACT
                || !isExactlyAt(translation, current.offset());
    }

    /** Returns whether {@code selected} won only because a further commit of its lineage translates to an earlier offset. */
    private static boolean isBehindCurrentCommit(PositionState position, Checkpoint selected) {
        MergeResult merge = position.mergeVersions();
        return merge.getKind() == CheckpointVersion.Kind.COMMIT
                && !merge.isIndependent()
                && position.getTranslationState() != TranslationState.ACTIVE
                && position.getCheckpoints().stream()
                        .anyMatch(other -> merge.includesSite(other.getSite())
                                && other.version()
                                        .lineage()
                                        .rewinds()
                                        .equals(selected.version().lineage().rewinds())
                                && isFurther(other, selected));
    }

    /** Offsets do not order the topics of different incarnations, or a lost tail and its replacement, but runs do. */
    private static boolean isFurther(Checkpoint checkpoint, Checkpoint other) {
        OriginPosition position = checkpoint.position();
        OriginPosition readEnd = other.toConvertedCommit().findReadEnd(position.topicId());
        boolean isLaterRun = checkpoint.version().continuesRun(other.version());
        if (readEnd == null) {
            return isLaterRun;
        }
        return position.offset() > readEnd.offset()
                || (isLaterRun
                        && position.offset() < readEnd.offset()
                        && readEnd.leaderEpoch() >= 0
                        && position.leaderEpoch() > readEnd.leaderEpoch());
    }

    /** A group's further instances get the answer of its first one, unless its activity withholds another offset. */
    private void inspectActivePosition(PositionState position, GroupSummary.Builder summary) {
        Checkpoint checkpoint = position.findCheckpoint(position.getSource());
        if (position.getTranslationState() != TranslationState.ACTIVE
                || checkpoint == null
                || checkpoint.version().kind() != CheckpointVersion.Kind.COMMIT) {
            return;
        }
        LocalPosition translation = offsets.toLocal(
                position.partition,
                checkpoint.position(),
                checkpoint.version().details().gaps());
        Optional<Boolean> committed = Optional.ofNullable(translation)
                .flatMap(local -> logs.isSameRecord(position.partition, position.getCommittedOffset(), local.offset()));
        if (!resolveLookup(committed, summary) || translation == null) {
            summary.setWithheldPositionCount(summary.getWithheldPositionCount() + 1);
        } else if (translation.isBeyondCopy()) {
            if (!summary.getActiveClampedTopicsList().contains(position.partition.topic())) {
                summary.addActiveClampedTopics(position.partition.topic());
            }
        } else if (translation.kind() == LocalPosition.Kind.RAISED) {
            summary.setBelowLogStart(true);
        } else if (translation.kind() != LocalPosition.Kind.EXACT) {
            summary.setGapAhead(true);
        }
    }

    private static boolean isExactlyAt(@Nullable LocalPosition translation, long offset) {
        return translation != null && translation.kind() == LocalPosition.Kind.EXACT && translation.offset() == offset;
    }

    private GroupSummary.Builder describeActivity(GroupState group, TopicInspector topics) {
        boolean unexported = group.positions.values().stream()
                .anyMatch(position ->
                        position.getUnconvertedCommit() != null && scope.includesPartition(position.partition));
        return describeCheckpoints(group, topics)
                .setSite(scope.site())
                .setGroup(group.name)
                .setWithoutLocalClients(!group.hasLocalClients() && group.getStoredDiscoveryTimeMs() == 0)
                .setSubscriptionKnown(!group.getTopicsToSeed().isEmpty())
                .setShareGroup(group.isShareGroup())
                .setWithoutPosition(
                        !unexported && group.positions.values().stream().noneMatch(GroupInspector::hasPosition))
                .setStatefulStreams(isStatefulApplication(group))
                .setPartlyMirrored(group.getExceededLimit() != null)
                .setUnchangedMs(unexported ? 0 : TimeUnit.NANOSECONDS.toMillis(nowNanos - group.exportNanos));
    }

    private boolean isStatefulApplication(GroupState group) {
        return group.positions.values().stream()
                        .map(position -> position.findVersion(position.getSource()))
                        .anyMatch(
                                version -> version != null && version.details().statefulStreams())
                || scope.streamsDetector()
                        .isStatefulApplication(
                                group.name,
                                group.positions.values().stream()
                                        .flatMap(position -> position.getCheckpoints().stream())
                                        .map(Checkpoint::metadata));
    }

    /** The checkpoints of an expired or deleted offset remain for a while, but are not translated. */
    private static boolean hasPosition(PositionState position) {
        return position.hasCheckpoints()
                && (position.getTranslationState() != TranslationState.NONE
                        || position.getCommittedOffset() != PositionState.NO_OFFSET);
    }

    private GroupSummary.Position describePosition(PositionState position) {
        Checkpoint checkpoint = position.findCheckpoint(position.getSource());
        long originOffset = checkpoint == null
                ? PositionState.NO_OFFSET
                : checkpoint.position().offset();
        OriginPosition copyEnd = position.getTranslationState() == TranslationState.CLAMPED
                        && position.getCommittedOffset() >= 0
                ? offsets.toOrigin(position.partition, position.getCommittedOffset(), OriginPosition.UNKNOWN_EPOCH)
                : null;
        return GroupSummary.Position.newBuilder()
                .setTopic(position.partition.topic())
                .setPartition(position.partition.partition())
                .setSource(position.getSource())
                .setOriginOffset(originOffset)
                .setCommittedOffset(position.getCommittedOffset())
                .setState(position.getTranslationState().name())
                .addAllConflictSites(position.getConflictSites())
                .setMissingRecordCount(copyEnd == null ? 0 : Math.max(0, originOffset - copyEnd.offset()))
                .build();
    }

    private GroupSummary.Builder describeCheckpoints(GroupState group, TopicInspector topics) {
        boolean active = group.positions.values().stream().anyMatch(shard.activity::isActive);
        GroupSummary.Builder summary =
                GroupSummary.newBuilder().setActive(active).setSeedsExact(true);
        for (PositionState position : group.positions.values()) {
            Checkpoint checkpoint = position.findCheckpoint(position.getSource());
            if (checkpoint == null
                    || !scope.includesPartition(position.partition)
                    || topics.isUnread(position.partition.topic())) {
                continue;
            }
            if (!checkpoint.version().details().exact() && !checkpoint.getSite().equals(scope.site())) {
                summary.setInexact(true);
            }
            // A seed above 0 is the log end at which a group in groups.latest started.
            if (checkpoint.version().kind() == CheckpointVersion.Kind.SEED
                    && checkpoint.position().offset() == 0
                    && (active || hasUnreadRecords(position, summary))) {
                summary.setSeedsExact(false);
                if (position.getTranslationState() == TranslationState.LOCAL
                        && position.getCommittedOffset() == PositionState.NO_OFFSET) {
                    summary.setResetPolicyApplies(
                            summary.getResetPolicyApplies() || hasUnreadRecords(position, summary));
                }
            }
        }
        return summary;
    }

    private void inspectLog(TopicPartition partition, long committedOffset, GroupSummary.Builder summary) {
        long startOffset = offsets.findLogStart(partition);
        if (startOffset < 0) {
            summary.setLookupPending(true);
        } else if (committedOffset < startOffset) {
            summary.setBelowLogStart(true);
        } else if (resolveLookup(logs.hasGapAfter(partition, committedOffset), summary)) {
            summary.setGapAhead(true);
        }
    }

    /** Returns false for a pending {@code result}, and records that in {@code summary}. */
    private static boolean resolveLookup(Optional<Boolean> result, GroupSummary.Builder summary) {
        if (result.isEmpty()) {
            summary.setLookupPending(true);
        }
        return result.orElse(false);
    }

    /** Returns 0 if the count of any position is unknown. */
    private long countDeletedRecords(List<GroupSummary.Position> raisedPositions) {
        long recordCount = 0;
        for (GroupSummary.Position position : raisedPositions) {
            OriginPosition logStart = offsets.toOrigin(
                    new TopicPartition(position.getTopic(), position.getPartition()),
                    position.getCommittedOffset(),
                    OriginPosition.UNKNOWN_EPOCH);
            if (logStart == null || logStart.offset() <= position.getOriginOffset()) {
                return 0;
            }
            recordCount += logStart.offset() - position.getOriginOffset();
        }
        return recordCount;
    }
}
