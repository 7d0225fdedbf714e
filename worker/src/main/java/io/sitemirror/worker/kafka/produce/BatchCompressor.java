package io.sitemirror.worker.kafka.produce;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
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
    private static final int LZ4_END_MARK = 0;

    private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(CompressionType.ZSTD.defaultLevel());
    private final ByteArrayOutputStream lz4Output = new ByteArrayOutputStream();
    private final OutputStream lz4;
    private final byte[] lz4FrameHeader;

    private BatchCompressor() {
        try {
            lz4 = new Lz4BlockOutputStream(lz4Output, CompressionType.LZ4.defaultLevel(), false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        lz4FrameHeader = lz4Output.toByteArray();
    }

    static boolean supportsCodec(CompressionType codec) {
        return codec == CompressionType.LZ4 || codec == CompressionType.ZSTD;
    }

    /** Returns the only batch of {@code uncompressed} in a supported {@code codec}. */
    static ByteBuffer compressBatch(MemoryRecords uncompressed, CompressionType codec) {
        ByteBuffer records =
                uncompressed.buffer().position(ProduceBatch.HEADER_SIZE).slice();
        ByteBuffer output = codec == CompressionType.LZ4
                ? INSTANCE.get().compressLz4(records)
                : INSTANCE.get().compressZstd(records);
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

    /** The stream's blocks are independent, so the blocks of each flush make a frame of their own. */
    private ByteBuffer compressLz4(ByteBuffer records) {
        lz4Output.reset();
        try {
            lz4.write(records.array(), records.arrayOffset(), records.remaining());
            lz4.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ByteBuffer.allocate(ProduceBatch.HEADER_SIZE + lz4FrameHeader.length + lz4Output.size() + Integer.BYTES)
                .position(ProduceBatch.HEADER_SIZE)
                .put(lz4FrameHeader)
                .put(lz4Output.toByteArray())
                .putInt(LZ4_END_MARK)
                .flip();
    }

    private ByteBuffer compressZstd(ByteBuffer records) {
        int maxSize = Math.toIntExact(Zstd.compressBound(records.remaining()));
        byte[] output = new byte[ProduceBatch.HEADER_SIZE + maxSize];
        int size = zstd.compressByteArray(
                output, ProduceBatch.HEADER_SIZE, maxSize, records.array(), records.arrayOffset(), records.remaining());
        return ByteBuffer.wrap(output, 0, ProduceBatch.HEADER_SIZE + size);
    }
}
