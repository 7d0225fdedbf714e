# The Kafka-protocol gateway

A dark site meant restarting 20,000 groups with another address, and a stock consumer that moved into a backlog repeated 17,000 to 105,000 records.
Only something in the client's path can fix that. The `gateway` module is that proxy, and this file has its consumers' side.
[gateway-numbering.md](gateway-numbering.md) has its partitions and offsets, [gateway-fetch-cost.md](gateway-fetch-cost.md) its speed,
[gateway-release.md](gateway-release.md) its routes, producers and security, [gateway-automatic-switch.md](gateway-automatic-switch.md) the election, and
[gateway-ambiguous-histories.md](gateway-ambiguous-histories.md) the histories in which it skipped.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Addressing | One port per broker and site: node `1 + slot * nodesPerSite + brokerId % nodesPerSite`, on a port that follows from its ID. Gateways agree without state. | One port with a fan-out per request. A SCRAM exchange cannot be relayed to several brokers. |
| When a client is authenticated | The first other request is preceded by an empty Metadata request, which only an authenticated connection gets answered. | Following each mechanism's steps |
| Whose principal | Records, commits and memberships use the client's connection, without the gateway's TLS key. The gateway's principal only converts offsets, after the broker has let the client describe the topic. | Lookups on the client's connection: a coordinator is not the partition's leader. |
| When a local offset is valid | For one `PartitionLog`: topic ID, leader epoch, history revision and broker connection. The broker checks the first two in every fetch. | `lastFetchedEpoch`, which would survive elections but not a restore that reuses epochs |
| Commits | Ordinary local offsets, so a group adopts and leaves the gateway without a step. A position beyond a copy is stored as the copy's end. | The virtual offset in the metadata, as in the spike. It overrides a gap at another site, and direct consumers see it. |
| Classic subscriptions and assignments | The local form, with the client's bytes as a trailer | Opaque bytes, which break lag monitors, mixed groups and the broker's upgrade to KIP-848. Invented local names for placeholders, which lag monitors would try to resolve. |
| A partition without a commit | Position 0 if the group has or may have run elsewhere, its member was unknown after a switch, or the origin is new to it. Otherwise the reset policy. | Position 0 after any commit in the topic: a new `latest` group of librdkafka would read its idle partitions' whole history. |
| The route | A record per generation in `__sitemirror.routes`. The latest decision time applies, so a `switch` that reaches only outdated sites still wins. | The highest generation, which such a `switch` lost although it reported success. A quorum, which would refuse the last surviving site. |
| What workers know | Queries on a lasting connection (`position.gateway`), one per group or log | Tails of the offset maps and clamped positions: every switch read them anew, and they showed neither gaps nor adopted records. The `positions` query, with a TLS handshake each. |
| A member that joins before a translation | It gets the translation that the workers may no longer commit (`StartPlanner`). | Holding JoinGroup until the group is current. Former members and other gateways' members still make it active. |
| A restored origin | The gateway reads all sites' histories, remembers what it has served, and sends both to the origin, which raises its incarnation before it answers. | A new incarnation at each restart: the lost history can have had restarts too. Serving only epochs that a peer has stored: an election would stop an isolated site. |
| A gateway that starts without any peer | It serves origins if the last route record has its partition's current leader epoch. A restore starts a new one. | Always, which skips after a restore. Never, which stops the last surviving site. |
| A position from memory that passes records which only the new site holds | Its commit is not stored, so the group's position stays. Members rejoin, and an `assign()` consumer is rewound. | Refusing the commits of that consumer until its restart |
| A position in a leader epoch that the copy has not reached | Its commit is acknowledged and not stored until the copy shows whether its end was lost. | Storing the copy's end, which passes a lost tail. An error, for as long as the origin is dark. |
| A rewind between the stored offset and a checkpoint beyond it | It is stored one below the stored offset, which the workers take for a rewind. | Omitting the leader epoch, which discarded only the unclamped value, and only if the offset changed |
| A first position below the log start | `OFFSET_OUT_OF_RANGE`, after which that connection's `latest` is the log start. At a copy, the workers first say whether only markers are missing. | Plain Kafka semantics: an origin cannot tell a deleted marker from a record, and a move would skip all retained records. |
| Foreign records in a copy | Omitted. The workers convert the offsets on both sides of a batch with an unknown producer. | Stopping, for good |

