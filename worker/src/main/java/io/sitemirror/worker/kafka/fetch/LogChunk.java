package io.sitemirror.worker.kafka.fetch;

import java.util.List;

/**
 * The result of one fetch for one cursor. Each batch owns its bytes.
 *
 * @param batches in offset order
 * @param nextPosition where the next chunk starts; it also passes omitted aborted batches
 */
public record LogChunk(
        List<LogBatch> batches,
        LogPosition nextPosition,
        long logStartOffset,
        long lastStableOffset,
        long highWatermark) {
    /** The stored bytes that a fetch requests per partition. A single batch can be larger. */
    public static final int FULL_SIZE = 1 << 20;
}
