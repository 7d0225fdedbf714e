package io.sitemirror.worker.feed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.sitemirror.worker.feed.column.ColumnEncoder;
import io.sitemirror.worker.feed.column.ColumnEncoder.Columns;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Cuts payloads into frames, which share a zstd stream until {@link #discardStream} or a change of the level. */
public final class FrameEncoder implements AutoCloseable {
    private static final int HEADER_SIZE = 4;

    /** The bytes of {@code payload} from {@code start} to {@code end}, for a target that may or may not decode columns. */
    public record Input(Payload payload, int start, int end, boolean acceptsColumns) {
        public int getSize() {
            return end - start;
        }
    }

    /** What zstd compresses, and the flags of the last frame. */
    private record Content(byte[] bytes, int start, int end, IntList blockEnds, int lastFlags) {}

    private final ZstdEncoder zstd = new ZstdEncoder();
    private @Nullable ColumnEncoder columnEncoder;

    public List<ByteBuf> encodeFrames(Input input, Compression compression) {
        return encodeContent(compression.usesColumns() ? transposeRows(input) : getRows(input), compression);
    }

    /** Returns the size of {@code input} at the start of a stream with each of {@code compressions}, and discards the stream. */
    public Map<Compression, Integer> measureSizes(Input input, Set<Compression> compressions) {
        Map<Compression, Integer> sizes = new EnumMap<>(Compression.class);
        Content columns = transposeRows(input);
        for (Compression compression : compressions) {
            discardStream();
            List<ByteBuf> frames = encodeContent(compression.usesColumns() ? columns : getRows(input), compression);
            sizes.put(
                    compression,
                    frames.stream().mapToInt(ByteBuf::readableBytes).sum());
            frames.forEach(ByteBuf::release);
        }
        discardStream();
        return sizes;
    }

    /** Makes the next frame start a stream, because the decoder will have seen other frames than this encoder's. */
    public void discardStream() {
        zstd.discardStream();
    }

    @Override
    public void close() {
        zstd.close();
    }

    private static Content getRows(Input input) {
        int lastFlags = input.end() < input.payload().size ? FeedProtocol.FLAG_MORE_FRAMES : 0;
        return new Content(input.payload().bytes, input.start(), input.end(), IntList.of(), lastFlags);
    }

    private Content transposeRows(Input input) {
        Payload payload = input.payload();
        if (!input.acceptsColumns() || input.getSize() < payload.size) {
            return getRows(input);
        }
        if (columnEncoder == null) {
            columnEncoder = new ColumnEncoder();
        }
        Columns columns = columnEncoder.encodeColumns(payload.bytes, payload.size, payload.records);
        return columns == null
                ? getRows(input)
                : new Content(columns.bytes(), 0, columns.size(), columns.blockEnds(), FeedProtocol.FLAG_COLUMNS);
    }

    private List<ByteBuf> encodeContent(Content content, Compression compression) {
        List<ByteBuf> frames = new ArrayList<>();
        IntList blockEnds = content.blockEnds();
        int blockIndex = 0;
        for (int start = content.start(); start < content.end(); start += FeedProtocol.MAX_FRAME_SIZE) {
            int size = Math.min(content.end() - start, FeedProtocol.MAX_FRAME_SIZE);
            int flags = start + size < content.end() ? FeedProtocol.FLAG_MORE_FRAMES : content.lastFlags();
            if (compression == Compression.NONE) {
                frames.add(allocateFrame(flags | FeedProtocol.ENCODING_RAW, size, size)
                        .writeBytes(content.bytes(), start, size));
                continue;
            }
            boolean newStream = zstd.prepareStream(compression, size);
            flags |= newStream ? FeedProtocol.ENCODING_ZSTD_START : FeedProtocol.ENCODING_ZSTD_CONTINUE;
            ByteBuffer output = ZstdBuffers.getForThread().compressed().clear();
            ByteBuffer input = ZstdBuffers.getForThread().uncompressed().clear();
            input.put(0, content.bytes(), start, size);
            for (; blockIndex < blockEnds.size() && blockEnds.getInt(blockIndex) < start + size; blockIndex++) {
                zstd.compressBlock(input.limit(blockEnds.getInt(blockIndex) - start), output);
            }
            zstd.compressBlock(input.limit(size), output);
            frames.add(allocateFrame(flags, size, output.position()).writeBytes(output.flip()));
        }
        return frames;
    }

    private static ByteBuf allocateFrame(int encodingAndFlags, int decodedSize, int capacity) {
        return ByteBufAllocator.DEFAULT
                .directBuffer(HEADER_SIZE + capacity)
                .writeByte(encodingAndFlags)
                .writeMedium(decodedSize);
    }
}
