# The baseline

The `baseline` tag is commit **`8efaed8`**, the first whose demo holds every promise at the full `bixby` load on one machine,
with a 2-minute outage.

    bin/sitemirror demo --scale 1 --outage 120s --dir /dev/shm/demo

| | Result |
|---|---|
| Records written / copies checked / positions checked | 10.2 / 20.4 / 11.3 million |
| Recovery, with one of Harbor's two workers killed in it | 36.7 s |
| Maximum checkpoint age | 8.4 s |
| Busiest second of the budget | 96.6% |
| Skipped / repeated at the failover of 6,667 groups | 0 / 380,420 |
| The same at their failback | 0 / 86,765 |

`bench suite --scenarios steady,recovery --duration 10s --outage 60s --group-ramp-up 20s --no-cpu-breakdown`, seeds 1 to 3, held every promise:

| Scenario | Figure | Runs |
|---|---|---|
| `recovery` | Recovery, against a limit of 10.9 s | 16.0, 14.2, 14.3 s |
| | Maximum checkpoint age | 7.2, 5.8, 6.7 s |
| `steady` | Lag p99 of the worst flow | 224, 125, 130 ms |
| | Worker CPU per record | 67, 55, 60 µs |
| Both | Peak worker RSS | 0.97, 0.98, 0.99 GB |

## Attempts

Each row is one run, as root, on 32 vCPUs with 125 GB. The run takes about 27 vCPUs and writes 40 GB; other jobs took up to 12.
Rows without a commit were uncommitted trials. [position-speed.md](position-speed.md) explains the changes to the worker.

| Commit | Change or options | Maximum checkpoint age |
|---|---|---|
| `00af2b6` | First version | Timed out in the backlog |
| `c3c4c7a` | | The surviving worker ran out of its 640 MB heap |
| `2b924a3` | Slower steps, groups started over 20 s | 42 s |
| `6eadd11` | The same with three workers | 47 s; the machine then ran out of memory |
| `b55275c` | Default options from here on | 36.9 s |
| `643bef8` | Less work for the position thread; 60 s outage | 15.2 s |
| `2fdf1ad` | Gradual handover | 10.9 s after the kill, 18.2 s after the failback |
| | The same with profilers and a 40 s outage | 18.4 s |
| | Three workers, huge pages | 7.6 s after the kill, but 12.4 s at the start and 17.2 s at North's return |
| | Three workers, each node in a session of its own | 13.4 s |
| | Three workers, only workers in sessions of their own | 22.8 s |
| | Two workers, thread priorities, new heap options | 13.1 s, for 215 clamped positions after the kill |
| | Clamped positions follow within 1.5 s | 10.2 s |
| `8efaed8` | Minimum young generation | **8.4 s** |

## After the baseline

The pass is not reliable. The next three runs, with seed 2, violated P5; none lost, duplicated or skipped a record.

| Commit | Recovery | Maximum age | Finding |
|---|---|---|---|
| `a201083` | 33.8 s | 16.8 s | 2,335 reports after the kill. The successor reads the tails that the dead worker wrote, and new bulk produce connections had the indexes of its fetch connections. `ConnectionRange` now keeps them disjoint, and the sink has six fetches in flight instead of two. |
| `3dae025` | 59.2 s | 20.5 s | Other jobs left only 14 to 20 vCPUs in the backlog; local writes took 11 s, which violated P1 too. |
| `47ecba3` | 30.0 s | 12.2 s | Above 10 s after the kill and after North's return. `coordinator_load_s` was 0.2 s, so the cold workers started all shards inside the measured time. |

How long the exemption for the coordinators lasts varies between runs, and with it the workers' head start. 

Four more runs with seed 2 followed the changes to [takeovers](takeover-cost.md) and [transactions](position-round-trips.md). None lost, duplicated or skipped a record.

