package io.sitemirror.worker.kafka.fetch;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.record.internal.Records;

/**
 * Decompresses small zstd batches with state that one thread reuses. Kafka's iterator allocates that state per batch,
 * which costs more than decompressing a one-record batch.
 */
final class BatchDecompressor {
    private static final ThreadLocal<BatchDecompressor> INSTANCE = ThreadLocal.withInitial(BatchDecompressor::new);
    private static final int HEADER_SIZE = BatchHeader.SIZE;
    private static final int MAX_COMPRESSED_SIZE = 16 << 10;
    private static final int MAX_DECOMPRESSED_SIZE = 256 << 10;

    private final ZstdDecompressCtx zstd = new ZstdDecompressCtx();
    private final byte[] output = new byte[MAX_DECOMPRESSED_SIZE];

    private BatchDecompressor() {}

    /**
     * Returns the uncompressed form of {@code batch}, without updating its checksum. A large or malformed batch is
     * returned unchanged, so that Kafka's iterator decodes it incrementally or reports the error.
     */
    static byte[] decompressIfSmall(byte[] batch) {
        return batch.length > MAX_COMPRESSED_SIZE ? batch : INSTANCE.get().decompressBatch(batch);
    }

    private byte[] decompressBatch(byte[] batch) {
        int size;
        try {
            size = zstd.decompressByteArray(
                    output, HEADER_SIZE, output.length - HEADER_SIZE, batch, HEADER_SIZE, batch.length - HEADER_SIZE);
        } catch (ZstdException e) {
            return batch;
        }
        System.arraycopy(batch, 0, output, 0, HEADER_SIZE);
        output[BatchHeader.ATTRIBUTES_INDEX] = (byte) (output[BatchHeader.ATTRIBUTES_INDEX] & ~BatchHeader.CODEC_MASK);
        ByteBuffer.wrap(output).putInt(Records.SIZE_OFFSET, HEADER_SIZE + size - Records.LOG_OVERHEAD);
        return Arrays.copyOf(output, HEADER_SIZE + size);
    }
}
