package io.sitemirror.worker.feed;

import com.google.protobuf.CodedInputStream;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.RecordSizeLimit;
import io.sitemirror.worker.proto.FeedEvent;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;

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

    private long previousTimestamp;
    private long previousValueSizeCode;
    private int blockCredit;
    private int blockStart;

    void readPayload(ByteBuffer payload, Handler handler) throws IOException {
        CodedInputStream input = CodedInputStream.newInstance(payload);
        while (!input.isAtEnd()) {
            long streamId = readUnsigned(input);
            if (streamId == FeedProtocol.EVENT_TAG) {
                int size = (int) checkRange("event size", readUnsigned(input), MAX_EVENT_SIZE);
                handler.onEvent(FeedEvent.parseFrom(input.readRawBytes(size)));
            } else {
                handler.onBlock(readBlock(streamId, input, payload));
            }
        }
    }

    private Block readBlock(long streamId, CodedInputStream input, ByteBuffer payload) throws IOException {
        blockStart = input.getTotalBytesRead();
        blockCredit = FeedProtocol.BLOCK_OVERHEAD;
        long nextOffset = skipOffsets(0, readUnsigned(input));
        int leaderEpoch = checkLeaderEpoch(readSigned(input));
        LogPosition start = new LogPosition(leaderEpoch, nextOffset);
        String codec =
                FeedProtocol.CODECS.get((int) checkRange("codec", readUnsigned(input), FeedProtocol.CODECS.size() - 1));

        long tag = readUnsigned(input);
        while (tag != FeedProtocol.TAG_END_OF_LOG && tag != FeedProtocol.TAG_END_OF_BLOCK) {
            if (tag == FeedProtocol.TAG_LEADER_EPOCH) {
                leaderEpoch = checkLeaderEpoch(readSigned(input));
            } else if (tag == FeedProtocol.TAG_OFFSET_GAP) {
                nextOffset = skipOffsets(nextOffset, readUnsigned(input));
            } else {
                readRecord(tag - FeedProtocol.TAG_RECORD, nextOffset, leaderEpoch, input);
                nextOffset = skipOffsets(nextOffset, 1);
            }
            tag = readUnsigned(input);
        }
        long endOffset = tag == FeedProtocol.TAG_END_OF_LOG ? nextOffset : skipOffsets(nextOffset, readUnsigned(input));
        byte[] bytes = new byte[input.getTotalBytesRead() - blockStart];
        payload.get(payload.position() + blockStart, bytes);
        return new Block(
                streamId,
                start,
                codec,
                records.build(bytes),
                new LogPosition(leaderEpoch, nextOffset),
                endOffset,
                blockCredit);
    }

    private void readRecord(long attributes, long offset, int leaderEpoch, CodedInputStream input) throws IOException {
        chargeCredit(RecordSizeLimit.RECORD_OVERHEAD);
        previousTimestamp += readSigned(input);
        previousValueSizeCode += readSigned(input);
        long keySpan = readNullableSpan(attributes >>> 1, input);
        long valueSpan = readNullableSpan(previousValueSizeCode, input);
        long headerCount =
                (attributes & 1) == 0 ? 0 : checkRange("header count", readUnsigned(input), Integer.MAX_VALUE);
        chargeCredit(headerCount * RecordSizeLimit.HEADER_OVERHEAD);
        for (long index = 0; index < headerCount; index++) {
            long headerKeySpan = readSpan(readUnsigned(input), input);
            records.addHeader(headerKeySpan, readNullableSpan(readUnsigned(input), input));
        }
        records.addRecord(offset, leaderEpoch, previousTimestamp, keySpan, valueSpan);
    }

    private long readNullableSpan(long sizeCode, CodedInputStream input) throws IOException {
        return sizeCode == 0 ? PackedRecords.NULL_SPAN : readSpan(sizeCode - 1, input);
    }

    private long readSpan(long size, CodedInputStream input) throws IOException {
        int start = input.getTotalBytesRead() - blockStart;
        input.skipRawBytes(chargeCredit(size));
        return PackedRecords.createSpan(start, (int) size);
    }

    /** Adds {@code size} to the block's credit and returns it. */
    private int chargeCredit(long size) throws ProtocolException {
        blockCredit += (int) checkRange("field size", size, FeedProtocol.MAX_PAYLOAD_SIZE - blockCredit);
        return (int) size;
    }

    private static long readSigned(CodedInputStream input) throws IOException {
        return CodedInputStream.decodeZigZag64(readUnsigned(input));
    }

    private static long readUnsigned(CodedInputStream input) throws IOException {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += FeedProtocol.DIGIT_BITS) {
            long digit = checkRange(
                    "integer digit",
                    input.readRawByte() - (long) FeedProtocol.DIGIT_ZERO,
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
