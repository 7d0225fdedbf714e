/**
 * The group coordinator's log and protocol: decodes {@code __consumer_offsets}, and writes offsets and records in
 * transactions. The decoder is stateless; a writer is confined to one scheduler.
 */
package io.sitemirror.worker.kafka.group;
