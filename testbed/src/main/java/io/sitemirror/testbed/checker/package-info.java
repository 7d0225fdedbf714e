/**
 * Checks promises P1 to P8 against what Kafka clients sent and received, and against the shaper's byte counts.
 *
 * <p>The package performs no I/O and reads nothing that a replicator reports, so it judges any replicator. Sites are
 * indexes into the site list; times are milliseconds since the start of the run, passed in by the caller. Public
 * classes are thread-safe. The lock order is {@code GroupHistory}, then {@code PartitionHistory}.
 */
package io.sitemirror.testbed.checker;
