/**
 * The origin's end of the data lane: it serves the subscriptions of other sites from the local logs and holds no
 * durable state. Everything runs on one scheduler, which is also that of its log reader.
 *
 * <p>Partitions at the end of their log share one incremental fetch session per broker among all targets. Lagging
 * partitions use sessionless fetches on other connections, so that a backlog does not delay live records. Every fetch
 * carries the topic ID and leader epoch, so a recreated topic or a truncated log is detected before a record is read
 * from it.
 *
 * <p>Partitions are sent by topic priority, and current ones before backlogs. A backlog slows down while positions are
 * late and broker requests queue, but never below the rate at which it shrinks as fast as producers write. The partitions
 * of one slow broker at the target can take only a part of the credit ({@code ReplicaCredit}).
 *
 * <p>A worker also serves its copies to a peer, which is another target of the same origin. The peer asks when the
 * origin is unreachable, and before it passes a gap that the origin reports, because records cannot be inserted later.
 * These rules keep the peer's copy exact:
 *
 * <ul>
 *   <li>The serving copy must hold the peer's last record, or history IDs must show that it did. Leader epochs suffice
 *       only where a mistake cannot pass a record that the origin has.
 *   <li>A lost tail is served from the last offset that the peer certainly has. The peer drops the records that it
 *       finds in its earlier segments.
 *   <li>Records that compaction has removed are passed, because later ones supersede them. A peer that is more than
 *       {@code delete.retention.ms} behind waits for the origin there, because one can have been a tombstone. So it does
 *       at any skipped offset, unless this copy has had all tombstones that it needs ({@code TombstoneCoverage}).
 *   <li>At records that retention has deleted, and at skipped offsets of a map that was rebuilt from headers, the peer
 *       waits for the origin. It passes them once the origin lacks them too or is declared lost.
 *   <li>Foreign and adopted records are never served. The last event names the end of the latter, and the peer reports
 *       those that it lacks. No record is served to its origin, or to a site that the
 *       origin's flows leave out.
 *   <li>An answer at a gap waits until a former owner's last batch is fenced, and until the writer has appended the
 *       queued records that the origin may have lost.
 * </ul>
 *
 * <p>After a gap, the peer audits the answers: {@code CopyAudit} names the last record of each lost tail, and
 * {@code CopyLookup} searches the peer's copy for it.
 */
package io.sitemirror.worker.source;
