/** The bounded offset map of one copy. No class here does I/O. */
package io.sitemirror.worker.offsetsync.map;
