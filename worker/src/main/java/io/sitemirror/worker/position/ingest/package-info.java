/** Turns the records of {@code __consumer_offsets} into the checkpoints of the local site. */
package io.sitemirror.worker.position.ingest;
