package io.sitemirror.worker.position.shell;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.GroupSubscription;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.kafka.group.Subscription;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.core.Checkpoint;
import io.sitemirror.worker.position.core.CommandRules;
import io.sitemirror.worker.position.core.GroupFacts;
import io.sitemirror.worker.position.core.LocalFacts;
import io.sitemirror.worker.position.core.OffsetPlan;
import io.sitemirror.worker.position.core.OffsetPlanner;
import io.sitemirror.worker.position.core.Position;
import io.sitemirror.worker.position.core.Selection;
import io.sitemirror.worker.position.core.TranslationState;
import io.sitemirror.worker.position.query.StreamsDetector;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.TopicNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One group's state at the time of a query, and the part of its summary that a source and a target share. */
final class GroupReading {
    /** Covers the time between a first member's metadata request and the end of its rebalance. */
    private static final long MAX_JOIN_DURATION_MS = 10_000;

    /** The default {@code metadata.max.age.ms}, plus the time for which a crashed member stays in its group. */
    private static final long MAX_METADATA_AGE_MS = 360_000;

    /**
     * A position and the result of its last plan.
     *
     * @param current the checkpoint of that plan's source, or null
     */
    record Row(
            TrackedPosition tracked,
            Position position,
            Selection selection,
            @Nullable Checkpoint current) {
        TopicPartition getPartition() {
            return position.partition;
        }

        String getTopic() {
            return position.partition.topic();
        }

        boolean isCommit() {
            return current != null && !current.version().seed();
        }
    }

    final TrackedGroup group;
    final LocalFacts local;
    final MirrorScope scope;
    final OffsetTranslator offsets;
    final LogInspector logs;
    final List<Row> rows;
    final GroupSummary.Builder summary = GroupSummary.newBuilder();
    final Declarations.@Nullable Declaration declaration;

    private final TopicCatalog catalog;
    private final PartitionView view;
    private final Set<String> readTopics;
    private final Set<String> speculativeTopics = new HashSet<>();

    GroupReading(
            TrackedGroup group,
            TopicCatalog catalog,
            PartitionView view,
            OffsetTranslator offsets,
            Declarations.@Nullable Declaration declaration) {
        this.declaration = declaration;
        this.group = group;
        this.catalog = catalog;
        this.view = view;
        this.offsets = offsets;
        local = group.readLocalFacts();
        scope = group.owner.getScope();
        logs = new LogInspector(scope, offsets);
        rows = group.listTracked().stream().map(this::readRow).toList();
        readTopics = new HashSet<>(local.runTopics);
        readTopics.addAll(group.getFacts().topics());
        for (Row row : rows) {
            if (!row.position().listVersions().isEmpty()) {
                readTopics.add(row.getTopic());
            } else if (row.position().hasFlag(Position.Flag.SEED_SPECULATIVE)) {
                speculativeTopics.add(row.getTopic());
            }
        }
    }

    /** Returns false for a pending {@code result}, and records that in the summary. */
    boolean resolveLookup(Optional<Boolean> result) {
        if (result.isEmpty()) {
            summary.setLookupPending(true);
        }
        return result.orElse(false);
    }

    /**
     * Returns whether the group has only inferred seeds in {@code topic}, and has therefore processed none of its records.
     * For an {@code assign()} consumer, which has no subscription, that is assumed only of speculative seeds.
     */
    boolean isUnread(String topic) {
        return (subscribes() || speculativeTopics.contains(topic)) && !readTopics.contains(topic);
    }

    /** Returns whether the group is declared to read the local topic {@code name}, which need not be mirrored. */
    boolean isDeclared(String name) {
        MirrorScope.Topic topic = scope.topics().get(name);
        return declaration != null && declaration.originNames().test(topic == null ? name : topic.originName());
    }

    /** Returns whether the commit of another site has reached {@code checkpoint}. */
    boolean isPassed(Row row, Checkpoint checkpoint) {
        return row.position().listCheckpoints(row.selection().winners()).stream()
                .anyMatch(other -> !other.getSite().equals(checkpoint.getSite())
                        && view.select(row.tracked()).hasReached(other.progress(), checkpoint.progress()));
    }

    /** See {@link CommandRules#isProtected}. */
    boolean isProtected(Row row) {
        return CommandRules.isProtected(group, row.position(), view.select(row.tracked()));
    }

