package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.core.Position.Flag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Converts a commit, and adds the unread records that the local log had deleted before the group could read them. Other
 * sites may hold those records.
 */
final class GapFinder {
    private static final long PENDING = -1;
    private static final Comparator<OriginPosition> OFFSET_ORDER = Comparator.comparingLong(OriginPosition::offset);

    private final Group group;
    private final Position position;
    private final LogView log;
    private final PendingCommit commit;
    private final TopicView topic;

    /** The checkpoints that were current before the commit. */
    private final List<Checkpoint> current;

    GapFinder(Group group, Position position, LogView log, PendingCommit commit, List<Checkpoint> current) {
        this.group = group;
        this.position = position;
        this.log = log;
        this.commit = commit;
        this.current = current;
        topic = Objects.requireNonNull(log.findTopic());
    }

    /** Returns the progress of the commit, which is at the local {@code offset}, or null while a lookup is pending. */
    @Nullable
    Progress convertOffset(long offset) {
        String site = group.settings.site();
        Checkpoint own = position.listCheckpoints(site).stream().findFirst().orElse(null);
        List<Checkpoint> commits =
                Selection.filter(current, checkpoint -> !checkpoint.version().seed());
        Progress first = convertAfter(commits, offset, own);
        if (first == null) {
            return null;
        }
        List<Checkpoint> previous =
                commits.stream().map(other -> moveToHistory(other, first)).toList();
        Progress converted = previous.equals(commits) ? first : convertAfter(previous, offset, own);
        if (converted == null) {
            return null;
        }
        if (previous.isEmpty()) {
            previous = findSeeds();
            if (previous == null) {
                return null;
            }
        }
        if (previous.isEmpty()) {
            return converted;
        }
        if (isForwardReset(converted, previous)) {
            // An idle consumer without a membership that has started at the log start commits like a reset.
            long logStartOffset = log.findLogStartAfterCommit();
            if (offset > logStartOffset) {
                return logStartOffset < 0 ? null : converted;
            }
        }
        // Between two local commits, a consumer may have read the deleted records.
        boolean continuesOwn = own != null
                && previous.contains(own)
                && !position.hasFlag(Flag.RAISED)
                && !passesUnreadDeletion(offset);
        // A commit among adopted records converts to a lower bound, which advances later without another conversion.
        Progress reached = log.isAmongAdoptedRecords(offset) ? converted.withOffset(Long.MAX_VALUE) : converted;
        List<OriginPosition> starts =
                findStarts(previous, reached, own != null && continuesOwn ? own.progress() : null);
        Progress result = addGapsAfterStarts(previous, reached, offset, starts);
        result = result == null ? null : result.withOffset(converted.position().offset());
        return result == null || topic.originSite().equals(site) ? result : shortenDeletedTails(result, previous);
    }

    /**
     * A copy's gaps show how much of each lost tail it once had. Ends those at the first record that it has deleted, and that
     * none of {@code previous} has read. Returns null while a lookup is pending.
     */
    private @Nullable Progress shortenDeletedTails(Progress progress, List<Checkpoint> previous) {
        List<OriginGap> gaps = new ArrayList<>(progress.listGaps());
        for (int index = 0; index < gaps.size(); index++) {
            OriginGap tail = gaps.get(index);
            if (!tail.isLostTail() || tail.start().equals(progress.position())) {
                continue;
            }
            OriginPosition readEnd = previous.stream()
                    .map(other -> other.progress().toCommit().findTailReadEnd(tail))
                    .filter(Objects::nonNull)
                    .max(OFFSET_ORDER)
                    .orElse(tail.end());
            if (readEnd.offset() < tail.start().offset()
                    || readEnd.leaderEpoch() < tail.start().leaderEpoch()) {
                LocalPosition local = log.toLocal(readEnd);
                if (local == null) {
                    return null;
                }
                if (isRaised(local, progress)) {
                    // The start of a gap marks the records before it as read for all later ones.
                    gaps.remove(index);
                    OriginGap shortened = new OriginGap(readEnd, tail.end());
                    gaps.add(
                            (int) gaps.stream()
                                    .limit(index)
                                    .takeWhile(gap -> !gap.isRetentionLoss() || !gap.startsAfter(shortened))
                                    .count(),
                            shortened);
                }
            }
        }
        return progress.gaps() == null ? progress : progress.withGaps(List.copyOf(gaps));
    }

