package io.sitemirror.worker.kafka.fetch;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;

/**
 * Reads the header of the batch that fills {@code bytes}. A backlog consists of one-record batches, for which Kafka's
 * buffers and iterators cost more than the record.
 */
@SuppressWarnings("ArrayRecordComponent") // It is a view of the array.
record BatchHeader(byte[] bytes) {
    static final int SIZE = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

    /** The low byte of the attributes. */
    static final int ATTRIBUTES_INDEX = 22;

    static final int CODEC_MASK = 0x07;

    private static final int LOG_APPEND_TIME_FLAG = 0x08;
    private static final int TRANSACTIONAL_FLAG = 0x10;
    private static final int CONTROL_FLAG = 0x20;
    private static final int LEADER_EPOCH_INDEX = 12;
    private static final int CHECKSUMMED_INDEX = 21;
    private static final int BASE_TIMESTAMP_INDEX = 27;
    private static final int MAX_TIMESTAMP_INDEX = 35;
    private static final int PRODUCER_ID_INDEX = 43;
    private static final int PRODUCER_EPOCH_INDEX = 51;
    private static final int BASE_SEQUENCE_INDEX = 53;

    private static final VarHandle SHORT = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** The other methods require message format 2. */
    boolean hasCurrentFormat() {
        return bytes.length >= SIZE && bytes[Records.MAGIC_OFFSET] == RecordBatch.MAGIC_VALUE_V2;
    }

    boolean hasValidChecksum() {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, CHECKSUMMED_INDEX, bytes.length - CHECKSUMMED_INDEX);
        return (int) checksum.getValue() == (int) INT.get(bytes, DefaultRecordBatch.CRC_OFFSET);
    }

    boolean isControlBatch() {
        return (bytes[ATTRIBUTES_INDEX] & CONTROL_FLAG) != 0;
    }

    boolean isTransactional() {
        return (bytes[ATTRIBUTES_INDEX] & TRANSACTIONAL_FLAG) != 0;
    }

    boolean hasLogAppendTime() {
        return (bytes[ATTRIBUTES_INDEX] & LOG_APPEND_TIME_FLAG) != 0;
    }

    CompressionType getCodec() {
        return CompressionType.forId(bytes[ATTRIBUTES_INDEX] & CODEC_MASK);
    }

    long getBaseOffset() {
        return (long) LONG.get(bytes, Records.OFFSET_OFFSET);
    }

    long getLastOffset() {
        return getBaseOffset() + (int) INT.get(bytes, DefaultRecordBatch.LAST_OFFSET_DELTA_OFFSET);
    }

    int getLeaderEpoch() {
        return (int) INT.get(bytes, LEADER_EPOCH_INDEX);
    }

    long getBaseTimestamp() {
        return (long) LONG.get(bytes, BASE_TIMESTAMP_INDEX);
    }

    long getMaxTimestamp() {
        return (long) LONG.get(bytes, MAX_TIMESTAMP_INDEX);
    }

    long getProducerId() {
        return (long) LONG.get(bytes, PRODUCER_ID_INDEX);
    }

    short getProducerEpoch() {
        return (short) SHORT.get(bytes, PRODUCER_EPOCH_INDEX);
    }

    int getBaseSequence() {
        return (int) INT.get(bytes, BASE_SEQUENCE_INDEX);
    }

    int getRecordCount() {
        return (int) INT.get(bytes, DefaultRecordBatch.RECORDS_COUNT_OFFSET);
    }
}
