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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A summary of a copy from its last copied batch on, built by adding batches in log order.
 *
 * <p>An origin header does not make a batch a copied one: an application can forward the header, and a log that lost
 * its tail can accept a batch after a gap. A copied batch follows, with no other copied batch in between, a claim
 * marker, or a marker or a copied batch of the same producer ID and epoch. Where retention or compaction has removed
 * that predecessor, any marker of the producer ID suffices, because no stock producer writes both markers and
 * non-transactional batches.
 */
public final class CopyTailSummary {
    record Producer(long id, short epoch) {}

    private final Set<Long> unfencedProducerIds = new HashSet<>();
    private final Set<Long> markerProducerIds = new HashSet<>();
    private final Set<Producer> markersAfterLastBatch = new HashSet<>();
    /** The markers, except claims, after the last batch that was known to be a sink's when it was added. */
    private final Set<Producer> markersInLogOrder = new LinkedHashSet<>();

    private final Set<Producer> markersAfterClaim = new HashSet<>();
    private final Set<Producer> claimedProducers = new HashSet<>();
    private final Set<Long> foreignProducerIds = new HashSet<>();
    /** The producer IDs of all batches that have origin headers but no valid predecessor. */
    private final Set<Long> rejectedProducerIds = new HashSet<>();
    /** The initial sequences of the claim markers after the last batch. */
    private final Set<Integer> claimSequences = new HashSet<>();
    /** By producer ID, the last offset of the batches that have origin headers but no valid predecessor. */
    private final Map<Long, Long> unexpectedOffsets = new HashMap<>();

    private final boolean startsCopy;
    private final long misplacedOffset;
    private @Nullable Producer lastProducer;
    /** The producer of the batch before {@link #identifiedEndOffset}, or else that of a marker at offset 0. */
    private @Nullable Producer identifiedProducer;

    private @Nullable OriginHeader lastHeader;
    private @Nullable RecordFingerprint lastRecord;
    private int nextSequence = -1;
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
     * @param knownProducerIds producer IDs that have written markers, or that are known to be a sink's
     * @param misplacedOffset base offset of a batch that is known to follow a gap, or -1
     */
    CopyTailSummary(long startOffset, boolean startsCopy, Set<Long> knownProducerIds, long misplacedOffset) {
        this.startsCopy = startsCopy;
        this.misplacedOffset = misplacedOffset;
        nextOffset = startOffset;
        complete = startOffset == 0;
        markerProducerIds.addAll(knownProducerIds);
    }

