/**
 * Stores how current each shard is and what was lost, so that lag, checkpoint age and incidents outlast restarts and
 * takeovers.
 *
 * <p>In the compacted topic {@code __sitemirror.progress}, a key is the text {@code v1/KIND/SITE/SHARD}, and its value
 * is the time up to which that shard was complete, in milliseconds since 1970 (8 bytes, big-endian). The kinds are
 * {@code RECORDS}, {@code POSITIONS} and {@code FIRST_COPY}, which marks a shard with a new copy until its value is
 * 2^63 - 1. The leader stores the time of the partitions without a copy under the index after the last shard of
 * records.
 *
 * <p>In the compacted topic {@code __sitemirror.incidents}, the key {@code v1/incident/KIND/PARTITION} has an incident
 * as JSON, and {@code v1/acknowledged/KIND/PARTITION} the acknowledged {@code id}. A partition with a new incident
 * pauses until that is stored.
 */
package io.sitemirror.worker.progress;
