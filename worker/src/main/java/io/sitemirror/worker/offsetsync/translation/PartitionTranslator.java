package io.sitemirror.worker.offsetsync.translation;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.LeaderEpochs;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OffsetValidity;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.offsetsync.log.CommitEpochCheck;
import io.sitemirror.worker.offsetsync.log.EpochMonitor;
import io.sitemirror.worker.offsetsync.log.LocalLog;
import io.sitemirror.worker.offsetsync.log.PartitionReader;
import io.sitemirror.worker.offsetsync.store.HistoryStore;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Translates the positions of one local partition, and reports when a result may have changed. */
abstract sealed class PartitionTranslator implements LocalLog.Listener permits OriginTranslator, CopyTranslator {
    final PartitionReader reader;
    final LocalLog log;
    final CommitEpochCheck epochCheck;
    private final Set<List<HistoryEntry>> unstoredEntries = new LinkedHashSet<>();
    private final HistoryStore histories;

    private final OffsetTranslator.ChangeListener changeListener;
    /** Whether a null or clamped result was returned since the last notification. */
    private boolean resultPending;

    /** Whether a position has got no history ID since the history last changed. */
    private boolean idMissing;

    private boolean used = true;
    private List<HistoryEntry> lostEntries = List.of();

    /** The result of {@link #getLoadedHistory} at {@link #historyRevision}, which is -1 if it must be read again. */
    private @Nullable OriginHistory loadedHistory;

    private long historyRevision = -1;

    PartitionTranslator(
            PartitionReader reader,
            LeaderEpochs leaderEpochs,
            EpochMonitor epochMonitor,
            HistoryStore histories,
            Duration endLookupDelay,
            OffsetTranslator.ChangeListener changeListener) {
        this.histories = histories;

        this.reader = reader;
        this.changeListener = changeListener;
        this.log = new LocalLog(reader, leaderEpochs, endLookupDelay, this);
        this.epochCheck = new CommitEpochCheck(reader, log, epochMonitor, this::onLookupComplete);
    }

    /** Converts a commit whose {@code leaderEpoch} is -1 or at most the current one. */
    abstract @Nullable ConvertedCommit convertOffset(long offset, int leaderEpoch);

    abstract @Nullable LocalPosition findLocalPosition(
            OriginPosition position, @Nullable List<OriginGap> gaps, long groupOffset, long readEndOffset);

    /** Translates a position whose history ID is known, or older than the entries of {@code history}. */
    abstract @Nullable LocalPosition findLocalPosition(
            OriginHistory history,
            HistoryPosition position,
            @Nullable List<OriginGap> gaps,
            long groupOffset,
            long readEndOffset);

    abstract @Nullable HistoryPosition findHistoryPosition(OriginHistory history, long offset, OriginPosition position);

    /** Returns false if the log has no record of the origin topic {@code topicId} and gets none, so that its IDs decide nothing. */
    abstract boolean mayHaveTopic(Uuid topicId);

    /** Adds the gaps that depend on the group's position and on its {@code previous} checkpoints. */
    abstract ConvertedCommit addGroupGaps(ConvertedCommit commit, Supplier<List<ConvertedCommit>> previous);

    /** Returns a leader epoch that another worker has seen in the local log, or -1. */
    int getAnnouncedEpoch() {
        return OriginPosition.UNKNOWN_EPOCH;
    }

    /** Returns the position up to which {@code position}, which has no history ID, is known to follow this log's records. */
    OriginPosition findProvenEnd(OriginPosition position) {
        return position;
    }
    /** Discards all that was derived from the log in an earlier leader epoch. */
    void discardDerivedState() {}

    /** Applies the updates that were deferred until the next query. */
    void prepareQuery() {}

    final void markUnused() {
        used = false;
        reader.setReportsProblems(false);
    }

    /** The first query gets a log start that is as recent as that of a new translator. */
    final void markUsed() {
        if (!used) {
            used = true;
            reader.setReportsProblems(true);
            log.reloadStartOffset();
        }
    }

    final TopicIdPartition getPartition() {
        return reader.getPartition();
    }

    /** Returns whether a caller waits for a notification. */
    public final boolean isResultPending() {
        return resultPending;
    }

    final @Nullable ConvertedCommit convertCommit(long offset, int leaderEpoch, long timestampMs) {
        return convertCommit(offset, leaderEpoch, judgeCommit(offset, leaderEpoch, timestampMs, false));
    }

