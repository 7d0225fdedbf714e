/**
 * Decides which worker owns each shard, and tells every worker of every site. All mutable state belongs to one
 * scheduler; other packages use the thread-safe {@link io.sitemirror.worker.coordination.Membership}.
 *
 * <p>A site's workers form the classic Kafka group {@code __sitemirror.workers} in their own cluster, so a site starts
 * and rebalances while every other site is unreachable. Membership only divides the work. Fencing keeps the results
 * right when two workers disagree.
 *
 * <p>The pools of shards are {@code source} (serves the site's partitions), one {@code sink/ORIGIN} per other site
 * (writes its copies), {@code position} (one shard per partition of {@code __consumer_offsets}) and {@code leader}.
 * Each pool is balanced to within one shard, and tasks keep running during a rebalance. A site stores
 * {@code replication.shards} at its first start. It supports 100 workers, because Kafka stores all members' assignments
 * in one record.
 *
 * <p>Each worker receives a heartbeat every 250 ms from three others, and removes a failed one from the group, which is
 * faster than the session timeout of 6 s. A worker evicts a silent peer only a few times, so that a blocked port does
 * not cause endless rebalances. A worker that is cut off from a site or broker which its peers reach gives up its shards.
 *
 * <p>Each worker measures how long work waits for its threads, and sends that in its heartbeats. One that is much slower
 * than its peers keeps a quarter of its share, or leaves the group unless it is the last member. See {@code ShardWeight}.
 *
 * <p>Each worker follows every other site's assignment through two workers of that site. A cluster stores its own alias
 * and the first cluster ID that it sees for each other alias, and refuses a later mismatch.
 *
 * <p>The messages are in {@code coordination.proto}. The group has the protocol type {@code sitemirror} and the
 * protocol {@code v1}, and {@code group.instance.id} is the advertised address. JoinGroup carries
 * {@code WorkerMetadata}, and SyncGroup {@code ShardAssignment}. The services {@code HEARTBEAT} and {@code DIRECTORY}
 * carry {@code Announcement} messages from the accepting worker.
 */
package io.sitemirror.worker.coordination;
