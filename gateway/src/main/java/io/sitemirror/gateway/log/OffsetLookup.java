package io.sitemirror.gateway.log;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Converts between positions and local offsets. Where the two are ambiguous, as around a gap, each result is the one that
 * passes the fewest records at any site. A result may complete on any thread, and fails instead of guessing.
 */
public interface OffsetLookup {
    CompletableFuture<LocalPosition> findLocalPosition(PartitionLog log, long position);

    /** Returns the position of a consumer whose next offset is {@code localOffset}, which must not exceed the log's end. */
    CompletableFuture<Long> findPosition(PartitionLog log, long localOffset);

    /** Returns the position of the log start. */
    CompletableFuture<Long> findStartPosition(PartitionLog log);

    /**
     * Returns the position of offset 0 as a bound of the log. It is {@code BEGINNING}, except in a recreated origin that is still
     * empty. There it is also the end, and must follow the former topic's records, which copies hold.
     */
    CompletableFuture<Long> findZeroPosition(PartitionLog log);

    /**
     * Returns the position of a committed offset, which may be from a lost tail or a deleted topic.
     *
     * @param localEpoch the leader epoch in the commit, or -1
     */
    CompletableFuture<Long> findCommittedPosition(PartitionLog log, long localOffset, int localEpoch);

    /**
     * Returns the position at the end of each lost tail and former topic that a copy holds, after {@code startOffset} and up
     * to {@code endOffset}. A consumer can have passed their records at a site that lacks them.
     */
    CompletableFuture<List<Long>> listSegmentEnds(PartitionLog log, long startOffset, long endOffset);

    /** Returns the local offset of the log start. */
    CompletableFuture<Long> findStartOffset(PartitionLog log);

    /**
     * Returns false only if the log has reached {@code endOffset}, and a consumer receives nothing but markers from
     * {@code startOffset} up to it. The two offsets are then one position.
     */
    CompletableFuture<Boolean> containsRecords(PartitionLog log, long startOffset, long endOffset);
}
