package io.sitemirror.worker.sink.fence;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.offsetsync.StoredTail;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A summary of a copy from its last copied batch on, built by adding batches in log order.
 *
 * <p>An origin header does not make a batch a copied one: an application can forward the header, and a log that lost its tail can accept a batch after a gap. A copied batch follows, with no other copied batch in between, a claim marker, or a marker or a copied batch of the same producer ID and epoch. Where retention or compaction has removed that predecessor, any marker of the producer ID suffices, because no stock producer writes both markers and non-transactional batches.
 */
public final class CopyTailSummary {
    private record Producer(long id, short epoch) {}

    private final Set<Long> unfencedProducerIds = new HashSet<>();
    private final Set<Long> markerProducerIds = new HashSet<>();
    private final Set<Producer> markersAfterLastBatch = new HashSet<>();
    /** The initial sequences of the claim markers after the last batch. */
    private final Set<Integer> claimSequences = new HashSet<>();
    /** By producer ID, the last offset of the batches that have origin headers but no valid predecessor. */
    private final Map<Long, Long> unexpectedOffsets = new HashMap<>();

    private final boolean startsCopy;
    private final long misplacedOffset;
    private @Nullable Producer lastProducer;
    private @Nullable OriginHeader lastHeader;
    private @Nullable RecordFingerprint lastRecord;
    private long nextOffset;
    private long lastBatchEndOffset;
    /** The end of the last batch whose producer ID had a marker when a later batch was added. */
    private long identifiedEndOffset;

    private long foreignOffset = -1;
    private boolean entriesRemoved;
    private boolean predecessorUnread = true;
    private boolean complete;

    /**
     * Starts a summary at {@code startOffset}.
     *
     * @param startsCopy whether no sink has written below {@code startOffset}
     * @param misplacedOffset base offset of a batch that is known to follow a gap, or -1
     */
    CopyTailSummary(long startOffset, boolean startsCopy, long primaryProducerId, long misplacedOffset) {
        this.startsCopy = startsCopy;
        this.misplacedOffset = misplacedOffset;
        nextOffset = startOffset;
        complete = startOffset == 0;
        markerProducerIds.add(primaryProducerId);
    }

    /** Starts a summary as if the batch of {@code stored} and its predecessor had been added. */
    CopyTailSummary(StoredTail stored, long primaryProducerId) {
        this(stored.end().offset(), false, primaryProducerId, -1);
        markerProducerIds.add(stored.producerId());
        setLastBatch(new Producer(stored.producerId(), stored.producerEpoch()));
        addProducer(stored.producerId(), stored.producerEpoch());
        predecessorUnread = false;
        lastRecord = stored.lastRecord();
        lastHeader = lastRecord.coordinates();
    }

    void addBatch(LogBatch batch) {
        complete &= batch.baseOffset() <= nextOffset;
        entriesRemoved |= batch.baseOffset() > nextOffset;
        nextOffset = batch.lastOffset() + 1;
        if (PartitionClaim.isClaimMarker(batch)) {
            claimSequences.add(PartitionClaim.getInitialSequence(batch.baseOffset()));
            markersAfterLastBatch.add(new Producer(batch.producerId(), batch.producerEpoch()));
            return;
        }
        if (batch.isMarker()) {
            markerProducerIds.add(batch.producerId());
            markersAfterLastBatch.add(new Producer(batch.producerId(), batch.producerEpoch()));
            addProducer(batch.producerId(), batch.producerEpoch());
            return;
        }
        try (RecordIterator records = batch.openValidRecords()) {
            LogRecord record = records.readNext();
            OriginHeader header = record == null ? null : findHeader(record);
            if (record == null) {
                entriesRemoved = true;
                addProducer(batch.producerId(), batch.producerEpoch());
            } else if (batch.kind() == LogBatch.Kind.TRANSACTIONAL || batch.producerId() < 0 || header == null) {
                foreignOffset = batch.lastOffset();
            } else {
                if (tryAddCopiedBatch(batch, header)) {
                    for (; record != null; record = records.readNext()) {
                        lastHeader = findHeader(record);
                        lastRecord = lastHeader != null && record.offset() == batch.lastOffset()
                                ? RecordFingerprint.of(lastHeader, record)
                                : null;
                    }
                } else {
                    unexpectedOffsets.put(batch.producerId(), batch.lastOffset());
                }
                addProducer(batch.producerId(), batch.producerEpoch());
            }
        }
    }

    public long getNextOffset() {
        return nextOffset;
    }

