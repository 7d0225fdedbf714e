package io.sitemirror.worker.offsetsync.log;

import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.runtime.Backoff;
import java.time.Duration;

/**
 * Polls a copy's high watermark while a translation waits for offset syncs, and reports records that the syncs are late
 * to map: their partition is unavailable, or their writer has failed.
 */
public final class TailProbe {
    /** The translator of the copy. */
    public interface Listener {
        boolean isResultPending();

        /** Returns the offset up to which the copy is mapped, or -1 if it has no map. */
        long getMappedEndOffset();

        /** Returns the time in which the syncs of an appended record are expected. */
        Duration getSyncTimeout();

        /** Maps the copy up to {@code endOffset} from its headers, and then runs {@code onFinished}. */
        void mapHeaders(long endOffset, Runnable onFinished);
    }

    private final Backoff backoff = new Backoff(Duration.ofMillis(250), Duration.ofSeconds(1));
    private final PartitionReader reader;
    private final Listener listener;
    private long scannedEndOffset = -1;
    private boolean active;
    private boolean syncReceived;

    public TailProbe(PartitionReader reader, Listener listener) {
        this.reader = reader;
        this.listener = listener;
    }

    public void startPolling() {
        syncReceived &= active;
        if (!active) {
            active = true;
            schedulePoll();
        }
    }

    public void onSyncReceived() {
        syncReceived = true;
        scannedEndOffset = -1;
    }

    /** Aligned deadlines let the lookups of all partitions share one request per broker. */
    private void schedulePoll() {
        long intervalNanos = backoff.nextDelay().toNanos();
        continueAfter(
                Duration.ofNanos(intervalNanos - Math.floorMod(reader.getNanoTime(), intervalNanos / 4)),
                () -> reader.pollOffset(LogReader.LATEST_TIMESTAMP, this::isUnmapped, this::onHighWatermark));
    }

    private boolean isUnmapped(long endOffset) {
        return endOffset > Math.max(scannedEndOffset, listener.getMappedEndOffset());
    }

    private void onHighWatermark(long endOffset) {
        if (!isUnmapped(endOffset)) {
            schedulePoll();
            return;
        }
        continueAfter(
                listener.getSyncTimeout(),
                () -> listener.mapHeaders(endOffset, () -> {
                    scannedEndOffset = endOffset;
                    backoff.reset();
                    schedulePoll();
                }));
    }

    private void continueAfter(Duration delay, Runnable step) {
        reader.schedule(delay, () -> {
            if (!listener.isResultPending()) {
                active = false;
                backoff.reset();
            } else if (syncReceived) {
                syncReceived = false;
                backoff.reset();
                schedulePoll();
            } else {
                step.run();
            }
        });
    }
}
