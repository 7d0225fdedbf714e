# The Kafka-protocol gateway

A dark site meant restarting 20,000 groups with another address, and a stock consumer that moved into a backlog repeated 17,000 to 105,000 records.
Only something in the client's path can fix that. The `gateway` module is that proxy. It is not in `bin/sitemirror`, the release or the manual yet.
[gateway-numbering.md](gateway-numbering.md) has its partitions and offsets, and [gateway-fetch-cost.md](gateway-fetch-cost.md) its speed.

    java -cp 'gateway/target/*:worker/target/*:testbed/target/lib/*' io.sitemirror.gateway.GatewayMain switch --config F --route default --to north
    java -cp ... io.sitemirror.gateway.GatewayMain gateway --config F --route default --consumers HOST:PORT --producers HOST:PORT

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
| The route | A record per generation in `__sitemirror.routes`, which `switch` writes to every reachable site. The highest generation applies. | One key per route, which a late write would replace |

## The eight safety rules

| Rule | State |
|---|---|
| 1. No position depends on the route | Built |
| 2. Offsets increase strictly | Built on `__sitemirror.histories`. A decrease stops the partition with a retriable error and a log line. |
| 3. Never guess | Built. A copy's batch needs a producer ID from an offset map or a marker. |
| 4. The position shard answers OffsetFetch | Approximated: the `positions` query must be complete and show nothing pending; the offset is the broker's, unclamped from `__sitemirror.clamped-positions`. |
| 5. Handover commits | No handover exists. |
| 6. No membership outlives its generation | `switch` removes the members of groups that have only this route's members, and awaits the target's readiness if the former site answers. |
| 7. Only workers or an operator change the route | Only an operator can. |
| 8. A minority keeps serving | Built; not tested with two gateways on two sides of a cut |

## Evidence

`GatewayIT` runs in every build. The others take about six minutes:

    mvn -Dquick -pl testbed -am verify -Dtest=none -Dit.test=GatewayFaultsIT -Dgateway.faults

Each scenario runs Java 4.4.0 (classic, cooperative, KIP-848, `assign()`) and librdkafka 2.0.2 with `auto.offset.reset=latest`, while an idempotent Java producer
writes 50 records/s through the gateway. Every group must receive every acknowledged record. One run each, on 7 shared vCPUs:

| Scenario | Skips | Repeats per subscribed group; `assign()` had none | Longest pause, including `switch` |
|---|---|---|---|
| North is killed | 0 | 26-154 | 2.0-5.5 s |
| Planned failback | 0 | 1-219 | 0.1-3.5 s |
| The gateway restarts | 0 | 0 | 0.4-0.6 s |
| North is cut and its broker is paused | 0 | 23-267 | 1.4-4.5 s |
| Move into a backlog of 15,000 records, and a second rebalance in it | 0 | 36-335 | 2.1-5.8 s |
| North loses a tail of 1,200 records; read at Harbor, then at North | 0 | 693-719, of which 600 were read during a cut | |
| North is restored, and reuses a leader epoch | 0 | 0-600, read during a cut | |
| A new origin appears | 0 | 0 | |
| No checkpoint has reached the target | 0 | Not counted | |
| 3,000 records are read during a cut; the topic is then recreated (`GatewayIT`) | 0 | 3,078-3,525 | |
| A group of direct consumers adopts the gateway, and leaves it at another site | 0 | 0 | |

KIP-848 and librdkafka members repeat more, because they read on from memory until a heartbeat tells them to rejoin.

A script that is not in the repository also ran two gateway processes with their own addresses, KafkaJS, kafka-python 2.0.2, two cooperative kcat members,
200 librdkafka groups and an idempotent librdkafka producer through a site kill, a gateway kill and a failback. In the last run, with one broker per site, all 200 members
had their partitions 6.6 s and 5.4 s after `switch` returned, and paused for up to 8.9 s. No write failed, and only kafka-python lacked records at the end; see the table below.
With three brokers per site, a broker's kill paused the clients for 10 s, which is Kafka's failover, and KafkaJS for 26 s.

Jazzer ran `RequestFuzzTest` for 180 s (549,000 inputs) without a finding. `SecureSiteIT` covers TLS on both sides, SCRAM and ACLs on origins, but no copy.

## What went wrong

