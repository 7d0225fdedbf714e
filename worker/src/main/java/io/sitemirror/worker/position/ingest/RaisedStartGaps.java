package io.sitemirror.worker.position.ingest;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.CommitDetails;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Adds to a commit the unread records that the local log had deleted before the group could read them. Other sites may hold them.
 *
 * @param previous the checkpoints that were current before the commit
 */
public record RaisedStartGaps(OffsetTranslator offsets, TopicPartition partition, List<Checkpoint> previous) {
    private static final long PENDING = -1;

    /** Returns false if {@code checkpoint} cannot cause a gap in the commit that follows {@code own}. */
    static boolean mayCauseGap(Checkpoint checkpoint, @Nullable Checkpoint own) {
        List<OriginGap> gaps = checkpoint.version().details().gaps();
        boolean sameLineage = own != null
                && own.version().lineage().includes(checkpoint.version().lineage());
        return (gaps != null && !gaps.isEmpty())
                || (checkpoint.version().kind() == CheckpointVersion.Kind.SEED
                        && (own == null || own.version().kind() != CheckpointVersion.Kind.COMMIT))
                || isStartOfRun(checkpoint, sameLineage ? own : null);
    }

    /**
     * Returns {@code commit}, which is that of the local {@code offset}, with its gaps; or null while a lookup is pending.
     *
     * @param starts the positions after which deleted records count as unread
     */
    @Nullable
    public ConvertedCommit addGaps(ConvertedCommit commit, long offset, List<OriginPosition> starts) {
        List<OriginGap> candidates = new ArrayList<>();
        List<ConvertedCommit> previousCommits =
                previous.stream().map(Checkpoint::toConvertedCommit).toList();
        previousCommits.forEach(other -> candidates.addAll(getGaps(other)));
        for (OriginPosition start : starts) {
            long endOffset = findRaisedOriginOffset(start, commit, offset);
            if (endOffset == PENDING) {
                return null;
            }
            candidates.add(createLoss(start, endOffset));
        }
        ConvertedCommit result = commit;
        for (OriginGap candidate : candidates) {
            OriginGap loss = findUnreadLoss(candidate, commit.findLostTail(candidate), previousCommits);
            if (loss == null) {
                continue;
            }
            if (getGaps(addLoss(result, loss)).size() > getGaps(result).size()) {
                LocalPosition start = offsets.toLocal(partition, loss.start());
                if (start == null) {
                    return null;
                }
                long deletedEndOffset = start.kind() == LocalPosition.Kind.RAISED
                        ? Long.MAX_VALUE
                        : offsets.findDeletedAdoptedEnd(partition, loss.start());
                if (deletedEndOffset > loss.start().offset()) {
                    result = addLoss(
                            result, createLoss(loss.start(), Math.min(loss.end().offset(), deletedEndOffset)));
                }
            }
        }
        return result.equals(commit) ? commit : result.mergeOldestLosses().withStaleEpoch(commit.staleEpoch());
    }

    /**
     * Returns the positions from which the consumer of {@code commit} may have started, if it does not continue {@code own}.
     * One in a former incarnation is followed by the start of each later one, and one in a lost tail by that of its replacement.
     */
    public List<OriginPosition> findStarts(ConvertedCommit commit, @Nullable Checkpoint own) {
        List<OriginPosition> starts = new ArrayList<>();
        previous.stream().filter(checkpoint -> isStartOfRun(checkpoint, own)).forEach(checkpoint -> {
            getGaps(checkpoint.toConvertedCommit()).stream()
                    .filter(gap -> !gap.start().topicId().equals(gap.end().topicId()))
                    .forEach(gap -> starts.add(gap.start()));
            starts.add(checkpoint.position());
        });
        for (OriginGap gap : getGaps(commit)) {
            Uuid formerId = gap.start().topicId();
            if (!formerId.equals(gap.end().topicId())
                    && starts.stream().anyMatch(start -> start.topicId().equals(formerId))) {
                starts.add(gap.end());
            } else if (gap.isLostTail()
                    && commit.position().leaderEpoch() > gap.start().leaderEpoch()
                    && starts.stream()
                            .anyMatch(start -> start.topicId().equals(formerId)
                                    && start.leaderEpoch() <= gap.start().leaderEpoch())) {
                // The later epoch tells the start of the replacement from that of the tail.
                starts.add(new OriginPosition(
                        formerId, gap.start().leaderEpoch() + 1, gap.end().offset()));
            }
        }
        starts.removeIf(start -> Objects.requireNonNullElse(commit.findReadEnd(start.topicId()), start)
                        .offset()
                <= start.offset());
        return starts;
    }

