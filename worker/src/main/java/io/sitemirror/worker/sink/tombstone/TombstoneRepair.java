package io.sitemirror.worker.sink.tombstone;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.offsetsync.map.CopyLayout;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.sink.divergence.SearchScope;
import io.sitemirror.worker.sink.status.RepairTooLargeException;
import io.sitemirror.worker.topic.AdoptedPrefix;
import java.util.Map;
import java.util.Objects;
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

    /** A partition whose tombstones barely outlast a scan spends at most a tenth of its time in scans. */
    private static final int MIN_SCAN_INTERVAL_FACTOR = 10;

    /** Each share transfers the whole partition. */
    private static final int MAX_SHARE_COUNT = 16;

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

    private KeyScan.KeyShare share = KeyScan.KeyShare.ALL;

    /** Where the origin ended in the scan of the first share. */
    private long firstEndOffset;

    private long scanStartNanos;
    private long scanDurationNanos;
    private long originReadNanos;
    private long retryNanos;
    private boolean large;
    private boolean tooLarge;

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

    /** Returns whether another scan now would keep the partition from catching up, because tombstones barely outlast one. */
    public boolean isScanRecent(long tombstoneRetentionMs) {
        return isScanComplete()
                && tombstoneRetentionMs / 2 < TimeUnit.NANOSECONDS.toMillis(scanDurationNanos)
                && scheduler.getNanoTime() - scanStartNanos < MIN_SCAN_INTERVAL_FACTOR * scanDurationNanos;
    }

    /**
     * Starts the scan unless it runs, or must wait for others. The copy must have all records before the position.
     *
     * @param prefixes the copy's adopted records, by partition index
     * @param copyEndOffset the copy's log end
     */
    public void advanceScan(
            Supplier<SearchScope> scopeFactory,
            Map<Integer, AdoptedPrefix> prefixes,
            long copyEndOffset,
            Runnable onFinished) {
        if (tooLarge) {
            scopeFactory.get().onError().accept(new RepairTooLargeException());
            return;
        }
        if (scan != null
                || isScanComplete()
                || scheduler.getNanoTime() - retryNanos < 0
                || !budget.mayStartScan(large)) {
            return;
        }
        SearchScope scope = scopeFactory.get();
        CopyLayout layout = CopyLayout.create(
                (OffsetMap) scope.recorder().getMap(), prefixes.get(scope.copy().partition()), position.topicId());
        reservation = budget.startScan();
        scanStartNanos = scheduler.getNanoTime();
        share = new KeyScan.KeyShare(0, share.count());
        scanShare(scope, layout, copyEndOffset, onFinished);
    }

    private void scanShare(SearchScope scope, CopyLayout layout, long copyEndOffset, Runnable onFinished) {
        RepairBudget.Reservation scanReservation = Objects.requireNonNull(reservation);
        scan = new KeyScan(scope, position, layout, share, copyEndOffset, tombstones, scanReservation, outcome -> {
            if (outcome != KeyScan.Outcome.COMPLETE) {
                handleFailure(outcome, scanReservation);
            } else if (finishShare()) {
                finishScan(scope, scanReservation);
            } else {
                scanShare(scope, layout, copyEndOffset, onFinished);
                return;
            }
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

    /** Returns whether the share was the last. */
    private boolean finishShare() {
        KeyScan finished = Objects.requireNonNull(scan);
        if (finished.hasUndecidedKeys()) {
            onIncomplete.run();
        }
        if (share.index() == 0) {
            firstEndOffset = finished.getOriginEndOffset();
            originReadNanos = finished.getOriginReadNanos();
        }
        share = new KeyScan.KeyShare(share.index() + 1, share.count());
        return share.index() == share.count();
    }

    private void finishScan(SearchScope scope, RepairBudget.Reservation scanReservation) {
        LOG.info(
                "Deleting {} keys of {} whose tombstones the origin removed before they were copied",
                tombstones.getDeletedKeyCount(),
                scope.copy().topicPartition());
        scannedEndOffset = firstEndOffset;
        scanDurationNanos = scheduler.getNanoTime() - scanStartNanos;
        scan = null;
        scanReservation.finishScan();
        scanReservation.resize(tombstones.getSizeInBytes());
    }

    private void handleFailure(KeyScan.Outcome outcome, RepairBudget.Reservation scanReservation) {
        if (outcome != KeyScan.Outcome.OUT_OF_MEMORY) {
            retryNanos = scheduler.getNanoTime() + KeyScan.STALL_TIMEOUT.toNanos();
        } else if (scanReservation.isTooLarge()
                && share.count() < MAX_SHARE_COUNT
                && !budget.isTooLarge(tombstones.getSizeInBytes())) {
            share = new KeyScan.KeyShare(0, 2 * share.count());
        } else if (scanReservation.isTooLarge()) {
            tooLarge = true;
        }
        large |= outcome == KeyScan.Outcome.OUT_OF_MEMORY;
        releaseMemory();
    }
}
