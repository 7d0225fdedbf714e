package io.sitemirror.worker.feed;

import com.google.protobuf.CodedOutputStream;
import io.sitemirror.worker.kafka.RawHeader;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordSizeLimit;
import io.sitemirror.worker.proto.FeedEvent;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Serializes the blocks and events of one connection. {@link PayloadReader} is its inverse. */
public final class PayloadWriter {
    private static final int MAX_INTEGER_SIZE = 13;

    private final ArrayDeque<Payload> freePayloads = new ArrayDeque<>();
    private final RecordSizeLimit limit;
    private Payload payload = new Payload();
    private long previousTimestamp;
    private long previousValueSizeCode;
    private long nextOffset;
    private int leaderEpoch;
    private int blockCredit;

    public PayloadWriter() {
        this(RecordSizeLimit.DEFAULT);
    }

    PayloadWriter(RecordSizeLimit limit) {
        this.limit = limit;
    }

    public Payload getPayload() {
        return payload;
    }

    /** Continues in an empty payload. The previous one stays valid until {@link #recyclePayload}. */
    public void beginPayload() {
        payload = freePayloads.isEmpty() ? new Payload() : freePayloads.pop();
        payload.size = 0;
        payload.records.clear();
    }

    public void recyclePayload(Payload sentPayload) {
        if (sentPayload.bytes.length <= FeedProtocol.MAX_RETAINED_BUFFER_SIZE) {
            freePayloads.push(sentPayload);
        }
    }

    public void writeEvent(FeedEvent event) {
        writeUnsigned(FeedProtocol.EVENT_TAG);
        writeUnsigned(event.getSerializedSize());
        writeBytes(ByteBuffer.wrap(event.toByteArray()));
    }

    public void beginBlock(long streamId, LogPosition start, String codec) {
        nextOffset = start.offset();
        leaderEpoch = start.leaderEpoch();
        blockCredit = FeedProtocol.BLOCK_OVERHEAD;
        writeUnsigned(streamId);
        writeUnsigned(nextOffset);
        writeSigned(leaderEpoch);
        writeUnsigned(FeedProtocol.CODECS.indexOf(codec));
    }

    public boolean isBlockFull() {
        return blockCredit >= FeedProtocol.FULL_BLOCK_CREDIT;
    }

    /**
     * Adds {@code record} to the current block.
     *
     * @throws RecordTooLargeException without writing anything, if the record exceeds the limit for this heap
     */
    public void writeRecord(LogRecord record, int recordLeaderEpoch) {
        if (record.offset() < nextOffset) {
            throw new InvalidRecordException(
                    "A record has offset " + record.offset() + ", expected at least " + nextOffset);
        }
        long credit = record.getHeapSize();
        limit.checkSize(record.offset(), credit);
        int startIndex = payload.size;
        try {
            writeFields(record, recordLeaderEpoch);
        } catch (RuntimeException e) {
            // The payload also carries the blocks of other partitions.
            payload.size = startIndex;
            throw e;
        }
        leaderEpoch = recordLeaderEpoch;
        previousTimestamp = record.timestamp();
        previousValueSizeCode = getSizeCode(record.value());
        nextOffset = record.offset() + 1;
        blockCredit += (int) credit;
    }

    private void writeFields(LogRecord record, int recordLeaderEpoch) {
        writePositionChange(recordLeaderEpoch, record.offset());
        boolean hasHeaders = record.headers().length > 0;
        writeUnsigned(FeedProtocol.TAG_RECORD + 2 * getSizeCode(record.key()) + (hasHeaders ? 1 : 0));
        int timestampStart = payload.size;
        writeSigned(record.timestamp() - previousTimestamp);
        int timestampEnd = payload.size;
        writeSigned(getSizeCode(record.value()) - previousValueSizeCode);
        int keyStart = payload.size;
        writeBytes(record.key());
        int valueStart = payload.size;
        writeBytes(record.value());
        if (hasHeaders) {
            writeUnsigned(record.headers().length);
        }
        for (Header header : record.headers()) {
            byte[] key = RawHeader.of(header).keyBytes();
            ByteBuffer value = header.value() == null ? null : ByteBuffer.wrap(header.value());
            writeUnsigned(key.length);
            writeBytes(ByteBuffer.wrap(key));
            writeUnsigned(getSizeCode(value));
            writeBytes(value);
        }
        payload.records.addRecord(
                timestampStart, timestampEnd, keyStart, valueStart, (int) getSizeCode(record.value()) - 1);
    }

    /** Returns the position after the current block's last record, or its start if it has none. */
    public LogPosition getBlockPosition() {
        return new LogPosition(leaderEpoch, nextOffset);
    }

    /** Ends the current block at {@code next} and returns its credit. */
    public int endBlock(LogPosition next, long endOffset) {
        writePositionChange(next.leaderEpoch(), next.offset());
        // A broker samples the last stable offset before it reads, so the records can extend beyond it.
        if (endOffset <= next.offset()) {
            writeUnsigned(FeedProtocol.TAG_END_OF_LOG);
        } else {
            writeUnsigned(FeedProtocol.TAG_END_OF_BLOCK);
            writeUnsigned(endOffset - next.offset());
        }
        return blockCredit;
    }

    private static long getSizeCode(@Nullable ByteBuffer bytes) {
        return bytes == null ? 0 : bytes.remaining() + 1L;
    }

    private void writePositionChange(int newLeaderEpoch, long offset) {
        if (newLeaderEpoch != leaderEpoch) {
            writeUnsigned(FeedProtocol.TAG_LEADER_EPOCH);
            writeSigned(newLeaderEpoch);
        }
        if (offset != nextOffset) {
            writeUnsigned(FeedProtocol.TAG_OFFSET_GAP);
            writeUnsigned(offset - nextOffset);
        }
    }

    private void writeBytes(@Nullable ByteBuffer bytes) {
        if (bytes != null) {
            bytes.get(bytes.position(), payload.reserveBytes(bytes.remaining()), payload.size, bytes.remaining());
            payload.size += bytes.remaining();
        }
    }

    private void writeSigned(long value) {
        writeUnsigned(CodedOutputStream.encodeZigZag64(value));
    }

    private void writeUnsigned(long value) {
        byte[] bytes = payload.reserveBytes(MAX_INTEGER_SIZE);
        long remainingBits = value;
        do {
            int digit = (int) remainingBits & (FeedProtocol.DIGIT_CONTINUES - 1);
            remainingBits >>>= FeedProtocol.DIGIT_BITS;
            bytes[payload.size++] =
                    (byte) (FeedProtocol.DIGIT_ZERO + digit + (remainingBits == 0 ? 0 : FeedProtocol.DIGIT_CONTINUES));
        } while (remainingBits != 0);
    }
}
