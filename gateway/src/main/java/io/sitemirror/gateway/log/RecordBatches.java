package io.sitemirror.gateway.log;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The layout of record batches with magic 2, for buffers that hold one batch from index 0. */
public final class RecordBatches {
    static final int BASE_OFFSET_INDEX = 0;
    static final int LENGTH_INDEX = 8;
    static final int LEADER_EPOCH_INDEX = 12;
    static final int ATTRIBUTES_INDEX = 21;
    static final int LAST_OFFSET_DELTA_INDEX = 23;
    static final int RECORD_COUNT_INDEX = 57;
    static final int HEADER_BYTES = 61;
    /** The base offset and the length, which the length does not count. */
    static final int PREFIX_BYTES = 12;

    static final int COMPRESSION_MASK = 0x07;

    private static final int MAGIC_INDEX = 16;
    private static final int CHECKSUM_INDEX = 17;
    private static final int PRODUCER_ID_INDEX = 43;
    private static final int PRODUCER_EPOCH_INDEX = 51;
    private static final int BASE_SEQUENCE_INDEX = 53;
    private static final int TRANSACTIONAL_FLAG = 0x10;
    private static final int CONTROL_FLAG = 0x20;

    private RecordBatches() {}

    /** Returns the batch at {@code index}, or null if {@code records} ends before the batch does. */
    public static @Nullable ByteBuffer sliceBatch(ByteBuffer records, int index) {
        int availableLength = records.limit() - index - PREFIX_BYTES;
        int length = availableLength < 0 ? -1 : records.getInt(index + LENGTH_INDEX);
        return length < 0 || length > availableLength ? null : records.slice(index, PREFIX_BYTES + length);
    }

    /** The other methods require this. */
    public static boolean hasCurrentFormat(ByteBuffer batch) {
        return batch.limit() >= HEADER_BYTES && batch.get(MAGIC_INDEX) == 2;
    }

    public static int getLeaderEpoch(ByteBuffer batch) {
        return batch.getInt(LEADER_EPOCH_INDEX);
    }

    public static long getProducerId(ByteBuffer batch) {
        return batch.getLong(PRODUCER_ID_INDEX);
    }

    public static short getProducerEpoch(ByteBuffer batch) {
        return batch.getShort(PRODUCER_EPOCH_INDEX);
    }

    public static int getBaseSequence(ByteBuffer batch) {
        return batch.getInt(BASE_SEQUENCE_INDEX);
    }

    public static void setProducerId(ByteBuffer batch, long producerId) {
        batch.putLong(PRODUCER_ID_INDEX, producerId);
        updateChecksum(batch);
    }

    public static boolean hasValidChecksum(ByteBuffer batch) {
        return batch.getInt(CHECKSUM_INDEX) == computeChecksum(batch);
    }

    static void updateChecksum(ByteBuffer batch) {
        batch.putInt(CHECKSUM_INDEX, computeChecksum(batch));
    }

    static long getBaseOffset(ByteBuffer batch) {
        return batch.getLong(BASE_OFFSET_INDEX);
    }

    /** Returns the offset after the batch. */
    static long getEndOffset(ByteBuffer batch) {
        return getBaseOffset(batch) + batch.getInt(LAST_OFFSET_DELTA_INDEX) + 1;
    }

    static boolean isControlBatch(ByteBuffer batch) {
        return (batch.getShort(ATTRIBUTES_INDEX) & CONTROL_FLAG) != 0;
    }

    static boolean isTransactional(ByteBuffer batch) {
        return (batch.getShort(ATTRIBUTES_INDEX) & TRANSACTIONAL_FLAG) != 0;
    }

    private static int computeChecksum(ByteBuffer batch) {
        CRC32C checksum = new CRC32C();
        checksum.update(batch.slice(ATTRIBUTES_INDEX, batch.limit() - ATTRIBUTES_INDEX));
        return (int) checksum.getValue();
    }
}
