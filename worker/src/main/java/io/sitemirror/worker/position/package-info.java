/**
 * Mirrors consumer positions: exports local commits as checkpoints in origin coordinates, merges those of other sites,
 * and commits their translations. All state belongs to one scheduler; only {@code CheckpointService}
 * is called from other threads. Large imports and the ticks of a saturated scheduler run several shards' engines in parallel,
 * while that scheduler does nothing else. See docs/positions.md.
 */
package io.sitemirror.worker.position;