    /** Returns whether the last copied batch, or the entry that validates it, may lie before the start offset. */
    boolean isPredecessorUnread() {
        return predecessorUnread;
    }

    /** Returns whether a marker of {@code producer} follows the last copied batch. */
    boolean hasTrailingMarker(ProducerIdentity producer) {
        return markersAfterLastBatch.contains(new Producer(producer.producerId(), producer.epoch()));
    }

    /** Returns the offset after the last copied batch, or 0 if there is none. */
    public long getCopiedEndOffset() {
        return isLastProducerIdentified() ? lastBatchEndOffset : identifiedEndOffset;
    }

    /** Returns the last copied record, or null if it is gone. */
    @Nullable
    public RecordFingerprint getLastRecord() {
        return isLastProducerIdentified() ? lastRecord : null;
    }

    /** Passes the last copied record, if it is known, to {@code recorder}. */
    public void recordLastRecord(PartitionRecorder recorder) {
        RecordFingerprint record = getLastRecord();
        if (record != null && lastProducer != null) {
            recorder.recordLastRecord(lastBatchEndOffset - 1, lastProducer.id(), lastProducer.epoch(), record);
        }
    }

    /** Returns the offset of the last record that another application wrote, or -1. */
    public long getForeignOffset() {
        long offset = Math.max(foreignOffset, findUnexpectedOffset(false));
        return isLastProducerIdentified() ? offset : Math.max(offset, lastBatchEndOffset - 1);
    }

    /** Returns the last offset of a sink's batch that does not continue the copy, or -1. */
    public long getMisplacedOffset() {
        return findUnexpectedOffset(true);
    }

    /** Returns whether retention and compaction have removed nothing from the last copied batch on. */
    boolean isComplete() {
        return complete;
    }

    /** Removes {@code producerId} from the IDs whose last entry has epoch 0, and returns whether it was one of them. */
    boolean removeUnfencedProducer(long producerId) {
        return unfencedProducerIds.remove(producerId);
    }

    boolean hasUnfencedProducers() {
        return !unfencedProducerIds.isEmpty();
    }

    private void addProducer(long producerId, short epoch) {
        if (epoch == 0) {
            unfencedProducerIds.add(producerId);
        } else {
            unfencedProducerIds.remove(producerId);
        }
    }

    private boolean tryAddCopiedBatch(LogBatch batch, OriginHeader firstHeader) {
        Producer producer = new Producer(batch.producerId(), batch.producerEpoch());
        boolean startsClaim = claimSequences.contains(batch.baseSequence());
        if (startsClaim) {
            // The copy may have no marker of this producer ID.
            markerProducerIds.add(producer.id());
        }
        // A claim may continue the primary ID after a batch of a backfill ID.
        boolean valid = startsClaim
                || (!claimSequences.isEmpty() && lastProducer != null)
                || markersAfterLastBatch.contains(producer)
                || producer.equals(lastProducer)
                || (markerProducerIds.contains(producer.id()) && isNextOriginRecord(firstHeader));
        boolean predecessorKnown = !entriesRemoved && (startsCopy || isLastProducerIdentified());
        if (batch.baseOffset() == misplacedOffset || (!valid && predecessorKnown)) {
            return false;
        }
        identifiedEndOffset = getCopiedEndOffset();
        predecessorUnread = !valid && !entriesRemoved;
        setLastBatch(producer);
        return true;
    }

    private void setLastBatch(Producer producer) {
        lastProducer = producer;
        lastBatchEndOffset = nextOffset;
        foreignOffset = -1;
        entriesRemoved = false;
        complete = true;
        claimSequences.clear();
        markersAfterLastBatch.clear();
        unexpectedOffsets.clear();
        if (isLastProducerIdentified()) {
            unfencedProducerIds.clear();
        }
    }

    private boolean isNextOriginRecord(OriginHeader header) {
        return lastHeader == null
                ? startsCopy && header.offset() == 0
                : header.topicId().equals(lastHeader.topicId()) && header.offset() == lastHeader.offset() + 1;
    }

    private boolean isLastProducerIdentified() {
        return lastProducer != null && markerProducerIds.contains(lastProducer.id());
    }

    private long findUnexpectedOffset(boolean writtenBySink) {
        return unexpectedOffsets.entrySet().stream()
                .filter(entry -> markerProducerIds.contains(entry.getKey()) == writtenBySink)
                .mapToLong(Map.Entry::getValue)
                .max()
                .orElse(-1);
    }

    private static @Nullable OriginHeader findHeader(LogRecord record) {
        return OriginHeader.find(record.headers()).orElse(null);
    }
}
