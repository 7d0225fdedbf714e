# Several threads for the shards of one worker

## Problem

After a site's return, [one thread](position-load.md) loaded, imported and planned all positions of a worker, at 70 to 110 µs each, beside idle cores.

## Method

Three sites with one broker and one worker each shared seven vCPUs. North is killed, its groups of ten positions move to East, and North restarts. The age runs from the worker's first `/health` of 200.
20,000 groups are three times a worker's share at Bixby's size, and one cold broker gets all their commits. The host withheld 15 to 30% of the vCPUs, which changed the age of equal builds by half.

## Options

| Option | Result |
|---|---|
| An event loop per group of shards | Not built. Each needs a translator and broker connections, which raises the steady cost, and exports and queries span all shards. |
| Whole ticks in parallel, under one lock that the engine releases | Not built. Committers would interleave at points that no simulation covers. |
| **The loop runs the steps without I/O for several shards at once, and waits for them** | Chosen. Importing, converting, seeding, planning and encoding are parallel. The translator has one lock. |

`Scheduler.runInParallel` uses up to four threads, and leaves one core. It applies to an update of 8,000 rows or more, and to ticks and exports while a tick takes over 250 ms, so steady load stays on one thread.
The simulations run the same steps in reverse order on one thread. **They show that no shard depends on the order, but cannot show a data race**; the shared state was found by reading.
Their clock stands still during a task, so only `SaturatedWorkerTest` runs several shards in one step of a tick. Loading, reading the log, confirming and decoding remain serial.

## Changes

One run each, in this order and with a profiler.

| | Change | Age, s | Position thread + helpers, s |
|---|---|---|---|
| | `008ca2e8`, on a host that was slower than in the next two rows | 31.3 | 22.0 |
| 1 | An event reads its row once, a returned checkpoint that the site has causes no event, and loops replace streams. With [cheaper advances](position-advance-cost.md). | 13.3 | 11.0 |
| 2 | Parallel imports and ticks; a target polls before it imports | 10.4 | 8.0 + 2.9 |
| 3 | Parallel exports, no second lookup pass after an import, and history IDs as a repeated field with a map's encoding. With changes of the committer, on a slower host. | 15.8 | 9.5 + 4.5 |

In a loop over `SyntheticShard`s, 1 lowered a return from 51–60 to 39–51 µs per position. By the profile, 3 lowered exports from 16.5 to 6.5% of the thread, and lookups from 6.2 to under 2.5%.

| Alternating, without a profiler | 0.3.0: age / thread, s | `fe6aecac`: age / thread + helpers, s |
|---|---|---|
| 20,000 groups | **24.2** / 18.1 | **14.3** / 9.1 + 4.1; **17.4** / 9.9 + 4.4 |
| 7,000 groups, not tuned to | 9.6 / 6.5 | 6.9 / 4.0 + 1.8 |

## What stands in the way

**With 20,000 groups the age still exceeds 10 s.** A trace of a run with 17.8 s, which had the failed change below:

| Seconds | State |
|---|---|
| 0 to 3 | All 50 shards are loaded and replayed |
| 2 to 8 | 650,000 rows are imported. The first large transactions begin at 5 s, and their 1,200 commits take the cold broker until 8 s. |
| 9 to 19 | Imports and ticks take a tenth to a third of the thread. Shards wait for a permit, because the broker answers 2,100 commits per second. |

A `TxnOffsetCommit` names one group, so [the broker's rate](bugs/import-limited-by-commit-rate.md) gives 9.5 s there, and 5.4 s in the run of 10.4 s. That broker had only the C1 compiler.

## Failed

**Postponing the first tick of the shards that have no import yet**, so that the broker gets work sooner: 17.4 and 17.8 s against 15.8 s, and most commits still began after 8 s. It was discarded.