    private @Nullable Progress convertAfter(List<Checkpoint> previous, long offset, @Nullable Checkpoint own) {
        return log.convertCommit(
                offset,
                commit.leaderEpoch(),
                commit.timestampMs(),
                own == null ? OriginPosition.UNKNOWN_EPOCH : own.progress().staleEpoch(),
                previous.isEmpty()
                        ? listFormerTopicStarts()
                        : previous.stream().map(Checkpoint::progress).toList());
    }

    /** Returns {@code checkpoint} in the history of {@code converted}, so that their offsets name the same records. */
    private Checkpoint moveToHistory(Checkpoint checkpoint, Progress converted) {
        Progress progress = checkpoint.progress();
        OriginPosition readEnd =
                converted.toCommit().findReadEnd(progress.position().topicId());
        if (readEnd == null) {
            return checkpoint;
        }
        Progress target = readEnd.equals(converted.position()) ? converted : Progress.of(readEnd);
        List<OriginPosition> sharedEnds = new ArrayList<>(List.of(log.findSharedEnd(progress, target)));
        if (!target.isInLostTail() && log.findRetainedEnd(target).equals(readEnd)) {
            sharedEnds.add(log.findRetainedEnd(progress));
            // Without history IDs, only its own copy knows that a position is in a lost tail.
            if (!readEnd.equals(progress.position()) || target.followsLostTail()) {
                sharedEnds.add(Objects.requireNonNullElse(progress.findDivergence(), progress.position()));
            }
        }
        OriginPosition sharedEnd = Collections.min(sharedEnds, OFFSET_ORDER);
        return sharedEnd.offset() < progress.position().offset()
                ? checkpoint.withProgress(progress.toLostTail(sharedEnd, target.historyId()))
                : checkpoint;
    }

    /** A position that a lost tail precedes or reuses can translate to the log start as if no record were missing. */
    private boolean isRaised(LocalPosition local, Progress converted) {
        return local.kind() == LocalPosition.Kind.RAISED
                || (local.offset() > 0
                        && Selection.anyMatch(converted.listGaps(), OriginGap::isLostTail)
                        && local.offset() == log.findLogStart());
    }

    /** A group without a commit has not read the former incarnations of an origin topic that is younger than the group. */
    private List<Progress> listFormerTopicStarts() {
        boolean younger = position.hasFlag(Flag.TOPIC_REPLACED)
                || log.getCreationTimeMs() > group.local.startTimeMs + group.settings.activityTimeoutMs();
        return younger && topic.originSite().equals(group.settings.site()) && !group.settings.startsAtLatest()
                ? log.listFormerTopicIds().stream()
                        .map(topicId -> Progress.of(new OriginPosition(topicId, OriginPosition.UNKNOWN_EPOCH, 0)))
                        .toList()
                : List.of();
    }
    /** Returns the seeds on which the consumer may have started, or null while a lookup is pending. */
    private @Nullable List<Checkpoint> findSeeds() {
        if (!current.isEmpty()) {
            return log.hasDeletedRecords() ? current : List.of();
        }
        if (!position.hasFlag(Flag.SEEDED)) {
            return List.of();
        }
        Progress start = Progress.createStart(topic, group.settings.site());
        // No site has this version, so the seed is never taken for a local commit.
        List<Checkpoint> seeds =
                List.of(new Checkpoint(Version.of("", Lineage.ROOT).toSeed(), start, "", 0));
        if (log.hasDeletedRecords()) {
            return seeds;
        }
        // The origin can have deleted the first records of a new partition before this site could copy them.
        LocalPosition local = log.isCopiedFromEarliest()
                ? log.toLocal(start.position())
                : new LocalPosition(0, LocalPosition.Kind.EXACT);
        if (local == null) {
            return null;
        }
        return local.kind() == LocalPosition.Kind.RAISED ? seeds : List.of();
    }

