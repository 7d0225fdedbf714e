package io.sitemirror.worker.position;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.group.Subscription;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.TranslationState;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.MirrorScope;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.query.StreamsDetector;
import java.util.Optional;
import io.sitemirror.worker.proto.GroupSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/** Describes the groups of one running shard for the {@code positions} and {@code failover} commands. */
final class GroupInspector {
    private final PositionShard shard;
    private final MirrorScope scope;
    private final OffsetTranslator offsets;
    private final long nowNanos;
    private final StreamsDetector streamsDetector;
private final LogInspector logs;

    GroupInspector(PositionShard shard, OffsetTranslator offsets, StreamsDetector streamsDetector, long nowNanos) {
        this.shard = shard;
        this.offsets = offsets;
        this.nowNanos = nowNanos;
        scope = shard.state.getScope();
        this.streamsDetector = streamsDetector;
logs = new LogInspector(scope, offsets);
    }

    /** Describes {@code group} to the site {@code target}, which may move it there. */
    GroupSummary describeSource(GroupState group, String target, Set<String> sites) {
        GroupSummary.Builder summary = describeActivity(group);
        Set<String> topics = new TreeSet<>(group.getSubscribedTopics());
        if (topics.isEmpty()) {
            group.positions.values().stream()
                    .filter(position -> position.getSource().equals(scope.site()))
                    .forEach(position -> topics.add(position.partition.topic()));
        }
        for (String topic : topics) {
            OriginPartition origin = scope.findExportedOrigin(new TopicPartition(topic, 0), target);
            if (origin == null) {
                continue;
            }
            String targetName = origin.toLocalPartition(target).topic();
            if (topics.contains(targetName)) {
                continue;
            }
            List<Pattern> patterns = getPatterns(group);
            if (patterns.stream()
                    .anyMatch(pattern -> pattern.matcher(targetName).matches())) {
                continue;
            }
            // A classic consumer reveals only what its pattern matches here, which must be all copies of the topic.
            List<String> localNames = sites.stream()
                    .map(site -> new OriginPartition(site, origin.topic(), 0)
                            .toLocalPartition(scope.site())
                            .topic())
                    .filter(scope.topics()::containsKey)
                    .toList();
            Set<String> lastSubscription = group.getTopicsToSeed();
            boolean omitsCopy = lastSubscription.contains(topic) && !lastSubscription.containsAll(localNames);
            if (omitsCopy || !patterns.isEmpty()) {
                summary.addMissedTopics(targetName);
            } else if (localNames.size() == 1 || !lastSubscription.containsAll(localNames)) {
                summary.addUnverifiedTopics(targetName);
            }
        }
        Set<String> subscription = group.getTopicsToSeed();
        return summary.setPartlyMirrored(!topics.isEmpty() && group.positions.values().stream()
                .filter(PositionState::hasOwnCommit).map(position -> position.partition)
                .anyMatch(partition -> scope.findExportedOrigin(partition, target) == null
                        && (subscription.isEmpty() || subscription.contains(partition.topic())))).build();
    }

    /** Describes {@code group} to a command at this site. */
    GroupSummary describeTarget(GroupState group, Set<String> sites, boolean listPositions) {
        GroupSummary.Builder summary = describeActivity(group);
        for (String site : sites) {
            Long translatedNanos = shard.getTranslatedNanos(site);
            if (translatedNanos != null) {
                summary.putAgeMs(site, TimeUnit.NANOSECONDS.toMillis(nowNanos - translatedNanos));
            }
        }
        Set<String> sources = new TreeSet<>();
        Set<String> conflictSites = new TreeSet<>();
        Set<String> missingTopics = new TreeSet<>();
        List<GroupSummary.Position> raisedPositions = new ArrayList<>();
        for (PositionState position : group.positions.values()) {
            GroupSummary.Position described = describePosition(position);
            summary.putPositionCounts(
                    described.getState(), summary.getPositionCountsOrDefault(described.getState(), 0) + 1);
            summary.setMissingRecordCount(summary.getMissingRecordCount() + described.getMissingRecordCount());
            sources.add(position.getSource());
            conflictSites.addAll(position.getConflictSites());
            if (position.getTranslationState() == TranslationState.NO_PARTITION) {
                missingTopics.add(position.partition.topic());
            }
            if (isTranslationWithheld(position)) {
                summary.setWithheldPositionCount(summary.getWithheldPositionCount() + 1);
            }
            if (described.getState().equals(TranslationState.RAISED.name())) {
                raisedPositions.add(described);
            }
if (described.getCommittedOffset() >= 0 && scope.includesPartition(position.partition)
 && resolveLookup(logs.hasGapAfter(position.partition, described.getCommittedOffset()), summary)) { summary.setGapAhead(true); }
            if (listPositions) {
                summary.addPositions(described);
            }
        }
        sources.removeAll(Set.of("", scope.site()));
        return summary.setDeletedRecordCount(countDeletedRecords(raisedPositions))
                .addAllSources(sources)
                .addAllConflictSites(conflictSites)
                .addAllMissingTopics(missingTopics)
                .build();
    }

    private boolean isTranslationWithheld(PositionState position) {
        Checkpoint checkpoint = position.findCheckpoint(position.getSource());
        if (position.getTranslationState() != TranslationState.ACTIVE
                || checkpoint == null
                || checkpoint.version().kind() != CheckpointVersion.Kind.COMMIT) {
            return false;
        }
        LocalPosition translation = offsets.toLocal(position.partition, checkpoint.position());
        return translation == null || translation.offset() != position.getCommittedOffset();
    }

    private GroupSummary.Builder describeActivity(GroupState group) {
        boolean unexported = group.positions.values().stream()
                .anyMatch(position ->
                        position.getUnconvertedCommit() != null && scope.includesPartition(position.partition));
        return describeSeeds(group)
                .setSite(scope.site())
                .setGroup(group.name)
                .setShareGroup(group.isShareGroup())
                .setStatefulStreams(streamsDetector.isStatefulApplication(group.name, group.positions.values().stream().flatMap(position -> position.getCheckpoints().stream()).map(Checkpoint::metadata)))
                .setActive(group.positions.values().stream().anyMatch(shard.activity::isActive))
                .setUnchangedMs(unexported ? 0 : TimeUnit.NANOSECONDS.toMillis(nowNanos - group.exportNanos));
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

    private GroupSummary.Builder describeSeeds(GroupState group) {
GroupSummary.Builder summary = GroupSummary.newBuilder().setSeedsExact(true);
for (PositionState position : group.positions.values()) {
Checkpoint checkpoint = position.findCheckpoint(position.getSource());
if (checkpoint != null && checkpoint.version().kind() == CheckpointVersion.Kind.SEED && scope.includesPartition(position.partition)
 && resolveLookup(logs.hasRecordsFrom(position.partition, checkpoint.position()), summary)) { summary.setSeedsExact(false); }
}
return summary;
}

/** Returns false for a pending {@code result}, and records that in {@code summary}. */
private static boolean resolveLookup(Optional<Boolean> result, GroupSummary.Builder summary) {
if (result.isEmpty()) { summary.setLookupPending(true); }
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

    private static List<Pattern> getPatterns(GroupState group) {
        try {
            return group.subscriptions.values().stream()
                    .map(Subscription::pattern)
                    .filter(pattern -> !pattern.isEmpty())
                    .distinct()
                    .map(Pattern::compile)
                    .toList();
        } catch (PatternSyntaxException e) {
            // Brokers use RE2, which accepts a few expressions that Java does not.
            return List.of();
        }
    }
}
