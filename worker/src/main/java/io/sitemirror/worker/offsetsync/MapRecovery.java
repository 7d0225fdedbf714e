package io.sitemirror.worker.offsetsync;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.runtime.Cancellable;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Makes a stored offset map agree with the copy's log.
 *
 * <p>Log entries below the end of the map's local leader epoch cannot have been replaced since the map was stored, so
 * that part of the map is kept. The remainder is rebuilt from the records' headers.
 */
final class MapRecovery implements Cancellable {
    private static final Duration RETRY_BACKOFF = Duration.ofMillis(100);

    private final PartitionReader reader;
    private final int leaderEpoch;
    private final long maxEndOffset;
    private final Consumer<OffsetMapBuilder> onRecovered;
    private boolean cancelled;

    /** Recovers the map up to {@code maxEndOffset} or the end of {@code leaderEpoch}, whichever is lower. */
    MapRecovery(PartitionReader reader, int leaderEpoch, long maxEndOffset, Consumer<OffsetMapBuilder> onRecovered) {
        this.reader = reader;
        this.leaderEpoch = leaderEpoch;
        this.maxEndOffset = maxEndOffset;
        this.onRecovered = onRecovered;
    }

    void start(OffsetMap storedMap) {
        if (cancelled) {
            return;
        }
        int storedEpoch = storedMap.progress().localLeaderEpoch();
        reader.lookUpLogStart(logStartOffset -> reader.lookUpEpochEnd(leaderEpoch, epochEnd -> {
            long endOffset = Math.min(maxEndOffset, epochEnd.offset());
            if (endOffset < 0) {
                scheduleRetry(storedMap);
            } else if (storedEpoch < 0 || storedEpoch == leaderEpoch) {
                replayHeaders(storedMap, logStartOffset, endOffset, endOffset);
            } else {
                reader.lookUpEpochEnd(
                        storedEpoch,
                        validEnd -> replayHeaders(storedMap, logStartOffset, validEnd.offset(), endOffset));
            }
        }));
    }

    @Override
    public void cancel() {
        cancelled = true;
        reader.cancelOperations();
    }

    private void scheduleRetry(OffsetMap storedMap) {
        reader.schedule(RETRY_BACKOFF, () -> start(storedMap));
    }

    private void replayHeaders(OffsetMap storedMap, long logStartOffset, long validEndOffset, long endOffset) {
OffsetMap validMap = storedMap.truncateTo(Math.min(endOffset, validEndOffset));
        OffsetMapBuilder builder = new OffsetMapBuilder(validMap, leaderEpoch);
        PartitionReader.HeaderListener listener = new PartitionReader.HeaderListener() {
            @Override
            public boolean onHeader(long copyOffset, OriginHeader header) {
                builder.replayRecord(copyOffset, header);
                return true;
            }

            @Override
            public boolean shouldFetch(long nextOffset) {
                return true;
            }

            @Override
            public void onComplete(long nextOffset) {
                builder.advanceCopyEnd(endOffset, leaderEpoch);
                builder.restoreTrailingProgress(storedMap);
                onRecovered.accept(builder);
            }

            @Override
            public void onLogChanged() {
                scheduleRetry(storedMap);
            }
        };
        long startOffset = Math.max(validMap.progress().copyEndOffset(), logStartOffset);
        if (startOffset < endOffset) {
            reader.scanHeaders(startOffset, endOffset, leaderEpoch, listener);
        } else {
            listener.onComplete(endOffset);
        }
    }
}
