package io.sitemirror.worker.feed;

import com.google.protobuf.CodedInputStream;
import io.sitemirror.worker.feed.column.Rows;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.RecordSizeLimit;
import io.sitemirror.worker.proto.FeedEvent;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntIterator;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Parses the payloads of one connection. Every allocation is first charged to the block's bounded credit. Blocks own
 * their bytes, so a blocked partition retains nothing of the others.
 */
final class PayloadReader {

    private static final int MAX_EVENT_SIZE = 4 << 20;

    record Block(
            long streamId,
            LogPosition start,
            String codec,
            PackedRecords records,
            LogPosition next,
            long endOffset,
            int credit) {}

    interface Handler {
        void onBlock(Block block) throws IOException;

        void onEvent(FeedEvent event) throws IOException;
    }

    private final PackedRecords.Builder records = new PackedRecords.Builder();

    private byte[] bytes = ByteArrays.EMPTY_ARRAY;
    private int index;
    private int end;
    private @Nullable IntIterator valueSizes;
    private long previousTimestamp;
    private long previousValueSizeCode;
    private int blockCredit;
    private int blockStart;

    void readPayload(Rows payload, Handler handler) throws IOException {
        bytes = payload.bytes();
        index = 0;
        end = payload.size();
        valueSizes = payload.valueSizes();
        while (index < end) {
            long streamId = readUnsigned();
            if (streamId == FeedProtocol.EVENT_TAG) {
                int size = (int) checkRange("event size", readUnsigned(), MAX_EVENT_SIZE);
                handler.onEvent(FeedEvent.parser().parseFrom(bytes, takeBytes(size), size));
            } else {
                handler.onBlock(readBlock(streamId));
            }
        }
        bytes = ByteArrays.EMPTY_ARRAY;
    }

    private Block readBlock(long streamId) throws IOException {
        blockStart = index;
        blockCredit = FeedProtocol.BLOCK_OVERHEAD;
        long nextOffset = skipOffsets(0, readUnsigned());
        int leaderEpoch = checkLeaderEpoch(readSigned());
        LogPosition start = new LogPosition(leaderEpoch, nextOffset);
        String codec =
                FeedProtocol.CODECS.get((int) checkRange("codec", readUnsigned(), FeedProtocol.CODECS.size() - 1));

        long tag = readUnsigned();
        while (tag != FeedProtocol.TAG_END_OF_LOG && tag != FeedProtocol.TAG_END_OF_BLOCK) {
            if (tag == FeedProtocol.TAG_LEADER_EPOCH) {
                leaderEpoch = checkLeaderEpoch(readSigned());
            } else if (tag == FeedProtocol.TAG_OFFSET_GAP) {
                nextOffset = skipOffsets(nextOffset, readUnsigned());
            } else {
                readRecord(tag - FeedProtocol.TAG_RECORD, nextOffset, leaderEpoch);
                nextOffset = skipOffsets(nextOffset, 1);
            }
            tag = readUnsigned();
        }
        long endOffset = tag == FeedProtocol.TAG_END_OF_LOG ? nextOffset : skipOffsets(nextOffset, readUnsigned());
        return new Block(
                streamId,
                start,
                codec,
                records.build(Arrays.copyOfRange(bytes, blockStart, index)),
                new LogPosition(leaderEpoch, nextOffset),
                endOffset,
                blockCredit);
    }

    private void readRecord(long attributes, long offset, int leaderEpoch) throws IOException {
        chargeCredit(RecordSizeLimit.RECORD_OVERHEAD);
        previousTimestamp += readSigned();
        previousValueSizeCode = readValueSizeCode();
        long keySpan = readNullableSpan(attributes >>> 1);
        long valueSpan = readNullableSpan(previousValueSizeCode);
        long headerCount = (attributes & 1) == 0 ? 0 : checkRange("header count", readUnsigned(), Integer.MAX_VALUE);
        chargeCredit(headerCount * RecordSizeLimit.HEADER_OVERHEAD);
        for (long headerIndex = 0; headerIndex < headerCount; headerIndex++) {
            long headerKeySpan = readSpan(readUnsigned());
            records.addHeader(headerKeySpan, readNullableSpan(readUnsigned()));
        }
        records.addRecord(offset, leaderEpoch, previousTimestamp, keySpan, valueSpan);
    }

    private long readValueSizeCode() throws ProtocolException {
        if (valueSizes == null) {
            return previousValueSizeCode + readSigned();
        }
        if (!valueSizes.hasNext()) {
            throw new ProtocolException("A payload has more records than its columns");
        }
        return valueSizes.nextInt() + 1L;
    }

    private long readNullableSpan(long sizeCode) throws ProtocolException {
        return sizeCode == 0 ? PackedRecords.NULL_SPAN : readSpan(sizeCode - 1);
    }

    private long readSpan(long size) throws ProtocolException {
        return PackedRecords.createSpan(takeBytes(chargeCredit(size)) - blockStart, (int) size);
    }

    /** Returns the index of the next {@code count} bytes, and skips them. */
    private int takeBytes(int count) throws ProtocolException {
        if (count > end - index) {
            throw new ProtocolException("A payload ends inside a field");
        }
        index += count;
        return index - count;
    }

    /** Adds {@code size} to the block's credit and returns it. */
    private int chargeCredit(long size) throws ProtocolException {
        blockCredit += (int) checkRange("field size", size, FeedProtocol.MAX_PAYLOAD_SIZE - blockCredit);
        return (int) size;
    }

    private long readSigned() throws ProtocolException {
        return CodedInputStream.decodeZigZag64(readUnsigned());
    }

    private long readUnsigned() throws ProtocolException {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += FeedProtocol.DIGIT_BITS) {
            long digit = checkRange(
                    "integer digit",
                    bytes[takeBytes(1)] - (long) FeedProtocol.DIGIT_ZERO,
                    2 * FeedProtocol.DIGIT_CONTINUES - 1);
            value |= (digit & (FeedProtocol.DIGIT_CONTINUES - 1)) << shift;
            if (digit < FeedProtocol.DIGIT_CONTINUES) {
                return value;
            }
        }
        throw new ProtocolException("An integer has more than 64 bits");
    }

    private static long skipOffsets(long offset, long count) throws ProtocolException {
        return offset + checkRange("offset delta", count, FeedProtocol.MAX_OFFSET - offset);
    }

    /** An origin header with a lower epoch is invalid, so its record would count as another application's. */
    static int checkLeaderEpoch(long leaderEpoch) throws ProtocolException {
        return leaderEpoch == LogReader.UNKNOWN_EPOCH
                ? LogReader.UNKNOWN_EPOCH
                : (int) checkRange("leader epoch", leaderEpoch, Integer.MAX_VALUE);
    }

    static long checkRange(String name, long value, long maximum) throws ProtocolException {
        if (value < 0 || value > maximum) {
            throw new ProtocolException("The " + name + " is " + value + ", expected 0 to " + maximum);
        }
        return value;
    }
}