- A batch that started below the log start delivered deleted records to a consumer at position 0. The property test found it; such a batch is now rebuilt.
- The first fault tests ended before KIP-848 and librdkafka members had noticed the switch, because they read on from memory until their next heartbeat.
  They reported 0 repeats and never exercised OffsetFetch. The tests now wait for the rejoin.
- The bootstrap port was also node 0. After a gateway's kill, 9 and 15 of 200 librdkafka 2.0.2 clients never returned: it merges a bootstrap server with the node at that address, and
  then follows the node to the other gateway. With a port of its own, all 200 returned. I first blamed the test's single polling thread.

## Known wrong answers and gaps

| Case | Result |
|---|---|
| A running consumer passes a lost tail or a former topic, and then moves to a site that holds more of it | Virtual offsets have one order. An `assign()` consumer never gets those records. A subscribed group gets them from the workers' gaps, which is untested through the gateway. |
| A rebuilt or restored origin serves clients before any peer has reconnected | Its incarnation is not raised yet. A position beyond its end waits. One within it passes the replaced offsets until the raise, after which a consumer that is still running receives them. A commit in between is stored as a local offset, and skips them. |
| A site's workers store no histories | Every incarnation is 0. A recreated topic stops its readers, and skips once it has grown past their positions. The gateway must refuse such a site. |
| A copy holds a topic ID that no history names, records adopted from MirrorMaker 2, or a foreign record | Its consumers stop there. |
| A position is just before a copy's log start, and only the origin's markers or aborted records are between | A false `OFFSET_OUT_OF_RANGE`, after which `latest` skips. The offset map knows the difference. |
| One of two gateways with different addresses dies | kafka-python 2.0.2 never bootstraps again, and stops. KafkaJS pauses for about 30 s. librdkafka 2.0.2 keeps the coordinator's former address, and cannot commit for its 45 s session timeout; a rebalance then repeats those 45 s. One shared `--advertised-host` should avoid all three. Node IDs that include a hash of that address should fix the last. Neither is tested. |
| A topic is recreated, and a commit arrives before the gateway's next metadata | The old local offset is stored in the new topic until the next commit. OffsetCommit version 10 would name the topic ID. |
| Partitions are added, and a `latest` group asks before the workers' seed | It skips, as a direct consumer does. |
| A member joins a target before a rewind's translation | It misses the rewind, as a direct consumer does. |
| `switch` reaches only sites that missed later generations | It reports success, but running gateways ignore its lower generation. |
| A commit in a partition that the site lacks | It is acknowledged and not stored, so records repeat. |
| An authenticated client sends many requests of 4 MiB | Their parsed form is not charged to the budget, and can exhaust the heap. |
| Host-based ACLs, and principals from client certificates | Brokers see the gateway's host, and no certificate. |
| A partition of an internal topic is offline at the target | The gateway does not serve that site until it returns. |

## Remaining steps, in order

1. A worker service for rule 4, once the position core is replaced: batched, on a lasting connection, with the unclamped checkpoint, its gaps and its age. Implement `GroupPositions` with it, hold
   JoinGroup until the group is current, and delete `WorkerPositions`, which opens a TLS connection per query.
2. A worker service for offset maps and histories behind `OffsetLookup` and `Provenance`. It replaces the tail of `__sitemirror.offset-maps`, which every switch reads anew, and closes the rows above on the log
   start, unnamed topic IDs and missing histories. Keep `SearchingLookup` for what a map lacks. Evict the state of deleted topics.
3. Let workers replicate `__sitemirror.routes`, create it with their durability settings, and prepare the producers' topics at every site of a route.
4. Charge parsed requests to the memory budget, limit unauthenticated connections separately, close the connections of a broker that has left the metadata, and reload certificates and the configuration.
5. Release consumers: `routes` in the configuration, `gateway` and `switch` in `bin/sitemirror`, `testbed up --gateways`, metrics and problems in place of log lines, the manual, the archive, `chaos`, `demo`, `bench gateway` and `bench switch`.
6. Test a Go client, newer librdkafka with KIP-848, 1,000 members, and a gateway at 90 ms from its site. Have a tester who did not write it try to make it skip or pass an ACL.
7. The handover, which removes most of the repeats above; then the automatic switch; then fetch sessions.
