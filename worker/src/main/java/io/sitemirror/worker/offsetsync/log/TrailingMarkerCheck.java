package io.sitemirror.worker.offsetsync.log;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.offsetsync.map.OffsetMap;

/** Proves that a part of a copy consists of markers, so that neither retention nor compaction has removed a record. */
public final class TrailingMarkerCheck implements PartitionReader.HeaderListener {
    private final Runnable onProven;
    private long missingMarkerCount;

    private TrailingMarkerCheck(long offsetCount, Runnable onProven) {
        this.missingMarkerCount = offsetCount;
        this.onProven = onProven;
    }

    /** Runs {@code onProven} if every offset from {@code startOffset} up to {@code end} holds a marker. */
    public static void start(PartitionReader reader, long startOffset, LogPosition end, Runnable onProven) {
        if (startOffset == end.offset()) {
            onProven.run();
        } else {
            reader.scanHeaders(
                    startOffset,
                    end.offset(),
                    end.leaderEpoch(),
                    new CopiedBatchFilter(() -> OffsetMap.EMPTY, startOffset),
                    new TrailingMarkerCheck(end.offset() - startOffset, onProven));
        }
    }

    @Override
    public boolean onHeader(long copyOffset, OriginHeader header) {
        return false;
    }

    @Override
    public void onUncopiedBatch(LogBatch batch) {
        missingMarkerCount -= batch.isMarker() ? 1 : 0;
    }

    @Override
    public void onUnknownBatch(long copyOffset) {}

    @Override
    public boolean shouldFetch(long nextOffset) {
        return true;
    }

    @Override
    public void onComplete(long nextOffset) {
        if (missingMarkerCount == 0) {
            onProven.run();
        }
    }

    @Override
    public void onLogChanged() {}
}
