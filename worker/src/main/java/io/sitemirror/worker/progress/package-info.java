/** Stores how current each shard is, so that lag and checkpoint age continue across restarts and takeovers. */
package io.sitemirror.worker.progress;
