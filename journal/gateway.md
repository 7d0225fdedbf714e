# The Kafka-protocol gateway

A dark site meant restarting 20,000 groups with another address, and a stock consumer that moved into a backlog repeated 17,000 to 105,000 records.
Only something in the client's path can fix that. The `gateway` module is that proxy, and this file has its consumers' side.
[gateway-numbering.md](gateway-numbering.md) has its partitions and offsets, [gateway-fetch-cost.md](gateway-fetch-cost.md) its speed,
[gateway-release.md](gateway-release.md) its routes, producers and security, and [gateway-automatic-switch.md](gateway-automatic-switch.md) the election.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Addressing | One port per broker and site: node `1 + slot * nodesPerSite + brokerId % nodesPerSite`, on a port that follows from its ID. Gateways agree without state. | One port with a fan-out per request. A SCRAM exchange cannot be relayed to several brokers. |
| When a client is authenticated | The first other request is preceded by an empty Metadata request, which only an authenticated connection gets answered. | Following each mechanism's steps |
| Whose principal | Records, commits and memberships use the client's connection, without the gateway's TLS key. The gateway's principal only converts offsets, after the broker has let the client describe the topic. | Lookups on the client's connection: a coordinator is not the partition's leader. |
| When a local offset is valid | For one `PartitionLog`: topic ID, leader epoch, history revision and broker connection. The broker checks the first two in every fetch. | `lastFetchedEpoch`, which would survive elections but not a restore that reuses epochs |
| Commits | Ordinary local offsets, so a group adopts and leaves the gateway without a step. A position beyond a copy is stored as the copy's end. | The virtual offset in the metadata, as in the spike. It overrides a gap at another site, and direct consumers see it. |
| Classic subscriptions and assignments | The local form, with the client's bytes as a trailer | Opaque bytes, which break lag monitors, mixed groups and the broker's upgrade to KIP-848. Invented local names for placeholders, which lag monitors would try to resolve. |
| A partition without a commit | Position 0 if the group has run elsewhere, its member was unknown after a switch, or the origin is new to it. Otherwise the reset policy. | Position 0 after any commit in the topic: a new `latest` group of librdkafka would read its idle partitions' whole history. |
| The route | A record per generation in `__sitemirror.routes`. The latest decision time applies, so a `switch` that reaches only outdated sites still wins. | The highest generation, which such a `switch` lost although it reported success. A quorum, which would refuse the last surviving site. |
| What workers know | Queries on a lasting connection (`position.gateway`), one per group or log | Tails of the offset maps and clamped positions: every switch read them anew, and they showed neither gaps nor adopted records. The `positions` query, with a TLS handshake each. |
| A member that joins before a translation | It gets the translation that the workers may no longer commit (`StartPlanner`). | Holding JoinGroup until the group is current. Former members and other gateways' members still make it active. |
| A restored origin | The gateway reads all sites' histories, remembers what it has served, and sends both to the origin, which raises its incarnation before it answers. | A new incarnation at each restart: the lost history can have had restarts too. Serving only epochs that a peer has stored: an election would stop an isolated site. |
| A gateway that starts without any peer | It serves origins if the last route record has its partition's current leader epoch. A restore starts a new one. | Always, which skips after a restore. Never, which stops the last surviving site. |
| A position from memory that passes records which only the new site holds | Its commit is refused, so the group's position stays. Members rejoin and receive them. | `OFFSET_OUT_OF_RANGE` and a ListOffsets answer that moves the consumer back. If that second request reaches another gateway, `latest` skips the whole log. |
| A position in a leader epoch that the copy has not reached | Its commit is acknowledged and not stored until the copy shows whether its end was lost. | Storing the copy's end, which passes a lost tail. An error, for as long as the origin is dark. |
| A rewind between the stored offset and a checkpoint beyond it | It is stored one below the stored offset, which the workers take for a rewind. | Omitting the leader epoch, which discarded only the unclamped value, and only if the offset changed |
| A first position below the log start | `OFFSET_OUT_OF_RANGE`, after which that connection's `latest` is the log start. At a copy, the workers first say whether only markers are missing. | Plain Kafka semantics: an origin cannot tell a deleted marker from a record, and a move would skip all retained records. |
| Foreign records in a copy | Omitted. The workers convert the offsets on both sides of a batch with an unknown producer. | Stopping, for good |

## The handover

A member that is told that it is unknown drops its positions, and had read on from memory until then. The gateway tells it to rebalance instead, and stores its commit without a member.
The coordinator accepts that only while the group is empty, so members are told together: classic ones 3.3 s after the switch, by delaying a heartbeat's answer, and KIP-848 ones after 5.3 s,
by an empty assignment. Joins wait 0.6 s longer. Members receive records until they are told.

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
| 7. Only workers or an operator change the route | Only an operator can. The election is not enabled. |
| 8. A minority keeps serving | Built; not tested with two gateways on two sides of a cut |

## Evidence

