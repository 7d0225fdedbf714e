# Copying from a peer

## Problem

Harbor always lags East. When North went dark, Harbor kept 300 records of a topic and East 1,500, for good. After North's rebuild, a group
that moved to Harbor skipped 400 records that East held, with exit code 0.

## Decisions

**One connection, not a new service.** A worker of `023d4171` ignores an unknown field and never answers, and rejects an unknown service on every
dial. A subscription to a copy therefore uses the data lane and names the copy, which an old worker does not export, and each heartbeat of a new worker says `serves_copies`.
Copies then share priorities, credit, compression and the budget with the peer's own topics, and the connections that are dialed in advance show which sites are reachable.

**The question is asked at the head of the queue.** A wrapper around the feed was the first design. It had to hold events, split blocks at leader epochs and track the credit of cancelled
subscriptions, and it knew the last record only of the received stream. At the head of `RecordQueue`, the position, last record and offset map all describe the appended copy.
The origin's subscription stays open while a peer is asked, so the usual answer, no, costs one round trip and no record is sent twice.

**Every new leader epoch is a gap.** If the origin loses offsets 400 to 1,500 while Harbor is at 300, it never reports a divergence to Harbor. Only the next epoch shows the place. A restart
from a snapshot also begins an epoch. The peer compares the origin's next record with its own, because after a cold snapshot both histories have the same epoch and offset there.

**The copy is read twice.** One pass checks the headers, and the sender decodes the batch again. Keeping the decoded records would make memory depend on the compression ratio.

**Relayed topic lists use the protocol of the exports**, on a service of their own that is dialed only while an origin is unreachable. Relaying the origin's whole list through a third site
was rejected: it carries ACLs, and a certificate proves only the last hop.

## What the simulation found

`SurvivorSimulationTest` runs the production source, feed, sink, offset syncs and histories at three sites. Its oracle is a tree of records, in which each has the record that preceded it at the origin as its parent.

| Seeds that failed | Cause | Change |
|---|---|---|
| About 20 of 1,500 | A lost tail of an idle partition has no next epoch | One question once a partition that has lagged is idle |
| A few of 1,500 | The peer answered that it had no more, while its queue held records that the origin had lost | The peer waits for those. A tie-break by leader epoch keeps two sites from waiting for each other. |
| 6 of 2,000 | The target had passed records that the origin had compacted, and the peer still held | Records after the last common one are skipped if they have its leader epoch |
| 2 of 2,000 | After a divergence, the target had passed only markers, so no segment of the peer started at its position | A segment without an earlier record qualifies |
| 18 of 700, all repeats | The test restored a partition without `__sitemirror.histories` | The test restores both. A restore of a data partition alone that lowers its leader epoch can repeat records. |

## Wrong guesses

- An empty copy must not get former topics from its peer, because two copies that are deleted one after the other would refill each other. That missed P8 for a copy that started late. Pausing the topic removes them.
- Serving whatever the origin lacks is harmless. A peer that has missed a tombstone would return the deleted key to a rebuilt copy, so merely compacted records are not served at a new epoch.
- A connected peer answers within 15 s. Its answer queues behind the records of other partitions: at 3 Mbit/s, 29 of 40 partitions of a recreated topic timed out, and lacked 600 records each for good.
  The simulation had too few partitions to show it. Only the peer's own report of a stall, or a missing connection, now counts towards the timeout.

## Checkpoints around one dead path

| Relay | Result |
|---|---|
| None | `chaos --kinds cut-path`: oldest checkpoint 16.5 s, as long as the cut |
| Every checkpoint | 3 of 1,000 seeds of `DeletionSimulationTest` failed, and an earlier variant skipped records. The merge of a new version depends on its route. |
| Only groups without a new version at the relaying site | No failure, but a takeover there makes every version new |
| The target accepts only its known version | P5 was missed in each of three cuts with worker kills (18.3 s). All 198 refused rows were a later run of the same lineage. |
| It also accepts such a run, as an advance of the known one | 9.1 s with the same seed. Kept. |

The relay starts 7.5 s after the cut, so the margin to 10 s is small. The union merge of `position.shell` relays every checkpoint, and makes this code obsolete.

## Closing the exemptions

At `6aecd688`, 43 of 100,000 seeds failed, and 331 of 3,000 missed P8 after one of eight triggers that the simulation exempted. It also avoided three histories.
Almost all had one cause: a peer served only one segment, from a record that it still held, up to its first hole.

