package io.sitemirror.gateway.log;

import io.sitemirror.client.OriginPosition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * What a site's workers know about the records of one {@link PartitionLog}. It knows nothing before its first refresh, and an
 * unknown result makes it outdated. Thread-safe.
 */
public interface Provenance {
    int UNKNOWN_INCARNATION = -1;

    /** Which knowledge a caller of {@link #refresh} needs. */
    enum Currency {
        /** The last answer, unless a result was unknown since. */
        KNOWN,
        /** All that the workers know now. */
        LATEST
    }

    /** Who wrote a non-transactional batch of a copy. */
    enum Writer {
        WORKER,
        APPLICATION,
        UNKNOWN
    }

    /** {@code position} is only a lower bound unless it is {@code exact}. */
    record Conversion(OriginPosition position, boolean exact) {}

    /** Asks the workers, unless the last answer suffices. */
    CompletableFuture<Void> refresh(Currency currency);

    /** Returns false once an earlier result may be wrong. */
    boolean isValid();

    /** Returns whether a result was unknown since the last refresh began. */
    boolean isOutdated();

    /** Returns the incarnation of the record at {@code localOffset}, or {@link #UNKNOWN_INCARNATION} for now. */
    int findIncarnation(long localOffset, Uuid originTopicId, int originEpoch, long originOffset);

    /** Returns the incarnation that an origin's next record gets, if it has {@code leaderEpoch} and {@code offset}. */
    int predictIncarnation(int leaderEpoch, long offset);

    /** Returns the leader epoch of an origin's record before {@code offset} according to its stored history, or -1. */
    int findEpochBefore(long offset);

    /** Returns an origin's coordinates of {@code position} according to its stored history, or null if that does not show them. */
    @Nullable
    OriginPosition decodePosition(long position);

    /** Returns the position at which the latest leader epoch starts that any site is known to have served, or 0. */
    long getLatestEpochStart();

    /** Returns the writer of the batch from {@code baseOffset} up to {@code endOffset}. */
    Writer findWriter(long producerId, long baseOffset, long endOffset);

    /** Notes a marker in the copy. Only workers write both markers and non-transactional batches. */
    void addMarkerProducer(long producerId);

    LocalPrefix getPrefix();

    /** Returns the offsets at which a copy continues after a lost tail or a former topic. */
    List<Long> listSegmentStarts();

    /** Returns the origin position after a copy's last record below {@code localOffset}. */
    CompletableFuture<Conversion> fetchPositionBefore(long localOffset);
}
