/**
 * Deletes the keys of a compacted copy whose tombstones the origin removed before they were copied. It runs on the sink's
 * thread. See journal/bugs/missed-tombstones.md.
 */
package io.sitemirror.worker.sink.tombstone;
