package io.sitemirror.worker.position.shell;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.core.Checkpoint;
import io.sitemirror.worker.position.core.CommandRules;
import io.sitemirror.worker.position.core.GroupFacts;
import io.sitemirror.worker.position.core.Position;
import io.sitemirror.worker.position.core.TranslationState;
import io.sitemirror.worker.position.query.StreamsDetector;
import io.sitemirror.worker.position.shell.GroupReading.Row;
import io.sitemirror.worker.proto.GroupSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartition;

/** Describes a group to a command at this site, from the plans that the committer has carried out. */
final class TargetDescriber {
    private final Set<String> sources = new TreeSet<>();
    private final Set<String> conflictSites = new TreeSet<>();
    private final Set<String> passedConflictSites = new TreeSet<>();
    private final Set<String> commitSources = new TreeSet<>();
    private final Set<String> clampedTopics = new TreeSet<>();
    private final Set<String> activeClampedTopics = new TreeSet<>();
    private final Set<String> raisedUnreadTopics = new TreeSet<>();
    private final Set<String> unmatchedTopics = new TreeSet<>();
    private final Set<String> unseenTopics = new TreeSet<>();
    private final Map<String, Integer> firstMissingPartitions = new TreeMap<>();
    private final List<GroupSummary.Position> raisedPositions = new ArrayList<>();
    private final GroupReading reading;
    private final SubscriptionDescriber subscription;
    private final InexactCommits inexactCommits;
    private final GroupSummary.Builder summary;
    private final MirrorScope scope;
    private final OffsetTranslator offsets;
    private final long queryStartNanos;

    TargetDescriber(GroupReading reading, InexactCommits inexactCommits, long queryStartNanos) {
        this.queryStartNanos = queryStartNanos;
        this.inexactCommits = inexactCommits;
        this.reading = reading;
        subscription = new SubscriptionDescriber(reading);
        summary = reading.summary;
        scope = reading.scope;
        offsets = reading.offsets;
    }

    /** {@code agesMs} has the group's checkpoint age by source site. */
    GroupSummary describeGroup(Map<String, Long> agesMs, boolean listPositions) {
        reading.describeActivity();
        for (Row row : reading.rows) {
            GroupSummary.Position described = describePosition(row);
            if (listPositions) {
                summary.addPositions(described);
            }
            if (reading.isUnmatched(row.getTopic())) {
                unmatchedTopics.add(row.getTopic());
            }
            TranslationState state = row.tracked().state;
            // The group's pattern may yet match an unread topic, so its seed must be committed if that is possible.
            if (reading.isUnread(row.getTopic())
                    && state != TranslationState.PENDING
                    && state != TranslationState.REJECTED) {
                inspectUnreadPosition(row);
            } else {
                inspectPosition(row, described);
            }
        }
        reading.listResetPolicyPartitions().stream()
                .filter(partition -> reading.group.findIndex(partition) < 0)
                .forEach(partition -> countPosition(TranslationState.LOCAL));
        sources.removeAll(Set.of("", scope.site()));
        describeExclusion();
        subscription.describeSubscription();
        describeDeletion();
        describeStreamsState();
        return summary.putAllAgeMs(agesMs)
                .setDeletedRecordCount(countDeletedRecords())
                .setLaterRunUnaccepted(
                        CommandRules.hasUnacceptedRun(reading.group, reading.group.owner.clock.getCurrentTimeMillis()))
                .addAllSources(sources)
                .addAllConflictSites(conflictSites)
                .addAllPassedConflictSites(passedConflictSites)
                .addAllCommitSources(commitSources)
                .addAllClampedTopics(clampedTopics)
                .addAllActiveClampedTopics(activeClampedTopics)
                .addAllUnmatchedTopics(unmatchedTopics)
                .addAllUnseenTopics(unseenTopics)
                .addAllRaisedUnreadTopics(raisedUnreadTopics)
                .addAllMissingTopics(firstMissingPartitions.keySet())
                .putAllFirstMissingPartitions(firstMissingPartitions)
                .build();
    }

