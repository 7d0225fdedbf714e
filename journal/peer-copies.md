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

## Open

docs/peer-copies.md lists the limits. The simulation exempts each from its convergence check (`fillPrevented`), but not from its check for repeats and gaps.
Most follow from the rule that only the origin reports a loss or divergence, or from the rule that a hole in the peer's copy ends the stream.