    /** See {@link CommandRules#listPassedParticipants}. */
    List<String> listPassedParticipants(Row row) {
        return CommandRules.listPassedParticipants(group, row.position(), view.select(row.tracked()));
    }

    /** Returns whether the row's next plan changes its offset. */
    boolean isCommitDue(Row row) {
        return OffsetPlanner.planOffset(group, row.tracked().index, view.select(row.tracked()))
                instanceof OffsetPlan.Commit;
    }

    boolean mayHaveClientSidePattern() {
        return subscribes() && group.getFacts().patterns().isEmpty();
    }

    /** Returns whether members at this site have compared {@code topic} with their pattern, and have not subscribed to it. */
    boolean isUnmatched(String topic) {
        return isUnread(topic) && isDiscovered(topic);
    }

    /** Returns whether the current or last members at this site have seen {@code topic} in their metadata. */
    boolean isDiscovered(String topic) {
        long endMs = local.memberTopics.isEmpty() ? local.departureTimeMs : view.getCurrentTimeMs();
        long discoveryTimeMs = Math.max(group.joinTimeMs - MAX_JOIN_DURATION_MS, endMs - MAX_METADATA_AGE_MS);
        return group.joinTimeMs != 0
                && scope.topics().containsKey(topic)
                && group.owner.knownTopics.getCreationTimeMs(topic) < discoveryTimeMs;
    }

    /** Returns 0 if the origin no longer exports the local topic {@code name}, or if this site lacks it. */
    int getOriginPartitionCount(String name) {
        RemoteTopic copy = catalog.remoteTopics().get(name);
        OriginTopic origin = copy != null && copy.exported()
                ? copy.origin()
                : catalog.exportedTopics().get(name);
        return origin == null ? 0 : origin.partitionCount();
    }

    /** Returns the origin position of the row's checkpoint or seed, or null. */
    @Nullable
    OriginPosition findStart(Row row) {
        if (row.current() != null) {
            return row.current().progress().position();
        }
        return row.position().hasFlag(Position.Flag.SEEDED) ? findTopicStart(row.getTopic()) : null;
    }

    boolean hasUnreadRecords(TopicPartition partition, @Nullable OriginPosition start) {
        return start != null
                && scope.includesPartition(partition)
                && resolveLookup(logs.hasRecordsFrom(partition, start, group.exportNanos));
    }

    /** Translates the row's checkpoint with its gaps. */
    @Nullable
    LocalPosition translate(Row row, Checkpoint checkpoint) {
        return view.select(row.tracked()).toLocal(checkpoint.progress(), Position.NO_OFFSET, 0);
    }

    /** Returns the partitions of the group's topics that have no position here, because its reset policy decides. */
    List<TopicPartition> listResetPolicyPartitions() {
        List<TopicPartition> partitions = new ArrayList<>();
        if (group.getFacts().activeUntilMs() == 0 || group.isSuspended(view.getCurrentTimeMs())) {
            return partitions;
        }
        for (String name : new TreeSet<>(group.getFacts().topics())) {
            MirrorScope.Topic topic = scope.topics().get(name);
            for (int index = 0; topic != null && index < topic.partitionCount(); index++) {
                TopicPartition partition = new TopicPartition(name, index);
                TrackedPosition position = group.findTracked(partition);
                if (position == null
                        || (position.state == TranslationState.NONE && position.getCommittedOffset() < 0)) {
                    partitions.add(partition);
                }
            }
        }
        return partitions;
    }

