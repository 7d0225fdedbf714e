package io.sitemirror.worker.offsetsync.translation;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.LeaderEpochs;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.LocalPosition.Kind;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.offsetsync.OriginHistories;
import io.sitemirror.worker.offsetsync.log.EpochMonitor;
import io.sitemirror.worker.offsetsync.log.LocalLog;
import io.sitemirror.worker.offsetsync.log.PartitionReader;
import io.sitemirror.worker.offsetsync.store.HistoryStore;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Translates for a partition at its origin, where offsets are equal unless the log lost its tail or was recreated. */
final class OriginTranslator extends PartitionTranslator {
    /** Callers query once per 100 ms, and the result should be there for their next query. */
    private static final Duration END_LOOKUP_DELAY = Duration.ofMillis(10);

    /** After this time, commits in a new leader epoch proceed without a history ID. */
    private static final Duration ASSIGNMENT_TIMEOUT = Duration.ofSeconds(1);

    private final OriginHistories assigner;
    private int requiredEpoch = OriginPosition.UNKNOWN_EPOCH;
    private long assignmentDeadlineNanos;

    OriginTranslator(
            PartitionReader reader,
            LeaderEpochs leaderEpochs,
            EpochMonitor epochMonitor,
            HistoryStore histories,
            OriginHistories assigner,
            OffsetTranslator.ChangeListener changeListener) {
        super(reader, leaderEpochs, epochMonitor, histories, END_LOOKUP_DELAY, changeListener);
        this.assigner = assigner;
    }

    @Override
    @Nullable
    HistoryPosition findHistoryPosition(OriginHistory history, long offset, OriginPosition position) {
        HistoryPosition result = history.identifyPosition(history.getHeadId(), position);
        HistoryEntry head = history.getHead();
        if (result.historyId() != HistoryEntry.NO_ID
                || position.offset() <= log.getStartOffset()
                || !position.topicId().equals(getPartition().topicId())
                || (head != null
                        && head.topicId().equals(position.topicId())
                        && position.leaderEpoch() <= head.leaderEpoch())) {
            return result;
        }
        if (position.leaderEpoch() > requiredEpoch) {
            requiredEpoch = position.leaderEpoch();
            assignmentDeadlineNanos = reader.getNanoTime() + ASSIGNMENT_TIMEOUT.toNanos();
            assigner.requireEpoch(getPartition(), requiredEpoch);
            reader.schedule(ASSIGNMENT_TIMEOUT, this::onLookupComplete);
        }
        return requiredEpoch >= 0 && assignmentDeadlineNanos - reader.getNanoTime() > 0 ? null : result;
    }

    /** An epoch gets its ID with its first record, whereas this worker's metadata can be 5 s old. */
    @Override
    int getAnnouncedEpoch() {
        OriginHistory history = getLoadedHistory();
        HistoryEntry head = history == null ? null : history.getHead();
        return head != null && head.topicId().equals(getPartition().topicId())
                ? head.leaderEpoch()
                : OriginPosition.UNKNOWN_EPOCH;
    }

    /** A position in a leader epoch that a restore has reused can be in the lost history. */
    @Override
    OriginPosition findProvenEnd(OriginPosition position) {
        OriginHistory history = Objects.requireNonNullElse(getLoadedHistory(), OriginHistory.EMPTY);
        OriginPosition end = position;
        for (HistoryEntry lost : history.lostEntries()) {
            OriginPosition retainedEnd = lost.leaderEpoch() == position.leaderEpoch()
                            && lost.topicId().equals(position.topicId())
                    ? history.findRetainedEnd(HistoryPosition.of(position, lost.id()))
                    : null;
            end = retainedEnd != null && retainedEnd.offset() < end.offset() ? retainedEnd : end;
        }
        return end;
    }

    @Override
    boolean mayHaveTopic(Uuid topicId) {
        return topicId.equals(getPartition().topicId());
    }

    @Override
    void discardDerivedState() {
        // The timer was cancelled with the reader's other operations.
        requiredEpoch = OriginPosition.UNKNOWN_EPOCH;
    }

    @Override
    @Nullable
    LocalPosition findLocalPosition(
            OriginHistory history,
            HistoryPosition position,
            @Nullable List<OriginGap> gaps,
            long groupOffset,
            long readEndOffset) {
        OriginPosition retainedEnd = hasOtherRoot(history, position)
                ? new OriginPosition(position.topicId(), OriginPosition.UNKNOWN_EPOCH, 0)
                : Objects.requireNonNullElse(history.findRetainedEnd(position), position.toOriginPosition());
        LocalPosition result = findLocalPosition(retainedEnd, gaps, groupOffset, readEndOffset);
        return result != null && result.kind() == Kind.EXACT && retainedEnd.offset() < position.offset()
                ? new LocalPosition(result.offset(), Kind.DIVERGED)
                : result;
    }

