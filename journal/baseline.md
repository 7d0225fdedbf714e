# The baseline

The `baseline` tag is reserved for the first commit whose demo holds every promise at the full `bixby` load on one machine,
with a 2-minute outage. **No commit has done that yet, so the tag does not exist.** docs/performance.md compares with the
first version that ran end to end instead.

    bin/sitemirror demo --scale 1 --outage 120s --dir /dev/shm/demo

All runs are single runs on 32 vCPUs with 125 GB, which brokers, workers, load and checker nearly saturate. A run writes about
60 GB.

| Commit | Options | Result |
|---|---|---|
| `00af2b6` | | Timed out in the backlog. `bench recovery`: 85 s against a limit of 21.4 s. `bench steady`: lag p99 330-600 ms, 83 µs per record, 0.282 link bytes per payload byte, 1,153 MB resident. P1 and P5 violated. |
| `c3c4c7a` | | The worker that survived the kill ran out of its 640 MB heap. |
| `2b924a3` | `--step-interval 30s --group-ramp-up 20s` | Recovery 48.6 s; checkpoint age 30-42 s. Seeding had multiplied the positions by 3.7 (position-speed.md). |
| `6eadd11` | `--workers 3 --step-interval 30s --group-ramp-up 40s` | Recovery 30.5 s. Age 10.5 s after the kill, 13.5 s after the worker's restart, 47 s after North's return. The machine ran out of memory after the failback, before the verdict. |

**Wrong guess.** After North's return the age rose by one second per second, which looked like a stuck shard. The broker's
log showed otherwise: its group coordinator needed 44 s to load `__consumer_offsets`, about 11 MB in each of 50 partitions, one
after another. No segment had reached the default 100 MB, so nothing was compacted. Translations triple that volume.

**Not built.** The 13.5 s probably comes from a third of the position shards moving at once to a JVM that has compiled
nothing. Moving a few shards per rebalance would spread that out.