    /** Starts a summary as if the batch of {@code stored} and its predecessor had been added. */
    CopyTailSummary(StoredTail stored, Set<Long> knownProducerIds) {
        this(stored.end().offset(), false, knownProducerIds, -1);
        setLastBatch(new Producer(stored.producerId(), stored.producerEpoch()));
        addProducer(stored.producerId(), stored.producerEpoch());
        predecessorUnread = false;
        lastRecord = stored.lastRecord();
        nextSequence = stored.nextSequence();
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
            Producer producer = new Producer(batch.producerId(), batch.producerEpoch());
            markerProducerIds.add(producer.id());
            if (foreignProducerIds.contains(producer.id())) {
                return;
            }
            if (batch.baseOffset() == 0) {
                identifiedProducer = producer;
            }
            markersAfterLastBatch.add(producer);
            if (markersInLogOrder.add(producer) && !claimSequences.isEmpty()) {
                markersAfterClaim.add(producer);
            }
            addProducer(batch.producerId(), batch.producerEpoch());
            return;
        }
        if (batch.kind() == LogBatch.Kind.TRANSACTIONAL || batch.producerId() < 0) {
            addForeignBatch(batch);
            return;
        }
        try (RecordIterator records = batch.openValidRecords()) {
            LogRecord record = records.readNext();
            OriginHeader header = record == null ? null : findHeader(record);
            if (record == null) {
                entriesRemoved = true;
                addProducer(batch.producerId(), batch.producerEpoch());
            } else if (header == null) {
                foreignOffset = batch.lastOffset();
            } else {
                if (tryAddCopiedBatch(batch, header)) {
                    nextSequence = (int) ((batch.baseSequence() + nextOffset - batch.baseOffset()) & Integer.MAX_VALUE);
                    for (; record != null; record = records.readNext()) {
                        lastHeader = findHeader(record);
                        lastRecord = lastHeader != null && record.offset() == batch.lastOffset()
                                ? RecordFingerprint.of(lastHeader, record)
                                : null;
                    }
                } else {
                    unexpectedOffsets.put(batch.producerId(), batch.lastOffset());
                    rejectedProducerIds.add(batch.producerId());
                }
                if (!isForeignProducer(batch.producerId())) {
                    addProducer(batch.producerId(), batch.producerEpoch());
                }
            }
        }
    }

    /** Returns whether the added batches show that {@code producerId} is another application's. */
    boolean isForeignProducer(long producerId) {
        return foreignProducerIds.contains(producerId)
                || (rejectedProducerIds.contains(producerId) && !markerProducerIds.contains(producerId));
    }

    /** Returns the producer of the last copied batch, or else that of a marker at offset 0, or null. */
    @Nullable
    Producer getLastWriter() {
        return isLastProducerIdentified() ? lastProducer : identifiedProducer;
    }

    /** Returns the distinct markers after the last copied batch in log order, without claims and foreign ones. */
    List<Producer> getSinkMarkers() {
        return markersInLogOrder.stream()
                .filter(marker -> !foreignProducerIds.contains(marker.id()))
                .toList();
    }

    boolean followsClaim(Producer marker) {
        return markersAfterClaim.contains(marker);
    }

    long getNextOffset() {
        return nextOffset;
    }

    /** Returns whether the last copied batch, or the entry that validates it, may lie before the start offset. */
    boolean isPredecessorUnread() {
        return predecessorUnread;
    }

    /**
     * Returns whether only a marker before the start offset can show if a batch after a claim is a sink's.
     *
     * @param activeProducerIds the IDs whose state the leader has. That state tells whether there is such a marker, and
     *     a producer with neither a marker nor a later epoch than 0 is an application.
     */
    boolean hasUnidentifiedClaim(Set<Long> activeProducerIds) {
        return claimedProducers.stream()
                .anyMatch(producer -> !markerProducerIds.contains(producer.id())
                        && (producer.epoch() > 0 || !activeProducerIds.contains(producer.id())));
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
            recorder.recordLastRecord(
                    lastBatchEndOffset - 1, lastProducer.id(), lastProducer.epoch(), nextSequence, record);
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

    boolean isUnfencedProducer(long producerId) {
        return unfencedProducerIds.contains(producerId);
    }

    boolean hasUnfencedProducers() {
        return !unfencedProducerIds.isEmpty();
    }

    private void addForeignBatch(LogBatch batch) {
        foreignOffset = batch.lastOffset();
        foreignProducerIds.add(batch.producerId());
        unfencedProducerIds.remove(batch.producerId());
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
        boolean continuesClaim = !claimSequences.isEmpty()
                && lastProducer != null
                && (markerProducerIds.contains(producer.id()) || isLaterOriginRecord(firstHeader));
        if (continuesClaim) {
            claimedProducers.add(producer);
        }
        boolean valid = startsClaim
                || continuesClaim
                || markersAfterLastBatch.contains(producer)
                || producer.equals(lastProducer)
                // The last batch may be a foreign one that was accepted after a gap.
                || (!isLastProducerIdentified()
                        && (producer.equals(identifiedProducer) || markersInLogOrder.contains(producer)))
                || (markerProducerIds.contains(producer.id()) && isNextOriginRecord(firstHeader));
        boolean predecessorKnown = !entriesRemoved && (lastProducer == null ? startsCopy : isLastProducerIdentified());
        if (batch.baseOffset() == misplacedOffset || (!valid && predecessorKnown)) {
            return false;
        }
        identifiedEndOffset = getCopiedEndOffset();
        identifiedProducer = getLastWriter();
        predecessorUnread = !valid && !entriesRemoved;
        setLastBatch(producer);
        return true;
    }

    private void setLastBatch(Producer producer) {
        lastProducer = producer;
        lastBatchEndOffset = nextOffset;
        entriesRemoved = false;
        complete = true;
        markersAfterLastBatch.clear();
        foreignOffset = Math.max(foreignOffset, findUnexpectedOffset(false));
        unexpectedOffsets.clear();
        if (isLastProducerIdentified()) {
            unfencedProducerIds.clear();
            claimSequences.clear();
            markersInLogOrder.clear();
            markersAfterClaim.clear();
            claimedProducers.clear();
        }
    }

    private boolean isLaterOriginRecord(OriginHeader header) {
        return lastHeader != null
                && header.topicId().equals(lastHeader.topicId())
                && header.offset() > lastHeader.offset();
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
