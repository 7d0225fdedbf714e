/**
 * Deletes the records of copies after their origins have. Only the site's leader does so, on the thread of
 * {@link io.sitemirror.worker.retention.RetentionService}, which owns all state of this package.
 *
 * <p>Equal retention settings would let a copy expire records that its origin still has, because the two logs differ in
 * size and segments. The leader instead asks each origin for its log starts every 5 minutes, and deletes the same
 * records with DeleteRecords after {@code replication.deletion-delay}. A copy keeps what a peer lacks for
 * {@code replication.peer-retention}. On a disk below {@code replication.min-free-disk-percent} it keeps only as many
 * offsets for that as it holds anyway, and at least 100,000. A compacted copy gets the policy {@code compact,delete}
 * without limits until its deletion has succeeded.
 *
 * <p>A log start says nothing about the records of a former topic or a lost tail. Those stay for the topic's
 * {@code retention.ms} from the time at which the site learned of their replacement. If the origin has
 * {@code retention.bytes} or is a repartition topic, they also go once the origin has deleted as many later ones.
 *
 * <p>Without the Delete ACL, a copy keeps its records, and receives no further ones while it is on such a disk.
 *
 * <p>{@code __sitemirror.log-starts} is compacted and has one partition. Its {@code TrimRecord} messages of
 * {@code retention.proto} hold the times at which a leader first saw each deletion and replacement. Deleting it
 * restarts the delays.
 */
package io.sitemirror.worker.retention;
