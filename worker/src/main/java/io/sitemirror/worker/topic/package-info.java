/**
 * Topics and their copies as immutable values, and the rules for their names and configs. This package has no I/O.
 * Other packages read {@link io.sitemirror.worker.topic.TopicCatalog} snapshots from any thread.
 *
 * <p>A copy gets its configs as follows, unless {@code topics.overrides} sets them. Other configs are left to the
 * target.
 *
 * <ul>
 *   <li>Cleanup, segment and tiering configs follow the origin's effective values. {@code segment.ms} is at most a
 *       quarter of the retention or 10 minutes, whichever is longer, because a marker's timestamp extends the retention
 *       of its segment.
 *   <li>{@code max.message.bytes} is at least 9/8 of the origin's plus 1 KiB, for the origin header and recompression.
 *       It rises when the copy rejects a batch, and is never lowered.
 *   <li>{@code compression.type} is {@code producer} and {@code message.timestamp.type} is {@code CreateTime}, which
 *       keep the origin's codec and timestamps. The timestamp limits are 2^63 - 2, because Kafka 3 takes the largest
 *       value for unset.
 *   <li>At its creation, a copy gets {@code min.insync.replicas} of half its replicas, rounded up, and no unclean
 *       elections.
 *   <li>A retention of 7310000000000000 means that workers delete the records, and such a compaction lag that
 *       compaction is paused. A limit that the copy keeps is added to that number. A value that ends in 7317 is
 *       temporary.
 * </ul>
 */
package io.sitemirror.worker.topic;