    private GroupSummary.Position describePosition(Row row) {
        OriginPosition start = reading.findStart(row);
        long originOffset = start == null ? Position.NO_OFFSET : start.offset();
        long committedOffset = row.position().getCommittedOffset();
        OriginPosition copyEnd = row.tracked().state == TranslationState.CLAMPED && committedOffset >= 0
                ? offsets.toOrigin(row.getPartition(), committedOffset, OriginPosition.UNKNOWN_EPOCH)
                : null;
        return GroupSummary.Position.newBuilder()
                .setTopic(row.getTopic())
                .setPartition(row.getPartition().partition())
                .setSource(row.tracked().source)
                .setOriginOffset(originOffset)
                .setCommittedOffset(committedOffset)
                .setState(row.tracked().state.name())
                .addAllConflictSites(row.tracked().conflictSites)
                .setRewound(row.tracked().rewoundEndOffset != 0)
                .setMissingRecordCount(copyEnd == null ? 0 : Math.max(0, originOffset - copyEnd.offset()))
                .build();
    }

    private void inspectUnreadPosition(Row row) {
        if (subscription.isMatched(row.getTopic()) && isSeedRaised(row)) {
            summary.setBelowLogStart(true);
        } else if (reading.declaration == null
                && reading.mayHaveClientSidePattern()
                && !unmatchedTopics.contains(row.getTopic())
                && isSeedRaised(row)) {
            raisedUnreadTopics.add(row.getTopic());
        }
    }

    private void inspectPosition(Row row, GroupSummary.Position described) {
        TopicPartition partition = row.getPartition();
        boolean deletedAtOrigin = partition.partition() >= reading.getOriginPartitionCount(row.getTopic());
        if (deletedAtOrigin && scope.includesPartition(partition) && !scope.isOrigin(partition)) {
            reading.addFinalCopyEnd(partition, row.getTopic());
        }
        reading.addFormerTopicEnd(row, row.getTopic(), false);
        // The rest of a deleted topic is as absent as a topic that was never copied.
        TranslationState state = row.tracked().state == TranslationState.CLAMPED && deletedAtOrigin
                ? TranslationState.NO_PARTITION
                : row.tracked().state;
        countPosition(state);
        sources.add(row.tracked().source);
        conflictSites.addAll(row.tracked().conflictSites);
        if (row.selection().isConflict()) {
            passedConflictSites.addAll(reading.listPassedParticipants(row));
        }
        if (state == TranslationState.NO_PARTITION) {
            firstMissingPartitions.merge(row.getTopic(), partition.partition(), Math::min);
            if (row.position().topicId == null && row.position().recordOffset == Position.NO_OFFSET) {
                unseenTopics.add(row.getTopic());
            }
            summary.setFinalClampCount(summary.getFinalClampCount() + (isClampedToCopyEnd(row) ? 1 : 0));
            // A peer may just have sent the copy's last records.
            summary.setLookupPending(summary.getLookupPending()
                    || (row.tracked().state == TranslationState.CLAMPED && reading.isCommitDue(row)));
        } else if (state == TranslationState.CLAMPED) {
            summary.setMissingRecordCount(summary.getMissingRecordCount() + described.getMissingRecordCount());
            clampedTopics.add(row.getTopic());
        } else if (state == TranslationState.RAISED) {
            raisedPositions.add(described);
        }
        Checkpoint current = row.current();
        if (current != null && row.position().checkpoints.size() > 1) {
            countRewoundRecords(row, current);
        }
        if (current != null && row.isCommit()) {
            commitSources.add(current.getSite());
            inspectCommit(row, current);
            // A removed site may have had later commits.
            summary.setInexact(summary.getInexact()
                    || (deletedAtOrigin && !scope.configuredSites().contains(current.getSite())));
        }
        if (reading.isProtected(row)) {
            summary.setOffsetsProtected(true);
        } else {
            inspectTransaction(row);
        }
        if (described.getCommittedOffset() >= 0 && scope.includesPartition(partition)) {
            inspectLog(partition, described.getCommittedOffset());
        }
    }

