package io.sitemirror.worker.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.github.luben.zstd.Zstd;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sitemirror.worker.feed.column.Rows;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordSizeLimit;
import io.sitemirror.worker.proto.FeedEvent;
import io.sitemirror.worker.testing.Allocations;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;

class WireFormatTest {
    private static final PackedRecords NO_RECORDS = TestRecords.packRecords(List.of());

    @Property(tries = 100)
    void decodesWhatWasEncoded(@ForAll long seed) throws IOException {
        List<Object> expected = new ArrayList<>();
        List<byte[]> frames = encodeRandomFrames(new Random(seed), 19, expected);

        assertThat(decodeFrames(frames)).isEqualTo(expected);
    }

    @Property(tries = 100)
    void refusesMutatedFramesOnlyWithIoException(@ForAll long seed) {
        Random random = new Random(seed);
        List<byte[]> frames = encodeRandomFrames(random, 5, new ArrayList<>());
        int refusedCount = 0;
        for (int mutationCount = 0; mutationCount < 200; mutationCount++) {
            List<byte[]> mutated = new ArrayList<>(frames);
            int frameIndex = random.nextInt(frames.size());
            mutated.set(frameIndex, mutateFrame(frames.get(frameIndex), random));
            try {
                Allocations.assertAllocatesAtMost(Allocations.MAX_FUZZ_BYTES, () -> decodeFrames(mutated));
            } catch (IOException expected) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isPositive();
    }

    @Example
    void joinsTheSplitFramesOfRelease023d4171() throws IOException {
        byte[] firstFrame = HexFormat.of()
                .parseHex(
                        "610000330000000400000006000000040000003228b52ffd00584c0100140269643d31322c6b3d6131662c6e3d"
                                + "58592c69643dfcfc2c6b3dfdfdfd2c6e3dffff0100216f3e0128b52ffd005820000033343536300000306265633737200000515a4142");
        byte[] secondFrame = HexFormat.of()
                .parseHex(
                        "420000110000000200000003000000020000000a3c00000869010008100210000037381800003964301000004344");

        try (FrameDecoder decoder = new FrameDecoder()) {
            assertThat(decodeText(decoder, firstFrame))
                    .isEqualTo("id=12,k=a1f,n=XY,id=34,k=0be,n=QZ,id=56,k=c77,n=AB,");
            assertThat(decodeText(decoder, secondFrame)).isEqualTo("id=78,k=9d0,n=CD,");
        }
        Random random = new Random(1);
        for (int mutationCount = 0; mutationCount < 5000; mutationCount++) {
            try (FrameDecoder decoder = new FrameDecoder()) {
                Throwable failure = catchThrowable(
                        () -> decoder.decodeFrame(Unpooled.wrappedBuffer(mutateFrame(firstFrame, random))));

                assertThat(failure == null || failure instanceof IOException)
                        .as("%s", failure)
                        .isTrue();
            }
        }
    }

    @Example
    void joinsDigitRunsLongerThanAWordInAFrameOfRelease023d4171() throws IOException {
        byte[] frame = HexFormat.of()
                .parseHex("6100008d0000002b00000025000000000000005a28b52ffd00588c020092041018c0251daeaaaaaac2f7"
                        + "8376db0e043c6c29e5de64e3fe9f2365ffbf4ffeffb6ef8bca9bca4a099c50c8409300a17a6a06f59045"
                        + "95384410ce2c249ab0bc4d0105008000206ea9c402181104400128b52ffd005858010032383135313738"
                        + "333131323334353637383337323439333932363238393432323334353637383938353931280100633361"
                        + "62386666306538616430376464336535623765393935633166306134643236623863");

        try (FrameDecoder decoder = new FrameDecoder()) {
            assertThat(decodeText(decoder, frame))
                    .isEqualTo("t=17040672001234567,k=9f86d081884c7d659a2feaa0,"
                            + "t=28151783112345678,k=c3ab8ff13720e8ad9047dd39,"
                            + "t=39262894223456789,k=e5b7e9985915c1f0a4d26b8c,");
        }
    }

    @Example
    void columnsShrinkEventsWithUniqueIdentifiers() {
        try (FrameEncoder encoder = new FrameEncoder()) {
            Map<Compression, Integer> sizes =
                    encoder.measureSizes(createInput(writeOrders(), true), EnumSet.allOf(Compression.class));

            assertThat(sizes.get(Compression.FAST_COLUMNS)).isLessThan(sizes.get(Compression.FAST) * 8 / 10);
        }
    }

    @Example
    void sendsOnlyRowsToATargetThatDoesNotAcceptColumns() {
        List<byte[]> frames = new ArrayList<>();
        try (FrameEncoder encoder = new FrameEncoder()) {
            appendFrames(encoder, createInput(writeOrders(), false), Compression.STRONG_COLUMNS, frames);
        }

        assertThat(frames)
                .extracting(frame -> frame[0] & 0xFF)
                .containsExactly(
                        FeedProtocol.FLAG_MORE_FRAMES | FeedProtocol.ENCODING_ZSTD_START,
                        FeedProtocol.ENCODING_ZSTD_CONTINUE);
    }

    @Example
    void refusesPartSizesThatDifferFromTheSkeleton() {
        // "1,2,3," as 023d4171 splits it.
        List<byte[]> frames = List.of(
                HexFormat.of()
                        .parseHex(
                                "610000060000000200000000000000000000000f28b52ffd0058300000312cfc2cfc2c28b52ffd00581000003233"));
        // The two decimal digits become hexadecimal ones.
        Unpooled.wrappedBuffer(frames.get(0)).setInt(4, 0).setInt(8, 2);

        assertRefused(frames, "skeleton needs parts of [6, 2, 0, 0]");
    }

    @Example
    void refusesOutputBeyondTheDeclaredSize() {
        byte[] frame = encodeFrames(createPayload(new byte[100_000])).get(0);
        Unpooled.wrappedBuffer(frame).setMedium(1, 100);

        assertRefused(List.of(frame), "100");
    }

    @Example
    void refusesAZstdWindowAboveTheLimit() {
        ByteBuf frame =
                Unpooled.buffer().writeByte(FeedProtocol.ENCODING_ZSTD_START).writeMedium(1);
        frame.writeIntLE(Zstd.magicNumber()).writeByte(0).writeByte((27 - 10) << 3);

        assertRefused(List.of(ByteBufUtil.getBytes(frame)), "window log");
    }

    @Example
    void refusesAPayloadThatNeverEnds() {
        List<byte[]> frames = encodeFrames(createPayload(new byte[3 * FeedProtocol.MAX_FRAME_SIZE]));
        frames.remove(2);
        while (frames.size() < 100_000) {
            frames.add(frames.get(1));
        }

        assertRefused(frames, "decoded frame size");
    }

    @Example
    void refusesAHeaderCountBeforeAllocating() {
        // Stream 1 with one record that has 2^30 headers.
        byte[] payload = "1000500PPPPPP1".getBytes(StandardCharsets.US_ASCII);

        assertRefused(encodeFrames(createPayload(payload)), "field size");
    }

    @Example
    void writesNothingOfAnOversizeRecord() {
        Header[] headers = new Header[RecordSizeLimit.MAX_SIZE / RecordSizeLimit.HEADER_OVERHEAD];
        Arrays.fill(headers, new RecordHeader("", null));
        PayloadWriter writer = new PayloadWriter();
        writer.beginBlock(1, new LogPosition(2, 7), "none");
        int size = writer.getPayload().getSize();

        assertThatThrownBy(() -> writer.writeRecord(new LogRecord(9, 0, null, null, headers), 3))
                .isInstanceOf(RecordTooLargeException.class)
                .hasMessageContaining("offset 9");
        assertThat(writer.getPayload().getSize()).isEqualTo(size);
        assertThat(writer.getBlockPosition()).isEqualTo(new LogPosition(2, 7));
    }

    @Example
    void limitsRecordsToAFractionOfTheHeap() {
        PayloadWriter writer = new PayloadWriter(RecordSizeLimit.forHeap(32 << 20));
        writer.beginBlock(1, new LogPosition(0, 0), "none");
        writer.writeRecord(new LogRecord(0, 0, null, ByteBuffer.allocate(1_000_000), new Header[0]), 0);

        assertThatThrownBy(() ->
                        writer.writeRecord(new LogRecord(1, 0, null, ByteBuffer.allocate(1 << 20), new Header[0]), 0))
                .isInstanceOf(RecordTooLargeException.class)
                .hasMessageContaining("-Xmx");
    }

    @Example
    void refusesPositionsThatCannotBeStored() {
        assertRefused(encodeEmptyBlock(new LogPosition(-2, 0)), "leader epoch");
        assertRefused(encodeEmptyBlock(new LogPosition(0, Long.MAX_VALUE)), "offset");
    }

    private static Payload writeOrders() {
        Random random = new Random(1);
        PayloadWriter writer = new PayloadWriter();
        writer.beginBlock(1, new LogPosition(0, 0), "none");
        for (int offset = 0; offset < 2500; offset++) {
            String order = "{\"order\":\"" + new UUID(random.nextLong(), random.nextLong()) + "\",\"amount\":"
                    + random.nextInt(100_000) + "}";
            writer.writeRecord(
                    new LogRecord(offset, 0, null, StandardCharsets.US_ASCII.encode(order), new Header[0]), 0);
        }
        writer.endBlock(writer.getBlockPosition(), 0);
        return writer.getPayload();
    }

    private static Payload createPayload(byte[] bytes) {
        Payload payload = new Payload();
        payload.bytes = bytes;
        payload.size = bytes.length;
        return payload;
    }

    private static FrameEncoder.Input createInput(Payload payload, boolean acceptsColumns) {
        return new FrameEncoder.Input(payload, 0, payload.getSize(), acceptsColumns);
    }

    private static String decodeText(FrameDecoder decoder, byte[] frame) throws IOException {
        Rows rows = decoder.decodeFrame(Unpooled.wrappedBuffer(frame));
        return new String(rows.bytes(), 0, rows.size(), StandardCharsets.US_ASCII);
    }

    private static List<byte[]> encodeEmptyBlock(LogPosition position) {
        PayloadWriter writer = new PayloadWriter();
        writer.beginBlock(1, position, "none");
        writer.endBlock(position, 0);
        return encodeFrames(writer.getPayload());
    }

    private static void assertRefused(List<byte[]> frames, String expectedMessage) {
        assertThatThrownBy(() -> decodeFrames(frames))
                .isInstanceOf(ProtocolException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static byte[] mutateFrame(byte[] frame, Random random) {
        if (random.nextInt(4) == 0) {
            return Arrays.copyOf(frame, random.nextInt(frame.length + 8));
        }
        byte[] mutated = frame.clone();
        int index = random.nextInt(frame.length);
        int length = random.nextBoolean() ? 1 : 1 + random.nextInt(10);
        Arrays.fill(mutated, index, Math.min(index + length, frame.length), (byte) random.nextInt());
        return mutated;
    }

    private static List<byte[]> encodeRandomFrames(Random random, int maxSizeLog, List<Object> entries) {
        List<byte[]> frames = new ArrayList<>();
        PayloadWriter writer = new PayloadWriter();
        try (FrameEncoder encoder = new FrameEncoder()) {
            for (int payloadIndex = 0; payloadIndex < 4; payloadIndex++) {
                writer.beginPayload();
                do {
                    writeRandomBlock(writer, random, maxSizeLog, entries);
                } while (random.nextBoolean());
                FeedEvent event =
                        FeedEvent.newBuilder().setStreamId(random.nextLong()).build();
                writer.writeEvent(event);
                entries.add(event);
                if (random.nextInt(4) == 0) {
                    encoder.measureSizes(createInput(writer.getPayload(), true), EnumSet.allOf(Compression.class));
                }
                appendFrames(
                        encoder,
                        createInput(writer.getPayload(), true),
                        List.of(Compression.values()).get(random.nextInt(Compression.values().length)),
                        frames);
            }
        }
        return frames;
    }

    private static void writeRandomBlock(PayloadWriter writer, Random random, int maxSizeLog, List<Object> entries) {
        long streamId = 1 + random.nextLong(1L << 40);
        String codec = FeedProtocol.CODECS.get(random.nextInt(FeedProtocol.CODECS.size()));
        LogPosition start = new LogPosition(random.nextInt(-1, 3), random.nextLong(1L << random.nextInt(62)));
        writer.beginBlock(streamId, start, codec);
        long offset = start.offset();
        int epoch = start.leaderEpoch();
        for (int remainingCount = random.nextInt(5); remainingCount > 0; remainingCount--) {
            offset += random.nextInt(3);
            epoch += random.nextInt(2);
            Header[] headers = new Header[random.nextInt(3)];
            Arrays.setAll(headers, index -> new RecordHeader("\u00e9\u4e16".repeat(index), createBytes(random, 4)));
            LogRecord record = new LogRecord(
                    offset++,
                    random.nextLong(),
                    wrapBytes(createBytes(random, 4)),
                    wrapBytes(createBytes(random, maxSizeLog)),
                    headers);
            writer.writeRecord(record, epoch);
            entries.add(describeRecord(new OriginRecord(
                    record.offset(), epoch, record.timestamp(), record.key(), record.value(), headers)));
        }
        LogPosition next = new LogPosition(epoch + random.nextInt(2), offset + random.nextInt(3));
        long endOffset = next.offset() + random.nextInt(1000);
        entries.add(new PayloadReader.Block(
                streamId, start, codec, NO_RECORDS, next, endOffset, writer.endBlock(next, endOffset)));
    }

    private static byte[] createBytes(Random random, int maxSizeLog) {
        if (random.nextInt(5) == 0) {
            return null;
        }
        byte[] randomPrefix = new byte[random.nextInt(1 << random.nextInt(maxSizeLog))];
        random.nextBytes(randomPrefix);
        return Arrays.copyOf(randomPrefix, 2 * randomPrefix.length);
    }

    private static ByteBuffer wrapBytes(byte[] bytes) {
        return bytes == null ? null : ByteBuffer.wrap(bytes);
    }

    /** Returns the record's fields in a form that compares by value. */
    private static List<Object> describeRecord(OriginRecord record) {
        List<Object> fields = new ArrayList<>(
                Arrays.asList(record.offset(), record.leaderEpoch(), record.timestamp(), record.key(), record.value()));
        for (Header header : record.headers()) {
            fields.add(header.key());
            fields.add(wrapBytes(header.value()));
        }
        return fields;
    }

    private static List<byte[]> encodeFrames(Payload payload) {
        List<byte[]> frames = new ArrayList<>();
        try (FrameEncoder encoder = new FrameEncoder()) {
            appendFrames(encoder, createInput(payload, true), Compression.FAST, frames);
        }
        return frames;
    }

    private static void appendFrames(
            FrameEncoder encoder, FrameEncoder.Input input, Compression compression, List<byte[]> frames) {
        for (ByteBuf frame : encoder.encodeFrames(input, compression)) {
            frames.add(ByteBufUtil.getBytes(frame));
            frame.release();
        }
    }

    private static List<Object> decodeFrames(List<byte[]> frames) throws IOException {
        List<Object> entries = new ArrayList<>();
        PayloadReader.Handler handler = new PayloadReader.Handler() {
            @Override
            public void onBlock(PayloadReader.Block block) {
                block.records().forEach(record -> entries.add(describeRecord(record)));
                entries.add(new PayloadReader.Block(
                        block.streamId(),
                        block.start(),
                        block.codec(),
                        NO_RECORDS,
                        block.next(),
                        block.endOffset(),
                        block.credit()));
            }

            @Override
            public void onEvent(FeedEvent event) {
                entries.add(event);
            }
        };
        PayloadReader reader = new PayloadReader();
        try (FrameDecoder decoder = new FrameDecoder()) {
            for (byte[] frame : frames) {
                Rows payload = decoder.decodeFrame(Unpooled.wrappedBuffer(frame));
                if (payload != null) {
                    reader.readPayload(payload, handler);
                }
            }
        }
        return entries;
    }
}
