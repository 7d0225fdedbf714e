package io.sitemirror.worker.position.shell;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryCodec;
import io.sitemirror.worker.position.core.OffsetPlanner;
import io.sitemirror.worker.position.core.Position;
import io.sitemirror.worker.position.core.StartPlanner;
import io.sitemirror.worker.position.core.Translation;
import io.sitemirror.worker.proto.GatewayAnswer;
import io.sitemirror.worker.proto.GroupStart;
import io.sitemirror.worker.proto.GroupStartQuery;
import io.sitemirror.worker.proto.PartitionStart;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Tells a gateway where the consumers of a group must start. It seeds the partitions that the group may have begun elsewhere. */
record StartDescriber(
        GroupTable table,
        PartitionView view,
        SiteReachability reachability,
        CommandRunner commands,
        ShardEngine.Context context) {
    GatewayAnswer.Builder describeStart(GroupStartQuery query) {
        boolean mirrored = table.getScope().includesGroup(query.getGroup());
        String awaitedSite = mirrored ? findAwaitedSite(query.getMaxAgeMs()) : null;
        if (awaitedSite != null) {
            return GatewayAnswer.newBuilder()
                    .setFailure("The latest checkpoints of site " + awaitedSite + " have not arrived yet");
        }
        boolean ranElsewhere = mirrored && mayHaveRunElsewhere(query);
        if (ranElsewhere && query.getMaySeed()) {
            commands.seedPartitions(query.getGroup(), listMirroredPartitions(query));
        }
        TrackedGroup group = mirrored ? table.groups.get(query.getGroup()) : null;
        if (group != null && query.getMaySeed() && query.getSeedsNewOrigins()) {
            commands.seedPartitions(query.getGroup(), listNewOriginPartitions(group, query));
        }
        GroupStart.Builder result = GroupStart.newBuilder().setRanElsewhere(ranElsewhere);
        for (GroupStartQuery.Topic topic : query.getTopicsList()) {
            for (int index : topic.getPartitionsList()) {
                result.addPartitions(describePartition(group, new TopicPartition(topic.getName(), index), query));
            }
        }
        if (group != null && result.getPartitionsList().stream().anyMatch(start -> start.getCommittedOffset() < 0)) {
            describeOtherPartitions(group, result);
        }
        return GatewayAnswer.newBuilder().setGroup(result);
    }

    /**
     * Returns whether the group can have commits at another site that have not arrived. Its reset policy could then pass
     * records, and its first commit here would conflict with those.
     */
    private boolean mayHaveRunElsewhere(GroupStartQuery query) {
        MirrorScope scope = table.getScope();

        return query.getRanElsewhere()
                || (query.hasSwitchAgeMs()
                        && !scope.startsAtLatest(query.getGroup())
                        && scope.configuredSites().stream().anyMatch(site -> !isCurrent(site, query.getSwitchAgeMs())));
    }

    private List<TopicPartition> listMirroredPartitions(GroupStartQuery query) {
        return query.getTopicsList().stream()
                .flatMap(topic ->
                        topic.getPartitionsList().stream().map(index -> new TopicPartition(topic.getName(), index)))
                .filter(table.getScope()::includesPartition)
                .toList();
    }

    /**
     * Returns all partitions of each queried topic in which the group has no offset, if it has one in another origin of that
     * name. After the group's first commit in the topic, nothing else would show that its other partitions are unread.
     */
    private List<TopicPartition> listNewOriginPartitions(TrackedGroup group, GroupStartQuery query) {
        MirrorScope scope = table.getScope();
        Set<String> committedTopics = listCommittedTopics(group);
        return query.getTopicsList().stream()
                .map(GroupStartQuery.Topic::getName)
                .filter(name -> !committedTopics.contains(name)
                        && scope.listPossibleNamesakes(name).stream().anyMatch(committedTopics::contains))
                .flatMap(name -> IntStream.range(0, scope.countPartitions(name))
                        .mapToObj(index -> new TopicPartition(name, index)))
                .toList();
    }

    private static Set<String> listCommittedTopics(TrackedGroup group) {
        return group.readPositions().stream()
                .filter(Position::hasOffset)
                .map(position -> position.partition.topic())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns whether this shard has all commits of {@code site} that are older than {@code maxAgeMs}. */
    private boolean isCurrent(String site, long maxAgeMs) {
        Long receivedNanos = context.importProgress().getReceivedNanos(site);
        return site.equals(table.getScope().site())
                || (receivedNanos != null
                        && TimeUnit.NANOSECONDS.toMillis(table.clock.getNanoTime() - receivedNanos) <= maxAgeMs);
    }

    /** Returns a reachable site whose last complete import is older than {@code maxAgeMs}, or null. */
    private @Nullable String findAwaitedSite(long maxAgeMs) {
        for (String site : table.getScope().configuredSites()) {
            if (!isCurrent(site, maxAgeMs) && !reachability.getOutageStartsMs().containsKey(site)) {
                return site;
            }
        }
        return null;
    }

    private PartitionStart.Builder describePartition(
            @Nullable TrackedGroup group, TopicPartition partition, GroupStartQuery query) {
        if (table.getScope().excludedTopics().contains(partition.topic())) {
            return PartitionStart.newBuilder().setExcluded(true);
        }
        TrackedPosition tracked = group == null ? null : group.findTracked(partition);
        long committedOffset = tracked == null ? Position.NO_OFFSET : tracked.getCommittedOffset();
        PartitionStart.Builder result = PartitionStart.newBuilder().setCommittedOffset(committedOffset);
        if (group == null) {
            // A refused group gets no seeds, so any of its partitions can be new.
            return result.setLocal(true)
                    .setSeeded(table.hasRefusedGroups() && table.getScope().includesGroup(query.getGroup()));
        }
        if (committedOffset < 0
                && (!table.getScope().includesPartition(partition)
                        || table.groupsToSeed.contains(group)
                        || table.topicsToSeed.contains(partition.topic()))) {
            return result.setPendingCause("the workers have not decided yet whether it is new to the group");
        }
        if (tracked == null) {
            // A group beyond the limits gets no seeds, so any of its partitions can be new.
            return result.setLocal(true).setSeeded(group.findExceededLimit() != null);
        }
        Position position = tracked.readPosition();
        StartPlanner.Start start = StartPlanner.planStart(group, tracked.index, view.select(tracked));
        OriginPosition checkpoint =
                query.getDescribesCheckpoints() ? StartPlanner.findCheckpoint(group, position) : null;
        if (checkpoint != null) {
            result.setCheckpoint(HistoryCodec.encodePosition(checkpoint));
        }
        OriginPosition unclamped = position.unclamped;
        if (start instanceof StartPlanner.Pending pending) {
            return result.setPendingCause(pending.cause());
        } else if (start instanceof StartPlanner.Committed committed) {
            result.setLocal(committed.local()).setBeforeGap(committed.beforeGap());
        } else if (start instanceof StartPlanner.Translated translated) {
            Translation translation = translated.translation();
            unclamped = translation.unclamped();
            result.setTranslatedOffset(translation.local().offset())
                    .setTranslatedMetadata(translation.getMetadata())
                    .setTranslationAdvances(!position.lineage.lacksRewind(translation.lineage())
                            && position.lineage.generation()
                                    == translation.lineage().generation())
                    .setBeforeGap(StartPlanner.precedesGap(translation));
        }
        if (unclamped != null) {
            result.setUnclamped(HistoryCodec.encodePosition(unclamped));
        }
        return result.setSeeded(committedOffset < 0 && position.hasFlag(Position.Flag.SEEDED))
                .setRunning(result.getLocal()
                        && position.hasOwnCommit()
                        && OffsetPlanner.hasRunningClient(group, tracked.index, view.getCurrentTimeMs()))
                .setRewound(StartPlanner.isRewoundAfter(position, query.getFormerSite()));
    }

    /** Adds what decides about a partition without an offset. */
    private void describeOtherPartitions(TrackedGroup group, GroupStart.Builder result) {
        String site = table.getScope().site();
        boolean suspended = group.isSuspended(view.getCurrentTimeMs());
        for (Position position : group.readPositions()) {
            if (!suspended
                    && position.checkpoints.stream()
                            .anyMatch(checkpoint -> !checkpoint.getSite().equals(site))) {
                result.setRanElsewhere(true);
            }
        }
        result.addAllCommittedTopics(listCommittedTopics(group));
    }
}
