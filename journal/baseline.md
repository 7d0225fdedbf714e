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

The load no longer fitted on that host, so the figures in [performance.md](../docs/performance.md#the-demo) are from others. All four runs on otherwise idle
machines held every promise: `af19da4` with 27.4 s and an age of 8.6 s, and `9f1208f` with 24.8 to 30.9 s and 7.9 to 9.6 s. The older code did not
run the demo there, so the shares of the code and of the machine are unknown.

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
