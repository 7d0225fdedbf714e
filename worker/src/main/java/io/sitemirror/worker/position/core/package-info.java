/**
 * Decides which offset each consumer group has at a site. It has no clock and no I/O: {@link
 * io.sitemirror.worker.position.core.GroupMachine} applies events to a group, and the planners are pure functions of a
 * group and a view. One thread owns each group.
 *
 * <p>Each offset has a lineage: the start and the rewinds that it reflects. A commit inherits the lineage of the offset
 * that it replaces, so a move changes no version. A rewind is a backward commit, or a commit without members and leader
 * epoch, and supersedes the inherited lineage. A site takes the furthest checkpoint of each lineage that is not
 * superseded, and then the lowest of those. Checkpoints can arrive in any order and more than once.
 *
 * <p>A run that begins after another site's, passes it, and stops while that one goes on is a trial. Its site reports that
 * in the group's facts once the earlier run has advanced again, and the next advance of the earlier run supersedes it in
 * every partition. Only evidence of an operator's reset exempts a run that began with a rewind.
 *
 * <p>An owner, the origin of a one-way flow and a participant of a conflict ignore other sites' checkpoints in all
 * partitions. A conflict's participants are derived from the versions of all positions; a move suspends the protection
 * until the group runs again. Such a site seeds a position that only others have, and adopts a translation that it has
 * already committed as its own commit. A reset command that ends a conflict gives the other partitions the lowest position.
 * To a third site, a participant without a version is at the log start.
 *
 * <p>A checkpoint also carries gaps: origin records before its position that the group has read at no site. They arise
 * when the committing site lacks a lost tail, the end of a former topic or the first records of the origin, or has
 * deleted records that the group had not read. A site that holds such records keeps the group before them until it has
 * read them, retention removes them, or a forward reset passes them. No reset passes a former topic.
 * A commit at the origin inherits the gaps that the
 * origin cannot fill. Beyond 16 gaps, the oldest losses are merged. Only a lookup of the log start that follows
 * a commit shows that it has passed no deleted record, so each one waits for that.
 *
 * <p>The committing site may not know of a lost tail. A position beyond a copy's end in a later leader epoch therefore
 * advances only once history IDs, the origin or another copy confirm that this epoch continues the copy.
 *
 * <p>An offset counts only while the log has the records that it followed at its commit. {@code OffsetValidator} compares a
 * converted commit with its checkpoint, and any other offset without a leader epoch with the elections and timestamps that
 * follow it. After a truncation, the checkpoints are translated again. A start or rewind without one counts up to the truncation.
 *
 * <p>A seed is the log start that a site commits for a partition which the group may read but has never committed.
 * Seeds cover subscribed and declared topics, and topics of which an {@code assign()} consumer has committed half of
 * the partitions or all but 8. If the group's pattern is unknown, they also cover new origins and similar names of
 * those topics, and every new topic once the group's site has been unreachable for 6 s.
 */
package io.sitemirror.worker.position.core;
