/** The interface between a position shard's I/O and its decisions. */
package io.sitemirror.worker.position.engine;