    /** Adds what both a source and a target report. */
    void describeActivity() {
        boolean active = rows.stream()
                .anyMatch(row -> OffsetPlanner.isActive(group, row.tracked().index, view.select(row.tracked())));
        boolean unexported = rows.stream()
                .anyMatch(row -> !group.isStored(row.tracked().index)
                        || (row.position().pendingCommit != null && scope.includesPartition(row.getPartition())));
        summary.setSite(scope.site())
                .setGroup(group.getName())
                .setActive(active)
                .setGeneration(group.getFacts().generation())
                .setHasOffsets(rows.stream().anyMatch(row -> row.position().hasOffset()))
                .setDeclared(declaration != null)
                .setSeedsExact(true)
                .setWithoutLocalClients(group.clientLeaderEpoch < 0)
                .setSubscriptionKnown(!local.runTopics.isEmpty())
                .setShareGroup(group.isShareGroup())
                .setWithoutPosition(!unexported && rows.stream().noneMatch(GroupReading::hasPosition))
                .setStatefulStreams(isStatefulApplication())
                .setPartlyMirrored(group.findExceededLimit() != null)
                .setUnchangedMs(
                        unexported
                                ? 0
                                : TimeUnit.NANOSECONDS.toMillis(group.owner.clock.getNanoTime() - group.exportNanos));
        for (Row row : rows) {
            OriginPosition start = findStart(row);
            if (start == null || !scope.includesPartition(row.getPartition()) || isUnread(row.getTopic())) {
                continue;
            }
            Checkpoint current = row.current();
            if (current != null
                    && !current.progress().exact()
                    && !current.getSite().equals(scope.site())) {
                summary.setInexact(true);
            }
            // A seed above 0 is the log end at which a group in groups.latest started.
            if (!row.isCommit() && start.offset() == 0) {
                inspectSeed(
                        row.getPartition(),
                        row.tracked().state == TranslationState.LOCAL
                                && !row.position().hasOffset());
            }
        }
        listResetPolicyPartitions().forEach(partition -> inspectSeed(partition, true));
    }

    /** Adds the end of the former topic in which the row's checkpoint is, if this site's copy holds that. */
    void addFormerTopicEnd(Row row, String targetName, boolean unreadOnly) {
        MirrorScope.Topic topic = scope.topics().get(row.getTopic());
        OriginPosition start = findStart(row);
        if (start == null
                || topic == null
                || topic.originId().equals(start.topicId())
                || !scope.includesPartition(row.getPartition())
                || scope.isOrigin(row.getPartition())) {
            return;
        }
        List<OriginGap> gaps = offsets.findGaps(row.getPartition());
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
                .ifPresent(end -> summary.addFormerTopicEnds(createCopyEnd(row.getPartition(), targetName, end)));
    }

    void addFinalCopyEnd(TopicPartition partition, String targetName) {
        logs.convertCopyEnd(partition)
                .ifPresentOrElse(
                        end -> summary.addFinalCopyEnds(createCopyEnd(partition, targetName, end.position())),
                        () -> summary.setLookupPending(true));
    }

    /** Adds the last record of a copy that its origin no longer serves, if it has records and {@code target} copies them from here. */
    void addServedCopyEnd(TopicPartition partition, String target, String targetName) {
        RemoteTopic copy = catalog.remoteTopics().get(partition.topic());
        MirrorConfig config = scope.config();
        if (copy != null
                && !copy.origin().site().equals(target)
                && TopicNames.isServedTo(config, target, copy.origin())
                && !config.topics().getRule(copy.origin().name()).paused()
                && hasUnreadRecords(partition, findTopicStart(partition.topic()))) {
            logs.findLastRecordEnd(partition)
                    .ifPresent(end -> summary.addServedCopyEnds(createCopyEnd(partition, targetName, end).toBuilder()
                            .setOriginLost(
                                    config.lostSites().contains(copy.origin().site()))));
        }
    }

    /** Returns the ranges between {@code rewind} and the commits that it has lowered, with records in this log or without. */
    List<GroupSummary.OffsetRange> listRewoundRanges(
            Row row, Checkpoint rewind, String topicName, boolean withRecords) {
        return row.selection().isIndependent()
                ? List.of()
                : RewoundRanges.listFurtherCommits(row.position(), rewind).stream()
                        .filter(further -> mayHaveRecordsBetween(row.getPartition(), rewind, further) == withRecords)
                        .map(further -> GroupSummary.OffsetRange.newBuilder()
                                .setTopic(topicName)
                                .setPartition(row.getPartition().partition())
                                .setStartOffset(rewind.progress().position().offset())
                                .setEndOffset(further.progress().position().offset())
                                .build())
                        .toList();
    }

    /** Returns the inputs of the topology with which a streams group last ran at this site. */
    Set<String> getTopologyTopics() {
        Subscription topology = group.subscriptions.get(Subscription.TOPOLOGY_KEY);
        return topology == null ? Set.of() : topology.topics();
    }

    @Nullable
    OriginPosition findTopicStart(String name) {
        MirrorScope.Topic topic = scope.topics().get(name);
        return topic == null ? null : new OriginPosition(topic.originId(), OriginPosition.UNKNOWN_EPOCH, 0);
    }

