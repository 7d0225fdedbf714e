package io.sitemirror.worker.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sitemirror.worker.proto.FeedEvent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.DefaultRecord;

/** Creates the records of a block without a payload. */
public final class TestRecords {
    private TestRecords() {}

    public static PackedRecords packRecords(List<OriginRecord> records) {
        PackedRecords.Builder builder = new PackedRecords.Builder();
        ByteBuf bytes = Unpooled.buffer();
        for (OriginRecord record : records) {
            for (Header header : record.headers()) {
                builder.addHeader(
                        appendField(UTF_8.encode(header.key()), bytes),
                        appendField(header.value() == null ? null : ByteBuffer.wrap(header.value()), bytes));
            }
            builder.addRecord(
                    record.offset(),
                    record.leaderEpoch(),
                    record.timestamp(),
                    appendField(record.key(), bytes),
                    appendField(record.value(), bytes));
        }
        return builder.build(bytes.array());
    }

    private static long appendField(ByteBuffer field, ByteBuf bytes) {
        if (field == null) {
            return PackedRecords.NULL_SPAN;
        }
        long span = PackedRecords.createSpan(bytes.writerIndex(), field.remaining());
        bytes.writeBytes(field.duplicate());
        return span;
    }

    /** Returns the size that Kafka computes for a record with the largest offset and timestamp deltas. */
    public static int getEncodedSize(ByteBuffer key, ByteBuffer value, Header[] headers) {
        return DefaultRecord.sizeInBytes(Integer.MAX_VALUE, Long.MAX_VALUE, key, value, headers);
    }

    /** Decodes and releases the {@code frames} of one connection, each of which is a payload without blocks. */
    public static List<FeedEvent> decodeEvents(List<ByteBuf> frames) throws IOException {
        List<FeedEvent> events = new ArrayList<>();
        PayloadReader reader = new PayloadReader();
        try (FrameDecoder decoder = new FrameDecoder()) {
            for (ByteBuf frame : frames) {
                reader.readPayload(decoder.decodeFrame(frame), new PayloadReader.Handler() {
                    @Override
                    public void onBlock(PayloadReader.Block block) {
                        throw new AssertionError("Expected only events, but got " + block);
                    }

                    @Override
                    public void onEvent(FeedEvent event) {
                        events.add(event);
                    }
                });
                frame.release();
            }
        }
        return events;
    }
}
