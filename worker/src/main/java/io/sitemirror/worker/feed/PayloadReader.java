package io.sitemirror.worker.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.proto.FeedEvent;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Parses the payloads of one connection. Every allocation is first charged to the block's bounded credit. Records own
 * their bytes, so a blocked partition retains nothing of the others.
 */
final class PayloadReader {
    private static final Header[] NO_HEADERS = {};
    private static final int MAX_EVENT_SIZE = 4 << 20;

    record Block(
            long streamId,
            LogPosition start,
            String codec,
            List<OriginRecord> records,
            LogPosition next,
            long endOffset,
            int credit) {}

    interface Handler {
        void onBlock(Block block) throws IOException;

        void onEvent(FeedEvent event) throws IOException;
    }

    @SuppressWarnings("ArrayRecordComponent") // Header requires an array.
    private record DecodedHeader(String key, byte @Nullable [] value) implements Header {}

    private long previousTimestamp;
    private long previousValueSizeCode;
    private int blockCredit;

    void readPayload(ByteBuffer payload, Handler handler) throws IOException {
        CodedInputStream input = CodedInputStream.newInstance(payload);
        while (!input.isAtEnd()) {
            long streamId = readUnsigned(input);
            if (streamId == FeedProtocol.EVENT_TAG) {
                int size = (int) checkRange("event size", readUnsigned(input), MAX_EVENT_SIZE);
                handler.onEvent(FeedEvent.parseFrom(input.readRawBytes(size)));
            } else {
                handler.onBlock(readBlock(streamId, input));
            }
        }
    }

    private Block readBlock(long streamId, CodedInputStream input) throws IOException {
        blockCredit = FeedProtocol.BLOCK_OVERHEAD;
        long nextOffset = skipOffsets(0, readUnsigned(input));
        int leaderEpoch = checkLeaderEpoch(readSigned(input));
        LogPosition start = new LogPosition(leaderEpoch, nextOffset);
        String codec =
                FeedProtocol.CODECS.get((int) checkRange("codec", readUnsigned(input), FeedProtocol.CODECS.size() - 1));
        List<OriginRecord> records = new ArrayList<>(1);
        long tag = readUnsigned(input);
        while (tag != FeedProtocol.TAG_END_OF_LOG && tag != FeedProtocol.TAG_END_OF_BLOCK) {
            if (tag == FeedProtocol.TAG_LEADER_EPOCH) {
                leaderEpoch = checkLeaderEpoch(readSigned(input));
            } else if (tag == FeedProtocol.TAG_OFFSET_GAP) {
                nextOffset = skipOffsets(nextOffset, readUnsigned(input));
            } else {
                records.add(readRecord(tag - FeedProtocol.TAG_RECORD, nextOffset, leaderEpoch, input));
                nextOffset = skipOffsets(nextOffset, 1);
            }
            tag = readUnsigned(input);
        }
        long endOffset = tag == FeedProtocol.TAG_END_OF_LOG ? nextOffset : skipOffsets(nextOffset, readUnsigned(input));
        return new Block(
                streamId, start, codec, records, new LogPosition(leaderEpoch, nextOffset), endOffset, blockCredit);
    }

    private OriginRecord readRecord(long attributes, long offset, int leaderEpoch, CodedInputStream input)
            throws IOException {
        chargeCredit(FeedProtocol.RECORD_OVERHEAD);
        previousTimestamp += readSigned(input);
        previousValueSizeCode += readSigned(input);
        byte[] key = readNullableBytes(attributes >>> 1, input);
        byte[] value = readNullableBytes(previousValueSizeCode, input);
        long headerCount =
                (attributes & 1) == 0 ? 0 : checkRange("header count", readUnsigned(input), Integer.MAX_VALUE);
        chargeCredit(headerCount * FeedProtocol.HEADER_OVERHEAD);
        Header[] headers = headerCount == 0 ? NO_HEADERS : new Header[(int) headerCount];
        for (int index = 0; index < headers.length; index++) {
            String headerKey = new String(input.readRawBytes(chargeCredit(readUnsigned(input))), UTF_8);
            headers[index] = new DecodedHeader(headerKey, readNullableBytes(readUnsigned(input), input));
        }
        return new OriginRecord(
                offset,
                leaderEpoch,
                previousTimestamp,
                key == null ? null : ByteBuffer.wrap(key),
                value == null ? null : ByteBuffer.wrap(value),
                headers);
    }

    private byte @Nullable [] readNullableBytes(long sizeCode, CodedInputStream input) throws IOException {
        return sizeCode == 0 ? null : input.readRawBytes(chargeCredit(sizeCode - 1));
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
