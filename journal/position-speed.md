# Keeping positions fresh at the full load

## Problem

At the `bixby` load, checkpoint age rose by one second per second and did not recover: p50 18.6 s and max 68 s on an
otherwise idle 32-core machine that ran all three sites.

## Roofline

Per site, 16,000 positions change locally per second and 33,000 arrive, in 2,700 group commits.

| Resource | Minimum | Reason |
|---|---|---|
| `TxnOffsetCommit` requests | 2,700/s | A request names one group |
| Connections | 2,700/s × latency: 27 at 10 ms, 270 at 100 ms | A broker handles one request per connection at a time, including replication |
| Transaction duration | 7 round trips | Add offsets, first commit, other commits, tail, add partitions, state, end |
| Age | About 0.7 s plus one transaction interval | Sync progress 200 ms, two ticks, update interval 200 ms, link, transaction |

## Causes and changes

Most runs shared 32 cores with a load average of 60 to 230, so counts are reliable and times are not. Changes 1 to 5
were measured only together.

| | Cause | Change | Gain by itself |
|---|---|---|---|
| 1 | A checkpoint of an origin partition needs a log-end lookup. If the next one arrived before the shard's next cycle, the result was never used. Once a cycle exceeded the commit interval, nothing was translated. | Start the lookup one tick early, and translate the earlier checkpoint while the latest is pending | In simulation, a group that commits every 100 ms with 1 s lookups stays within 5 s |
| 2 | 16 connections per broker: 320 requests/s for two workers at 100 ms | Up to 128, each used only if all lower ones are busy | 8 times the limit, by arithmetic |
| 3 | A long transaction timed out, and the reload added load | Requests that are unsent after 3 s move to the next transaction | In simulation, every group advances at 8 times the broker's capacity |
| 4 | Each checkpoint waited for one transaction's marker and was written by the next | Only new generations wait | One transaction instead of two, which pays for an interval of 0.6 s instead of 0.3 s: at most 83 transactions/s per site instead of 167 |
| 5 | A completed lookup evaluated all 27 positions of its partition, and `TopicPartition.hashCode` collides for numbered topics | Index of waiting positions; `PartitionMaps` | 91,908 tree nodes left the top of a worker's heap histogram |
| 6 | The positions of one commit are converted at different times, and can reach different transactions | `ExportBatcher` | 9.9–10.5 offsets per request with it, 9.6–9.7 without, in alternating 10 s phases: 5% fewer requests |
| 7 | Each committed translation was evaluated again, so a clamped position was rewritten in every transaction | No second evaluation | About 7,000 instead of 19,000 requests/s in a backlog, by arithmetic |
| 8 | A first position waited for the running transaction, a marker and a topic check in sequence | Merge on arrival if the group never ran at the site | One transaction instead of three; not timed by itself |
| 9 | Seeding `assign()` consumers from one eighth of a topic | From one half | A worker held 99,107 positions for about 27,000 committed ones; live heap at the full load was 360–430 MB |

| Setup | Before | After 1 to 5 |
|---|---|---|
| One saturated 32-core machine, age p50 | 18.6 s | 3.2 s (the checker's own load was also cut) |
| Separate machines, 40 brokers per site, steady maximum | 6–11 s | 3.3–4.0 s |

After 7, the maximum on separate machines was 3.6–4.5 s during a 30-minute backlog. It was still 20–25 s just after the
link's return and 35 s after a restart of all workers; both runs had the surplus positions of 9.

After 9, from one run each:

| Maximum age | `demo --scale 1` before | After |
|---|---|---|
| First positions | 30.5 s | 7.6 s |
| Link's return, then a worker killed | 30.7 s | 10.5 s |
| The worker restarted | 42.4 s | 13.5 s |

Other commits lie between the two builds, and the machine was shared. At `--scale 0.25` with three workers, the maximum
was 4.4 s after SIGKILL, 9.6 s after SIGSTOP and 7.3 s in a rolling restart; `bench positions` had p99 3.3 s and
max 7.2 s. The targets of 2 s and 5 s are missed.

## What remains

- **Cold start.** When 20,000 groups first appear on new JVMs, the optimizing compiler took 3 to 6 cores over six
  workers for 20 s, while their position threads got 0.2 to 0.5 together. First positions took 21 to 28 s, also before
  the seeding of 9 existed. With 2,000 groups and spare cores they took 4.4 s.
- **Handover.** A new worker gets half of a site's shards at once, which stop while it loads them with a cold JVM. The
  state topic held 284 MB in a run with the surplus positions of 9. Moving a few shards at a time was not tried.
- **CPU.** The position threads use 0.8 to 0.9 cores per site, and garbage collection more. That is about 18 µs per
  change. Socket calls take 17%, planning 13%, commit requests 10% and state encoding 9%; the rest is spread thinly.
  Each change replaces small objects that old ones refer to, which makes young collections slow. Primitive arrays
  per shard would remove that and most cache misses.
- **Memory.** About 500 bytes per position, including the connections' tables.
- **State.** Each change is stored, about 80 bytes per position, although a successor could replay local commits.

## Wrong guesses

- Split commits were expected to add 40% of requests. They added 5% with this load's consumers.
- The `COORDINATOR_LOAD_IN_PROGRESS` reloads in the first logs looked like the cause. They came from a build that still
  pipelined a transaction's first commit.
- `-XX:CICompilerCount=2` reduced the compiler's share but not the age of first positions: 16.6 s and 17.3 s, both still rising.
- Intervals of 0.15, 0.55 and 1.05 s were compared in alternating phases. Other load on the machine hid any difference in CPU.
