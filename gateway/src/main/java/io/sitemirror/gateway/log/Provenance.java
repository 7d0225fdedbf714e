package io.sitemirror.gateway.log;

import org.apache.kafka.common.Uuid;

/** What a site's workers have stored about the records of one local partition. Thread-safe. */
public interface Provenance {
    int UNKNOWN_INCARNATION = -1;

    /** Returns the incarnation of the record at {@code localOffset}, or {@link #UNKNOWN_INCARNATION} for now. */
    int findIncarnation(long localOffset, Uuid originTopicId, int originEpoch, long originOffset);

    /** Increases whenever an earlier result of {@link #findIncarnation} may have changed. */
    int getRevision();

    /** Returns whether the non-transactional batches of {@code producerId} are known to be copied by a worker. */
    boolean isSinkProducer(long producerId);

    /** Notes a marker in the copy. Only workers write both markers and non-transactional batches. */
    void addMarkerProducer(long producerId);
}
