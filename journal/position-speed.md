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
max 7.2 s.

## One saturated thread

In the full demo at `b55275c`, a position thread was runnable for about 85% of the time after a fault, but got 30 to 60% of a
vCPU. Its profile was flat and dominated by cache misses, at about 18 µs per changed position. Changes 10 to 16 were made
together, so their gains are shares of that thread's profile or counts.

| | Cause | Change | Gain |
|---|---|---|---|
| 10 | Each commit request waited for the thread, which also polled 128 sockets | `CommitPipeline` on a thread of its own | Broker I/O fell from 22% of the thread to 7% |
| 11 | State records were keyed by topic and partition range, about five per group | One record per 16 positions of a group | A fifth of the records; the share of encoding stayed at 14-16% of a smaller total |
| 12 | Each advance stored new objects in old ones, in up to three tables | `CheckpointCell` holds values | Steady garbage collection of six workers: 0.5 to 0.2 vCPUs |
| 13 | Hash sets as queues; one `TopicPartition` per position | A bit per queue; shared instances | Not isolated |
| 14 | Each shard compared its waiting positions with all changed partitions | One index per worker | 5.3% to 2.4% at the start |
| 15 | A group's clamped positions advanced in separate requests | `ClampedAdvances` paces by group | By arithmetic, from up to 330 requests/s per shard to 90 |
| 16 | New groups requested the metadata of 9,000 partitions every 200 ms | The gap grows with the partition count | 22% to 16% at the start |
| | | **10 to 16 together** | Steady: 0.45 to 0.30 vCPUs per position thread, plus 0.10 for commits. Maximum age: 37 s to 15-18 s. |
| 17 | The thread waited for a CPU behind copying and compilation | Nice value -4, where the process may set it | Waiting at the start fell from 2.5 to 1.2 of six threads. Age at the start: about 7 s to 5 s; new heap options came with it. |
| 18 | A clamped position waited 2.5 s, and then a takeover | At most 1.5 s | Clamped ages in a backlog: 6-7 s to 4-6 s |
| 19 | A heap that grew only for live data left an eden of 16 MB after a takeover | `NewSize=256m` | Pauses in the worst 10 s: 28% to 18%. Age: 10.2 s to 8.4 s. |
| 20 | A first position waited for two metadata responses at each site, and then for its lookups | The request's time is recorded; lookups start at once | Age at the start of `bench`: 8.3-10.7 s in four runs, to 6.1-7.0 s in four |

Merging advances on arrival first starved groups at an overloaded broker: unsent requests were queued behind the next advances
of groups that had been served. `PositionMirrorTest` caught that; they now go to the head of the queue.

## What remains of the thread

At the full load a changed position costs 9 to 11 µs on the position thread, and a commit request about 75 µs on the other, a third of it in
system calls. The profile is flat: encoding the state takes 12-15%, planning 12%, translating 14%, the tail 10%, broker I/O 10%, and exporting and converting 6% each.
Each of about nine steps reaches a position 100 ms or more after the last, when it has left the cache.

An advance in a copy was translated twice, on arrival and when planned. Only an origin needs the first, for its lookup. Omitting it lowered
message handling from 14.6% to 9.2% of the thread, but planning rose from 11.9% to 17.6%, because offset maps had meanwhile become lazy. No gain could be shown.
[position-round-trips.md](position-round-trips.md) covers the case in which brokers, not this thread, are the limit.

## Not built

- **A translator handle in each position, and a flat copy of a map's last range.** By the profile each saves at most 4% of the thread, under 1 µs per copied
  record, and the second would repeat the translation logic.
- **Several position threads per worker.** Each needs its own translator and its own link connections, and a two-core worker
  gains nothing. More workers have the same effect.
- **Storing state less often.** A successor could replay local commits, but it would then hold older checkpoints than the
  translations in the log, and move them back while their source is dark.

## Wrong guesses

- Positions in origin partitions were the oldest at a transactional start, so offset lookups seemed to queue at the broker. With
  one request in flight, the age was 12.4 s instead of 11.4 s. The limit stays, because it bounds that queue.
- Split commits were expected to add 40% of requests. They added 5% with this load's consumers.
- The `COORDINATOR_LOAD_IN_PROGRESS` reloads in the first logs looked like the cause. They came from a build that still
  pipelined a transaction's first commit.
- `-XX:CICompilerCount=2` reduced the compiler's share but not the age of first positions: 16.6 s and 17.3 s, both still rising.
- Intervals of 0.15, 0.55 and 1.05 s were compared in alternating phases. Other load on the machine hid any difference in CPU.
