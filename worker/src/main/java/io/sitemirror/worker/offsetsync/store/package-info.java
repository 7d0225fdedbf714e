/**
 * Writes offset maps to the internal topic, and reads them back into an index that a process shares.
 *
 * <p>{@code __sitemirror.offset-maps} is compacted and has 32 partitions. Its values are messages of
 * {@code offset_sync.proto}, under three kinds of key:
 *
 * <ul>
 *   <li>Version 1 (1 byte), local topic ID (16) and partition (4): a complete map. It is written at a takeover, a new
 *       segment or a loss, and within 10 s of a change.
 *   <li>The same and a slot (1): a block of archived ranges.
 *   <li>A constant: the new ranges and progress of up to 500 partitions, every 0.2 to 1 s.
 * </ul>
 *
 * <p>Each state carries its writer's fence marker and a sequence number. Readers keep the highest, and append it again
 * after a former owner's older one, so that compaction retains it. The copy's log is authoritative: a map is cut and
 * rebuilt from headers after a leader change, and headers replace it while it is unavailable.
 *
 * <p>Headers show neither a loss nor every divergence, so a map with a new one is also written to the single partition
 * of {@code __sitemirror.offset-gaps}. If both topics lose a gap, positions from other sites can pass a lost tail.
 * Workers read the {@code __sitemirror.offset-syncs} of release 0.1.0 if it exists, and never write it.
 */
package io.sitemirror.worker.offsetsync.store;
