package io.sitemirror.worker.sink;

import io.sitemirror.worker.topic.WriteRate;
import org.jspecify.annotations.Nullable;

/**
 * Estimates for how long an origin partition retains a record, from the sizes of the copied records and the last known
 * write rate.
 */
final class OriginRetention {
    /** The sums are halved above this count, so that the mean size follows the recent records. */
    private static final long MAX_OFFSET_COUNT = 100_000;

    private @Nullable WriteRate rate;
    private long byteCount;
    private long offsetCount;

    private long lastEndOffset = -1;

    /** Adds a batch of origin offsets. A marker between two batches counts too, because it also raises the write rate. */
    void addBatch(long startOffset, long endOffset, long sizeInBytes) {
        if (offsetCount > MAX_OFFSET_COUNT) {
            offsetCount /= 2;
            byteCount /= 2;
        }
        offsetCount += endOffset - startOffset + (startOffset == lastEndOffset + 1 && startOffset > 0 ? 1 : 0);
        lastEndOffset = endOffset;
        byteCount += sizeInBytes;
    }

    /** Samples the origin's end, and returns the shorter of {@code retention.ms} and the time that {@code retention.bytes} covers. */
    long estimateRetentionMs(CopySettings settings, RecordQueue queue) {
        long knownNanos = queue.getOriginEndKnownNanos();
        if (settings.retentionBytes() == Long.MAX_VALUE || offsetCount <= 0 || knownNanos == Long.MIN_VALUE) {
            return settings.retentionMs();
        }
        WriteRate.Sample end =
                new WriteRate.Sample(queue.getCopiedOffset() + queue.getBacklogRecords(knownNanos), knownNanos);
        if (rate == null) {
            rate = new WriteRate(end);
        }
        rate.addSample(end);
        // The whole backlog was written since the copy was last complete.
        double backlogRate = queue.hasCaughtUp()
                ? end.getRateSince(new WriteRate.Sample(queue.getCopiedOffset(), queue.getCaughtUpNanos()))
                : 0;
        double bytesPerMs = Math.max(rate.getOffsetsPerMs(), backlogRate) * byteCount / offsetCount;
        return bytesPerMs > 0
                ? Math.min(settings.retentionMs(), (long) (settings.retentionBytes() / bytesPerMs))
                : settings.retentionMs();
    }
}