| Commit | Recovery | Maximum age | Finding |
|---|---|---|---|
| `6ff8d8b` | 34.3 s | 13.0 s | Before those changes, with profilers: 145 reports after the kill |
| `f564600` | 93.5 s | 108 s | [Concurrent appends](position-round-trips.md#a-regression) reloaded the shards in a loop; P1 failed too |
| `1337191` | 43.5 s | 14.2 s | The demo's own JVM had full collections in the backlog. It now uses the benchmark's collector. |
| `b6450e7` | 51.4 s | 19.2 s | Brokers and workers needed about 30% more CPU time for the undisturbed load than in the first run, and the host withheld up to 3 vCPUs |

The load no longer fitted on that host, so the figures in [first-release-performance.md](first-release-performance.md#the-demo) are from others. All four runs on otherwise idle
machines held every promise: `af19da4` with 27.4 s and an age of 8.6 s, and `9f1208f` with 24.8 to 30.9 s and 7.9 to 9.6 s. The older code did not
run the demo there, so the shares of the code and of the machine are unknown.

## The cost of the takeover and transaction changes

Between `bc58c34` and `6f11306`, position shards got a catch-up phase without transaction intervals and an
[alternate transactional ID](position-transactional-ids.md), the sink got claims, fetch responses became smaller, and `/ready` began to wait for
the backlog. The full-load demo ran alternately on one otherwise idle machine, whose host withheld less than 0.1 vCPU. Every promise held, and
no record was skipped. RSS was sampled every 2 s.

| Seeds 2, 3, 4 | `bc58c34` | `6f11306` |
|---|---|---|
| Recovery, s | 25.0, 27.5, 25.0 | 24.5, 26.8, 25.6 |
| Maximum checkpoint age, s | 8.8, 8.9, 7.8 | 8.3, 8.7, 8.4 |
| Highest age in the progress lines: while the groups start | 6.2, 5.7, 6.4 | 4.8, 6.5, 6.1 |
| The same in the backlog, before the kill | 5.0, 5.6, 4.2 | 4.8, 3.4, 4.3 |
| The same after the kill | 7.5, 8.3, 6.5 | 8.3, 7.0, 6.9 |
| The same during North's restart | 5.6, 6.0, 3.4 | 5.4, 5.9, 5.2 |
| From North's restart until it is ready, s | 29, 33, 30 | 29, 33, 30 |
| Repeats at the failover, thousands | 126, 93, 127 | 118, **365, 382** |
| Repeats at the failback, thousands | 32, 30, 405 | 19, 72, 145 |
| Largest worker RSS, GB | 1.22, 1.24, 1.13 | 1.22, 1.32, 1.22 |
| CPU time of the machine, s | 4,505, 4,743, 4,561 | 4,570, 4,654, 4,554 |
| Logged reloads of position shards | 0, 0, 2 | **34, 30, 32** |

- Recovery, age and CPU time did not change measurably. The sink reported no incomplete transaction, and no reload was logged for a conflicting state append.
- **Shards swap their transactional IDs in an ordinary site restart.** All of the new reloads were logged as transactions without progress. Only the first two lines of each run
  were kept. They had waited 0.1 to 1 s, so they were swaps of the transactional ID and not the timeout of 12 s. Their times are near the end of
  North's coordinator load, which probably delays the markers. North was ready no later.
- Two failovers repeated three times as many records. The baseline's run had 380,000 too, and one failback of `bc58c34` had 405,000, so three
  runs cannot separate the code from chance. The cause was not isolated.

## The suite on a contended host

The [full-load suite](first-release-performance.md#full-load) ran alternately with seeds 1 to 3 while the host withheld 4 to 11 of the 32 vCPUs. The
baseline's testbed had the current `PRECISE_LAG_BACKLOG_S`. The withheld share differs between runs, so the ratios do not measure the code. All promises
other than P5 held.

| | `1cd5140` | `baseline` |
|---|---|---|
| Withheld vCPUs, mean of the run | 6.1, 6.7, 3.9 | 11.4, 4.0, 6.8 |
| Load sustained | Yes, **no**, yes | **No, no, no** |
| P5 | **Violated with 10.2 s** while the groups started, held, held | **Violated with 12.0 s**, held, **violated with 10.9 s** |
| Recovery, s | 13.1, 16.1, 13.0 | 35.8, 25.4, 24.2 |
| Maximum checkpoint age after the warm-up, s | 9.8, 9.7, 7.7 | 10.1, 9.96, 8.6 |
| Budget used | 77%, 66%, 74% | 44%, 53%, 56% |
| North-East lag p99 in the backlog, worse flow, ms | 638, 730, 418 | 1,314, 1,480, 525 |
| Steady lag p99 of the worst flow, ms | 616, 481, 373 | 782, 199, 472 |
| Steady worker CPU per record, µs | 54, 60, 57 | 57, 60, 63 |
| Largest worker RSS after the recovery, GB | 0.98, 1.01, 1.04 | 0.98, 0.99, 0.98 |

## The suite on other hosts

Four of those six runs did not sustain the load, so the comparison was repeated once on another machine, with the same options and seeds.
That host withheld 1.4 vCPUs in the baseline's first run, and at most 0.2 in the others. The last two columns are an earlier comparison on a third
machine. All runs sustained the load and held every promise. No run of `1cd5140` or `5672bf6` logged a reloaded position shard or an incomplete transaction.

| Seeds 1, 2, 3 | `5672bf6` | `baseline` | `af19da4` | `baseline` |
|---|---|---|---|---|
| Recovery, s | 12.7, 13.3, 11.1 | 15.9, 14.3, 15.1 | 12.3, 10.9, 11.0 | 14.2, 14.1, 13.3 |
| Maximum checkpoint age, s | 8.2, 8.6, 6.7 | 7.5, 6.0, 6.8 | 8.2, 7.8, 7.0 | 6.2, 7.1, 6.9 |
| Budget used | 77%, 74%, 83% | 72%, 83%, 77% | 77%, 81%, 84% | 79%, 82%, 83% |
| North-East lag p99 in the backlog, worse flow, ms | 395, 332, 469 | 280, 185, 319 | 425, 227, 402 | 276, 251, 233 |
| Steady lag p99 of the worst flow, ms | 132, 149, 133 | 178, 130, 139 | 152, 140, 130 | 136, 143, 122 |
| Steady worker CPU per record, µs | 58, 58, 54 | 65, 57, 63 | 57, 52, 49 | 62, 59, 57 |
| Steady broker vCPUs | 11.6, 11.9, 11.1 | 11.3, 11.2, 11.9 | 11.6, 11.0, 10.7 | 11.6, 11.4, 10.7 |
| Largest worker RSS after the recovery, GB | 0.99, 1.05, 1.01 | 1.01, 0.98, 0.99 | 1.02, 1.04, 0.99 | 1.00, 1.00, 0.97 |

The median recovery is 0.84 of the baseline's, against 0.78 for `af19da4`, and the run with 13.3 s misses the target of 13.2 s. The baseline was 7% slower on this
machine too. The ranges of the two commits overlap and they never ran on one machine, so a small regression is neither shown nor excluded.
In both comparisons, the median maximum age and North-East lag in the backlog are worse than the baseline's.

## Wrong guesses

- **A stuck shard.** After North's return the age rose by one second per second. The broker's group coordinator needed 14 to
  44 s to load `__consumer_offsets`, about 10 MB in each of 50 partitions, one after another. No segment had reached the default
  100 MB, so nothing was compacted. Translations triple that volume.
- **A slow failback.** Ages of 14 to 28 s followed each failback, while the workers' own metric showed 2 s. The checker's
  fetches were queued for up to 6 s behind those of the 6,667 moving groups.
- **More workers.** A third worker halves what a survivor takes over, but adds three JVMs that compile at the same time.
- **Fair shares per process.** Linux shares CPUs equally between sessions, so `setsid` should have imitated separate machines.
  It starved the brokers, on which every transaction waits ten times, and left up to 5 vCPUs idle.

## Changes to the demo's checks

[test-change-review.md](test-change-review.md) has their independent review.

- **Weaker (`643bef8`).** After North's restart, ages from and to North count from when all of its coordinators answer
  `OffsetFetch`, instead of from when its broker listens. No replicator can pass the earlier check. Ending the exemption per
  offsets partition would be stricter, but the workers' own group can be in the partition that loads last.
- **As strict (`965bf58`).** Moving consumers do not share the observer's connections.
- **Stricter (`92809ae`).** The run with 10.2 s held P5, because only a position's oldest commit was compared with the limit.
