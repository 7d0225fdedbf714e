package io.sitemirror.gateway.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.numbering.VirtualOffsets;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records on both sides of a virtual or local offset, by reading parts of the log. It passes over batches
 * without virtual offsets. Its steps run one after another, on any thread.
 */
final class NeighborSearch {
    /** After this many reads, every second one bisects the interval. */
    private static final int ESTIMATED_READ_COUNT = 3;

    /**
     * The result of a search.
     *
     * @param previous ends with the last record below the target
     * @param next starts with the first record at or above it. For a local target, it can be null although one exists.
     * @param failure the first batch that the search passed over
     */
    record Neighbors(
            @Nullable OffsetRange previous,
            @Nullable OffsetRange next,
            @Nullable UnmappedRecordException failure) {}

    private final LogAccess access;
    private final PartitionLog log;
    private final boolean virtualTarget;
    private final long target;
    private final long startOffset;
    /** The records from {@code lowOffset} up to {@code highOffset} are unknown. */
    private long lowOffset;

    private long highOffset;
    private @Nullable OffsetRange previous;
    private @Nullable OffsetRange next;
    private @Nullable UnmappedRecordException failure;
    private int readCount;

    private NeighborSearch(
            LogAccess access, PartitionLog log, boolean virtualTarget, long target, long startOffset, long endOffset) {
        this.access = access;
        this.log = log;
        this.virtualTarget = virtualTarget;
        this.target = target;
        this.startOffset = startOffset;
        lowOffset = startOffset;
        highOffset = endOffset;
    }

    static CompletableFuture<Neighbors> searchPosition(
            LogAccess access, PartitionLog log, long position, long startOffset, long endOffset) {
        return new NeighborSearch(access, log, true, position, startOffset, endOffset).continueSearch();
    }

    static CompletableFuture<Neighbors> searchLocalOffset(
            LogAccess access, PartitionLog log, long localOffset, long startOffset) {
        return new NeighborSearch(access, log, false, localOffset, startOffset, localOffset).continueSearch();
    }

    private CompletableFuture<Neighbors> continueSearch() {
        if (lowOffset >= highOffset) {
            return completedFuture(new Neighbors(previous, next, failure));
        }
        long offset = Math.max(lowOffset, Math.min(highOffset - 1, selectOffset()));
        readCount++;
        return readUntilRecord(offset, offset);
    }

    private long selectOffset() {
        if (readCount >= ESTIMATED_READ_COUNT && readCount % 2 == 1) {
            return (lowOffset + highOffset) >>> 1;
        }
        OffsetRange reference = next;
        if (virtualTarget && target == VirtualOffsets.BEGINNING) {
            return lowOffset;
        }
        return virtualTarget && reference != null
                ? reference.localOffset() + VirtualOffsets.estimateDistance(reference.virtualOffset(), target) - 1
                : highOffset - (1L << Math.min(2 * readCount, 60));
    }

    /** No record is between {@code firstOffset} and {@code offset}. */
    private CompletableFuture<Neighbors> readUntilRecord(long firstOffset, long offset) {
        return access.readBatches(log, offset).thenCompose(batches -> {
            List<OffsetRange> ranges = new ArrayList<>();
            long endOffset = mapBatches(batches, ranges);
            if (endOffset <= offset) {
                throw new KafkaException("A read of " + log + " at offset " + offset + " returned no batch");
            }
            if (ranges.isEmpty() && endOffset < highOffset) {
                return readUntilRecord(firstOffset, endOffset);
            }
            narrowInterval(firstOffset, endOffset, ranges);
            return continueSearch();
        });
    }

    /** Adds the ranges from the log start on, and returns the offset after the last batch. */
    private long mapBatches(ByteBuffer batches, List<OffsetRange> ranges) {
        long endOffset = -1;
        int index = 0;
        for (ByteBuffer batch = RecordBatches.sliceBatch(batches, 0);
                batch != null;
                batch = RecordBatches.sliceBatch(batches, index)) {
            index += batch.limit();
            try {
                for (OffsetRange range : BatchMapper.mapBatch(log, batch)) {
                    if (range.getLocalEnd() > startOffset) {
                        ranges.add(range.slice(Math.max(0, startOffset - range.localOffset()), range.count()));
                    }
                }
            } catch (UnmappedRecordException e) {
                failure = failure == null ? e : failure;
            }
            endOffset = RecordBatches.hasCurrentFormat(batch)
                    ? RecordBatches.getEndOffset(batch)
                    : RecordBatches.getBaseOffset(batch) + 1;
        }
        return endOffset;
    }

    private void narrowInterval(long firstOffset, long endOffset, List<OffsetRange> ranges) {
        boolean foundPrevious = false;
        for (OffsetRange range : ranges) {
            checkOrder(range);
            long index = target - (virtualTarget ? range.virtualOffset() : range.localOffset());
            if (index > 0) {
                previous = range.slice(0, Math.min(index, range.count()));
                lowOffset = endOffset;
                foundPrevious = true;
            }
            if (index < range.count()) {
                next = range.slice(Math.max(0, index), range.count());
                highOffset = foundPrevious ? lowOffset : Math.min(firstOffset, range.localOffset());
                return;
            }
        }
        if (!foundPrevious) {
            highOffset = firstOffset;
        }
    }

    private void checkOrder(OffsetRange range) {
        if (previous != null
                && range.localOffset() >= previous.getLocalEnd()
                && range.virtualOffset() < previous.getVirtualEnd()) {
            throw UnmappedRecordException.createForDecrease(log, range.localOffset());
        }
        if (next != null && range.getLocalEnd() <= next.localOffset() && range.getVirtualEnd() > next.virtualOffset()) {
            throw UnmappedRecordException.createForDecrease(log, next.localOffset());
        }
    }
}
