/** Stores how current each shard is and what was lost, so that lag, checkpoint age and incidents outlast restarts and takeovers. */
package io.sitemirror.worker.progress;
