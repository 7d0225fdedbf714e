/**
 * The identity of an origin partition's records. A topic ID, a leader epoch and an offset do not identify a record,
 * because a restored cluster issues them again. The origin therefore gives each leader epoch a random history ID, and
 * links it to its predecessor. The classes of this package are immutable and do no I/O.
 *
 * <pre>{@code
 * A: epoch 0, from 0 --+-- B: epoch 1, from 700    lost in a restore; a copy holds it up to offset 1,000
 *                      +-- C: epoch 1, from 700    the origin's head
 * }</pre>
 *
 * <p>The path from the oldest entry to the head is the origin's chain. A restore rolls the stored chain back together
 * with the logs, so later epochs get other IDs than the lost ones had. The origin has lost a copy's last records if its
 * chain lacks their ID, or continues from it at a lower offset. That test needs no record, so retention cannot hide a
 * restore. Each entry's incarnation rises when a topic is recreated or a restore reuses an epoch.
 *
 * <p>{@code __sitemirror.histories} is compacted and has one partition. A key is version 1 (1 byte), a random number
 * (8), the partition (4) and the local topic name. A value is a {@code StoredHistory} of {@code history.proto}, with up
 * to 16 entries of the chain and 16 lost ones. Of a partition's records, the first with the highest generation is
 * current, and no worker uses an ID before it has read it there. If the topic does not answer within 1 s, records and
 * commits proceed without an ID.
 *
 * <p>IDs are no evidence in these cases, in which leader epochs and a comparison of records decide:
 *
 * <ul>
 *   <li>The records are older than the last 16 leader epochs, or either site runs 023d4171.
 *   <li>The origin's {@code __sitemirror.histories} was deleted, or is newer than the backup.
 *   <li>A broker continues its leader epoch after a restore, as from a memory snapshot.
 *   <li>The lost records had no ID yet, the backup has an epoch's first records without its ID, or the restored origin
 *       has deleted all records of its new epoch before a worker saw one.
 * </ul>
 */
package io.sitemirror.worker.history;
