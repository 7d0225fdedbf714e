/**
 * Appends other sites' records to their local copies exactly once: fence, read the tail, append.
 * Everything except {@link io.sitemirror.worker.sink.Sink} is confined to one scheduler.
 *
 * <p>Each copied record gets the last header {@code sitemirror.origin}. Its value is big-endian: format version 1 (1
 * byte), origin topic ID (16), origin leader epoch (4) and origin offset (8). The copy's log is therefore the only
 * progress that a new owner needs. While no internal topic can store a gap, the header {@code sitemirror.gaps} precedes
 * it, with the origin header's value followed by the message {@code UnstoredGaps} of {@code offset_sync.proto}.
 *
 * <p>Records are appended in idempotent, non-transactional batches, one at a time per partition. No copied record is
 * ever part of an aborted transaction, so both isolation levels read the same records.
 *
 * <p>A batch ends at each change of codec and each timestamp below -1. If the waiting records have 200 such changes,
 * they are merged under their first codec, so that the partition catches up.
 */
package io.sitemirror.worker.sink;
