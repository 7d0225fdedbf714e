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

## More connections

The same scenario with `--group-ramp-up 15s --warm-up 20s` on a slower host that was over 90% busy. One run each, not alternated.
The first and the last had flight recordings, the last also of the broker, which cost several vCPUs of recompilation.

| Build | Maximum age, s | Recovery, s |
|---|---|---|
| `4e084a3` | 28.2 | 24.2 |
| 128 connections for commits, 12 for large batches | 21.6 | 16.9 |
| Also 24 for transactions and 16 for small batches; no lookups during a transaction | 19.5 | 16.7 |
| Also a snapshot every 5 s, and a pause after a slow transaction | 26.1 | 24.9 |

A cluster with a single broker therefore gets more connections (`a305af5`), beyond the budget of 48. Dividing these counts by the broker count
would also help two or three brokers, but would break the budget where it is specified. Those sizes were not measured at the full load.

**Connections are only part of the cause.** Timing each step of each transaction showed:

- Shards that were taken over began their first full transaction 4 to 8 s after the eviction. They load two state partitions and replay the offsets, then over one catch-up connection.
- Meanwhile the other shards ran two or three transactions each. Permits are first in, first out, not oldest checkpoint first.
- With two connections for state, a transaction waited up to 7.6 s for its unclamped values, queued with the snapshots. With 16 it waited about 1 s.
- Collections paused the worker for 15 to 20% of the time. A histogram showed 424 MB of byte arrays, whose owner was not identified.

Next: give permits by checkpoint age, and measure the loading of a shard.

## Without a killed worker

On the slower host, `a305af5` reached 16.4 and 15.3 s after a 60 s outage with both workers running, against 11.8 s in one run of `a0effeb`.
So the takeover is not the whole cause either. In every run on that host, the oldest position aged until about the time when the copies
were current. That suggests that some positions wait for the backlog itself, for example in a lookup. This is untested, and the first thing to trace.