    private void inspectTransaction(Row row) {
        Checkpoint transaction = PipelineTracker.findCurrentTransaction(row.tracked(), row.position());
        if (transaction != null && scope.includesPartition(row.getPartition())) {
            long arrivalMs = PipelineTracker.findArrivalTimeMs(row.tracked(), transaction);
            String site = transaction.getSite();
            summary.putTransactionArrivalsMs(
                            site, Math.max(arrivalMs, summary.getTransactionArrivalsMsOrDefault(site, 0)))
                    .setTimeMs(reading.group.owner.clock.getCurrentTimeMillis());
        }
    }

    private void countPosition(TranslationState state) {
        summary.putPositionCounts(state.name(), summary.getPositionCountsOrDefault(state.name(), 0) + 1);
    }

    /** The late commit of an old consumer looks like a rewind, so an operator must see what it would repeat. */
    private void countRewoundRecords(Row row, Checkpoint current) {
        reading.listRewoundRanges(row, current, row.getTopic(), true).stream()
                .max(Comparator.comparingLong(GroupSummary.OffsetRange::getEndOffset))
                .ifPresent(range -> {
                    if (scope.includesPartition(row.getPartition()) && scope.isOrigin(row.getPartition())) {
                        summary.addRewoundRanges(range);
                    }
                    summary.setRewoundRecordCount(
                            summary.getRewoundRecordCount() + range.getEndOffset() - range.getStartOffset());
                });
    }

    private void inspectCommit(Row row, Checkpoint current) {
        if (inexactCommits.mayBeFurthest(row.tracked(), current)
                || row.position().hasFlag(Position.Flag.UNEXPLAINED_REWIND)) {
            summary.setInexact(true);
        }
        if (row.tracked().state == TranslationState.ACTIVE) {
            inspectActivePosition(row, current);
        } else if (!row.selection().isIndependent()
                && row.position().listCheckpoints(row.selection().winners()).stream()
                        .anyMatch(other -> !other.equals(current) && mayBeFurther(other, current))) {
            summary.setInexact(true);
        }
    }

    /**
     * Returns whether {@code selected} may have won only because a further commit of its lineage translates to an earlier
     * offset.
     */
    private static boolean mayBeFurther(Checkpoint other, Checkpoint selected) {
        if (other.version().seed()
                || !other.getLineage().rewinds().equals(selected.getLineage().rewinds())) {
            return false;
        }
        OriginPosition position = other.progress().position();
        OriginPosition readEnd = selected.progress().toCommit().findReadEnd(position.topicId());
        if (readEnd == null) {
            return other.progress()
                            .toCommit()
                            .findTopicEnd(selected.progress().position().topicId())
                    != null;
        }
        return position.offset() > readEnd.offset()
                || (readEnd.leaderEpoch() >= 0
                        && position.leaderEpoch() > readEnd.leaderEpoch()
                        && position.offset() < readEnd.offset());
    }

    /** A group's further instances get the answer of its first one, unless its activity withholds another offset. */
    private void inspectActivePosition(Row row, Checkpoint current) {
        LocalPosition translation = reading.translate(row, current);
        Optional<Boolean> committed = Optional.ofNullable(translation)
                .flatMap(local -> reading.logs.isSameRecord(
                        row.getPartition(), row.position().getCommittedOffset(), local.offset()));
        if (!reading.resolveLookup(committed) || translation == null) {
            summary.setWithheldPositionCount(summary.getWithheldPositionCount() + 1);
        } else if (translation.isBeyondCopy()) {
            activeClampedTopics.add(row.getTopic());
        } else if (translation.kind() == LocalPosition.Kind.RAISED) {
            summary.setBelowLogStart(true);
        } else if (translation.kind() != LocalPosition.Kind.EXACT) {
            summary.setGapAhead(true);
        }
    }

