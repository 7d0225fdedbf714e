/**
 * Appends other sites' records to their local copies exactly once: fence, read the tail, append. See {@code
 * docs/exactly-once.md}. Everything except {@link io.sitemirror.worker.sink.Sink} is confined to one scheduler.
 */
package io.sitemirror.worker.sink;
