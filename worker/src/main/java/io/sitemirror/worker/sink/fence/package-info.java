/**
 * Excludes former owners from a copy, and appends to it exactly once.
 *
 * <p>A former owner may be paused with a batch in flight. The new owner excludes it from each partition in one of two
 * ways, reads the log up to its own marker, and resumes after the origin header of the last copied batch.
 *
 * <ul>
 *   <li>A fence commits an empty transaction of the ID {@code __sitemirror.sink.ORIGIN.SHARD} with a new epoch, so that
 *       brokers reject the former owner's batch.
 *   <li>A claim aborts a transaction of a new ID with the suffix {@code .claim-UUID}. One claim covers 2,000 partitions
 *       of any shards, and works while the shard's own ID has an incomplete transaction.
 * </ul>
 *
 * <p>A claim is safe without any assumption about time or membership. A writer creates a batch only when it has
 * appended or read every entry before its known end. A batch after the claim's marker is acknowledged beyond that end,
 * so the former owner reads the gap, finds the marker and stops. Its last batch has the same producer ID, epoch and
 * sequence as the new owner's first. The broker appends only one of the two, and the new owner reads the log to learn
 * which.
 *
 * <p>A slow broker can write the shard's own marker after the claim that it caused. That repeats only the partition's
 * takeover, or restarts the sequence of a partition that had no producer state. Another session's marker restarts no
 * sequence: that session ignores a claim before its marker, so it would take the broker's answer to a duplicate
 * sequence for the append of its own batch.
 *
 * <p>A batch counts as copied only if it follows a claim, or a marker or copied batch of its own producer ID and epoch.
 * That excludes applications that forward an origin header. After a failed request, a leader change or an unexpected
 * offset, the writer reads the log before it appends again. It sends no batch later than 5 s after the leader has
 * confirmed its epoch and log end on the same connection.
 *
 * <p>Brokers forget a fence in three ways:
 *
 * <ul>
 *   <li>A producer's state expires by the timestamp of its last batch. Batches older than a quarter of
 *       {@code producer.id.expiration.ms} therefore use a second ID with the suffix
 *       {@code .backfill-PRODUCER_ID-EPOCH}, which the next owner fences and never writes with.
 *   <li>An expired transactional ID gets a new producer ID, whose markers fence nobody. An owner that finds an unfenced
 *       producer ID in the log claims the partition, waits 10 s, and writes its first batch with that producer's next
 *       sequence.
 *   <li>A worker can be paused between its check of the log and its socket write. The broker closes that connection
 *       after {@code connections.max.idle.ms}, so a fence must last for that time and a tenth more. With shorter or
 *       unreadable expirations, a new owner repeats its markers or waits for that long.
 * </ul>
 *
 * <p>A delayed batch can still be appended twice if {@code connections.max.idle.ms} is unreadable and above its
 * default, or if the leader's replica is rebuilt during the pause after retention has deleted the fence.
 */
package io.sitemirror.worker.sink.fence;
