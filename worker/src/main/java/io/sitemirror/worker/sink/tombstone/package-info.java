/**
 * Deletes the keys of a compacted copy whose tombstones the origin removed before they were copied. It runs on the sink's
 * thread.
 *
 * <p>When copying reaches a gap that is older than {@code delete.retention.ms} and than 10 s, the partition waits while
 * the worker reads all keys of the origin and of the copy. Each key that has a value only in the copy gets a tombstone
 * with the header {@code sitemirror.inferred}, at an origin offset that has no record. The keys may use 3/32 of the
 * heap at 24 bytes each, and a larger partition is read up to 16 times.
 *
 * <p>A key stays, with {@code possible_missed_tombstones}, if its last value is foreign, adopted, in a lost tail or in
 * a former topic; if the gap comes from a peer's copy; or if {@code delete.retention.ms} is shorter than two scans.
 */
package io.sitemirror.worker.sink.tombstone;