    private Row readRow(TrackedPosition tracked) {
        Position position = tracked.readPosition();
        Selection selection = tracked.group.selectVersions(position);
        List<Checkpoint> checkpoints = position.listCheckpoints(tracked.source);
        // A site has several checkpoints only after concurrent rewinds, or after it has lost its state.
        Checkpoint current = checkpoints.size() > 1 ? findPlannedCheckpoint(tracked, position) : null;
        if (current == null) {
            current = checkpoints.stream()
                    .min(Comparator.comparing((Checkpoint checkpoint) ->
                                    !selection.winners().contains(checkpoint.version()))
                            .thenComparing(checkpoint -> isPassedInLineage(position, checkpoint)))
                    .orElse(null);
        }
        return new Row(tracked, position, selection, current);
    }

    private static boolean isPassedInLineage(Position position, Checkpoint checkpoint) {
        return position.checkpoints.stream()
                .anyMatch(other -> other.getLineage().equals(checkpoint.getLineage())
                        && other.progress().position().offset()
                                > checkpoint.progress().position().offset());
    }

    private @Nullable Checkpoint findPlannedCheckpoint(TrackedPosition tracked, Position position) {
        return OffsetPlanner.planOffset(group, tracked.index, view.select(tracked)) instanceof OffsetPlan.Keep keep
                        && keep.translation() != null
                ? keep.translation().checkpoint()
                : position.findConvertedCheckpoint(tracked.source);
    }

    /** The checkpoints of an expired or deleted offset remain for a while, but are not translated. */
    private static boolean hasPosition(Row row) {
        return (!row.position().checkpoints.isEmpty() || row.position().hasFlag(Position.Flag.SEEDED))
                && (row.tracked().state != TranslationState.NONE
                        || row.position().hasOffset());
    }

    private static GroupSummary.CopyEnd createCopyEnd(TopicPartition partition, String targetName, OriginPosition end) {
        return GroupSummary.CopyEnd.newBuilder()
                .setTopic(targetName)
                .setPartition(partition.partition())
                .setTopicId(TopicIds.toProto(end.topicId()))
                .setOffset(end.offset())
                .build();
    }

    boolean subscribes() {
        return group.getFacts().traits().contains(GroupFacts.Trait.SUBSCRIBES);
    }

    private void inspectSeed(TopicPartition partition, boolean resetPolicyApplies) {
        if (summary.getActive() || !resetPolicyApplies) {
            summary.setSeedsExact(summary.getSeedsExact()
                    && !summary.getActive()
                    && !hasUnreadRecords(partition, findTopicStart(partition.topic())));
        }
        if (resetPolicyApplies
                && !summary.getResetPolicyApplies()
                && hasUnreadRecords(partition, findTopicStart(partition.topic()))) {
            summary.setSeedsExact(false).setResetPolicyApplies(true);
        }
    }

    private boolean isStatefulApplication() {
        if (scope.groups()
                .findSubscription(group.getName())
                .filter(GroupSubscription::stateless)
                .isPresent()) {
            return false;
        }
        // The internal topics can be lost with their site. Only a reset of all positions ends the need for their state.
        boolean hasStreamsCommit = rows.stream()
                .flatMap(row -> row.position().checkpoints.stream())
                .anyMatch(checkpoint ->
                        !checkpoint.metadata().isEmpty() && StreamsDetector.isCommitMetadata(checkpoint.metadata()));
        boolean hasInternalTopics = scope.streamsDetector().hasInternalTopics(group.getName());
        return group.getFacts().traits().contains(GroupFacts.Trait.STATEFUL_STREAMS)
                ? hasStreamsCommit || hasInternalTopics || view.hasUnreachableSite()
                : hasStreamsCommit && hasInternalTopics;
    }

    /** Origin offsets that differ only by markers and aborted records have the same offset in a copy. */
    private boolean mayHaveRecordsBetween(TopicPartition partition, Checkpoint rewind, Checkpoint further) {
        if (!scope.includesPartition(partition) || scope.isOrigin(partition)) {
            return true;
        }
        LocalPosition end = offsets.toLocal(partition, further.progress().position());
        LocalPosition start = offsets.toLocal(partition, rewind.progress().position());
        summary.setLookupPending(summary.getLookupPending() || end == null || start == null);
        return start == null || start.kind() != LocalPosition.Kind.EXACT || !start.equals(end);
    }
}
