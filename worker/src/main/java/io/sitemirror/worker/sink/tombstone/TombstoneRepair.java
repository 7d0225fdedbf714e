package io.sitemirror.worker.sink.tombstone;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.sink.divergence.SearchScope;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The repair of one partition, from the position before a gap that may have held a tombstone. Copying pauses there for a
 * {@link KeyScan}, and the stream that follows gets the tombstones that the scan has found.
 */
public final class TombstoneRepair {
    private static final Logger LOG = LoggerFactory.getLogger(TombstoneRepair.class);

    /** A partition spends at most a tenth of its time in scans. */
    private static final int MIN_SCAN_INTERVAL_FACTOR = 10;

    private final Scheduler scheduler;
    private final RepairBudget budget;
    private final Runnable onIncomplete;
    private PendingTombstones tombstones = new PendingTombstones();
    private RepairBudget.@Nullable Reservation reservation;
    private @Nullable KeyScan scan;

    /** Where the next block must start. */
    private OriginPosition position;

    /** The origin offset up to which the scan has read, or -1 before its end. */
    private long scannedEndOffset = -1;

    private long scanStartNanos;
    private long scanDurationNanos;
    private long originReadNanos;
    private long retryNanos;
    private boolean large;

    /** {@code onIncomplete} runs if the copy may keep a deleted key nevertheless. */
    public TombstoneRepair(Scheduler scheduler, RepairBudget budget, OriginPosition position, Runnable onIncomplete) {
        this.scheduler = scheduler;
        this.budget = budget;
        this.position = position;
        this.onIncomplete = onIncomplete;
        retryNanos = scheduler.getNanoTime();
    }

    /** Returns whether the stream has no other records before {@code start} than those that this repair knows. */
    public boolean continuesAt(@Nullable OriginPosition start) {
        return start != null && start.topicId().equals(position.topicId()) && start.offset() == position.offset();
    }

    public boolean isScanComplete() {
        return scannedEndOffset >= 0;
    }

    /** Returns whether the origin cannot have removed a tombstone from {@code block} that the scan has not seen. */
    public boolean coversBlock(RecordBlock block, long tombstoneRetentionMs) {
        return isScanComplete()
                && (block.nextPosition().offset() <= scannedEndOffset
                        || TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime() - originReadNanos)
                                < tombstoneRetentionMs);
    }

    /** Returns whether another scan now would keep the partition from catching up, as with a very short retention. */
    public boolean isScanRecent() {
        return isScanComplete()
                && scheduler.getNanoTime() - scanStartNanos < MIN_SCAN_INTERVAL_FACTOR * scanDurationNanos;
    }

    /**
     * Starts the scan unless it runs, or must wait for others. The copy must have all records before the position.
     *
     * @param copyEndOffset the copy's log end
     */
    public void advanceScan(Supplier<SearchScope> scopeFactory, long copyEndOffset, Runnable onFinished) {
        if (scan != null
                || isScanComplete()
                || scheduler.getNanoTime() - retryNanos < 0
                || !budget.mayStartScan(large)) {
            return;
        }
        SearchScope scope = scopeFactory.get();
        List<Long> segmentStarts = scope.recorder().getSegmentStartOffsets();
        RepairBudget.Reservation scanReservation = budget.startScan();
        reservation = scanReservation;
        scanStartNanos = scheduler.getNanoTime();
        scan = new KeyScan(
                scope,
                position,
                segmentStarts.isEmpty() ? copyEndOffset : segmentStarts.get(segmentStarts.size() - 1),
                copyEndOffset,
                tombstones,
                scanReservation,
                outcome -> {
                    applyOutcome(outcome, scope, scanReservation);
                    if (isScanComplete()) {
                        onFinished.run();
                    }
                });
    }

    /** Returns {@code block}, which {@link #continuesAt} the position, with the missed tombstones. */
    public RecordBlock repairBlock(RecordBlock block) {
        RecordBlock repaired = tombstones.fillGaps(block, position.offset(), scheduler.getCurrentTimeMillis());
        position = block.nextPosition();
        if (position.offset() >= scannedEndOffset) {
            if (tombstones.getDeletedKeyCount() > 0) {
                onIncomplete.run();
            }
            releaseMemory();
        } else if (reservation != null) {
            reservation.resize(tombstones.getSizeInBytes());
        }
        return repaired;
    }

    /** Ends the scan, and forgets its result. */
    public void releaseMemory() {
        if (scan != null) {
            scan.cancel();
            scan = null;
        }
        if (reservation != null) {
            reservation.release();
            reservation = null;
            tombstones = new PendingTombstones();
        }
    }

    private void applyOutcome(KeyScan.Outcome outcome, SearchScope scope, RepairBudget.Reservation scanReservation) {
        if (outcome == KeyScan.Outcome.COMPLETE && scan != null) {
            LOG.info(
                    "Deleting {} keys of {} whose tombstones the origin removed before they were copied",
                    tombstones.getDeletedKeyCount(),
                    scope.copy().topicPartition());
            if (scan.hasUndecidedKeys()) {
                onIncomplete.run();
            }
            scannedEndOffset = scan.getOriginEndOffset();
            originReadNanos = scan.getOriginReadNanos();
            scanDurationNanos = scheduler.getNanoTime() - scanStartNanos;
            scan = null;
            scanReservation.finishScan();
            scanReservation.resize(tombstones.getSizeInBytes());
            return;
        }
        if (outcome == KeyScan.Outcome.OUT_OF_MEMORY) {
            large = true;
            if (scanReservation.isTooLarge()) {
                scannedEndOffset = Long.MAX_VALUE;
                onIncomplete.run();
            }
        } else {
            retryNanos = scheduler.getNanoTime() + KeyScan.STALL_TIMEOUT.toNanos();
        }
        releaseMemory();
    }
}
