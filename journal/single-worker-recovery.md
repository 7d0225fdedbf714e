# A recovery with one worker left

## Problem

At the full load, with one of Harbor's two workers killed after a 60 s outage, `e3f71b0` had a maximum checkpoint age of 22-24 s
against 10-11 s for `a0effeb`, and recovered in 24-25 s against 16-19 s. Only the direction to Harbor was clearly slower. The later moves,
without a backlog, reached 13-17 s against 5-6 s.

## Ablations

    bin/sitemirror bench recovery --outage 30s --kill-worker --group-ramp-up 12s --warm-up 17s --seed 1 --dir /dev/shm/bench

Commit `4e084a3` with one mechanism disabled, one run each in this order on 32 vCPUs, with a flight recording of the remaining worker.
The CPU time of a whole run varied by 26%, so differences of a few seconds may be noise.

| Disabled | Maximum age, s | Recovery, s | Heap after a collection, GB |
|---|---|---|---|
| Nothing | 18.0 | 14.7 | 1.10 |
| `TailProbe` and its header scans | 21.6 | 17.9 | 1.11 |
| The limits of position and fence transactions in flight | 24.7 | 21.1 | 1.13 |
| The snapshot every 0.5 s while positions are clamped | 17.7 | 14.3 | 1.08 |
| That snapshot and the writes of `ClampedStore` | 16.8 | 13.2 | 0.95 |
| All of these | 14.7 | 11.5 | 0.96 |

Every run violated P5, so each of these was a wrong guess at the main cause. So was an exhausted heap at this outage length: there was no full
collection. No thread was saturated: `checkpoints` used 54-66% of a core, `sink` 43-52% and `offset-commits` at most 14%.

## Remaining explanation

A `TxnOffsetCommit` names one group, and a connection carries one at a time. The remaining worker imports 13,333 groups, which
commit every 5 s, into a single broker: 2,667 requests per second. `ConnectionRange.GROUP_WRITE` had 12 connections, where `a0effeb`
opened up to 128. Twelve keep up only while a request takes less than 4.5 ms. The ablations did not test this.
