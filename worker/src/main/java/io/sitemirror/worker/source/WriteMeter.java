package io.sitemirror.worker.source;

import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.runtime.Cancellable;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicIdPartition;
import org.jspecify.annotations.Nullable;

/**
 * Tells the {@link BacklogThrottle} how much producers write to one stream's partition, from the growth of its end offset.
 * A lagging stream can wait minutes for a fetch, so its end offset is also looked up.
 */
final class WriteMeter {
    private static final double DEFAULT_BYTES_PER_OFFSET = 16 << 10;
    private static final double TYPICAL_BYTES_PER_OFFSET = 1 << 10;

    private final LogReader reader;
    private final TopicIdPartition partition;
    private final BacklogThrottle throttle;
    private @Nullable Cancellable pendingLookup;

    /** The latest known end offset, or -1. */
    private long endOffset = -1;

    /** The size of an offset in the last chunk with records, or NaN before the first. */
    private double bytesPerOffset = Double.NaN;

    WriteMeter(LogReader reader, TopicIdPartition partition, BacklogThrottle throttle) {
        this.reader = reader;
        this.partition = partition;
        this.throttle = throttle;
    }

    /** Accounts for a chunk. {@code lagging} is whether the stream lagged before it or lags after it. */
    void recordChunk(long size, long offsetCount, long lastStableOffset, boolean lagging) {
        // The answer could be older than this chunk.
        cancelLookup();
        if (offsetCount > 0) {
            bytesPerOffset = (double) size / offsetCount;
            throttle.recordChunkSize(size, offsetCount);
        }
        updateEndOffset(lastStableOffset, lagging);
    }

    /** Returns the estimated size of the offsets from {@code offset} to the latest known end. */
    double estimateRemainingBytes(long offset) {
        return (endOffset - offset) * (getBytesPerOffset() > 0 ? getBytesPerOffset() : DEFAULT_BYTES_PER_OFFSET);
    }

    long getEndOffset() {
        return endOffset;
    }

    /** Unlike {@link #estimateRemainingBytes}, this assumes a typical size before the connection's first record. */
    double estimateBytesPerOffset() {
        return getBytesPerOffset() > 0 ? getBytesPerOffset() : TYPICAL_BYTES_PER_OFFSET;
    }

    /** Looks up the end offset unless a lookup is pending, and then runs {@code onResult}. A chunk cancels that. */
    void lookUpEndOffset(Runnable onResult) {
        if (pendingLookup == null) {
            pendingLookup = reader.listOffsetByTopicId(
                    partition,
                    LogReader.LATEST_TIMESTAMP,
                    IsolationLevel.READ_COMMITTED,
                    offset -> {
                        pendingLookup = null;
                        updateEndOffset(offset, true);
                        onResult.run();
                    },
                    error -> {});
        }
    }

    /** Cancels the lookup and discards the end offset of a stream that stops reading. */
    void reset() {
        cancelLookup();
        endOffset = -1;
    }

    /** Returns 0 before the connection's first record. */
    private double getBytesPerOffset() {
        return Double.isNaN(bytesPerOffset) ? throttle.getMeanBytesPerOffset() : bytesPerOffset;
    }

    private void cancelLookup() {
        if (pendingLookup != null) {
            pendingLookup.cancel();
            pendingLookup = null;
        }
    }

    private void updateEndOffset(long newEndOffset, boolean lagging) {
        if (endOffset >= 0 && newEndOffset > endOffset) {
            throttle.recordWrite((newEndOffset - endOffset) * getBytesPerOffset(), lagging);
        }
        endOffset = newEndOffset;
    }
}
