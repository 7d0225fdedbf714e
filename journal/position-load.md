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

**1.** Three engines exchange, store, reload and translate synthetic positions in memory. That begins if a worker has no assignment after 3 s, and ends with the assignment or after 120 rounds, which take 15 s.
A worker that starts after its brokers gets no warm-up. The translator's code stays cold.

**2.** These were measured together; the shares are those of the profile before and after.

| Change | Share of the thread |
|---|---|
| The audit for the metrics, which the first scrape starts, waits while positions are behind | 11% to 0, in a new JVM |
| A received checkpoint starts its lookup without a plan | 8.5% to 2.2% of the former total |
| The end of the first import rewrites only flagged positions. It also discarded every position's fast path. | 2.5% to 0 |
| Arrays instead of lists in comparisons, and loops instead of streams in five methods | `Checkpoint.merge` 3.5% to 0.9%; the rest is spread |

A position now costs 57 µs in a running JVM. The profile is flat: importing 19%, restoring 13%, the replay 11%, converting 11%, planning 10%, exporting 9%, confirming 8%, storing 6%.

## Not built

| Option | Reason |
|---|---|
| An event loop per group of shards | Each needs its own translator, whose metadata and log-end samples cost as much as the site has partitions, and its own checkpoint connections, which needs a new wire protocol. It is the way to use more than one core for positions; today that takes more workers. |
| Running the shards' ticks and imports in parallel, with a lock around the translator | About 60% of the work would be parallel, so three threads gain at most 1.7 times, and no simulation would cover the races. In a new JVM, all threads together took 42 CPU seconds, or 10 s on four cores, so threads alone could not have met P5. |
| Taking the fast path directly after the load | At most 13% by the profile. A replayed translation is not confirmed, and the fast path would have to repeat the planner's rules for that. |
