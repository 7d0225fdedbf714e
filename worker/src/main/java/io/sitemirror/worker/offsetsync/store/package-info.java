/** Writes offset maps to the internal topic, and reads them back into an index that a process shares. */
package io.sitemirror.worker.offsetsync.store;
