package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.PackedRecords;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.feed.TombstoneCoverage;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.sink.divergence.SearchScope;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.sink.tombstone.RepairBudget;
import io.sitemirror.worker.sink.tombstone.TombstoneRepair;
import io.sitemirror.worker.topic.CopyHistory;
import io.sitemirror.worker.topic.CopyRetention;
import io.sitemirror.worker.topic.RemoteTopic;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a gap in a compacted origin that is old enough to have held a tombstone, and starts a {@link TombstoneRepair} before
 * it.
 */
final class MissedTombstoneDetector {
    /** The time at which a current partition was last caught up can be several seconds old. */
    private static final long MIN_AGE_MS = CopyRetention.MIN_TOMBSTONE_RETENTION.toMillis();

    private static final long REPORT_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final Scheduler scheduler;
    private final PartitionProblems problems;
    private final Supplier<CopySettings> settings;
    private final RepairBudget budget;
    private @Nullable TombstoneRepair repair;
    private long gapOffset;
    private long nextReportNanos;

    MissedTombstoneDetector(
            Scheduler scheduler, PartitionProblems problems, Supplier<CopySettings> settings, RepairBudget budget) {
        this.scheduler = scheduler;
        this.problems = problems;
        this.settings = settings;
        this.budget = budget;
        nextReportNanos = scheduler.getNanoTime();
    }

    /**
     * Returns what {@code queue} must add for {@code block}, which begins at {@code start}. After null, the queue must end its
     * subscription, and {@link #maySubscribe} says when it can continue.
     */
    @Nullable
    RecordBlock repairBlock(RecordBlock block, OriginPosition start, RecordQueue queue) {
        if (repair != null && !(repair.continuesAt(start) && repair.isScanComplete())) {
            cancelRepair();
        }
        long maxAgeMs = getMaxAgeMs(queue);
        long offset = repair != null && repair.coversBlock(block, maxAgeMs)
                ? -1
                : findOldGap(block, start.offset(), maxAgeMs, queue);
        if (offset >= 0) {
            gapOffset = offset;
            if (!queue.isSubscribedToPeer() && (repair == null || !repair.isScanRecent(maxAgeMs))) {
                cancelRepair();
                repair = new TombstoneRepair(scheduler, budget, start, this::reportGap);
                return null;
            }
            reportGap();
        }
        return repair == null ? block : repair.repairBlock(block);
    }

    /**
     * Returns whether the origin's stream may continue, and advances the repair otherwise.
     *
     * @param onChange runs when the result becomes true
     */
    boolean maySubscribe(RecordQueue queue, Supplier<SearchScope> scopeFactory, long copyEndOffset, Runnable onChange) {
        if (repair != null && !repair.continuesAt(queue.getPosition())) {
            cancelRepair();
        }
        if (repair == null || repair.isScanComplete()) {
            return true;
        }
        if (queue.isEmpty()) {
            repair.advanceScan(scopeFactory, settings.get().topic().adoptedPrefixes(), copyEndOffset, onChange);
        }
        return false;
    }

    /** Returns whether a cleaner can have removed a tombstone that the origin wrote after the position of {@code queue}. */
    boolean mayMissTombstones(RecordQueue queue) {
        long maxAgeMs = getMaxAgeMs(queue);
        return !isNew(maxAgeMs) && !isCurrent(queue, maxAgeMs) && isOld(getLastTimestamp(queue), maxAgeMs, queue);
    }

    /** A tombstone is later than the value that it deletes, and than the time at which a copy could read that value. */
    TombstoneCoverage findNeededTombstones(RecordQueue queue) {
        long timestamp = getLastTimestamp(queue);
        return new TombstoneCoverage(
                Math.max(settings.get().topic().history().createdMs(), isInFuture(timestamp) ? 0 : timestamp),
                getRetentionMs());
    }

    /** A repair finds only the keys that the copy has had, so it depends on the copy's start. */
    TombstoneCoverage findCopiedTombstones() {
        CopyHistory history = settings.get().topic().history();
        return history.lateStart() || problems.mayHaveMissedTombstones()
                ? TombstoneCoverage.NONE
                : new TombstoneCoverage(history.createdMs(), getRetentionMs());
    }

    /** The next old gap starts another repair. */
    void cancelRepair() {
        if (repair != null) {
            repair.releaseMemory();
            repair = null;
        }
    }

    /** Returns {@link Long#MAX_VALUE} if the origin has not been compacted since it got the last record of {@code queue}. */
    private long getMaxAgeMs(RecordQueue queue) {
        RemoteTopic topic = settings.get().topic();
        return topic.origin().isCompacted()
                        || getLastTimestamp(queue) <= topic.history().compactionEndedMs()
                ? getRetentionMs()
                : Long.MAX_VALUE;
    }

    private long getRetentionMs() {
        return Math.max(settings.get().tombstoneRetentionMs(), MIN_AGE_MS);
    }

    private void reportGap() {
        long nowNanos = scheduler.getNanoTime();
        if (nowNanos - nextReportNanos >= 0) {
            nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
            problems.reportPossibleMissedTombstones(gapOffset, settings.get().tombstoneRetentionMs());
        }
    }

    /** Returns the first offset that {@code block} skips if that may be older than {@code maxAgeMs}, and -1 otherwise. */
    private long findOldGap(RecordBlock block, long startOffset, long maxAgeMs, RecordQueue queue) {
        PackedRecords records = block.records();
        if (block.nextPosition().offset() - startOffset <= records.size()
                || isCurrent(queue, maxAgeMs)
                || queue.hasPeerAllTombstones()) {
            return -1;
        }
        // A peer's records are as old as its last contact with the origin, however new this copy is.
        if (isNew(maxAgeMs) && (queue.isSubscribedToPeer() || queue.isFilledByOrigin())) {
            return -1;
        }
        int index = 0;
        while (index < records.size() && records.getOffset(index) == startOffset + index) {
            index++;
        }
        long timestamp = index > 0 ? records.getTimestamp(index - 1) : getLastTimestamp(queue);
        return isOld(timestamp, maxAgeMs, queue) ? startOffset + index : -1;
    }

    private boolean isNew(long maxAgeMs) {
        return scheduler.getCurrentTimeMillis()
                        - settings.get().topic().history().createdMs()
                <= maxAgeMs;
    }

    private boolean isCurrent(RecordQueue queue, long maxAgeMs) {
        return maxAgeMs == Long.MAX_VALUE
                || queue.hasReceivedAllWithin(TimeUnit.MILLISECONDS.toNanos(maxAgeMs), scheduler.getNanoTime());
    }

    /** A producer's clock may be ahead, so timestamps count only while this owner has not been behind for {@code maxAgeMs}. */
    private boolean isOld(long timestamp, long maxAgeMs, RecordQueue queue) {
        return TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime() - queue.getReceivedAllNanos()) > maxAgeMs
                || timestamp < scheduler.getCurrentTimeMillis() - maxAgeMs
                || isInFuture(timestamp);
    }

    private boolean isInFuture(long timestamp) {
        return timestamp > scheduler.getCurrentTimeMillis() + MIN_AGE_MS;
    }

    private static long getLastTimestamp(RecordQueue queue) {
        RecordFingerprint record = queue.getLastRecord();
        return record == null ? -1 : record.timestamp();
    }
}