    /** A loss that has no unread record of {@code tail} can still have some of its replacement, which reuses the offsets. */
    private static @Nullable OriginGap findUnreadLoss(
            OriginGap loss, @Nullable OriginGap tail, List<ConvertedCommit> commits) {
        OriginGap unread = ConvertedCommit.findUnreadPart(loss, tail, commits);
        return tail != null
                        && (unread == null
                                || unread.start().offset() >= tail.start().offset())
                ? ConvertedCommit.findUnreadPart(loss, null, commits)
                : unread;
    }

    /** Between two local commits, a consumer may have read the deleted records. */
    private static boolean isStartOfRun(Checkpoint checkpoint, @Nullable Checkpoint own) {
        CommitDetails details = checkpoint.version().details();
        return (own == null
                        || (!own.isAtOrAfter(checkpoint)
                                && own.toConvertedCommit()
                                                .findTopicEnd(
                                                        checkpoint.position().topicId())
                                        == null))
                && checkpoint.version().kind() != CheckpointVersion.Kind.RETIRED
                && (details.exact() || isLocatedAmongAdoptedRecords(checkpoint.position()))
                && !details.foreign();
    }

    /** Returns the origin offset at which the local log continues from {@code start}, or {@link #PENDING}. */
    private long findRaisedOriginOffset(OriginPosition start, ConvertedCommit commit, long committedOffset) {
        LocalPosition local = offsets.toLocal(partition, start);
        if (local == null || local.kind() != LocalPosition.Kind.RAISED) {
            return local == null ? PENDING : Math.max(start.offset(), offsets.findDeletedAdoptedEnd(partition, start));
        }
        // The offset map may lack the deleted record before the log start, but the first retained one has its header.
        OriginPosition before = offsets.toOrigin(partition, local.offset(), OriginPosition.UNKNOWN_EPOCH);
        OriginPosition after = offsets.toOrigin(
                partition, Math.min(committedOffset, local.offset() + 1), OriginPosition.UNKNOWN_EPOCH);
        if (before == null || after == null) {
            return PENDING;
        }
        if (!after.topicId().equals(start.topicId())) {
            return Objects.requireNonNull(commit.findReadEnd(start.topicId())).offset();
        }
        long minOffset = before.topicId().equals(start.topicId()) ? before.offset() : 0;
        return Math.min(after.offset(), Math.max(minOffset, after.offset() - 1));
    }

    private static boolean isLocatedAmongAdoptedRecords(OriginPosition inexactPosition) {
        return inexactPosition.leaderEpoch() < 0 && inexactPosition.offset() > 0;
    }

    private static ConvertedCommit addLoss(ConvertedCommit commit, OriginGap loss) {
        return new ConvertedCommit(commit.position(), commit.exact(), getGaps(commit))
                .addPassedLosses(List.of(loss))
                .withStaleEpoch(commit.staleEpoch());
    }

    private static OriginGap createLoss(OriginPosition start, long endOffset) {
        return new OriginGap(start, new OriginPosition(start.topicId(), OriginPosition.UNKNOWN_EPOCH, endOffset));
    }

    private static List<OriginGap> getGaps(ConvertedCommit commit) {
        return Objects.requireNonNullElse(commit.gaps(), List.of());
    }
}