| Seed at `6aecd688` | Cause | Change |
|---|---|---|
| 54057, 98167 (skip) | The backup was older than the first history ID, so the two chains had no common ID. Leader epochs then give an upper bound of the common records, which the resolver took for their end. | Only a common ID outweighs the search |
| 60065 (repeat) | The backup of the IDs was later than that of the log, so a reissued epoch inherited a lost ID and a wrong end | The origin checks its chain's head against the log once per start and outage |
| 79354 (skip) | East accepted a position that compaction kept it from verifying, and Harbor took East's segment | A range that cannot be compared is copied again if a restore is evident |

The first suspicion was that a target accepted a peer's stream before the origin had validated its rewind. Refusing the peer there hid East's own skip and missed P8 elsewhere, so it was removed again.

`CopyMatcher` replaced the rules by segment. It finds the segment with the target's last record and offers all that follows in the peer's order, which is the order of time without a clock.

| Option | Verdict |
|---|---|
| Merge both copies by (incarnation, leader epoch, offset) | Not built. Incarnations rise only after a target has reported the lost history, and records of `023d4171` have none. |
| The peer announces each hole, and the target decides | Not built. A compacted copy has a hole before most records. The request says what the origin lacks instead. |
| Pass a cleaner's holes only after a site is declared lost | Rejected. The result equals that of the target's own cleaner, unless a tombstone has expired, and a hot compacted topic would never fill by itself. |
| Wait for an unreachable peer at every gap | Rejected. Harbor's outage would stop East's copies at North's next leader election. |
| Wait if the target remembers that the peer had more | Not built. A takeover forgets it, and a partition whose fill had not begun never knew. |
| Ask through the origin | Chosen. An independent test lost 13 of 41 partitions' tails while only the path to the holder was cut. Only the answer crosses the origin, so P3 holds. |
| `lost: true` under the site | Not built. About 30 readers of `sites` would each have to ignore it. A lost site is a removed one, and six readers also see `lost-sites`. |

### Why the rest is outside P8

A target that has appended a later record cannot insert an earlier one. It passes a gap unasked only if neither it nor the origin has reached the holder for 3 s, or the holder's brokers have not answered for 15 s.
That site was not reachable when the decision fell due, and P2 requires the later records. The simulation excuses exactly the records that the origin lacked during such an interval.

A killed worker's delayed batch can reach a copy after both sites have answered. No site held it when the target passed, so episodes with delayed requests do not require the records that no site had at the origin's return.

Records that a cleaner has removed at any site are superseded, and are not required. Records that the peer's retention has deleted are held by no site.

### Wrong guesses

- An origin that reports deleted offsets has validated the position. It cannot, so the peer's later segments may start below it.
- Two IDs mean two histories. A backup between an epoch's first record and its ID gives the same records two. Such a pair now proves nothing.
- A segment may take the origin's head as soon as no divergence is found. Without a common ID, that relabelled a lost tail as current, and a peer then continued it by ID and skipped records.
- The cached leader epoch shows that a chain's head is too late. After a clean election it can be older than the chain: 5 of 12,000 position seeds repeated records.
- When both sites hold an unordered lost tail, each may take the other's. Both then have the same records in opposite orders. Timestamps decide now.
- A segment that the peer started after the target's last record is new to the target. A second unclean election brings a tail back under another ID. `LostTailIT` found the repeat; the simulation has no such fault.
- A scan and the map that chose it agree. The scan continued with later maps, so IDs that covered only the earlier end confirmed a target's lost markers, and 2 of 20,000 seeds skipped records.
- Any record that a peer would serve is a reason to wait for it. About 1 in 40 seeds then waited for records that the origin had.

## Seeds

Seeds 0 to 54,999 ran with the code of `2885029d`, and 38 failed. The run ended there for lack of CPU time, so 100,000 seeds without a violation are not reached.