    /**
     * Returns whether no history ID links {@code position} to this log. A restore from a backup that had no record of the
     * partition, or no IDs, leaves no common entry, and can reuse every leader epoch.
     */
    private static boolean hasOtherRoot(OriginHistory history, HistoryPosition position) {
        List<HistoryEntry> chain = history.listChain(position.historyId());
        if (chain.isEmpty() || history.chain().isEmpty()) {
            // Without a chain, the log has had no record with an ID.
            return !chain.isEmpty();
        }
        HistoryEntry root = history.chain().get(0);
        return root.predecessorId() == HistoryEntry.NO_ID
                && chain.get(0).predecessorId() == HistoryEntry.NO_ID
                && root.topicId().equals(position.topicId())
                && root.id() != chain.get(0).id();
    }

    @Override
    @Nullable
    ConvertedCommit convertOffset(long offset, int leaderEpoch) {
        OriginPosition position = findOriginPosition(offset, leaderEpoch);
        return position == null ? null : new ConvertedCommit(position, true, null);
    }

    @Override
    ConvertedCommit addGroupGaps(ConvertedCommit commit, Supplier<List<ConvertedCommit>> previous) {
        return GapInheritance.addGaps(commit, log.getStartOffset(), previous.get());
    }

    private @Nullable OriginPosition findOriginPosition(long offset, int leaderEpoch) {
        // ListOffsets returns the current epoch also for an offset before its first record, and no copy may reach that
        // epoch.
        LogPosition epochStart = leaderEpoch > 0 && leaderEpoch == log.getLeaderEpoch()
                ? log.findEpochEnd(leaderEpoch - 1)
                : LogPosition.ofOffset(0);
        if (epochStart == null) {
            return null;
        }
        if (leaderEpoch >= 0 && (offset > epochStart.offset() || epochStart.offset() == 0)) {
            return new OriginPosition(getPartition().topicId(), leaderEpoch, offset);
        }
        long clampedOffset = log.clampToEnd(offset);
        if (clampedOffset == LocalLog.PENDING) {
            return null;
        }
        int epoch = clampedOffset > log.getStartOffset() ? log.getLeaderEpoch() : OriginPosition.UNKNOWN_EPOCH;
        while (epoch > 0) {
            LogPosition previousEpochEnd = log.findEpochEnd(epoch - 1);
            if (previousEpochEnd == null) {
                return null;
            }
            if (previousEpochEnd.offset() < clampedOffset) {
                break;
            }
            epoch = previousEpochEnd.leaderEpoch();
        }
        return new OriginPosition(getPartition().topicId(), epoch, clampedOffset);
    }

    @Override
    @Nullable
    LocalPosition findLocalPosition(
            OriginPosition position, @Nullable List<OriginGap> gaps, long groupOffset, long readEndOffset) {
        LocalPosition result = translatePosition(position);
        if (result == null || gaps == null) {
            return result;
        }
        OriginPosition divergence = OriginGap.findDivergence(position, gaps);
        if (divergence != null && divergence.offset() < result.offset()) {
            result = log.createPosition(divergence.offset(), Kind.DIVERGED);
        }
        for (OriginGap gap : gaps) {
            if (gap.isRetentionLoss()
                    && gap.end().topicId().equals(getPartition().topicId())
                    && gap.end().offset() > Math.max(readEndOffset, log.getStartOffset())) {
                LocalPosition gapStart = translatePosition(gap.start());
                if (gapStart == null) {
                    return null;
                }
                long unreadOffset = Math.max(readEndOffset, gapStart.offset());
                if (unreadOffset < result.offset()) {
                    result = log.createPosition(unreadOffset, Kind.BEFORE_GAP);
                }
            }
        }
        return result;
    }

    private @Nullable LocalPosition translatePosition(OriginPosition position) {
        if (!position.topicId().equals(getPartition().topicId())) {
            return log.createPosition(0, Kind.DIVERGED);
        }
        if (!log.checkLeaderEpoch(position.leaderEpoch())) {
            return null;
        }
        long offset;
        if (position.leaderEpoch() >= 0 && position.leaderEpoch() < log.getLeaderEpoch()) {
            LogPosition epochEnd = log.findEpochEnd(position.leaderEpoch());
            offset = epochEnd == null ? LocalLog.PENDING : Math.min(position.offset(), epochEnd.offset());
        } else {
            offset = log.clampToEnd(position.offset());
            if (offset != LocalLog.PENDING && offset < position.offset() && position.leaderEpoch() >= 0) {
                // The log was restored from a backup, and the records of its current epoch were written since.
                offset = findCurrentEpochStart();
            }
        }
        return offset == LocalLog.PENDING
                ? null
                : log.createPosition(offset, offset < position.offset() ? Kind.DIVERGED : Kind.EXACT);
    }

    private long findCurrentEpochStart() {
        LogPosition previousEnd =
                log.getLeaderEpoch() == 0 ? LogPosition.ofOffset(0) : log.findEpochEnd(log.getLeaderEpoch() - 1);
        return previousEnd == null ? LocalLog.PENDING : previousEnd.offset();
    }
}