    /** The consumer may have read the deleted records and not yet committed them, but nothing shows that. */
    private boolean passesUnreadDeletion(long offset) {
        return position.deletedEndOffset > 0 && offset >= position.deletedEndOffset;
    }

    /** Such a reset passes the unread records on purpose. The first commit of a consumer without leader epochs equals one. */
    private boolean isForwardReset(Progress converted, List<Checkpoint> previous) {
        return commit.leaderEpoch() < 0
                && group.facts.distinguishesResets()
                && previous.stream()
                        .allMatch(checkpoint -> checkpoint
                                        .getLineage()
                                        .lacksRewind(commit.version().lineage())
                                && ImportRules.mayBeFurther(converted, checkpoint.progress()));
    }

    /** Looks up the log start if the known one shows no gap after {@code starts}, because it can be 5 s old. */
    private @Nullable Progress addGapsAfterStarts(
            List<Checkpoint> previous, Progress converted, long offset, List<OriginPosition> starts) {
        Progress result = addGaps(previous, converted, offset, starts);
        if (result == null || starts.isEmpty()) {
            return result;
        }
        Progress inherited = addGaps(previous, converted, offset, List.of());
        if (!result.equals(inherited) && log.isFirstImportExpected()) {
            // The import may show that the group has read the records of the new gap.
            return null;
        }
        long logStartOffset = log.findLogStartAfterCommit();
        if (logStartOffset < 0) {
            return null;
        }
        // A consumer that was reset to the log start commits that offset or a higher one.
        return logStartOffset <= offset || position.hasFlag(Flag.RAISED) || passesUnreadDeletion(offset)
                ? result
                : inherited;
    }

    /** Returns {@code converted} with the losses of {@code previous} and those after {@code starts}, or null during a lookup. */
    private @Nullable Progress addGaps(
            List<Checkpoint> previous, Progress converted, long offset, List<OriginPosition> starts) {
        List<ConvertedCommit> read =
                previous.stream().map(other -> other.progress().toCommit()).toList();
        List<OriginGap> candidates = new ArrayList<>();
        previous.forEach(other -> candidates.addAll(other.progress().listGaps()));
        for (OriginPosition start : starts) {
            long endOffset = findRaisedOriginOffset(start, converted, offset);
            if (endOffset == PENDING) {
                return null;
            }
            candidates.add(OriginGap.createLoss(enterReplacement(start, converted), endOffset));
        }
        Progress result = converted;
        for (OriginGap candidate : candidates) {
            OriginGap loss = ConvertedCommit.findUnreadPart(candidate, read);
            if (loss != null
                    && result.addLoss(loss).listGaps().size()
                            > result.listGaps().size()) {
                long deletedEndOffset = findRaisedOriginOffset(loss.start(), converted, offset);
                if (deletedEndOffset == PENDING) {
                    return null;
                }
                result = result.addLoss(
                        OriginGap.createLoss(loss.start(), Math.min(loss.end().offset(), deletedEndOffset)));
            }
        }
        return result.equals(converted) ? converted : result.mergeOldestLosses();
    }

    /**
     * Returns the positions from which the consumer may have started, if it does not continue {@code own}. One in a former
     * incarnation is followed by the start of each later one.
     */
    private List<OriginPosition> findStarts(List<Checkpoint> previous, Progress converted, @Nullable Progress own) {
        List<OriginPosition> starts = new ArrayList<>();
        previous.stream().filter(checkpoint -> isStartOfRun(checkpoint, own)).forEach(checkpoint -> {
            checkpoint.progress().listGaps().stream()
                    .filter(gap -> !gap.start().topicId().equals(gap.end().topicId()))
                    .forEach(gap -> starts.add(gap.start()));
            starts.add(checkpoint.progress().position());
        });
        for (OriginGap gap : converted.listGaps()) {
            Uuid formerId = gap.start().topicId();
            if (!formerId.equals(gap.end().topicId())
                    && starts.stream().anyMatch(start -> start.topicId().equals(formerId))) {
                starts.add(gap.end());
            }
        }
        ConvertedCommit reached = converted.toCommit();
        starts.removeIf(start -> Objects.requireNonNullElse(reached.findReadEnd(start.topicId()), start)
                        .offset()
                <= start.offset());
        return starts;
    }