| Seeds | Failure |
|---|---|
| 5332, 19322, 36119 | A record was skipped. In 19322 and 36119, a second ID made a trimmed peer's hole look lost at the origin; both pass with the next change to `CopyMatcher`. In 5332, an origin without IDs reused the epoch of a copy that had only markers. |
| 6227, 32178 | A record was repeated. In 6227 and 32178, it had two IDs, and the origin had deleted it. |
| 23, such as 2688, 3012, 9473, 13697, 15682, 17178 | P8 was missed. Of those examined, most had a restore that gave one epoch's start two IDs, often after a cut between the survivors. |
| 6, such as 17468, 19223, 23558 | A copy waited without a reason that the oracle accepts |
| 4, such as 1164, 9059, 23022 | A copy lacked records without `longer_copy_at_peer` |

About 1 seed in 1,000 also misses P8 with an origin that assigns no IDs, which the simulation counts instead of failing.

## A gap without an answer

With a peer's brokers down for 60 s and its workers up, a target passed lost tails after 15 s, and reported nothing where the tail began after its own end.

| Option | Verdict |
|---|---|
| Wait for every connected peer | Rejected. Every clean election at the origin would stop a partition for the peer's outage. |
| The peer answers from its offset map, which is in memory | Chosen. The target waits only for records that exist. On real brokers it waited 70 s, and then got the tail. |
| Report only if the target has lagged since the peer failed | Rejected. It is a guess by time, and a takeover forgets it. |
| Report every unanswered gap, and withdraw the incident when the peer returns | Chosen. On real brokers, a lost tail became `records_only_at_peer`, and a clean election's incident ended. |
| Keep the unanswered request, and send it again | Not built. The next owner would lack it. The incident's offset is all that `CopyAudit` needs. |
| Append the tail late | Rejected. Older values would follow newer ones of the same key. |

The first audit used only the map, and took a tail's trailing marker for a record once the ranges were evicted. It now reads the copy.

## Lost tails that part before the target's last record

Once the target [drops records that it holds](bugs/returned-tail-copied-twice.md), an offer that starts too early is harmless. A peer therefore offers each later lost tail from the last offset that the target certainly has,
and takes two IDs for two histories there. Of the seeds with repeated unclean elections, that lowered the failures from 41 of 1,500 to 9 of 1,500. The later figure does not count the 13 that miss P8 without IDs.

| Option for records with two IDs | Verdict |
|---|---|
| Derive the ID from the epoch's first record, or store that record's checksum with it | Not built. It costs a fetch per partition and election, and retention removes the evidence. |
| Give a returning epoch its former ID | Not built. A restore can look the same, and a wrong guess would skip records. |
| Offer too much, and let the target compare | Chosen. A leader epoch can cross the link twice. |

Wrong guesses:

- Incarnations order the tails. A returning tail gets a higher one than the records that replaced it, so timestamps decide where the IDs say "earlier".
- A later segment starts where the target has been. It can continue a returned tail that the target lacks, which two seeds skipped.
- A search for the last common record ends. It needs the origin, and kept a partition from following its peer when that went dark.
- A copy without a record needs no validation. Markers had moved it in seed 5332.

## Seeds after these changes

The code is that of `31c76019`. The run ended for lack of CPU time, so 100,000 seeds without a violation are still not reached.

| Seeds | Skips or repeats | P8 missed | Wrong wait | Wrong or missing incident | P8 missed without IDs, counted apart |
|---|---|---|---|---|---|
| 28,000 from 200,000 on | 0 | 15 | 3 | 4 | 34 |
| 1,500 from 1,010,000 on, with repeated unclean elections | 1 skip, without IDs | 0 | 7 | 1 | 13 |

The skips and repeats of the first kind of run have ended, but its rate of P8 misses has not fallen. Most of the 15, such as 200234, 201363 and 204193, have a recreated topic, and are not traced.
Three earlier misses of about four records (253, 101078, 102661) were a killed worker's delayed batch from an earlier episode, which the oracle does not excuse.

[A later entry](passed-gap-audit.md) traces those failures.

## Next steps

1. Give history entries the origin's time. That would order two lost tails without record timestamps, and replace `LATER_RECORD`, `RECORDS_IF_LATER` and `TAIL_IF_LATER`.
2. `status` shows the relayed checkpoints of a dead path as stale. With `flows`, it also shows the relayed records as lagging.
3. `status` has no row for a lost origin, so a new site shows no progress.
4. `CopyRequests.getMap` casts the recorder's map. `offsetsync` should expose the segments through an interface.
5. The cost of the question at each leader epoch was not measured at 3,000 partitions. It carries up to 1 KB, and the peer reads up to 1 MiB.
