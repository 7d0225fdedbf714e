package io.sitemirror.gateway.log;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Gives the records of a batch offsets that are not consecutive, as after an origin's marker or leader change. */
final class BatchRebuilder {
    private static final int MAX_GROWTH_PER_RECORD = 5;

    private BatchRebuilder() {}

    /** Returns uncompressed batches with the records of {@code batch} from {@code position} on. They end where {@code ranges} do. */
    static ByteBuffer rebuildBatch(ByteBuffer batch, List<OffsetRange> ranges, long position) {
        RecordWalker records = new RecordWalker(batch);
        ByteBuffer output = ByteBuffer.allocate(records.getPayload().limit()
                + batch.getInt(RecordBatches.RECORD_COUNT_INDEX) * MAX_GROWTH_PER_RECORD
                + ranges.size() * RecordBatches.HEADER_BYTES);
        int rangeIndex = 0;
        int batchIndex = -1;
        int recordCount = 0;
        long baseOffset = 0;
        long lastOffset = 0;
        while (records.advance()) {
            long localOffset = RecordBatches.getBaseOffset(batch) + records.getOffsetDelta();
            while (localOffset >= ranges.get(rangeIndex).getLocalEnd()) {
                rangeIndex++;
            }
            OffsetRange range = ranges.get(rangeIndex);
            long virtualOffset = localOffset + range.getShift();
            if (virtualOffset < position) {
                continue;
            }
            if (batchIndex < 0 || range.getVirtualEnd() - baseOffset > Integer.MAX_VALUE) {
                if (batchIndex >= 0) {
                    finishBatch(output, batchIndex, baseOffset, lastOffset, recordCount);
                }
                batchIndex = output.position();
                output.put(batch.slice(0, RecordBatches.HEADER_BYTES));
                baseOffset = virtualOffset;
                recordCount = 0;
            }
            records.writeRecord(output, (int) (virtualOffset - baseOffset));
            lastOffset = virtualOffset;
            recordCount++;
        }
        if (batchIndex >= 0) {
            finishBatch(
                    output,
                    batchIndex,
                    baseOffset,
                    ranges.get(ranges.size() - 1).getVirtualEnd() - 1,
                    recordCount);
        }
        return output.flip();
    }

    private static void finishBatch(ByteBuffer output, int index, long baseOffset, long lastOffset, int recordCount) {
        ByteBuffer batch = output.slice(index, output.position() - index);
        short attributes = batch.getShort(RecordBatches.ATTRIBUTES_INDEX);
        batch.putLong(RecordBatches.BASE_OFFSET_INDEX, baseOffset)
                .putInt(RecordBatches.LENGTH_INDEX, batch.limit() - RecordBatches.PREFIX_BYTES)
                .putInt(RecordBatches.LEADER_EPOCH_INDEX, RecordBatch.NO_PARTITION_LEADER_EPOCH)
                .putShort(RecordBatches.ATTRIBUTES_INDEX, (short) (attributes & ~RecordBatches.COMPRESSION_MASK))
                .putInt(RecordBatches.LAST_OFFSET_DELTA_INDEX, (int) (lastOffset - baseOffset))
                .putInt(RecordBatches.RECORD_COUNT_INDEX, recordCount);
        RecordBatches.updateChecksum(batch);
    }
}