    /** At a point of divergence, the leader epoch of the next record tells a loss in the replacement from one in the tail. */
    private OriginPosition enterReplacement(OriginPosition start, Progress converted) {
        boolean diverges = start.topicId().equals(converted.position().topicId())
                && converted.listGaps().stream()
                        .anyMatch(gap -> gap.isLostTail() && gap.end().offset() == start.offset());
        int leaderEpoch = diverges ? log.findRecordEpoch(converted, start.offset()) : start.leaderEpoch();
        return new OriginPosition(start.topicId(), Math.max(leaderEpoch, start.leaderEpoch()), start.offset());
    }

    private boolean isStartOfRun(Checkpoint checkpoint, @Nullable Progress own) {
        Progress progress = checkpoint.progress();
        OriginPosition start = progress.position();
        boolean locatedAmongAdoptedRecords = start.leaderEpoch() < 0 && start.offset() > 0;
        boolean restarts = position.hasFlag(Flag.RESTARTED) && progress.equals(own);
        return (own == null
                        || restarts
                        || (!log.hasReached(own, progress) && own.toCommit().findTopicEnd(start.topicId()) == null))
                && (progress.exact() || locatedAmongAdoptedRecords)
                && (checkpoint.version().seed() || !checkpoint.version().fallback());
    }

    /** Returns the origin offset at which the local log continues from {@code start}, or {@link #PENDING}. */
    private long findRaisedOriginOffset(OriginPosition start, Progress converted, long committedOffset) {
        LocalPosition local = log.toLocal(start);
        if (local == null || !isRaised(local, converted)) {
            return local == null ? PENDING : Math.max(start.offset(), log.findDeletedAdoptedEnd(start));
        }
        // The offset map may lack the deleted record before the log start, but the first retained one has its header.
        OriginPosition before = log.toOrigin(local.offset());
        Progress first = convertLocalOffset(Math.min(committedOffset, local.offset() + 1));
        if (before == null || first == null) {
            return PENDING;
        }
        OriginPosition after = first.position();
        if (!after.topicId().equals(start.topicId())) {
            return Objects.requireNonNull(converted.toCommit().findReadEnd(start.topicId()))
                    .offset();
        }
        OriginPosition divergence = first.findDivergence();
        if (divergence != null
                && converted.followsLostTail()
                && converted.position().topicId().equals(start.topicId())) {
            // A position of the replacement with the leader epoch and offset of the tail's end has the same gaps as
            // that end.
            // Only the tail's end is followed by a lower origin offset.
            boolean ambiguous = converted.listGaps().contains(new OriginGap(after, divergence));
            Progress next = ambiguous ? convertLocalOffset(Math.min(committedOffset, local.offset() + 2)) : first;
            if (next == null) {
                return PENDING;
            }
            if (!ambiguous || next.position().offset() < after.offset()) {
                // The log starts in a lost tail, and has all of its replacement.
                return divergence.offset();
            }
        }
        long minOffset = before.topicId().equals(start.topicId()) ? before.offset() : 0;
        return Math.min(after.offset(), Math.max(minOffset, after.offset() - 1));
    }

    /** Converts {@code offset} without a leader epoch or previous checkpoints. Returns null while a lookup is pending. */
    private @Nullable Progress convertLocalOffset(long offset) {
        return log.convertCommit(offset, OriginPosition.UNKNOWN_EPOCH, 0, OriginPosition.UNKNOWN_EPOCH, List.of());
    }
}
