/** Finds a position in an offset map, and in record headers where the map has no range. */
package io.sitemirror.worker.offsetsync.search;