## The handover

A member that is told that it is unknown drops its positions, and had read on from memory until then. The gateway tells it to rebalance instead, and stores its commit without a member.
The coordinator accepts that only while the group is empty, so members are told together: classic ones 3.3 s after the switch, by delaying a heartbeat's answer, and KIP-848 ones after 5.3 s,
by an empty assignment. Joins wait 0.6 s longer. Members receive records until they are told.

Three things made the pause exceed 8 s, also on idle cores. Each row is the pause of the client that the change concerns, in the kill and failback of `GatewayFaultsIT`.

| Cause | Change | Before | After |
|---|---|---|---|
| librdkafka waits 1 to 2 s after its former member ID is rejected | The gateway repeats the JoinGroup of a member without partitions with no ID. | Two members 8.1-8.3 s; kcat 5.3-5.7 s | 6.0 s; 3.0-3.5 s, with 0.6 s from the next row |
| KafkaJS fetches nothing while its heartbeat is held, and Sarama rejoins at once and waited 3.9 s for nobody | If the gateway has seen the whole group join (`MovingGroup`), heartbeats succeed for 2.5 s, and each step ends when all members have reached it. | KafkaJS 3.5-8.1 s; Sarama 4.4-7.0 s; two Java members 6.6 s | 5.9-8.0 s; 3.2-3.4 s; 6.0 s |
| KafkaJS rejoins only after its fetch of the placeholders, for which it allows 5 s | That fetch returns after 1 s. | 8.0 s | 5.1 s |

Telling a known group at its first heartbeats would join the outage and Kafka's delay of 6 s into one pause. That delay could be halved only by giving the first member a false rebalance timeout.
A group whose members use several gateways keeps the fixed times, so KafkaJS and Sarama can then pause for 3.9 s more.

Both threads of a Java 4.4.0 KIP-848 member spin while its first heartbeat is pending (`AbstractHeartbeatRequestManager.maximumTimeToWait` returns 0), so the gateway no longer holds that, but answers with a retriable error.
Its `poll` can throw "No current assignment for partition" if it is rejected while it owns partitions: the background thread clears the assignment between two calls of `FetchCollector`.
The gateway did that to a member that took over 2 s to revoke, as on saturated cores, and now waits. That is the presumed cause of the one exception, which has not recurred.


| Rejected | Reason |
|---|---|
| Telling each member at its first heartbeat, and holding the joins | The pause would be a heartbeat interval longer. |
| Keeping late commits in the gateway's memory | The partition's next owner can use another gateway. |
| Any unknown member | An expired member could overwrite a reset. `MemberRegistry` must have seen it within its session timeout. |

## The eight safety rules

| Rule | State |
|---|---|
| 1. No position depends on the route | Built |
| 2. Offsets increase strictly | A record is served only once its leader epoch has a history entry. A decrease, or a copy's segment without a higher incarnation, stops the partition and is reported. |
| 3. Never guess | Built |
| 4. The position shard answers OffsetFetch | Built. It waits for the checkpoints from before the switch, of each site that is reachable. |
| 5. Handover commits | Built; `HandoverTest` has each condition. |
| 6. No membership outlives its generation | `switch` removes the members of groups that have only this route's members, and awaits the target's readiness if the former site answers. |
| 7. Only workers or an operator change the route | Built |
| 8. A minority keeps serving | Built; `GatewayFaultsIT` runs each group on both sides of a cut. |

## Evidence

