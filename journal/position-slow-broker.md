# Positions on one slow broker

## Problem

In the [30-minute outage](time-breakdown.md#8c8759f8-the-whole-outage-of-30-minutes), checkpoints were 15 to 63 s old for most of the backlog. After an outage of 181 s they had been at most 8.5 s old.

The workers' `DelayLogger` lines name the oldest shard and its state every 5 s:

| Observation | Conclusion |
|---|---|
| Mostly 1 to 3 of a worker's 17 or 25 shards were late, for both sources alike, and the same ones for minutes | The cause is at the target, and in single shards |
| They had mostly received all checkpoints up to 0.5 to 3 s ago | It is neither the link nor the budget |
| The position threads took 0.4 to 0.7 cores | It is not the worker |
| Transactions were found in `Beginning` after up to 1 s, in `Sending` after up to 6.8 s, and in `Ending` after up to 8 s | One replicated write R took about 0.7 to 1 s |
| A transaction of 2,000 writes ended with about 800, and positions were unsent up to three times in a row | 107 connections and a send timeout of 1 s allow one round of requests |
| `A transaction ... has stalled` recurred | Such a transaction was abandoned after 1.9 s in one step |
| At any time, the hosts withheld 50 to 68% of the CPU from about ten brokers, for minutes | The likely cause of R. The run did not record the replicas of each partition, so this link is inferred. |

A transaction has six sequential writes: `AddOffsetsToTxn`, the first commit, the other commits, and the decision, marker and completion. The shard's transactional ID was chosen on the brokers of its offsets partition,
so all six waited for the slow one. A position waits for the running round and for its own, and a round took three transactions.

## Changes

`SlowBrokerTest` simulates 40 brokers, 270 groups in the slow shard, and 12 or 13 other shards. The slow broker's delay changes every second, within 50% of R. In a *backlog*, all 270 groups follow a growing copy.
The table has the maximum ages in 150 s, in seconds, for seeds 1 to 3.

| Change, each on top of the previous | Backlog, R = 0.7 s | Backlog, R = 1 s | Commits every 5 s, R = 1 s | Backlog, R = 1.4 s |
|---|---|---|---|---|
| None | 10.8, 13.4, 15.2 | 16.9, 18.8, 23.5 | 14.1, 17.1, 18.6 | 21.3 |
| 1. After a stall, the shard keeps an ID on other brokers while its commits are slow. The marker may take twice as long as the commits before that counts as a stall. | 9.9, 10.0, 10.7 | 16.7, 15.2, 15.6 | 12.9, 11.7, 13.2 | 20.2 |
| 2. A burst has 384 instead of 128 connections, so a shard's groups need one round | **6.3, 6.2, 8.2** | 11.6, **8.0**, 12.8 | **7.9, 7.6, 8.4** | 10.9 |
| The same without the first 30 s | 5.6, 5.4, 5.5 | 7.7, 7.4, 8.2 | 7.9, 7.6, 8.4 | 10.9 |

3\. A burst lasts while half of its connections are used. It ended after 20 s, and took 0.5 s to grow again. `ConnectionPoolTest` shows that; the simulation has no pool.

4\. A transaction whose `EndTxn` is acknowledged is not abandoned while the claim that probes its partition is outstanding. In `CommitIsolationTest`, a marker of 4 s then needs no second transaction.

Changes 3 and 4 were not timed. One run on 120 brokers with 1 and 2, a cut of 180 s and a quarter of the machines losing over 25% of their CPU had ages of up to 10.0 s in the backlog, and workers reported 12 and 14 s at its end.
No change was tried on a real broker that was slowed on purpose.

Change 2 raises the limits from which a broker gets bursts from 2,200 to 4,800 connections.

## What remains

[Later changes](position-standby-transactions.md) replace these figures.

A transaction has three slow writes, so the age is about 6 R plus 1.5 s, and **P5 is missed from R = 1.3 s**. The first transaction on a broker that has just become slow still has six.
With four times the groups per shard, it has three more rounds of commits.

## Wrong guesses

- **Something grows with the backlog's length**, such as offset maps, the heap or the stored state. The ages rose and fell with single shards. The shorter runs had less contended hosts, and less time to meet a slow one.
- **A send timeout of three commit latencies**, so that one transaction sends all groups. It gained nothing with 128 connections (10.8, 9.7, 11.6 s and 15.4, 15.8, 17.8 s in the backlogs), changed no figure with 384, and was removed.

## Not built

| Option | Reason |
|---|---|
| Overlapping transactions for disjoint groups | In a backlog every group is in every transaction, so none is left for a second one |
| Sending the other commits once `DescribeProducers` shows the first | Saves up to R if a follower is slow, but nothing if the leader is |
| Opening the next transaction in advance, with a commit of the control group | Saves R. Every reader takes a commit of that group for a claim. |