    /** See {@link OffsetTranslator#validateOffset}. */
    final OffsetValidity validateOffset(long offset, long timestampMs) {
        OffsetValidity validity = log.isLoaded() && log.checkLeaderEpoch(getAnnouncedEpoch())
                ? epochCheck.validateOffset(offset, timestampMs)
                : OffsetValidity.PENDING;
        resultPending |= validity == OffsetValidity.PENDING;
        return validity;
    }

    /** See {@link OffsetTranslator#findTruncationOffset}. */
    final long findTruncationOffset(long offset, long timestampMs) {
        long result = log.isLoaded() ? epochCheck.findTruncationOffset(offset, timestampMs) : LocalLog.PENDING;
        resultPending |= result == LocalLog.PENDING;
        return result;
    }

    private CommitEpochCheck.Verdict judgeCommit(long offset, int leaderEpoch, long timestampMs, boolean knownStale) {
        prepareQuery();
        return log.isLoaded() && log.checkLeaderEpoch(Math.max(leaderEpoch, getAnnouncedEpoch()))
                ? epochCheck.judgeCommit(offset, leaderEpoch, timestampMs, knownStale)
                : CommitEpochCheck.Verdict.PENDING;
    }

    private @Nullable ConvertedCommit convertCommit(long offset, int leaderEpoch, CommitEpochCheck.Verdict verdict) {
        ConvertedCommit result = verdict == CommitEpochCheck.Verdict.PENDING
                ? null
                : convertOffset(Math.max(0, offset), verdict == CommitEpochCheck.Verdict.STALE ? -1 : leaderEpoch);
        if (result != null && verdict == CommitEpochCheck.Verdict.LOST_TAIL) {
            return result.toInexact();
        }
        resultPending |= result == null;
        return result;
    }

    /** An offset beyond the log end belongs to a deleted topic or a lost tail, so it does not advance the position. */
    final @Nullable ConvertedCommit convertCommit(
            long offset, int leaderEpoch, long timestampMs, int staleEpoch, Supplier<List<ConvertedCommit>> previous) {
        CommitEpochCheck.Verdict verdict = judgeCommit(offset, leaderEpoch, timestampMs, leaderEpoch == staleEpoch);
        ConvertedCommit result = convertCommit(offset, leaderEpoch, verdict);
        if (result == null) {
            return null;
        }
        long clampedOffset = mayExceedLogEnd(offset, leaderEpoch, previous) ? log.clampToEnd(offset) : Long.MAX_VALUE;
        if (clampedOffset == LocalLog.PENDING) {
            resultPending = true;
            return null;
        }
        if (clampedOffset >= offset) {
            boolean stale = verdict == CommitEpochCheck.Verdict.STALE && leaderEpoch < log.getLeaderEpoch();
            return addGroupGaps(result, previous).withStaleEpoch(stale ? leaderEpoch : OriginPosition.UNKNOWN_EPOCH);
        }
        return previous.get().stream()
                .max(Comparator.comparingLong(commit -> commit.position().offset()))
                .or(() -> Optional.ofNullable(
                        convertCommit(log.getStartOffset(), OriginPosition.UNKNOWN_EPOCH, timestampMs)))
                .map(ConvertedCommit::toInexact)
                .orElse(null);
    }

    /** A past epoch has its own end. A group that has read a record of this origin topic needs no lookup per commit. */
    private boolean mayExceedLogEnd(long offset, int leaderEpoch, Supplier<List<ConvertedCommit>> previous) {
        if (log.hasReached(offset) || (leaderEpoch >= 0 && leaderEpoch < log.getLeaderEpoch())) {
            return false;
        }
        if (leaderEpoch != log.getLeaderEpoch()) {
            return true;
        }
        for (ConvertedCommit commit : previous.get()) {
            if (commit.position().leaderEpoch() >= 0
                    && commit.position().topicId().equals(getPartition().topicId())) {
                return false;
            }
        }
        return true;
    }

    final @Nullable LocalPosition toLocal(
            OriginPosition position, @Nullable List<OriginGap> gaps, long groupOffset, long readEndOffset) {
        prepareQuery();
        LocalPosition result = log.isLoaded() ? findLocalPosition(position, gaps, groupOffset, readEndOffset) : null;
        resultPending |= result == null || result.isBeyondCopy();
        return result;
    }

