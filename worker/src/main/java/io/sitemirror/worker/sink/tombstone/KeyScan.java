package io.sitemirror.worker.sink.tombstone;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.feed.FeedListener;
import io.sitemirror.worker.feed.FeedSubscription;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.offsetsync.MappedRecords;
import io.sitemirror.worker.offsetsync.map.CopyLayout;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.sink.divergence.SearchScope;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;

/**
 * Reads all of an origin partition and then its copy, to find the keys that have a value only in the copy. A collision of two
 * keys' hashes can only hide such a key.
 */
final class KeyScan implements Cancellable {
    enum Outcome {
        COMPLETE,
        /** One of the logs has changed its history, or is unreadable. */
        INTERRUPTED,
        OUT_OF_MEMORY
    }

    /** The keys whose hashes have the remainder {@code index}. A scan of too many keys is repeated for each share. */
    record KeyShare(int index, int count) {
        static final KeyShare ALL = new KeyShare(0, 1);

        boolean contains(long keyHash) {
            return Math.floorMod(HashCommon.mix(keyHash), count) == index;
        }
    }

    private static final Duration END_CHECK_INTERVAL = Duration.ofMillis(200);

    /** A scan of an unreachable origin must not keep those of other origins waiting. */
    static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);

    /** A hash set at its lowest load. */
    private static final int BYTES_PER_KEY_HASH = 24;

    private final LongSet originKeyHashes = new LongOpenHashSet();
    private final SearchScope scope;
    private final OriginPosition position;
    private final CopyLayout layout;
    private final KeyShare share;
    private final long copyEndOffset;
    private final PendingTombstones tombstones;
    private final RepairBudget.Reservation reservation;
    private final Consumer<Outcome> onFinished;
    private Cancellable reading;
    private long originStartOffset;
    private long originEndOffset;
    private long originReadNanos;
    private boolean hasUndecidedKeys;

    /**
     * Starts the scan.
     *
     * @param position up to which the copy is complete
     * @param layout shows which of the copy's records have the history of {@code position}
     * @param tombstones receives the result
     */
    KeyScan(
            SearchScope scope,
            OriginPosition position,
            CopyLayout layout,
            KeyShare share,
            long copyEndOffset,
            PendingTombstones tombstones,
            RepairBudget.Reservation reservation,
            Consumer<Outcome> onFinished) {
        this.scope = scope;
        this.position = position;
        this.layout = layout;
        this.share = share;
        this.copyEndOffset = copyEndOffset;
        this.tombstones = tombstones;
        this.reservation = reservation;
        this.onFinished = onFinished;
        reading = new OriginReader();
    }

    /** Returns the origin offset up to which the scan has read. */
    long getOriginEndOffset() {
        return originEndOffset;
    }

    /** Returns whether a key that only the copy has may come from a lost tail, a former topic or another writer, and so stays. */
    boolean hasUndecidedKeys() {
        return hasUndecidedKeys;
    }

    /** Returns when the origin ended there. */
    long getOriginReadNanos() {
        return originReadNanos;
    }

    @Override
    public void cancel() {
        reading.cancel();
    }

    private void finishScan(Outcome outcome) {
        cancel();
        onFinished.accept(outcome);
    }

    private boolean reserveMemory() {
        boolean reserved =
                reservation.resize((long) originKeyHashes.size() * BYTES_PER_KEY_HASH + tombstones.getSizeInBytes());
        if (!reserved) {
            finishScan(Outcome.OUT_OF_MEMORY);
        }
        return reserved;
    }

    private void startCopyScan() {
        cancel();
        originReadNanos = scope.scheduler().getNanoTime();
        if (originEndOffset < position.offset()) {
            finishScan(Outcome.INTERRUPTED);
        } else {
            reading = scope.reader()
                    .openCursor(
                            scope.copy(), LogPosition.ofOffset(0), IsolationLevel.READ_UNCOMMITTED, new CopyReader());
        }
    }

    private static long hashKey(ByteBuffer key) {
        CRC32 high = new CRC32();
        CRC32C low = new CRC32C();
        high.update(key.duplicate());
        low.update(key.duplicate());
        return high.getValue() << Integer.SIZE | low.getValue();
    }

    /** Reads up to the end that the origin has then, because a later record may have replaced one during the scan. */
    private final class OriginReader implements FeedListener, Cancellable {
        private final FeedSubscription subscription;
        private final Cancellable endCheck;
        private long progressNanos = scope.scheduler().getNanoTime();

        OriginReader() {
            subscription = scope.feed().start(scope.origin(), position.topicId(), StartPosition.EARLIEST, this);
            long subscribedNanos = subscription.getCaughtUpNanos();
            // A stream that starts at the end of the log has no block.
            endCheck = scope.scheduler().scheduleRepeatedly(END_CHECK_INTERVAL, () -> {
                if (subscription.getCaughtUpNanos() > subscribedNanos) {
                    startCopyScan();
                } else if (scope.scheduler().getNanoTime() - progressNanos > STALL_TIMEOUT.toNanos()) {
                    finishScan(Outcome.INTERRUPTED);
                }
            });
        }

        @Override
        public void cancel() {
            subscription.cancel();
            endCheck.cancel();
        }

        @Override
        public void onStart(OriginPosition start) {
            originStartOffset = start.offset();
            originEndOffset = start.offset();
        }

        @Override
        public void onBlock(RecordBlock block) {
            for (OriginRecord record : block.records()) {
                ByteBuffer key = record.key();
                if (key != null && share.contains(hashKey(key))) {
                    originKeyHashes.add(hashKey(key));
                    if (record.value() == null && record.offset() >= position.offset()) {
                        tombstones.addOriginTombstone(record.offset(), key);
                    }
                }
            }
            originEndOffset = block.nextPosition().offset();
            progressNanos = scope.scheduler().getNanoTime();
            subscription.releaseCredit(block.size());
            if (reserveMemory() && originEndOffset >= block.endOffset()) {
                startCopyScan();
            }
        }

        @Override
        public void onRecordsLost(long firstLostOffset, OriginPosition nextPosition) {
            onStart(nextPosition);
        }

        @Override
        public void onDivergence(long previousOffset, OriginPosition divergence) {
            finishScan(Outcome.INTERRUPTED);
        }

        @Override
        public void onOriginStalled() {
            finishScan(Outcome.INTERRUPTED);
        }
    }

    private final class CopyReader implements LogListener {
        private final MappedRecords map = scope.recorder().getMap();
        private final LongSet markerProducerIds = new LongOpenHashSet();

        @Override
        public void onChunk(LogChunk chunk) {
            for (LogBatch batch : chunk.batches()) {
                if (batch.isMarker()) {
                    markerProducerIds.add(batch.producerId());
                    continue;
                }
                boolean copied = isCopiedBatch(batch);
                try (RecordIterator records = batch.openValidRecords()) {
                    for (LogRecord record = records.readNext(); record != null; record = records.readNext()) {
                        applyRecord(record, copied);
                    }
                }
            }
            if (reserveMemory() && chunk.nextPosition().offset() >= copyEndOffset) {
                finishScan(Outcome.COMPLETE);
            }
        }

        /** No stock producer writes both markers and batches outside transactions. */
        private boolean isCopiedBatch(LogBatch batch) {
            return batch.kind() == LogBatch.Kind.NON_TRANSACTIONAL
                    && (markerProducerIds.contains(batch.producerId())
                            || map.hasSinkProducer(batch.producerId())
                            || map.mapsOffset(batch.baseOffset(), batch.lastOffset() + 1));
        }

        private void applyRecord(LogRecord record, boolean copied) {
            ByteBuffer key = record.key();
            if (key == null || !share.contains(hashKey(key)) || originKeyHashes.contains(hashKey(key))) {
                return;
            }
            long originOffset = findMinOriginOffset(record, copied);
            hasUndecidedKeys |= record.value() != null && originOffset < 0;
            // Retention, and not a tombstone, has removed a record below the origin's log start.
            if (record.value() != null && originOffset >= originStartOffset) {
                tombstones.addDeletedKey(key);
            } else {
                tombstones.removeDeletedKey(key);
            }
        }

        /** Returns a lower bound of the offset at which the origin's current history had {@code record}, or -1 if it may not have. */
        private long findMinOriginOffset(LogRecord record, boolean copied) {
            CopyLayout.Section section = layout.findSection(record.offset());
            if (section == null) {
                return -1;
            }
            if (!section.hasHeaders()) {
                return section.hasReplacedRecords() || originStartOffset > 0 ? -1 : 0;
            }
            return OriginHeader.find(record.headers())
                    .map(OriginHeader::offset)
                    .filter(offset -> copied && offset < section.commonEndOffset())
                    .orElse(-1L);
        }

        @Override
        public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {}

        @Override
        public void onTruncation(long previousOffset, LogPosition divergence) {
            finishScan(Outcome.INTERRUPTED);
        }

        @Override
        public void onError(KafkaException error) {
            scope.onError().accept(error);
        }
    }
}
