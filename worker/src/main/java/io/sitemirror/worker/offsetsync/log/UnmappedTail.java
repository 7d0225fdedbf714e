package io.sitemirror.worker.offsetsync.log;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import java.time.Duration;

/**
 * Finds out whether a copy has only markers after the end of its map. A sink notices a late marker at its next append, but
 * a consumer of an idle partition commits past that marker at once.
 */
public final class UnmappedTail implements PartitionReader.HeaderListener {
    private static final Duration RETRY_BACKOFF = Duration.ofSeconds(1);

    private final PartitionReader reader;
    private final Runnable onScanned;
    private long markersEndOffset;
    private long recordOffset = -1;
    private long unknownOffset = Long.MAX_VALUE;
    private boolean scanning;

    public UnmappedTail(PartitionReader reader, Runnable onScanned) {
        this.reader = reader;
        this.onScanned = onScanned;
    }

    /** Returns whether no copied record lies from the end of {@code map} up to {@code endOffset}.
     * If that is unknown, starts a scan and returns false. */
    public boolean hasNoRecords(OffsetMap map, long endOffset, int leaderEpoch) {
        long mappedEndOffset = map.progress().copyEndOffset();
        if (unknownOffset < mappedEndOffset && !scanning) {
            unknownOffset = Long.MAX_VALUE;
            markersEndOffset = 0;
        }
        if (endOffset > markersEndOffset && recordOffset < mappedEndOffset && !scanning) {
            scanning = true;
            reader.scanHeaders(mappedEndOffset, endOffset, leaderEpoch, new CopiedBatchFilter(() -> map), this);
        }
        return endOffset <= markersEndOffset;
    }

    /** Returns whether the scans found a batch below {@code endOffset} that may be a copied one. */
    public boolean hasUnknownBatch(long endOffset) {
        return unknownOffset < endOffset;
    }

    @Override
    public void onUnknownBatch(long copyOffset) {
        unknownOffset = Math.min(unknownOffset, copyOffset);
    }

    @Override
    public boolean onHeader(long copyOffset, OriginHeader header) {
        recordOffset = copyOffset;
        return false;
    }

    @Override
    public boolean shouldFetch(long nextOffset) {
        return true;
    }

    @Override
    public void onComplete(long nextOffset) {
        markersEndOffset = nextOffset == recordOffset + 1 ? recordOffset : nextOffset;
        finishScan();
    }

    @Override
    public void onLogChanged() {
        reader.schedule(RETRY_BACKOFF, this::finishScan);
    }

    private void finishScan() {
        scanning = false;
        onScanned.run();
    }
}