    /** See {@link OffsetTranslator#findHistory}. */
    final @Nullable OriginHistory findHistory() {
        OriginHistory history = getLoadedHistory();
        resultPending |= history == null;
        return history;
    }

    final @Nullable OriginHistory getLoadedHistory() {
        long revision = histories.getRevision();
        if (revision != historyRevision) {
            historyRevision = revision;
            loadedHistory = readHistory();
        }
        return loadedHistory;
    }

    private @Nullable OriginHistory readHistory() {
        OriginHistory history = histories.findHistory(getPartition().topicPartition());
        if (history == null || unstoredEntries.isEmpty()) {
            return history;
        }
        for (List<HistoryEntry> entries : unstoredEntries) {
            history = history.addEntriesAtCopy(entries);
        }
        return history;
    }

    /**
     * Lets a copy use the entries of a checkpoint before they are stored, which can take a failover. A successor that lacks
     * them keeps the offset. Returns the task to run once they are stored.
     */
    final Runnable addUnstoredEntries(List<HistoryEntry> entries) {
        unstoredEntries.add(entries);
        historyRevision = -1;
        onHistoryChanged();
        return () -> {
            unstoredEntries.remove(entries);
            historyRevision = -1;
        };
    }

    /** See {@link OffsetTranslator#identifyPosition}. */
    final @Nullable HistoryPosition identifyPosition(long offset, OriginPosition position) {
        prepareQuery();
        OriginHistory history = findHistory();
        HistoryPosition result =
                history != null && log.isLoaded() ? findHistoryPosition(history, offset, position) : null;
        resultPending |= result == null;
        idMissing |= result != null && result.historyId() == HistoryEntry.NO_ID && result.leaderEpoch() >= 0;
        return result;
    }

    /** See {@link OffsetTranslator#translatePosition}. */
    final @Nullable LocalPosition translatePosition(
            HistoryPosition position, @Nullable List<OriginGap> gaps, long groupOffset, long readEndOffset) {
        prepareQuery();
        if (position.historyId() == HistoryEntry.NO_ID || !mayHaveTopic(position.topicId())) {
            OriginPosition provenEnd = findProvenEnd(position.toOriginPosition());
            LocalPosition result = toLocal(provenEnd, gaps, groupOffset, readEndOffset);
            return result != null && provenEnd.offset() < position.offset()
                    ? new LocalPosition(result.offset(), LocalPosition.Kind.DIVERGED)
                    : result;
        }
        OriginHistory history = findHistory();
        LocalPosition result = null;
        if (history != null && log.isLoaded()) {
            result = history.isUnknown(position)
                    ? log.createPosition(Math.max(0, groupOffset), LocalPosition.Kind.UNVALIDATED)
                    : findLocalPosition(history, position, gaps, groupOffset, readEndOffset);
        }
        resultPending |= result == null || result.isBeyondCopy();
        return result;
    }

    /** A history that only grows at its head changes no result that is final. */
    final void onHistoryChanged() {
        OriginHistory history = getLoadedHistory();
        List<HistoryEntry> previous = lostEntries;
        lostEntries = history == null ? previous : history.lostEntries();
        if (lostEntries.equals(previous) && !idMissing) {
            onLookupComplete();
        } else {
            idMissing = false;
            onInvalidation();
        }
    }

    /** Notifies the listener of the next change, although no result is null or clamped. */
    final void requestNotification() {
        resultPending = true;
    }

    final long findLogStartSince(long nanoTime) {
        long offset = log.isLoaded() ? log.findStartSince(nanoTime) : LocalLog.PENDING;
        resultPending |= offset == LocalLog.PENDING;
        return offset;
    }

    final void onMetadataUpdate() {
        boolean epochChanged = log.updateLeaderEpoch();
        epochCheck.onMetadataUpdate(epochChanged);
        if (epochChanged) {
            discardDerivedState();
            onInvalidation();
        }
    }

    @Override
    public final void onLookupComplete() {
        if (resultPending) {
            notifyListener(false);
        }
    }

    @Override
    public final void onInvalidation() {
        notifyListener(true);
    }

    private void notifyListener(boolean invalidated) {
        resultPending = false;
        changeListener.onChange(getPartition().topicPartition(), invalidated);
    }
}
