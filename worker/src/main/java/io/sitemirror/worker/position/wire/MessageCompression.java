package io.sitemirror.worker.position.wire;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.MessageLite;
import java.io.IOException;

/** Compresses each message as one zstd frame. */
public final class MessageCompression {
    public static final int MAX_DECOMPRESSED_SIZE = 32 << 20;
    private static final int LEVEL = 1;

    // Creating a context executes CPUID, which traps in a virtual machine and takes longer than a small message.
    private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
            ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(LEVEL));
    private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR = ThreadLocal.withInitial(ZstdDecompressCtx::new);

    private MessageCompression() {}

    public static byte[] compress(MessageLite message) {
        return COMPRESSOR.get().compress(message.toByteArray());
    }

    public static byte[] decompress(byte[] frame) throws IOException {
        try {
            long size = frame.length == 0 ? -1 : Zstd.getFrameContentSize(frame);
            if (size < 0 || size > MAX_DECOMPRESSED_SIZE) {
                throw new IOException("Expected a zstd frame of at most " + MAX_DECOMPRESSED_SIZE
                        + " bytes, found content size " + size);
            }
            return DECOMPRESSOR.get().decompress(frame, (int) size);
        } catch (ZstdException e) {
            throw new IOException("Malformed zstd frame: " + e.getMessage(), e);
        }
    }
}
