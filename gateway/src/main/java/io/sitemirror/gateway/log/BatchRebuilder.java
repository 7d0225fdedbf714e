package io.sitemirror.gateway.log;

import io.sitemirror.worker.kafka.produce.BatchCompressor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Gives the records of a batch offsets that are not consecutive, as after an origin's marker or leader change. */
final class BatchRebuilder {
    private static final int MAX_GROWTH_PER_RECORD = 5;

    private BatchRebuilder() {}

    /**
     * Returns batches with the records of {@code batch} from {@code position} on. They end where {@code ranges} do, and keep
     * the codec, so that they have about the size that the client and the memory budget allowed for {@code batch}.
     */
    static List<ByteBuffer> rebuildBatch(ByteBuffer batch, List<OffsetRange> ranges, long position) {
        RecordWalker records = new RecordWalker(batch);
        ByteBuffer output = ByteBuffer.allocate(
                records.getPayload().limit() + batch.getInt(RecordBatches.RECORD_COUNT_INDEX) * MAX_GROWTH_PER_RECORD);
        List<ByteBuffer> batches = new ArrayList<>(1);
        int rangeIndex = 0;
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
            if (recordCount > 0 && range.getVirtualEnd() - baseOffset > Integer.MAX_VALUE) {
                batches.add(createBatch(batch, output, baseOffset, lastOffset, recordCount));
                output.clear();
                recordCount = 0;
            }
            if (recordCount == 0) {
                baseOffset = virtualOffset;
            }
            records.writeRecord(output, (int) (virtualOffset - baseOffset));
            lastOffset = virtualOffset;
            recordCount++;
        }
        if (recordCount > 0) {
            long endOffset = ranges.get(ranges.size() - 1).getVirtualEnd();
            batches.add(createBatch(batch, output, baseOffset, endOffset - 1, recordCount));
        }
        return batches;
    }

    /** Returns a batch with the other header fields of {@code original}, and the bytes before the position of {@code records}. */
    private static ByteBuffer createBatch(
            ByteBuffer original, ByteBuffer records, long baseOffset, long lastOffset, int recordCount) {
        CompressionType codec = CompressionType.forId(
                original.getShort(RecordBatches.ATTRIBUTES_INDEX) & RecordBatches.COMPRESSION_MASK);
        ByteBuffer batch = BatchCompressor.compressBatch(
                records.slice(0, records.position()), codec, ByteBuffer.allocate(original.limit()));
        batch.put(0, original, 0, RecordBatches.HEADER_BYTES);
        batch.putLong(RecordBatches.BASE_OFFSET_INDEX, baseOffset)
                .putInt(RecordBatches.LENGTH_INDEX, batch.limit() - RecordBatches.PREFIX_BYTES)
                .putInt(RecordBatches.LEADER_EPOCH_INDEX, RecordBatch.NO_PARTITION_LEADER_EPOCH)
                .putInt(RecordBatches.LAST_OFFSET_DELTA_INDEX, (int) (lastOffset - baseOffset))
                .putInt(RecordBatches.RECORD_COUNT_INDEX, recordCount);
        RecordBatches.updateChecksum(batch);
        return batch;
    }
}
