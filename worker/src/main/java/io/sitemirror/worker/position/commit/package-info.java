/**
 * Plans translations and commits them in transactions.
 *
 * <p>A translation must not overwrite a consumer that has just started, or an operator's reset. A plain OffsetCommit
 * has no such condition, so the owner of a partition of {@code __consumer_offsets} uses a transaction that writes to no
 * other partition:
 *
 * <ul>
 *   <li>It sends the offsets, with one TxnOffsetCommit per group.
 *   <li>It reads the partition until it sees them, and has then seen everything that they would replace.
 *   <li>It aborts if a local commit or a new member came first, and otherwise commits. Kafka orders commits by their
 *       record offsets, so a later local commit prevails.
 *   <li>It takes the outcome from the marker in the partition, never from the coordinator's answer.
 * </ul>
 *
 * <p>A transactional ID is unusable while its coordinator waits for a failed broker. Each shard therefore has 256 IDs:
 * {@code __sitemirror.positions.SHARD}, and the same with {@code .alternate}, {@code .2}, {@code .3} and so on. It
 * prefers one whose partition of {@code __transaction_state} is on the brokers of its offsets partition, and changes to
 * one on other brokers after a stall or a slow write, for as long as the offsets partition is slow and five minutes more.
 * A step has stalled if it takes three times as long as the shard's recent ones. After any failure the shard first writes
 * its claim again, so that it sends no marker towards an unwritable partition, where that would delay the coordinator's
 * other markers.
 *
 * <p>A transaction has six replicated writes in a row: AddOffsetsToTxn, the first commit, which the broker verifies, the
 * other commits, the decision, the marker and the completion. While it takes over a second, three IDs take turns. The next
 * transaction is then opened in advance with a commit of the group {@code __sitemirror.positions.standby.N}, and the previous
 * one completes in the background, so three writes remain. Only one transaction at a time holds the offsets of applications.
 *
 * <p>The transaction timeout is short, because consumers cannot fetch the offsets of an open transaction if all workers
 * die.
 */
package io.sitemirror.worker.position.commit;
