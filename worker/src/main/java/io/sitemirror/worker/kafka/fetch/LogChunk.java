package io.sitemirror.worker.kafka.fetch;

import java.util.List;

/**
 * The result of one fetch for one cursor. Each batch owns its bytes.
 *
 * @param batches in offset order
 * @param nextPosition where the next chunk starts; it also passes omitted aborted batches
 * @param firstOmittedOffset the base offset of the first omitted batch, or {@link Long#MAX_VALUE}
 */
public record LogChunk(
        List<LogBatch> batches,
        LogPosition nextPosition,
        long logStartOffset,
        long lastStableOffset,
        long highWatermark,
        long firstOmittedOffset) {
    /** The stored bytes that a fetch requests per partition. A single batch can be larger. */
    public static final int FULL_SIZE = 1 << 20;

    /** Creates a chunk that omits no batch. */
    public LogChunk(
            List<LogBatch> batches,
            LogPosition nextPosition,
            long logStartOffset,
            long lastStableOffset,
            long highWatermark) {
        this(batches, nextPosition, logStartOffset, lastStableOffset, highWatermark, Long.MAX_VALUE);
    }
}
