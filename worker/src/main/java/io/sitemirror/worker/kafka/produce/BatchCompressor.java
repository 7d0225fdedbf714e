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
import org.apache.kafka.common.compress.Lz4BlockOutputStream;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * Compresses batches with LZ4 and zstd state that one thread reuses. Kafka's builder allocates that state per batch,
 * which costs more than compressing a one-record batch; see {@code journal/produce-batching.md}.
 */
@SuppressWarnings("ByteBufferBackingArray") // The buffers are slices of heap buffers, at position 0.
final class BatchCompressor {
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

    static boolean supportsCodec(CompressionType codec) {
        return codec == CompressionType.LZ4 || codec == CompressionType.ZSTD;
    }

    /** Returns this thread's heap buffer for the uncompressed batch. */
    static ByteBuffer getInputBuffer() {
        return ByteBuffer.wrap(INSTANCE.get().input);
    }

    /** Returns the only batch of {@code uncompressed} in a supported {@code codec}, in {@code buffer} if it fits. */
    static ByteBuffer compressBatch(MemoryRecords uncompressed, CompressionType codec, ByteBuffer buffer) {
        ByteBuffer records =
                uncompressed.buffer().position(ProduceBatch.HEADER_SIZE).slice();
        ByteBuffer output = INSTANCE.get().compressRecords(records, codec, buffer);
        DefaultRecordBatch batch = (DefaultRecordBatch) uncompressed.firstBatch();
        DefaultRecordBatch.writeHeader(
                output.duplicate(),
                0,
                batch.countOrNull() - 1,
                output.remaining(),
                batch.magic(),
                codec,
                batch.timestampType(),
                batch.baseTimestamp(),
                batch.maxTimestamp(),
                batch.producerId(),
                batch.producerEpoch(),
                batch.baseSequence(),
                false,
                false,
                false,
                batch.partitionLeaderEpoch(),
                batch.countOrNull());
        return output;
    }

    /** Returns the space for a batch header, followed by the compressed records. */
    private ByteBuffer compressRecords(ByteBuffer records, CompressionType codec, ByteBuffer buffer) {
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
    private void compressLz4(ByteBuffer records) {
        try {
            output.write(lz4FrameHeader);
            lz4.write(records.array(), records.arrayOffset(), records.remaining());
            lz4.flush();
            output.write(LZ4_END_MARK);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void compressZstd(ByteBuffer records) {
        output.array = ByteArrays.grow(output.array, Math.toIntExact(Zstd.compressBound(records.remaining())), 0);
        output.length = zstd.compressByteArray(
                output.array, 0, output.array.length, records.array(), records.arrayOffset(), records.remaining());
    }
}