`GatewayIT` runs in every build, with Java 4.4.0 (classic, cooperative, KIP-848, `assign()`) and librdkafka 2.0.2. `testbed/src/test/clients/run-matrix` runs `GatewayFaultsIT` with those,
librdkafka 2.14.1 (classic, KIP-848), KafkaJS 2.2.4 and Sarama 1.22.1, which is Debian's. No current Go client was available. All use `auto.offset.reset=latest` and commit every 500 ms,
and four groups have two members. An idempotent Java producer writes 50 records/s through the gateway. Every group must receive every acknowledged record.

Two runs of the added partitions each lacked one record, of kcat and of the Python consumer, which the test had restarted with SIGTERM. Both programs then committed the record of their last poll
without printing it, which is the presumed cause. The test now kills kcat, and the Python consumer finishes its loop.
No other group skipped a record. The figures are from one run of all 20 scenarios at `131c0a51`, on 4 vCPUs; its last five shared them with a build.

| Scenario | Repeats per subscribed group | Longest gap between records |
|---|---|---|
| North is killed | 0-7. Before the handover 26-154. | 2.1-6.3 s |
| Planned failback | 0-1; before 1-219 | KIP-848 0.7-0.8 s; classic 3.0-6.1 s |
| North is cut and its broker is paused | 0-3; before 23-267 | 1.5-6.4 s |
| Each of two gateways ends, and a planned switch follows | 0-8; Sarama 148 | 1.5-7.1 s; KafkaJS 20 s. Once 19 s for all, presumably the producer's; not traced. |
| Move into a backlog of 15,000 records; a switch to the same site in it | 0-1; 0-146 | 1.8-7.3 s; 0.2-6.1 s, and KafkaJS 8.0 s |
| North loses a tail of 1,200 records; read at Harbor, then at North | 0; KafkaJS and Sarama 90 | |
| Only Harbor holds a lost tail, and the groups move there | 90-114, the replacement; also `assign()` | |
| North is restored, and reuses a leader epoch | 0; KafkaJS 600, Sarama 14 | |
| The same while no peer reaches it | 0-24; up to 1,508 if the gateway restarts too | |
| The topic is recreated with 900 records, and the groups then move | 0-644. A group whose last commit in the former topic was behind repeats the new one. | |
| A new origin; added partitions; foreign records; no checkpoint at the target | Not counted | |

KafkaJS's 8.0 s are presumably a fetch of idle partitions, for which it waits 5 s, and Kafka's initial rebalance delay. That delay is 3 s, and twice that if a second member joins during it,
so a KafkaJS group with several members and an idle broker would miss the target. The matrix has one member each for KafkaJS and Sarama.
The recreation's repeats are two thirds of the new topic, which is more than a commit interval and the checkpoint age allow at this test's steady rate.
Once, `switch` took 17 s to return, because its write to a third site timed out; the clients had moved, and the cause is not traced.

Ten of the scenarios ran again with all nine clients at the code of `95d49cd8`, on 3 vCPUs of a machine that also ran the full build, and no group skipped a record: the kill and failback, both automatic switches, the silent site,
the two gateways, the backlog, the recreation, both lost tails and the restore. Pauses were up to 7.1 s after `switch` (once 18.5 s for Sarama in the backlog), and 11.2 to 17.9 s with the automatic switch.
After one gateway's end, all clients paused for 26.6 s, presumably with the producer; that is still not traced. The recreation repeated up to 673 records.

### A thousand Java members

