/**
 * Appends idempotent batches with a producer ID, epoch and sequence that the caller chooses. A client, its appenders and
 * all callbacks are confined to one scheduler.
 */
package io.sitemirror.worker.kafka.produce;
