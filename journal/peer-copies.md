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

- An empty copy should also get former topics from its peer. Then two sites whose copies are deleted one after the other refill each other, and a recreated topic's old records can never be removed.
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

## Seeds

Seeds 0 to 99,999 ran with the code of `6aecd688`, and 43 failed.

| Seeds | Failure |
|---|---|
| 54057, 98167 | P2: a record was skipped |
| 79354 | P2: a record was skipped. After a restore, Harbor rewound to a position without a last record, and accepted a peer's stream there before the origin had validated that position. |
| 60065 | P2: a record was repeated |
| 39 others | P8 was missed without a trigger of `OpenMiss`. They were not examined one by one. In earlier samples, the causes were a former owner's delayed batch, a reused leader epoch, and a peer that did not answer. |

In 3,000 seeds, 331 missed P8 after a trigger of `OpenMiss`. A seed counts for each trigger of the episode in which it missed.

| Trigger | Seeds |
|---|---|
| `PEER_COMPACTED` | 175 |
| `PEER_UNREACHABLE` | 169 |
| `EPOCH_START_COMPACTED` | 47 |
| `ORIGIN_UNVERIFIED` | 45 |
| `COPY_NOT_STARTED` | 23 |
| `SECOND_TAIL_AFTER_RESTORE` | 19 |
| `PEER_TRIMMED` | 15 |
| `LAST_RECORD_COMPACTED` | 1 |

The simulation avoids three further misses instead of counting them. It lets both copies learn of a divergence before the next outage, gives them a common record after a restore, and lets delayed broker requests
arrive before the origin returns. It permits repeats once a tail was lost and records were removed, and then also skips at a site that reports `origin_unverified`; both limits are older.

## Next steps

1. The skips and the repeat after a restore. In seed 54057, North is restored to offset 33, the first `Divergence` has a `retainedEnd` of 370, and the resolver continues there without a last record. No peer's stream is involved.
2. Let an operator declare a site lost. A peer may then resolve a start, pass its holes, and relay its losses and segment starts. That closes three rows of the known issues, and lets a new site get a removed origin's topics.
   It needs sink shards for an origin that is not configured, or a setting that keeps the site in the file.
3. Send history IDs with a peer's records. They would replace the minimum leader epoch and the comparison of a last record that the peer has trimmed, and spare the question at a clean election.
4. `status` shows the relayed checkpoints of a dead path as stale, and the assignment of the far site is not relayed.
5. `CopyRequests.getMap` casts the recorder's map. `offsetsync` should expose the segments through an interface.
6. The cost of the question at each leader epoch was not measured at 3,000 partitions. The peer reads up to 1 MiB per question.