| Run, on 4 vCPUs with the three sites | Result |
|---|---|
| `bench switch --members 1000`, three times; twice with two cores for its own JVM, and once with the parallel collector | It never started. In the run with a thread dump after 180 s, over half of the classic members had no coordinator. In the first minutes the load average was 190 to 270, from spinning KIP-848 members, and threads were stalled inside the JVM. The collector, my first guess, is not the cause; starvation by those members is presumed. |
| 752 classic, cooperative and `assign()` members in one JVM, and 248 KIP-848 members in another, each on one core, by a program that is not in the repository | All had their assignments 24 s after the kill, of which `switch` took 4 s, and 26 s after the failback. Pauses of 19 and 22 s, with saturated clients. No skip or exception; at most 83 repeats per group in both, at 4 records/s. |
| `bench switch --members 1000 --scale 0.0001 --rate 1 --workers 1` on 3 vCPUs, all JVMs with C1 only. KIP-848 members join singly, and first. | It starts in 55 s, and completes its check: 0 skips, 0 of 1,490 writes lost, at most 619 repeats per group. All had rejoined 66 s after the kill, and **not within 180 s of the failback**. The KIP-848 members used over 2 of the 3 cores. |

The gateway presumably caused that spinning: its heartbeat interval for a revocation was 200 ms, a member keeps that for its join, and it spins while a heartbeat is pending for longer than its interval. The interval is now 2.1 s.
Joining singly among the other 752 members took 2 to 6 s each, and never finished in time.

On 40 brokers per site, 1,000 members exhausted a gateway's 20,000 file descriptors when North died, so that it could not read its route. The connection limit now follows from the descriptor limit; that run was not repeated.

Each of 21 mutations of the fixes, applied seven at a time, failed its own unit test.

Jazzer ran `RequestFuzzTest` for 180 s (549,000 inputs) without a finding, before the handover existed.

## What went wrong

- A batch that started below the log start delivered deleted records to a consumer at position 0. The property test found it; such a batch is now rebuilt.
- The first fault tests ended before KIP-848 and librdkafka members had noticed the switch, because they read on from memory until their next heartbeat.
  They reported 0 repeats and never exercised OffsetFetch. The tests now wait for the rejoin.
- The bootstrap port was also node 0. After a gateway's kill, 9 and 15 of 200 librdkafka 2.0.2 clients never returned: it merges a bootstrap server with the node at that address, and
  then follows the node to the other gateway. With a port of its own, all 200 returned. I first blamed the test's single polling thread.
- Sarama compares a committed offset with the two bounds of ListOffsets, and applies its reset policy outside them. It repeated 3,040 and then 8,716 records of a backlog, and position 0 was below
  the lower bound. OffsetFetch now gives the log start, the lower bound is 0 until records are deleted, and the upper one includes the checkpoints that the client ID has received.
- With two gateways, librdkafka 2.0.2 kept the dead one's address for its coordinator, whose node ID had not changed. It repeated 990 and 2,211 records. Node IDs now include a hash of the advertised address.
- A partition that was empty in a backup got no higher incarnation, because its new history had no predecessor. An independent test found the skip.
  After that fix, one of four consumers still skipped: a restored origin sends records for a second before it has their IDs, and a search took the replacement in the copy for the lost tail.
- Records that were older than the retained chain got the topic's lowest incarnation. Sixteen elections after a restore, that lowered their offsets below their consumers' positions.

## Known wrong answers and gaps

| Case | Result |
|---|---|
| The clock of the host that runs `switch` is behind an earlier switch that no reachable site has | The earlier one wins. |
| A broker lacks OffsetCommit version 10, and a topic is deleted and created between two consecutive requests | The old local offset is stored in the new topic until the next commit. |
| A running `assign()` consumer's position from another site is among adopted records | It waits until it is restarted. One that is over 2^29 offsets before their end passes them. |
| One of two gateways with different addresses dies | kafka-python 2.0.2 never bootstraps again, and needs a shared `--advertised-host`. KafkaJS can wait 30 s for its own former member. The handover needs the member's former gateway. |
| Sarama's OffsetFetch and ListOffsets reach different gateways behind one address | It applies its reset policy to a checkpoint beyond the copy, and repeats records. |
| No worker of the active site runs | Running fetches and commits continue. Joins, reconnections and leader changes wait. |

## Remaining steps, in order

1. Test franz-go and a current Sarama, gateways behind one address, adopted records on real brokers, and a gateway at 90 ms from its site.
2. Fetch sessions.
