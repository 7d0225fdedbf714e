package io.sitemirror.worker.kafka.produce;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.Deflater;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.compress.Lz4BlockOutputStream;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/**
 * Compresses batches with LZ4 and zstd state that one thread reuses. Kafka's builder allocates that state per batch,
 * which costs more than compressing a one-record batch. Its zstd frames also omit their decompressed size, without which
 * librdkafka can refuse a batch that is well below {@code receive.message.max.bytes}.
 */
@SuppressWarnings("ByteBufferBackingArray") // The buffers are slices of heap buffers, at position 0.
public final class BatchCompressor {
    private static final ThreadLocal<BatchCompressor> INSTANCE = ThreadLocal.withInitial(BatchCompressor::new);
    private static final byte[] LZ4_END_MARK = new byte[Integer.BYTES];
    private static final int BUFFER_SIZE = 1 << 20;

    private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(CompressionType.ZSTD.defaultLevel());
    private final byte[] input = new byte[BUFFER_SIZE];
    private final FastByteArrayOutputStream output = new FastByteArrayOutputStream();
    private final OutputStream lz4;
    private final byte[] lz4FrameHeader;

    private BatchCompressor() {
        try {
            lz4 = new Lz4BlockOutputStream(output, CompressionType.LZ4.defaultLevel(), false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        lz4FrameHeader = Arrays.copyOf(output.array, output.length);
    }

    /** Returns this thread's heap buffer for the uncompressed batch. */
    static ByteBuffer getInputBuffer() {
        return ByteBuffer.wrap(INSTANCE.get().input);
    }

    /** Returns the space for a batch header, followed by the compressed {@code records}, in {@code buffer} if it fits. */
    public static ByteBuffer compressBatch(ByteBuffer records, CompressionType codec, ByteBuffer buffer) {
        try {
            return codec == CompressionType.LZ4 || codec == CompressionType.ZSTD
                    ? INSTANCE.get().compressRecords(records, codec, buffer)
                    : compressWithNewState(records, codec, buffer);
        } catch (IOException | RuntimeException e) {
            // The LZ4 stream may still hold bytes of this batch, which must not reach the next one.
            // The zstd context is native memory, which the garbage collector does not free.
            INSTANCE.get().zstd.close();
            INSTANCE.remove();
            throw new IllegalStateException("Compressing a batch with " + codec + " failed: " + e, e);
        }
    }

    private ByteBuffer compressRecords(ByteBuffer records, CompressionType codec, ByteBuffer buffer)
            throws IOException {
        output.reset();
        if (codec == CompressionType.LZ4) {
            compressLz4(records);
        } else {
            compressZstd(records);
        }
        int size = ProduceBatch.HEADER_SIZE + output.length;
        ByteBuffer batch = size <= buffer.capacity() ? buffer.slice(0, size) : ByteBuffer.allocate(size);
        batch.put(ProduceBatch.HEADER_SIZE, output.array, 0, output.length);
        output.array = ByteArrays.trim(output.array, 2 * BUFFER_SIZE);
        return batch;
    }

    /** The stream's blocks are independent, so the blocks of each flush make a frame of their own. */
    private void compressLz4(ByteBuffer records) throws IOException {
        output.write(lz4FrameHeader);
        lz4.write(records.array(), records.arrayOffset(), records.remaining());
        lz4.flush();
        output.write(LZ4_END_MARK);
    }

    private static ByteBuffer compressWithNewState(ByteBuffer records, CompressionType codec, ByteBuffer buffer)
            throws IOException {
        // At gzip's default level, one thread compresses less than a backlog delivers.
        Compression compression = codec == CompressionType.GZIP
                ? Compression.gzip().level(Deflater.BEST_SPEED).build()
                : Compression.of(codec).build();
        ByteBufferOutputStream batch = new ByteBufferOutputStream(buffer.slice());
        batch.position(ProduceBatch.HEADER_SIZE);
        try (OutputStream stream = compression.wrapForOutput(batch, RecordBatch.MAGIC_VALUE_V2)) {
            stream.write(records.array(), records.arrayOffset(), records.remaining());
        }
        return batch.buffer().flip().slice();
    }

    private void compressZstd(ByteBuffer records) {
        output.array = ByteArrays.grow(output.array, Math.toIntExact(Zstd.compressBound(records.remaining())), 0);
        output.length = zstd.compressByteArray(
                output.array, 0, output.array.length, records.array(), records.arrayOffset(), records.remaining());
    }
}
