package io.sitemirror.worker.offsetsync;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Records the events of one copy in log order: an event is recorded only after all records that precede it have been
 * acknowledged and recorded. No method blocks. After a truncation of the copy, the sink closes the recorder, fences
 * again and opens a new one.
 */
public interface PartitionRecorder {
    /** The copy offset and the origin position at which a call of {@link #recordStart} ended the previous segment. */
    record SegmentEnd(long copyOffset, OriginPosition position) {}

    /** The position after a copied record. It is valid only if the copy's leader epoch in {@code copyEnd} reaches that offset. */
    record ArchivedEnd(OriginPosition position, LogPosition copyEnd) {}

    /** Returns the position up to which the copy is complete, or null if it has neither a header nor stored syncs. */
    @Nullable
    OriginPosition getResumePosition();

    /** Returns an origin offset at or below the one at which copying of the current origin topic started. */
    default long getStreamStartOffset() {
        return 0;
    }

    /** Returns the copy offsets of the recent calls of {@link #recordStart}, also by earlier owners. */
    List<Long> getSegmentStartOffsets();

    /** Returns the end of the last recent segment of {@code originTopicId} that another one follows by {@code maxCopyOffset}. */
    @Nullable
    SegmentEnd findSegmentEnd(Uuid originTopicId, long maxCopyOffset);

    /** Returns all that has been recorded, also by earlier owners. */
    MappedRecords getMap();

    /** Returns the ID whose chain has the records of the current segment, or {@link HistoryEntry#NO_ID}. */
    default long getHistoryId() {
        return HistoryEntry.NO_ID;
    }

    /** Records that the chain of {@code historyId} has all records of the current segment. */
    default void recordHistoryId(long historyId) {}

    /**
     * Returns the position after the last mapped record whose origin leader epoch is at most {@code maxLeaderEpoch}, or
     * null if there is none from {@code minCopyOffset} on. The copy need not hold that record any more.
     */
    @Nullable
    OriginPosition findCopiedEpochEnd(int maxLeaderEpoch, long minCopyOffset);

    /** Like {@link #findCopiedEpochEnd}, but searches the current segment's archived ranges, which only a compacted copy has. */
    default @Nullable ArchivedEnd findArchivedEpochEnd(int maxLeaderEpoch, long minCopyOffset) {
        return null;
    }

    /** Returns the copy offset at which the stored syncs ended when this recorder was opened. */
    long getStoredEndOffset();

    /** Returns null unless the resume position is from stored syncs whose leader epoch is deleted from the copy. */
    default @Nullable DeletedEpochEnd getDeletedEpochEnd() {
        return null;
    }

    /**
     * Records that the stream starts or restarts at {@code position}: the first start, a point of divergence, or the
     * start of a new incarnation of the origin topic.
     */
    void recordStart(OriginPosition position);

    /** Records one acknowledged record without allocating. {@link #recordCopyEnd} follows the last one of a batch. */
    void recordAppend(long copyOffset, int originLeaderEpoch, long originOffset);

    /** Describes the last copied record and its batch's producer, for {@link SyncRecorder#findStoredTail}. */
    void recordLastRecord(
            long copyOffset, long producerId, short producerEpoch, int nextSequence, RecordFingerprint record);

    /**
     * Records that all records below {@code copyEndOffset} have been recorded, after a batch or a local marker.
     *
     * @param localLeaderEpoch the copy's leader epoch as known <em>before</em> the batch was sent, or the leader epoch
     *     of a marker that was read, or -1. A stale value only costs reads; a later one would hide a truncation.
     */
    void recordCopyEnd(long copyEndOffset, int localLeaderEpoch);

    /** Records that the origin has only markers, aborted records or compaction gaps up to {@code nextPosition}. */
    void recordProgress(OriginPosition nextPosition);

    /** Records that retention deleted the origin's records up to {@code nextPosition} before they were copied. */
    void recordLoss(OriginPosition nextPosition);

    /**
     * Returns whether the next append should wait, because the last divergence or loss is not stored yet. The headers of
     * later records may not show it to a successor.
     */
    default boolean isGapUnstored() {
        return false;
    }

    /** Returns the encoded gaps that the next records must carry because no internal topic has them, or null. */
    default byte @Nullable [] findUnstoredGaps() {
        return null;
    }

    /** Stores what has been recorded, and releases the recorder. */
    void close();
}
