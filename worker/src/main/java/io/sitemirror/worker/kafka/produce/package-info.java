/**
 * Appends idempotent batches with a producer ID, epoch and sequence that the caller chooses. A client, its appenders and
 * all callbacks are confined to one scheduler.
 *
 * <p>A slow broker delays only the partitions with a replica on it: {@code RequestPlanner} gives their batches separate
 * requests, and {@code InFlightLimit} lets the bytes in flight follow the latency. {@code BatchCountLimit} keeps the
 * copies from filling a saturated broker's replication rounds.
 */
package io.sitemirror.worker.kafka.produce;
