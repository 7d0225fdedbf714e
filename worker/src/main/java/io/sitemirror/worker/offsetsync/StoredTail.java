package io.sitemirror.worker.offsetsync;

import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.fetch.LogPosition;

/**
 * The last copied record according to the offset syncs. It spares a takeover the read of that record's batch.
 *
 * @param end follows the record. The log still has the record if a fetch at this position reports no divergence.
 * @param nextSequence the sequence that follows the record, or -1 if it is unknown
 */
public record StoredTail(
        LogPosition end, long producerId, short producerEpoch, int nextSequence, RecordFingerprint lastRecord) {}
