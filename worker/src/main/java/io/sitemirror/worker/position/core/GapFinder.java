package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.core.Position.Flag;
import java.util.ArrayList;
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
        List<Checkpoint> previous = current.stream()
                .filter(checkpoint -> !checkpoint.version().seed())
                .map(this::markLostTail)
                .toList();
        Progress converted = log.convertCommit(
                offset,
                commit.leaderEpoch(),
                commit.timestampMs(),
                own == null ? OriginPosition.UNKNOWN_EPOCH : own.progress().staleEpoch(),
                previous.isEmpty()
                        ? listFormerTopicStarts()
                        : previous.stream().map(Checkpoint::progress).toList());
        if (converted == null) {
            return null;
        }
        if (previous.isEmpty()) {
            previous = findSeeds();
            if (previous == null) {
                return null;
            }
        }
        if (previous.isEmpty() || (isForwardReset(converted, previous) && offset > log.findLogStart())) {
            return converted;
        }
        previous = previous.stream()
                .map(checkpoint -> leaveLostTail(checkpoint, converted))
                .toList();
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
        return result == null ? null : result.withOffset(converted.position().offset());
    }

    /** A copy marks its own commits in a lost tail. At the origin only the history IDs show that a commit is in one. */
    private Checkpoint markLostTail(Checkpoint checkpoint) {
        Progress progress = checkpoint.progress();
        OriginGap tail = topic.originSite().equals(group.settings.site())
                ? new OriginGap(progress.position(), log.findRetainedEnd(progress))
                : null;
        return tail == null || !tail.isLostTail()
                ? checkpoint
                : checkpoint.withProgress(progress.withGaps(progress.listGaps()).markLostTail(List.of(tail)));
    }
    /**
     * Moves a checkpoint in a lost tail to the point of divergence, and forgets what it has read of such a tail, unless the
     * leader epochs and gaps of {@code converted} tell the tail from its replacement.
     */
    private Checkpoint leaveLostTail(Checkpoint checkpoint, Progress converted) {
        Progress progress = checkpoint.progress();
        if (!log.findRetainedEnd(converted).equals(converted.position())) {
            return checkpoint;
        }
        int leaderEpoch = converted.position().leaderEpoch();
        OriginPosition retainedEnd = log.findRetainedEnd(progress);
        boolean leaves = retainedEnd.offset() < progress.position().offset()
                && (leaderEpoch <= progress.position().leaderEpoch() || !converted.followsLostTail());
        List<OriginGap> gaps = Selection.filter(
                progress.listGaps(),
                gap -> !gap.isLostTail()
                        || !(leaves
                                || (leaderEpoch <= gap.start().leaderEpoch()
                                        && gap.start()
                                                .topicId()
                                                .equals(converted.position().topicId()))));
        return checkpoint.withProgress((leaves ? progress.withPosition(retainedEnd) : progress)
                .withGaps(progress.gaps() == null ? null : gaps));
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

    private boolean passesUnreadDeletion(long offset) {
        Position.DeletedRange range = position.deletedRange;
        // The departure of the members resets the time of their last commit.
        long commitTimeMs = position.lastCommitTimeMs == 0 ? commit.timestampMs() : position.lastCommitTimeMs;
        return range != null && offset >= range.logStartOffset() && commitTimeMs >= range.unreadAfterMs();
    }

    /** Such a reset passes the unread records on purpose. The first commit of a consumer without leader epochs equals one. */
    private boolean isForwardReset(Progress converted, List<Checkpoint> previous) {
        return commit.leaderEpoch() < 0
                && group.facts.distinguishesResets()
                && previous.stream()
                        .allMatch(checkpoint -> checkpoint
                                        .getLineage()
                                        .lacksRewind(commit.version().lineage())
                                && checkpoint.progress().position().offset()
                                        < converted.position().offset());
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
        // An application such as Kafka Streams deletes the records below each commit directly after it.
        long firstOffset = position.earlierCommit == null ? offset : position.earlierCommit.offset();
        return logStartOffset < firstOffset || position.hasFlag(Flag.RAISED) || passesUnreadDeletion(offset)
                ? result
                : inherited;
    }

    /** Returns {@code converted} with the losses of {@code previous} and those after {@code starts}, or null during a lookup. */
    private @Nullable Progress addGaps(
            List<Checkpoint> previous, Progress converted, long offset, List<OriginPosition> starts) {
        List<Progress> read = previous.stream().map(Checkpoint::progress).toList();
        List<OriginGap> candidates = new ArrayList<>();
        read.forEach(progress -> candidates.addAll(progress.listGaps()));
        for (OriginPosition start : starts) {
            long endOffset = findRaisedOriginOffset(start, converted, offset);
            if (endOffset == PENDING) {
                return null;
            }
            candidates.add(Progress.createLoss(start, endOffset));
        }
        Progress result = converted;
        for (OriginGap candidate : candidates) {
            OriginGap loss = converted.findUnreadLoss(candidate, read);
            if (loss != null
                    && result.addLoss(loss).listGaps().size()
                            > result.listGaps().size()) {
                LocalPosition start = log.toLocal(loss.start());
                if (start == null) {
                    return null;
                }
                long deletedEndOffset = start.kind() == LocalPosition.Kind.RAISED
                        ? Long.MAX_VALUE
                        : log.findDeletedAdoptedEnd(loss.start());
                if (deletedEndOffset > loss.start().offset()) {
                    result = result.addLoss(Progress.createLoss(
                            loss.start(), Math.min(loss.end().offset(), deletedEndOffset)));
                }
            }
        }
        return result.equals(converted) ? converted : result.mergeOldestLosses();
    }

    /**
     * Returns the positions from which the consumer may have started, if it does not continue {@code own}. One in a former
     * incarnation is followed by the start of each later one, and one in a lost tail by that of its replacement.
     */
    private List<OriginPosition> findStarts(List<Checkpoint> previous, Progress converted, @Nullable Progress own) {
        List<OriginPosition> starts = new ArrayList<>();
        previous.stream().filter(checkpoint -> isStartOfRun(checkpoint, own)).forEach(checkpoint -> {
            checkpoint.progress().listGaps().stream()
                    .filter(gap -> gap.isLostTail()
                            || !gap.start().topicId().equals(gap.end().topicId()))
                    .forEach(gap -> starts.add(gap.start()));
            starts.add(checkpoint.progress().position());
        });
        for (OriginGap gap : converted.listGaps()) {
            Uuid formerId = gap.start().topicId();
            int tailEpoch = gap.start().leaderEpoch();
            if (!formerId.equals(gap.end().topicId())
                    && starts.stream().anyMatch(start -> start.topicId().equals(formerId))) {
                starts.add(gap.end());
            } else if (gap.isLostTail()
                    && converted.position().leaderEpoch() > tailEpoch
                    && starts.stream()
                            .anyMatch(start -> start.topicId().equals(formerId) && start.leaderEpoch() <= tailEpoch)) {
                // The later epoch tells the start of the replacement from that of the tail.
                starts.add(new OriginPosition(formerId, tailEpoch + 1, gap.end().offset()));
            }
        }
        for (OriginGap gap : starts.isEmpty() ? List.<OriginGap>of() : converted.listGaps()) {
            // A commit at the origin can follow a tail of which it has no gap.
            if (gap.isLostTail()
                    && own == null
                    && previous.stream()
                            .flatMap(checkpoint -> checkpoint.progress().listGaps().stream())
                            .noneMatch(other -> other.end().equals(gap.end()))) {
                starts.add(gap.end());
            }
        }
        ConvertedCommit reached = converted.toCommit();
        starts.removeIf(start -> Objects.requireNonNullElse(reached.findReadEnd(start.topicId()), start)
                        .offset()
                <= start.offset());
        return starts;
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
        if (local == null || local.kind() != LocalPosition.Kind.RAISED) {
            return local == null ? PENDING : Math.max(start.offset(), log.findDeletedAdoptedEnd(start));
        }
        // The offset map may lack the deleted record before the log start, but the first retained one has its header.
        OriginPosition before = log.toOrigin(local.offset());
        OriginPosition after = log.toOrigin(Math.min(committedOffset, local.offset() + 1));
        if (before == null || after == null) {
            return PENDING;
        }
        if (!after.topicId().equals(start.topicId())) {
            return Objects.requireNonNull(converted.toCommit().findReadEnd(start.topicId()))
                    .offset();
        }
        long minOffset = before.topicId().equals(start.topicId()) ? before.offset() : 0;
        return Math.min(after.offset(), Math.max(minOffset, after.offset() - 1));
    }
}
