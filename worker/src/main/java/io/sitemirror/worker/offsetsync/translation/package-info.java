/**
 * Keeps the translation state of each local partition, and reports when a result may have changed.
 *
 * <p>A commit of offset 150 in a leader epoch that ends at 100 has two possible causes. The consumer has read a tail
 * that the log has since lost, or its client commits the first epoch that it saw, as Sarama does. Kafka keeps no trace
 * of a truncation, so workers sample every log end each 5 s. They ignore the commit's epoch only if the log has the
 * offset, the epoch was not seen to reach it, and one of these holds:
 *
 * <ul>
 *   <li>The partition has several replicas and no unclean elections, and the next epoch had a leader.
 *   <li>The commit is 5 minutes later than the first sight of a later epoch. A consumer notices a truncation within the
 *       default {@code max.poll.interval.ms}.
 *   <li>The group's previous commit was judged so.
 * </ul>
 *
 * <p>Otherwise the position stays in the lost tail, and is reported as inexact. A commit beyond the log end belongs to
 * a deleted topic or a lost tail, and leaves the group's checkpoint unchanged. An offset without a leader epoch is
 * truncated if an election that may be unclean may have followed its commit, and the log ends below it or has a later
 * entry there.
 */
package io.sitemirror.worker.offsetsync.translation;
