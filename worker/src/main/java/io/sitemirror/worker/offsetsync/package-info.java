/**
 * Exact translation between local offsets and origin coordinates. This package has the interfaces that sinks and
 * position shards use; its subpackages implement them.
 *
 * <p>Sinks record offset syncs on their own threads. One thread per process reads them back into a shared index.
 * Each translator belongs to its caller's thread, and validates the index against the local logs.
 */
package io.sitemirror.worker.offsetsync;
