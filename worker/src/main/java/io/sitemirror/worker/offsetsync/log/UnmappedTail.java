package io.sitemirror.worker.offsetsync.log;

import io.sitemirror.client.OriginHeader;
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
    private boolean scanning;

    public UnmappedTail(PartitionReader reader, Runnable onScanned) {
        this.reader = reader;
        this.onScanned = onScanned;
    }

    /** Returns whether no copied record lies from {@code mappedEndOffset} up to {@code endOffset}. If that is unknown, starts a scan and returns false. */
    public boolean hasNoRecords(long mappedEndOffset, long endOffset, int leaderEpoch) {
        if (endOffset > markersEndOffset && recordOffset < mappedEndOffset && !scanning) {
            scanning = true;
            reader.scanHeaders(mappedEndOffset, endOffset, leaderEpoch, this);
        }
        return endOffset <= markersEndOffset;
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
