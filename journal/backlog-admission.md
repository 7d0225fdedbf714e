# When a backlog yields, and what goes ahead of it

## Problem

At 023d4171 a recovery took about as long as its outage, even on idle CPUs: 39 s after a cut of 5 s. The throttle's signal, an age of 2 s, is normal on replicated
brokers. An outage itself raised it, so each new connection started at 1 MiB/s and rose by 5% to 20% per second. Without any throttle, the commits that an outage
leaves did not drain, and ages exceeded 10 s. The checker's own lateness was up to half of the reported age.

docs/data-lane.md has the rules, and [docs/performance.md](earlier-measurements.md#checkpoint-age-in-a-backlog) the results.
**The targets of 40 s and 8 s are missed**: one of three runs met the first, and none the second. All three held P5.

## Admission

The signal and the ramp have [changed since](backlog-contention.md).

| Option | Outcome |
|---|---|
| Signal: over 5 s old, loading, or commits unsent in the last 0.4 s; the limit triples per second to 10 MB/s, then adds 5 MB/s | A prototype: 18.8 instead of 70.1 s after a 60 s outage |
| **The same signal, but unsent commits count until the shard's next transaction has finished** | No timer. With one, shards that start together would all look healthy during their next second of sending. Reasoned, not measured. |
| **No ramp if the backlog was not running when positions fell behind** | 3.0 s after a cut of 5 s, in two of two runs; the link allows 2.5 s |
| Halve once per second | In `BacklogThrottleTest`'s model of a twofold overload, positions were delayed by 4.6 s |
| **Halve twice per second, and resume at half the former rate** | 4.0 s, at over half of the capacity |

A lasting overload is covered by that model and by run A below, slow replication (250 ms) by `ImportDelayTest`, and a flapping link and a single remaining worker
by the documented runs.

## Each change by itself

    bin/sitemirror bench recovery --outage 50s --workers 3 --kill-worker --group-ramp-up 15s --warm-up 25s --seed 11

Each row is one run on 32 vCPUs, with the new admission rule, load and checker, current partitions first, and temporary traces. Times are in seconds.

| Run | Deferral of live partitions | Longer record intervals | Clamped groups only when due | Recovery | Maximum age | Confirmed | Lateness |
|---|---|---|---|---|---|---|---|
| A | 5 s | | | 44.0 | **14.8** | **10.0** | 2.4 |
| B | | | | 21.4 | **10.6** | 8.5 | 2.2 |
| C | | Yes | | 14.2 | 9.2 | 7.5 | 1.7 |
| D | 5 s | | Yes | 25.4 | **11.7** | 9.9 | 2.4 |
| `--outage 180s`, seed 12 | | Yes | Yes | 38.7 | 9.6 | 7.1 | 1.4 |
| Defaults of `--kill-worker`, seed 13 | 5 s | Yes | Yes | 35.6 | 8.0; 9.4 at the first commits | 6.9 | 1.1 |

- A was the machine's first run at the full load, and its vCPUs waited 1,124 s for the host, against at most 31 s in the others. It did not sustain the load, and also violated P1's time bound.
  It shows that the throttle does not keep P5 on a machine that the live load alone saturates, and is no control for the other rows.
- **Record intervals** (B against C) gained 7 s and 1.3 s of age. They apply only for 1 s after a large catch-up fetch or append. In C the sink detected a backlog by 256 KiB of
  large batches per round; it now needs 512 KiB in one partition, so that a busy live partition does not qualify. That difference was not measured.
- **Deferral** showed no gain (B against D), and delayed current partitions by up to 5 s. It was removed; 702f1cdc still has it.
- **Clamped groups** have no valid pair here. In a prototype at a third of the load, the change saved 16% of the commit requests. Up to 32 waiting groups still follow at once.
- Steady copy lag was not compared in pairs. Its one run gave a p99 of 128 and 72 ms, against 126-147 and 81-90 ms documented for a305af5 with two workers and the former load.

## The load and the checker

They took 2.2 to 2.5 vCPUs over a run, and 2.7 in the steady state, against 4.7 before. The producer, the reader and the priority of the observers were not measured separately.
With the new checker, 023d4171 recovered in 139 s with an age of 7.4 s, against [about 200 s and 10 to 20 s](second-release-performance.md) on other machines.

The lateness is still 1.8 to 2.4 s in a backlog. It includes the broker's time for an `OffsetFetch`, which was not separated from the checker's own.
A lateness above 2 s does not invalidate a run: it can only overstate the age. Position histories in arrays and a timer queue of due groups were not built.

## Current partitions

An idle partition waited in four places: for its first fetch, for readmission after a full buffer, behind 768 KiB blocks, and behind eight open batches. `FlowControlTest` has three
cases that failed before, and now deliver each record within 0.7 s. They were not repeated with real brokers.

| Wrong guess | Correction |
|---|---|
| A chunk that reaches the log end with few stored bytes is live | Compressed batches can hold a whole backlog, so the offsets count too, and a stream is demoted after a large block |
| Every 16th turn is a small share for lower priorities | A turn of a backlog is 768 KiB, so they get a sixteenth of the bytes instead |

A backlog of a higher priority still precedes current partitions of a lower one. Many partitions that each get one huge compressible record at once still count as current for that record.

## A longer round trip

The base round trip could rise by only 400 ms, because the minimum windows of many connections on a slow link form a queue that would otherwise grow without a bound.
One larger increase is now allowed, and the next only after eight minimum windows were in flight without a delay. In `CongestedPathTest`, routes of 560 to 1,200 ms regain the budget
within 15 s. The cost: where the minimum windows alone queue for 1.2 s, the queue settles at 1.8 s, and stayed there for 16 minutes.

## What remains

**Age in a backlog.** In the 180 s run with traces, Harbor's workers measured at most 5.3 s after the first import. The signal was on until 6 s after the link's return, and then only briefly at 24 to 27 s.
A transaction took 0.6 to 0.9 s: 230 to 490 ms to send, 80 to 110 ms to read, and 200 to 460 ms until its marker. The confirmed age is about 2 s above the workers', which omit
the 2.5 s wait of clamped positions. The checker's interval of 1 s and its lateness make up the rest. Untried, in this order: observe old positions more often, count the clamped wait in the signal,
serve the shards in turn in `ConnectionPool`, and do not wait for unclamped values. A threshold of 4 s would have been reached during half of that backlog, so both targets together probably need the CPU time of a cheaper record path.

**A site's return and first commits with replicated brokers are not fixed.** The return with 2,000 groups on idle cores reached 9.8 s, while an application's first transaction took 4.0 s.
A run with 6,600 groups and a control without workers did not finish in 420 s; its workers logged `position_shard_unavailable`, and its other output was lost. So there is no control yet.

One traced run had 600 groups, three brokers and two workers at North, on seven saturated cores:

| | Age | `AddOffsetsToTxn` | Sending the commits | `EndTxn` to marker | Transactions per second, of 50 shards |
|---|---|---|---|---|---|
| After the return | 53 | Up to 5.8 | Up to 9.7, for about 12 requests | 4.3 to 7.0 | At most 4 until 30 s |
| First commits | 17 | Up to 3.4 | Up to 3.5 | Up to 5.0 | 1 to 21 |

No shard left commits unsent, and the workers converted commits within 2.7 s, so the time was spent in the brokers. An application's transaction took 17 s too. Each step took seconds with only
a dozen groups per transaction, so the cost is per transaction, not per group. A shard exceeds the limit of transactions in flight after 0.3 s, so that limit did not apply.
The next experiment is to keep the limit while `AddOffsetsToTxn` itself is slow, on idle cores and with the control.