`GatewayIT` runs in every build, with Java 4.4.0 (classic, cooperative, KIP-848, `assign()`) and librdkafka 2.0.2. `testbed/src/test/clients/run-matrix` runs `GatewayFaultsIT` with those,
librdkafka 2.14.1 (classic, KIP-848), KafkaJS 2.2.4 and Sarama 1.22.1, which is Debian's. No current Go client was available. All use `auto.offset.reset=latest` and commit every 500 ms,
and four groups have two members. An idempotent Java producer writes 50 records/s through the gateway. Every group must receive every acknowledged record.

Two runs of the added partitions each lacked one record, of kcat and of the Python consumer, which the test had restarted with SIGTERM. Both programs then committed the record of their last poll
without printing it, which is the presumed cause. The test now kills kcat, and the Python consumer finishes its loop.
No other group skipped a record. The figures are from one to three runs per scenario, on 7 vCPUs of a loaded machine and at several commits; the whole class has not run in one piece.

| Scenario | Repeats per subscribed group | Longest gap between records |
|---|---|---|
| North is killed | 0-8; cooperative 27-150. Before the handover 26-154. | 3.6-10.2 s |
| Planned failback | 0-3; before 1-219 | KIP-848 0.6-1.3 s; classic 3.6-8.2 s |
| North is cut and its broker is paused | 2-8; before 23-267 | 3.5-8.4 s |
| The gateway restarts | 0 | 0.4-2.6 s; KafkaJS up to 7.9 s |
| Each of two gateways ends, and a planned switch follows | 0-19 | 0.9-8.2 s; KafkaJS 18 and 30 s |
| Move into a backlog of 15,000 records; a second rebalance in it | 0; 0-103 | 2.0-8.0 s |
| North loses a tail of 1,200 records; read at Harbor, then at North | 0; KafkaJS and Sarama 90 | |
| Only Harbor holds a lost tail, and the groups move there | 90-107, the replacement. `assign()` needs its restart. | |
| North is restored, and reuses a leader epoch | 0; KafkaJS 400, Sarama 18 | |
| The same while no peer reaches it | 0-22; up to 1,506 if the gateway restarts too | |
| The topic is recreated with 900 records, and the groups then move | 0-674. A group whose last commit in the former topic was behind repeats the new one. | |
| A new origin; added partitions; foreign records; no checkpoint at the target | Not counted | |
| 3,000 records are read during a cut (`GatewayIT`) | 3,042-3,054; `assign()` 0 | 0.7-5.1 s |

**The target of 8 s is missed by classic groups with two librdkafka members, and by KafkaJS and Sarama**, mostly by under 0.5 s, and once by kcat. Kafka's initial rebalance delay is 3 s,
and twice that if a second member joins during it. Why a cooperative member repeats up to 3 s of records after a kill is not traced.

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

In the first three, two histories with opposite correct answers give the gateway the same requests and the same stored state.

| Case | Result |
|---|---|
| A running `assign()` consumer passes a lost tail, a former topic or a retention gap, and then moves to a site that holds those records | Its commits are refused, and it receives them after a restart. That also happens if it had read them within the last checkpoint age. It skips them if it has no group, calls `committed()` before its first commit there, or shares its client ID with a consumer that is behind it. |
| A restore continues its leader epoch; or no reachable site knows the lost epoch, and every gateway that served it has restarted | A consumer at the origin that runs through it passes the replaced offsets, as a direct one does. In a copy, the partition stops at the replacement. |
| A `latest` group starts during a cut, and its consumers and their gateway all restart before its first checkpoint arrives | It counts as new at the other site. |
| After a restore, the origin writes records and recreates the topic while the group's site is cut off; the group reads the new topic at the origin, and returns | An independent test saw it skip those records once, with `positions` reporting `exact`. The workers' gap, which has no history ID, is the presumed cause. |
| The clock of the host that runs `switch` is behind an earlier switch that no reachable site has | The earlier one wins. |
| A broker lacks OffsetCommit version 10, and a topic is deleted and created between two consecutive requests | The old local offset is stored in the new topic until the next commit. |
| A running `assign()` consumer's position from another site is among adopted records | It waits until it is restarted. One that is over 2^29 offsets before their end passes them. |
| A group starts during a cut, and is switched before its first checkpoint arrives | It has started at two sites. The workers report a conflict, which refuses planned switches until `failover --to`. |
| One of two gateways with different addresses dies | kafka-python 2.0.2 never bootstraps again, and needs a shared `--advertised-host`. KafkaJS can wait 30 s for its own former member. The handover needs the member's former gateway. |
| Sarama's OffsetFetch and ListOffsets reach different gateways behind one address | It applies its reset policy to a checkpoint beyond the copy, and repeats records. |
| No worker of the active site runs | Running fetches and commits continue. Joins, reconnections and leader changes wait. |

## Remaining steps, in order

1. Trace the skip after a restore and a recreation.
2. Enable the automatic switch.
3. Test franz-go and a current Sarama, gateways behind one address, two gateways on two sides of a cut, adopted records on real brokers, and a gateway at 90 ms from its site.
4. Let `switch` await only the groups of its route, and resolve their conflicts.
5. Fetch sessions.
