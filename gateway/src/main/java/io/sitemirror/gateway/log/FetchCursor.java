package io.sitemirror.gateway.log;

import io.sitemirror.gateway.numbering.VirtualOffsets;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * A consumer's position in one log, in both coordinates. It gives the fetched batches their virtual offsets. A batch's base
 * offset and leader epoch are outside its checksum, so they are replaced in the buffer. Not thread-safe.
 */
public final class FetchCursor {
    private final PartitionLog log;
    private long position;
    private long localOffset;
    private long minVirtualOffset;

    public FetchCursor(PartitionLog log, long position, LocalPosition local) {
        this.log = log;
        this.position = position;
        localOffset = local.offset();
        minVirtualOffset = local.minVirtualOffset();
    }

    /** Returns the offset of the consumer's next fetch, if it accepts all records. */
    public long getPosition() {
        return position;
    }

    public long getLocalOffset() {
        return localOffset;
    }

    /**
     * Converts the broker's answer to a fetch at {@link #getLocalOffset}, into {@code result}, and advances. The result ends before a record
     * without a virtual offset, and omits a copy's markers and foreign records, and the batches below the position.
     *
     * @param limit is shared by the partitions of one response. The result also ends before a batch that exceeds it.
     * @throws UnmappedRecordException if no record precedes the one without a virtual offset
     */
    public void rewritePartition(FetchedPartition partition, FetchedPartition result, ResponseLimit limit) {
        if (partition.records.hasRemaining()) {
            rewriteRecords(partition, result, limit);
        } else {
            result.abortedTransactions = partition.abortedTransactions == null ? null : List.of();
        }
        // Relative to the position, the watermarks give the consumer its lag in records, also across leader epochs.
        result.logStartOffset = VirtualOffsets.BEGINNING;
        result.highWatermark = position + Math.max(0, partition.highWatermark - localOffset);
        result.lastStableOffset = position + Math.max(0, partition.lastStableOffset - localOffset);
    }

    private void rewriteRecords(FetchedPartition partition, FetchedPartition result, ResponseLimit limit) {
        ByteBuffer input = partition.records;
        Output output = new Output(input);
        AbortedTransactions transactions = new AbortedTransactions(partition.abortedTransactions);
        int index = 0;
        for (ByteBuffer batch = RecordBatches.sliceBatch(input, 0);
                batch != null;
                batch = RecordBatches.sliceBatch(input, index)) {
            try {
                if (!rewriteBatch(batch, index, output, transactions, limit)) {
                    break;
                }
            } catch (UnmappedRecordException e) {
                if (output.size == 0) {
                    throw e;
                }
                break;
            }
            index += batch.limit();
        }
        result.records = output.toBuffer();
        result.abortedTransactions = transactions.converted;
    }

    /** Returns false, without advancing, if the result would exceed {@code limit}. */
    private boolean rewriteBatch(
            ByteBuffer batch, int index, Output output, AbortedTransactions transactions, ResponseLimit limit) {
        List<OffsetRange> ranges = BatchMapper.mapBatch(log, batch);
        long localEnd = RecordBatches.getEndOffset(batch);
        long virtualStart = Long.MAX_VALUE;
        long virtualEnd = minVirtualOffset;
        for (OffsetRange range : ranges) {
            long firstOffset = Math.max(range.localOffset(), localOffset);
            if (firstOffset < range.getLocalEnd()) {
                if (firstOffset + range.getShift() < virtualEnd) {
                    throw UnmappedRecordException.createForDecrease(log, firstOffset);
                }
                virtualStart = Math.min(virtualStart, firstOffset + range.getShift());
                virtualEnd = range.getVirtualEnd();
            }
        }
        if (!ranges.isEmpty() && virtualEnd > position) {
            long baseOffset = ranges.get(0).virtualOffset();
            // A consumer drops only the records below its position, but a batch can also start below the log start.
            if (ranges.size() == 1 && virtualStart <= Math.max(position, baseOffset)) {
                if (!limit.tryAdd(batch.limit())) {
                    return false;
                }
                batch.putLong(RecordBatches.BASE_OFFSET_INDEX, baseOffset)
                        .putInt(RecordBatches.LEADER_EPOCH_INDEX, RecordBatch.NO_PARTITION_LEADER_EPOCH);
                output.addInput(index, batch.limit());
                position = virtualEnd;
            } else {
                BatchMapper.verifyChecksum(log, batch);
                List<ByteBuffer> rebuilt = BatchRebuilder.rebuildBatch(batch, ranges, Math.max(position, virtualStart));
                if (!limit.tryAdd(
                        rebuilt.stream().mapToInt(ByteBuffer::remaining).sum())) {
                    return false;
                }
                rebuilt.forEach(output::addBuffer);
                position = rebuilt.isEmpty() ? position : virtualEnd;
            }
            transactions.convertUpTo(localEnd, baseOffset);
        }
        minVirtualOffset = virtualEnd;
        localOffset = Math.max(localOffset, localEnd);
        return true;
    }

    /** Each aborted transaction starts at the first returned batch that does not precede it. */
    private final class AbortedTransactions {
        final @Nullable List<AbortedTransaction> converted;
        private final List<AbortedTransaction> local;

        AbortedTransactions(@Nullable List<AbortedTransaction> transactions) {
            local = transactions == null || transactions.isEmpty()
                    ? List.of()
                    : transactions.stream()
                            .filter(transaction -> !log.isCopy()
                                    || transaction.firstOffset()
                                            < log.getProvenance().getPrefix().endOffset())
                            .sorted(Comparator.comparingLong(AbortedTransaction::firstOffset))
                            .toList();
            converted = transactions == null ? null : new ArrayList<>();
        }

        void convertUpTo(long localEnd, long virtualOffset) {
            while (converted != null
                    && converted.size() < local.size()
                    && local.get(converted.size()).firstOffset() < localEnd) {
                converted.add(local.get(converted.size()).setFirstOffset(virtualOffset));
            }
        }
    }

    /** Copies the batches only if they are not one region of the input. */
    private static final class Output {
        private final List<ByteBuffer> parts = new ArrayList<>(1);
        private final ByteBuffer input;
        private int regionIndex;
        private int regionLength;
        int size;

        Output(ByteBuffer input) {
            this.input = input;
        }

        void addInput(int index, int length) {
            if (index != regionIndex + regionLength) {
                endRegion();
                regionIndex = index;
            }
            regionLength += length;
            size += length;
        }

        void addBuffer(ByteBuffer buffer) {
            endRegion();
            parts.add(buffer);
            size += buffer.remaining();
        }

        ByteBuffer toBuffer() {
            endRegion();
            if (parts.size() == 1) {
                return parts.get(0);
            }
            ByteBuffer result = ByteBuffer.allocate(size);
            parts.forEach(result::put);
            return result.flip();
        }

        private void endRegion() {
            if (regionLength > 0) {
                parts.add(input.slice(regionIndex, regionLength));
                regionLength = 0;
            }
        }
    }
}
