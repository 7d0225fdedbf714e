# Loading and importing all positions at once

## Problem

After North's return, checkpoints were current only after 33 to 42 s, and after 152 s on a slow machine. After a link's return and a worker's death, they took 9 to 21 s.
The per-thread samples of [the 30-minute outage](time-breakdown.md#8c8759f8-the-whole-outage-of-30-minutes) show one normal worker of North:

| Seconds after its start | Cores in use |
|---|---|
| 3 to 22 | None: it waits for its brokers |
| 29 to 41, before its first transaction | Position thread 0.8, C2 compiler 1.3, garbage collection 0.3, sink and offset syncs 0.4 |
| 41 to 50 | Position thread 0.8; the positions that arrived meanwhile take the general path too |

No shard was reloaded while the brokers returned.

## Method

A testbed with one broker and one worker per site has 900 partitions per site, and 7,000 groups that commit ten positions every 5 s. North's worker thus has 70,000 positions, as at the full load with three workers.
It is killed, North's groups move to the other sites, and it is started on four vCPUs. The time runs from its assignment until it reports an age below 6 s. For a *running* JVM, a temporary switch withheld its shards for 11 s.
All processes shared six vCPUs of a busy machine, so CPU time is the more reliable figure.

## Results

| | New JVM: time / position thread, s | Running JVM: the same |
|---|---|---|
| Before | 20.3 / 15.2, 19.2 / 15.4, 16.9 / 13.9 | 6.2 / 5.5, 7.0 / 6.1 |
| The same with only C1 | 19.4 / 16.9 | |
| The same with `Tier3DelayOn=1` | 17.6 / 14.0 | |
| The same after 22 idle seconds, in which its other threads have started | 15.5 / 12.6 | |
| 1. `EngineWarmUp` runs during those seconds | 8.2 / 7.1 | |
| 2. With a cheaper general path, and no audit during the import | **6.1 / 5.4** | **4.6 / 4.0** |

**1.** Three engines exchange, store, reload and translate synthetic positions in memory. That begins if a worker has no assignment after 3 s, and ends with the assignment or after 8 s.
The rows above had 120 to 150 rounds, or 15 s. Those took 37 CPU seconds per worker in a testbed on three cores, whose brokers then needed 150 s to start. On separate machines, the compiler had finished after 6 s.
A worker that starts after its brokers gets no warm-up. The translator's code stays cold.

**2.** These were measured together; the shares are those of the profile before and after.

| Change | Share of the thread |
|---|---|
| The audit for the metrics, which the first scrape starts, waits while positions are behind | 11% to 0, in a new JVM |
| A received checkpoint starts its lookup without a plan | 8.5% to 2.2% of the former total |
| The end of the first import rewrites only flagged positions. It also discarded every position's fast path. | 2.5% to 0 |
| Arrays instead of lists in comparisons, and loops instead of streams in five methods | `Checkpoint.merge` 3.5% to 0.9%; the rest is spread |

A position now costs 57 µs in a running JVM. The profile is flat: importing 19%, restoring 13%, the replay 11%, converting 11%, planning 10%, exporting 9%, confirming 8%, storing 6%.

**3.** On a saturated thread, a snapshot that nothing awaits follows the load or the last snapshot by 5 s. Snapshots took 17% of the thread in a takeover with clamped positions. This benchmark has none, and shows no gain beyond its spread:
7.7 and 5.8 s against 9.3 and 6.7 s of CPU time in a new JVM, and 4.7 and 5.1 s against 4.6 and 5.4 s in a running one, partly beside a build and without moved groups.

| Alternating, each after 20 idle seconds | Time, s | Position thread, s |
|---|---|---|
| Before | 12.7, 8.9, 15.3 | 10.4, 7.2, 11.5 |
| With 1 to 3, and 8 s of warm-up | 7.3, 6.0, 6.8 | 6.0, 5.0, 5.7 |

## Separate machines

One run on 120 brokers had changes 1 and 2, a cut of 180 s, and more positions than Bixby has: those of a stopped load, of 1,000 gateway clients, and speculative seeds. **The maximum age after North's return was 45 s.**
The workers had their assignment 10 s before the last broker listened. From that broker on:

| Worker | Shards over 10 s behind | Cause |
|---|---|---|
| A normal one | 5 of 17 after 4 s, and none reported from 9 s | |
| A normal one | 6 of 16 after 7 s, 2 after 12 s, and one until 36 s | Transactions of two shards were [abandoned as stalled](position-slow-broker.md), and none ran for seconds. Which broker delayed them is not known. |
| One that lost 31 to 47% of its CPU | 17 of 17 after 15 s, 9 after 26 s, and 2 after 36 s | A saturated thread; it kept its shards |

The position thread was still the limit: it ran for 65 to 84% of the time, beside garbage collection. Queries of all groups took a ninth of it, so the audit now waits for as long as positions are behind, instead of 8 s.
**P5 after a site's return is therefore not established**, and needs more than one core for positions on such machines.

## Not built

The second option was [built later](position-parallel-shards.md).

| Option | Reason |
|---|---|
| An event loop per group of shards | Each needs its own translator, whose metadata and log-end samples cost as much as the site has partitions, and its own checkpoint connections, which needs a new wire protocol. It is the way to use more than one core for positions; today that takes more workers. |
| Running the shards' ticks and imports in parallel, with a lock around the translator | About 60% of the work would be parallel, so three threads gain at most 1.7 times, and no simulation would cover the races. In a new JVM, all threads together took 42 CPU seconds, or 10 s on four cores, so threads alone could not have met P5. |
| Taking the fast path directly after the load | At most 13% by the profile. A replayed translation is not confirmed, and the fast path would have to repeat the planner's rules for that. |
