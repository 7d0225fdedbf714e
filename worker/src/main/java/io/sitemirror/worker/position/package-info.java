/**
 * Mirrors consumer positions: exports local commits as checkpoints in origin coordinates, merges those of other sites,
 * and commits their translations. All state is confined to one scheduler; only {@code CheckpointService}
 * is called from other threads. See docs/positions.md.
 */
package io.sitemirror.worker.position;