    private void inspectLog(TopicPartition partition, long committedOffset) {
        long startOffset = offsets.findLogStart(partition, queryStartNanos);
        if (startOffset < 0) {
            summary.setLookupPending(true);
        } else if (committedOffset < startOffset) {
            summary.setBelowLogStart(true);
        } else if (reading.resolveLookup(reading.logs.hasGapAfter(partition, committedOffset))) {
            summary.setGapAhead(true);
        }
    }

    /** An unvalidated translation has the same state, but is below the copy's end. */
    private boolean isClampedToCopyEnd(Row row) {
        OriginPosition start = reading.findStart(row);
        return start != null
                && row.tracked().state == TranslationState.CLAMPED
                && scope.includesPartition(row.getPartition())
                && reading.resolveLookup(Optional.ofNullable(offsets.toLocal(row.getPartition(), start))
                        .map(local -> local.kind() == LocalPosition.Kind.CLAMPED
                                && local.offset() == row.position().getCommittedOffset()));
    }

    /** A seed has the same state whether or not the log still starts at it. */
    private boolean isSeedRaised(Row row) {
        OriginPosition start = reading.findStart(row);
        return start != null
                && row.tracked().state == TranslationState.SEEDED
                && scope.includesPartition(row.getPartition())
                && reading.resolveLookup(Optional.ofNullable(offsets.toLocal(row.getPartition(), start))
                        // This also refreshes the cached log start, on which the translation depends.
                        .filter(local -> offsets.findLogStart(row.getPartition(), queryStartNanos) >= 0)
                        .map(local -> local.kind() == LocalPosition.Kind.RAISED));
    }

    /** A deletion where the group last ran may have been meant as a reset. One at a former site is a cleanup. */
    private void describeDeletion() {
        GroupFacts facts = reading.group.getFacts();
        if (facts.hasPendingDeletion()) {
            List<String> deletingSites = facts.deletions().counters().keySet().stream()
                    .filter(site -> facts.deletions().getCounter(site)
                            > facts.acknowledgedDeletions().getCounter(site))
                    .toList();
            summary.setDeletionPending(true)
                    .setDeletedAtLastSite(reading.rows.stream()
                            .flatMap(row -> row
                                    .position()
                                    .listCheckpoints(row.selection().winners())
                                    .stream()
                                    .filter(checkpoint -> deletingSites.contains(checkpoint.getSite())
                                            && !reading.isPassed(row, checkpoint)))
                            .findAny()
                            .isPresent());
        }
    }

    /** An operator's reset is a commit at this site too, but builds no state here. */
    private void describeStreamsState() {
        boolean ranHere = reading.rows.stream()
                .map(Row::current)
                .anyMatch(current -> current != null
                        && current.getSite().equals(scope.site())
                        && !current.metadata().isEmpty()
                        && StreamsDetector.isCommitMetadata(current.metadata()));
        summary.setStreamsStateElsewhere(!ranHere
                && reading.rows.stream()
                        .flatMap(row -> row.position().checkpoints.stream())
                        .anyMatch(other ->
                                !other.version().seed() && !other.getSite().equals(scope.site())));
    }

    /** No other site describes a group of which it exports nothing to this one. */
    private void describeExclusion() {
        if (GroupQueries.exportsGroup(reading.group, scope.site())) {
            return;
        }
        List<String> excluded = reading.rows.stream()
                .filter(row -> scope.includesPartition(row.getPartition())
                        || scope.excludedTopics().contains(row.getTopic()))
                .map(Row::getTopic)
                .toList();
        if (!excluded.isEmpty()) {
            summary.setOnlyOriginsExcluded(
                            !summary.getPartlyMirrored() && excluded.stream().noneMatch(scope::isCopyName))
                    .setPartlyMirrored(true);
        }
    }

    /** Returns 0 if the count of any raised position is unknown. */
    private long countDeletedRecords() {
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
