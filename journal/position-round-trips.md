# Replicated writes per position transaction

## Problem

On separate machines with 8 saturated brokers per site and replication factor 3, the position thread used 0.2 cores, yet
checkpoints were 5 to 6 s old without a fault and 25 s after a worker was killed. An append took hundreds of milliseconds.
Call that time R. A checkpoint waits for the running transaction and then for its own, so each sequential write counts twice.

| Step | Before | Now |
|---|---|---|
| `AddOffsetsToTxn` | R | R |
| The first `TxnOffsetCommit`, which the broker verifies | R | R |
| The other commits | 3 R or more | R |
| `AddPartitionsToTxn` | R | Concurrent with the commits |
| State, then clamped positions | R to 2 R | R |
| `EndTxn`, markers, completion | 3 R | 3 R |

`AddPartitionsToTxn` can overlap the first commit because the coordinator's verification ignores a pending transition. Clients cannot add
`__consumer_offsets` with it, so it cannot replace the first step.

## Measurements

`SlowReplicationTest`: simulated, R = 250 ms, 50 groups, six kills. An assignment takes up to 2.5 s there.

| Change, each on top of the previous | Maximum age without a fault | With a kill, mean / worst |
|---|---|---|
| None | 4.9 s | 9.1 / 10.0 s |
| `AddPartitionsToTxn` overlaps the commits | 4.5 s | 7.9 / 9.7 s |
| Concurrency follows the measured latency, instead of three rounds | 3.4 s | 7.6 / 8.5 s |

The test has no clamped positions and reads take no time, so it shows neither the concurrent appends nor that a new owner now
reads the stored state during its fence.

## A regression

The two appends of one transaction each need a verification, and a broker cancels the queued one with `NOT_ENOUGH_REPLICAS`. The
simulation has no such rule for appends, and short tests never queued two. In a backlog, shards reloaded in a loop and the full-load demo
reached an age of 108 s. The append is now retried with its sequence. The first retry also requested metadata, which took 18% of the thread.

## Aborts during a mass move

A group's first commit at a site aborts a transaction that is translating its position. That is rare, except in a backlog, where every
group has clamped positions in most transactions. On separate machines, a failback into a backlog raised the age to 25 s without a log line. In
`SlowReplicationTest`, ten arrivals per second starved all other groups of the shard for as long as they lasted: 22 s. After an abort, positions
that only follow the copy now wait 1.5 s, and the age is 5 s.

Rejected on paper: halving the transaction, because only fewer than ten groups would usually commit; and rewriting the local commit in the same
transaction, because a successor would take it for a translation.

## Not built

- **The first transaction as the fence** saves 5 R at a target. The shard could then not export before that transaction's marker, which
  comes 2 R later than that of an empty one, and the other site's transactions follow it.
- **Sending all commits before the first is acknowledged** saves R. Each would start a verification that fails the queued one, on
  brokers that are already slow.
- **Retrying a failed commit without a reload.** A request with an unknown result can arrive during a later transaction, and commit
  an outdated offset after a rewind. Only a new epoch excludes that.
