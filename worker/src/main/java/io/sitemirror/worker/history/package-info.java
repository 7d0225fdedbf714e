/**
 * The identity of an origin partition's records. A topic ID, a leader epoch and an offset do not identify a record,
 * because a restored cluster issues them again. The origin therefore gives each leader epoch a random history ID, and
 * links it to its predecessor. The classes of this package are immutable and do no I/O.
 */
package io.sitemirror.worker.history;
