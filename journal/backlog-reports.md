# Backlog, lag and age in `status`

## Problem

| Situation | `a0effeb` reported | Cause |
|---|---|---|
| The link is cut, and the origin has 5,800 new records | Backlog 0 | The origin's end offset arrived only with records |
| A congested link; 3,739 records are missing, 80 s of lag | Backlog 557, recovery in 2.6 s, no problem | That offset was as old as the fetch of the last block |
| Workers restart 85 s into an outage | Lag and checkpoint age start at 0 | Both were measured from the takeover |

## The origin's end

| Option | Result |
|---|---|
| End offsets in the data lane's heartbeats | Built first, because it needs no connection and old workers ignore the field. At 40 KB/s for a load of 100 KB/s, the simulated target had no report for 8 s and still said 0. A heartbeat ends a payload of up to 1 MB, so it is late exactly when it is needed. |
| Extrapolate from the lag and the rate before the congestion | Not built. It is wrong whenever a burst is the cause. |
| One request per second on a control connection | Chosen. Within 10% at each of eight samples of the same simulation. The connection exists only while a stream lags, so a current flow costs nothing. |

Between two reports the end is extrapolated at the rate between the last two. Otherwise the backlog would be a sawtooth, and the
recovery estimate, which divides by its change over 3 s, would take each falling edge for progress.

A backlog that has not been confirmed for 5 s is unknown. One blocked partition therefore makes its whole flow's backlog unknown.
I preferred that to a sum that omits the one partition that is growing.

## What the origin has not delivered

In an outage only the origin can count. Its sent offset is wrong, because it writes into the socket until the connection times out.
Targets acknowledge no offsets, but they release credit in total, so a block counts as delivered once the released credit has passed it.
In the simulation that gives exactly the 2,000 records written after the cut. The figure is in memory, so it is unknown after a restart at the origin.

## Lag and age across restarts

| Option | Result |
|---|---|
| The timestamp of the last copied record | Wrong for idle partitions and for backfills |
| Store a time only while lagging | A site that goes dark while current has stored nothing |
| An entry in the catalog | Every entry makes all workers rebuild the catalog |
| A field in the offset syncs and in the position state | Two formats would change, and idle partitions would have to be rewritten |
| A topic of its own, with one time per shard every 2 s | Chosen. Nothing waits for it. |

A worker stores its worst lag for all its shards, so a successor can overstate a shard's lag until it has caught up.
