# Performance up to the first release

Except in the last section, every run here is of a commit up to `a0effeb`. The position path, the offset syncs and the batch codec
were rewritten afterwards, so none of these figures is current. [performance.md](../docs/performance.md) has the current ones.

The figures up to [Separate machines](#separate-machines) are from otherwise idle virtual machines with 32 AMD EPYC vCPUs
on shared hosts, Java 17 and Kafka 4.4.0. One machine ran all three sites as root, each with one broker on `/dev/shm` and two workers, with TLS
and default settings, except for at most six collector threads per worker. Speed varies between hosts, so each comparison uses one machine unless stated. [benchmarks.md](../testbed/README.md#benchmarks) defines the fields.

**The full load nearly saturates that machine.** In a recovery, brokers take 10 vCPUs, workers 10, and the load and checker at least 5.
On a slow or contended host the load does not fit, and [P5 can be violated](baseline.md#the-suite-on-a-contended-host). The machine's memory was written once before the runs, because first use is slow.

## Targets

Ranges are over three runs. Broker CPU, drains and incompressible records have one run each.

| Figure | Target | Full load | Quarter load, no groups | Result |
|---|---|---|---|---|
| Recovery per outage, JSON | ≤ 0.22 | 0.184-0.222 | 0.157-0.166 | Met, except in one full-load run |
| Against exactly-once MirrorMaker 2 | ≥ 8x | | 13x | Met at quarter load |
| Against MirrorMaker 2 at the source with zstd | ≥ 3x | | 3.0x (2.4-3.6x) | Met in two of three pairs |
| Budget used in a backlog, including reconnection | ≥ 95% | JSON 74-83%, incompressible 94% | 86-90% | **Missed** |
| The same [without ramp and tail](budget-use.md) | | JSON 80-91%, incompressible 95-96% | 92-97% | |
| Busiest second of the budget | ≤ 100% | 95-98% | 98% | Met |
| Copy lag p99, Harbor | ≤ 70 ms | 118-149 ms | 73-140 ms | **Missed** |
| Copy lag p99, North-East | ≤ 25 ms | 76-97 ms | 31-109 ms | **Missed** |
| The same in Harbor's backlog | ≤ 25 ms | 221-469 ms | 33-149 ms | **Missed** |
| Worker CPU per copied record | ≤ 30 µs | 54-58 µs | 120-126 µs | **Missed** |
| Link bytes per payload byte | ≤ 0.30 | 0.28 | 0.286-0.295 | Met |
| Drain per worker core, JSON / incompressible | ≥ 150 / 350 MB/s | | [107 / 132 MB/s](#drain) | **Missed** |
| Worker RSS, steady / after a backlog | ≤ 1 GB | 0.80-0.81 / 0.99-1.05 GB | 0.62 / 0.70-0.74 GB | **Missed** after a full backlog |
| Broker CPU for mirroring, against exactly-once MirrorMaker 2 | ≤ 0.5 | | 0.25-0.40 | Met at quarter load |

The JSON recoveries use split frames, which raise this payload's compression ratio by 34-40%. On
[nine public files](frame-splitting.md), splitting gains at most 18%, and loses on six.

## Full load

    bin/sitemirror bench suite --scenarios steady,recovery --duration 10s --outage 60s \
        --group-ramp-up 15s --warm-up 20s --no-cpu-breakdown --seed N --dir /dev/shm/bench

Three alternating runs each, with seeds 1, 2 and 3. The tag `baseline` is the first commit that passed the demo at the full load.
All runs sustained the load and held every promise. Both testbeds
detect the end of the recovery alike, but the baseline's link shaper has no raised priority. The host withheld 1.4 vCPUs in the baseline's first run,
and at most 0.2 in the others.

| | Commit `5672bf6` | `baseline` (`8efaed8`) | Ratio of medians |
|---|---|---|---|
| Recovery, s (arithmetic limit with plain zstd 10.8) | **12.7, 13.3, 11.1** | 15.9, 14.3, 15.1 | 0.84 |
| Maximum checkpoint age, s | 8.2, 8.6, 6.7 | 7.5, 6.0, 6.8 | 1.21 |
| Steady checkpoint age p99, s | 1.4, 1.4, 1.4 | 2.3, 2.1, 2.1 | 0.65 |
| Budget used | 77%, 74%, 83% | 72%, 83%, 77% | 1.00 |
| North-East lag p99 in the backlog, worse flow, ms | 395, 332, 469 | 280, 185, 319 | 1.41 |
| Steady lag p99 of the worst flow, ms | 132, 149, 133 | 178, 130, 139 | 0.96 |
| Steady worker CPU per record, µs | 58, 58, 54 | 65, 57, 63 | 0.92 |
| Steady broker vCPUs, including the load | 11.6, 11.9, 11.1 | 11.3, 11.2, 11.9 | 1.02 |
| Largest worker RSS after the recovery, GB | 0.99, 1.05, 1.01 | 1.01, 0.98, 0.99 | 1.02 |

With `--payload random --outage 20s`, one run of an earlier commit recovered in **42.1 s** against an arithmetic limit of 30.3 s. It held every promise, with a maximum
checkpoint age of 4.9 s. Incompressible live records alone take 65% of the budget, so their bursts queue: steady lag p99 across Harbor's link was 266-535 ms.

### The demo

    bin/sitemirror demo --scale 1 --outage 120s --dir /dev/shm/demo --seed N

The baseline has one run, on another host and beside other jobs. A worker is killed during the recovery. [The journal](baseline.md) has all attempts.

| Commit, seed | Recovery | Maximum checkpoint age | Skipped records | Promises |
|---|---|---|---|---|
| `6f11306`, 2 to 4 | 24.5, 26.8, 25.6 s | 8.3, 8.7, 8.4 s | 0 | Held in all |
| `baseline`, 1 | 36.7 s | 8.4 s | 0 | Held |

In the first row, North's 6,667 groups repeated 118,000-382,000 records at the failover and 19,000-145,000 at the failback.
The largest worker RSS was 1.22-1.32 GB, which **misses** the target of 1 GB.

## MirrorMaker 2

    bin/sitemirror bench suite --scenarios steady,recovery --scale 0.25 --groups 0 --budget 100Mbit \
        --warm-up 15s --duration 10s --outage 60s --replicator R [--no-cpu-breakdown]

MirrorMaker 2 needs 15 vCPUs for a quarter of the load without groups, so the comparison uses that load. The first two columns are three
pairs of simultaneous runs on 16 vCPUs each; the host withheld 0.6 to 1.8 vCPUs, which raised the lag. The other columns and the broker CPU are
one run each, on other machines with 32 vCPUs.

| | `d5d966d` | `mm2-source` | `mm2` | `mm2-eos` |
|---|---|---|---|---|
| Recovery, s | **9.9, 9.5, 9.4** | 23.5, 28.8, 33.9 | 126 | 126 |
| Lag p99, North-East, worst flow, ms | 109, 56, 36 | 653, 205, 213 | 79 | 98 |
| Lag p99, Harbor, worst flow, ms | 140, 133, 75 | 727, 373, 273 | 667 | 606 |
| Worker CPU per record, µs | 120-126 | 256-273 | 138 | 355 |
| Link bytes per payload byte | 0.286-0.295 | 0.83-0.88 | 1.20 | 1.20 |
| RSS, steady / backlog, GB | 0.6 / 0.7 | 3.4 / 4.8 | 2.9 / 4.0 | 3.2 / 3.9 |
| Broker vCPUs for mirroring, one run | 3.2 | | | 12.8; 8.1 on 16 vCPUs |
| P2 | Held | Violated in all | Held | Held |

## Rooflines

| Limit | Value | Measured |
|---|---|---|
| Recovery per outage: `r / (budget − r)`, with a live rate `r` of 61 Mbit/s after plain zstd | 0.181 | |
| The same with split frames, 5.4% of TCP/IP overhead and a paced rate of 98% | 0.134, plus about 0.8 s of ramp and tail | 0.158 at quarter load |
| One-way delay to Harbor plus half a fetch interval | 50 ms; 60 ms with 3,000 partitions on one broker | Median 56-64 ms; 82 ms, respectively |
| zstd level 1, both ends, on JSON | About 310 MB/s per core | 107 MB/s per core |

Steady CPU is spent per wake-up and per partition: zstd is about a tenth of it, and positions are about two fifths.

## Drain

    bin/sitemirror bench drain --partitions 300 --workers 1 --groups 0 --rate 30000 --warm-up 3s --outage 30s [--payload random]

Commit `af19da4`, one run each. Every promise held. A drain lasts about 5 s, so its CPU includes much JIT compilation.

| Payload | MB/s | MB/s per worker core | Worker RSS |
|---|---|---|---|
| JSON | 753 | 107 | 0.79 GB |
| Incompressible | 740 | 132 | 0.91 GB |

## Takeover

    bin/sitemirror bench takeover --scale 0.25 --warm-up 25s --group-ramp-up 15s

One run at commit `a009f58`, on 32 vCPUs with three workers per site. Every promise held, and no record was duplicated. Flows between the
other two sites stalled for at most 0.11 s. With fewer or busy cores the stalls were [longer](gradual-handover.md#measurements).

| Fault | Target | Longest stall | Median partition | Maximum checkpoint age |
|---|---|---|---|---|
| SIGKILL | 3 s | 0.7 s | 0.06 s | 2.0 s |
| SIGSTOP | 5 s | 2.2 s | 0.36 s | 4.5 s |
| A worker joins (its first steps) | | 0.7 s | 0.06 s | 2.0 s |
| Rolling restart | 1 s | 0.6 s | 0.11 s | 2.3 s |

## Positions

    bin/sitemirror bench positions --seed N --dir /dev/shm/bench

Commit `dcf9679`, the full load with 49,000 changed positions per second, seeds 1 to 3. Other jobs ran on the machine at a lower
priority. Every promise held. Ages include up to 1 s of the checker's polling.

| Figure | Target | Range |
|---|---|---|
| Translation error, and distance of late clamps | 0 | 0 |
| Age p99 while no group moves | ≤ 2 s | 1.4-1.5 s |
| Age p99 / maximum, including two moves of 6,667 groups | ≤ 2 s / 5 s | **3.1-3.2 s** / 4.3-4.4 s |
| Maximum age when all 20,000 groups first commit, on cold JVMs | ≤ 10 s | 6.7-7.0 s |
| Checkpoint traffic on Harbor's link, advancing / idle groups | ≤ 2 Mbit/s | 0.62-0.66 / 0.13-0.15 Mbit/s, including membership and leases |
| Worker vCPUs per site, advancing / idle groups | ≤ 1 | 0.84-0.87 / 0.20-0.21 |
| Added broker vCPUs per site | | 0.99-1.04 |
| Records skipped / repeated when North's groups move | No skip | 0 / 147,000-179,000 |

- In a backlog the maximum age is 7 to 9 s ([full load](#full-load)), which **misses** the target of 5 s.
- With `bench steady --transactional`, two runs of earlier commits had a p99 of 1.7 and 1.9 s, but **violated P5** while the groups
  started, with 11.4 and 12.4 s.
- `status` took 0.9-1.4 s in seven of eight calls at this load, four of them with the link cut, and 2.2 s in the first. It had four
  vCPUs that the testbed did not use; on shared ones it took 2.3-3.2 s.

## Other loads

    bin/sitemirror bench suite --scenarios steady,recovery --partitions 300 --rate 3750 --groups 0 --workers 1 \
        --budget 100Mbit --duration 10s --outage 20s --warm-up 8s --no-cpu-breakdown

Commit `aeba220`, one run each on 8 vCPUs beside three other testbeds. Every promise held. The JVMs were cold and short of CPU, and the plain load was
slower than most variants, so differences below a factor of two are noise.

| Load | Recovery, s | Limit with plain zstd, s | Steady µs per record | Link bytes per payload byte |
|---|---|---|---|---|
| Plain JSON | 7.0 | 3.6 | 68 | 0.28 |
| 100 B records, same byte rate | **14.6** | 2.2 | 5.8 | 0.18 |
| 1 MB records, same byte rate | 6.2 | 3.6 | 38,000 | 0.27 |
| gzip | **11.5** | 3.7 | 85 | 0.29 |
| zstd | 6.6 | 3.7 | 73 | 0.28 |
| lz4 | 5.3 | 3.6 | 60 | 0.29 |
| snappy | 5.2 | 3.6 | 66 | 0.29 |
| Transactional | 4.5 | 3.6 | 51 | 0.28 |
| Compacted | 5.5 | 3.6 | 63 | 0.28 |
| Timestamps three days old | 4.4 | 3.7 | 68 | 0.28 |
| 10 partitions | 3.8 | 3.6 | 76 | 0.28 |
| 90% on one partition | 4.0 | 3.6 | 78 | 0.27 |

The following are single runs of commits up to `447de67`.

- With `bench recovery --single-origin` and a 30 s outage, one flow took 3.1 s against a limit of 2.5 s.
- With `--priority-topics`, the tenth of the topics with a priority was current after 1.0 s, and all after 5.3 s.
- A budget changed from 100 to 50 Mbit/s and back during a backlog took effect within about 1 s each time.
- An idle worker with 3,000 origin partitions and 6,000 copies uses 0.14 vCPU and 0.5 GB.

## An outage

![Backlog, link rate and checkpoint age through an outage](recovery.svg)

    bin/sitemirror bench recovery --group-ramp-up 20s --dir /dev/shm/bench --plot docs/recovery.svg

This is a 120 s outage at the [full load](#full-load) with commit `dcf9679`, in which every promise held.

## Separate machines

Every broker and worker had its own virtual machine with shared AMD EPYC vCPUs, 4 GiB per vCPU, Java 17 and Kafka 4.4.0. Processor
speed varies by up to a factor of 2 between machines. Their network is a user-space tunnel with a round trip of 2-3 ms, which
takes a third or more of a busy machine's CPU. A **two-core worker** is therefore pinned to two of its machine's four vCPUs.
Harbor's round trip was 90 ms. Each figure is from one run, and [multi-host.md](../testbed/README.md#separate-machines) has the commands.

Link figures are the IP bytes that the workers' kernels sent, in 10 ms bins, with the headers of a 1,500-byte MTU. Clocks
agreed within tens of milliseconds. CPU is process time and excludes the tunnel.

### Bixby with a 30-minute outage

Commit `d5e4d36` with default settings. Per site: 40 brokers (3 vCPUs, about 85% busy, replication factor 3) and 3 two-core workers.
The load was `bixby` with JSON in eight shards. During the backlog, a worker at Harbor and then a broker at East were each killed for a
minute. Then all of North was down for 70 s, and its groups moved away and back.

| | Target | Result |
|---|---|---|
| Recovery of 108 million copies | ≤ 396 s | **359 s**; arithmetic limit with plain zstd 327 s |
| Link use | | 76% over that time; mostly 80-90% per 10 s while all workers ran |
| P1 | No write takes over 10 s | **Missed**: up to 19 s while a broker failed or stalled. None was lost. |
| P2, P3, P7 | | Held for 213 million copies |
| P4 | | Held for 63 million positions. The 6,672 moved groups skipped nothing. They repeated 228,000 records when they left, and 15 million when they returned without waiting for the copies. |
| P5 | ≤ 10 s | **Missed**: median age 1.0 s, p99 6.9 s, maximum **20.9 s** |
| P6 | | Held: the busiest second had 94% of the budget |
| Translation error or [late clamp](../testbed/README.md#benchmarks), not told apart in this run | 0 | **96,996** records. The logged examples are [clamps that violate P5](history-checker.md#late-clamps-and-translation-errors). |
| Per worker, undisturbed / in the backlog | ≤ 1 GB | 1.1-1.3 / 1.2-1.9 cores; 0.8 / **2.0 GB** resident |
| Connections per worker | | 1,900-4,000 to brokers, 30-70 to workers |

| Phase | Target | Maximum checkpoint age |
|---|---|---|
| Warm-up; undisturbed; the outage | 5 s | **5.6 s**; 3.4 s; 3.3 s |
| The link's return; the backlog | 5 s | **7.0 s**; **6.3 s** |
| The worker is killed; it rejoins | 10 s | 9.8 s; 7.0 s |
| The broker is killed, and Kafka replaces it after 13 s | 10 s | **20.9 s** |
| That broker rejoins, and a host withholds up to half of the CPU of one at Harbor | 10 s | **20.7 s** |
| North returns with cold JVMs; its groups move back | 10 s | **19.4 s**; **18.7 s** |

MirrorMaker 2 (`mm2`, 10 tasks per flow, 6 workers of 4 vCPUs per site, equal brokers, 200 Mbit/s per peer) needed 145 s after an
outage of only 31 s, with 9-11.5 cores per site against SiteMirror's 4.4. Its checkpoints were over 240 s old when that run was stopped,
before the final check of records.

### A third of Bixby

    bench recovery --partitions 1000 --rate 5000 --groups 6667 --budget 133Mbit --group-ramp-up 15s --north-outage URL

Commit `a7cfc20`, whose `/ready` waits for records and whose fetch responses shrink with the broker count. This run is **much smaller** than the one above:
47 brokers instead of 120, a third of the load, a 3-minute outage and no worker kill. The full size has not been run with this commit.

| Site | Brokers | Replication factor | Two-core workers |
|---|---|---|---|
| Harbor | 40 of 1 vCPU, with the C1 compiler only | 1 | 1, which thus has the load of one of Bixby's three |
| East | 6 of 6 vCPUs | 3 | 3, on machines of 3 vCPUs |
| North | 1 of 8 vCPUs | 1 | 3, on machines of 3 vCPUs |

A broker at East was killed during the backlog and stayed down. Then North was down for 72 s, and its 2,223 groups moved away and back.

| | Target | Result |
|---|---|---|
| Recovery of 3.6 million copies | ≤ 40 s | **Missed**: 48 s, including the broker's failure; arithmetic limit with plain zstd 33 s |
| P2, P3, P4, P7 | | Held for 11.4 million copies and 5.6 million positions. P6 was not measured. |
| P1, P5 | ≤ 10 s | **Missed** at the broker's failure: writes took up to 12.4 s, and the checkpoint age reached 14.6 s |
| `translation_error_max` / `late_clamp_distance_max` | 0 | 0 / **2,330** records |
| From North's return until `/ready` | | 17 s |
| Records repeated by the move away / back | | 80,000 / 99,000. That is 45 per returning group, against 2,250 above. |
| Largest worker RSS at Harbor / elsewhere | ≤ 1 GB | **1.06** / 0.96 GB |

With only three brokers at East, and the killed one restarted during the backlog, local writes stalled for 120 s and the checkpoint age
reached [148 s](scaling.md#a-third-of-the-load).

### Workers per site

    bench drain --single-origin --groups 0 --rate $((5000 * WORKERS))

Harbor copied North's backlog of 120 s, without a budget. Commit `d5e4d36`. Per site: workers of one vCPU, `replication.shards: 64`, and
12 brokers of 2 or 3 vCPUs with replication factor 1. The load processes were stopped with SIGSTOP during the drain, and checked
every record afterwards. Rates are from the workers' counters, between 10% and 90% of the backlog.

| Workers per site | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Records/s | 30,000 | 73,000 | 157,000 | 299,000 | 636,000 |
| Of linear (target: 80%) | 100% | 122% | 132% | 125% | 133% |
| Whole drain, s | 21.8 | 19.7 | 19.0 | 21.4 | 25.0 |
| Of linear, by the whole drain | 100% | 111% | 113% | 102% | 86% |

The workers' machines were the limit, and the tunnel took over half of their CPU. Shards are assigned by count, so the busiest of
16 workers had 1.27 times the mean number of records.

### Ten times the load

    bench steady [--partitions 30000] --group-ramp-up 20s --warm-up 45s --duration 25s
    bench steady --groups 200000 --group-ramp-up 50s --warm-up 65s --duration 30s
    bench recovery --rate 150000 --budget 4Gbit --group-ramp-up 10s --warm-up 50s

One dimension at a time; all three together were not run. Per site: 10 two-core workers, 20 brokers of 4 vCPUs with replication
factor 1, `replication.shards: 80`, and a budget of 4 Gbit/s. The load had 12 shards, or 22 for the record rate. Commit `b952c59`
plus `b6450e7`. Every load was sustained, and every exercised promise held.

| | `bixby` | 150,000 records/s | 30,000 partitions | 200,000 groups |
|---|---|---|---|---|
| Worker cores per site | 7.4 | 11.3 | 9.1 | 11.6 |
| CPU per copied record, µs (target: at most 1.5 times `bixby`) | 203 | 33 | 250 | 182 |
| CPU per translated position, µs (the same target) | 46 | 50 | 50 | 22 |
| Checkpoint age p99, s | 1.7 | 3.9 | 1.8 | 3.2 |
| Maximum age including the warm-up, s | 5.3 | 8.5 | 5.4 | 6.1 |
| Largest worker, GB resident | 0.7 | 1.0 | 1.0 | 1.0 |

CPU is from 20 steady seconds: the two position threads count for positions, and all others for records. Most of it is spent per
request, so the 3 workers above need only 82 and 38 µs for `bixby`.

The record rate's run included a 21 s outage. The checker's shards were current **16-45 s** after it, against an arithmetic limit of
3.8 s; the workers' own lag metric recovered within 16 s. The brokers' machines were saturated, and the busiest second had 74% of the budget.

### 50 workers per site

    bench recovery --partitions 600 --groups 1500 --rate 4500 --payload random --group-ramp-up 15s --warm-up 50s

177 machines, commit `5bdfbf1`. Per site: 50 workers of one vCPU with `replication.shards: 128`, and 8 brokers of 6 vCPUs with
replication factor 1. Five workers of every site were killed at once before a 90 s outage, and five more, including a seed, during its
backlog. Every promise held, for 6.0 million copies and 950,000 positions.

| | Result |
|---|---|
| From the start of all workers until all have an assignment / import positions from all sites | 13 s / under 21 s |
| Connections per worker, minimum / median / maximum | To brokers 79 / 136 / 203; to workers 18 / 28 / 196 |
| Per worker | 0.17-0.56 cores, at most 0.7 GB resident |
| Control traffic on Harbor's link, both directions together | Leases 159 kB/s, directory 114 kB/s, checkpoints 218 kB/s: 0.5% of the budget |
| Heartbeats within a site | 71 kB/s; no live worker was evicted |
| From the kills until every worker has a new assignment | 0.4-1.6 s, with one rebalance per site |
| Longest copy lag after the first kills | 2.5 s |
| Maximum checkpoint age after the kills / after the link's return | 4.1 s / 7.3 s |
| Recovery | 33 s; arithmetic limit 20 s |
| Link use per second in the backlog | Mostly 78-94%, and 65% after the kills; at most 95% in any window |

### Power loss

With `flush.messages=1`, a power loss of all of North lost no record. Without it, North lost its unsynchronized 20 s; the other
sites reported the ranges, all copies ended complete and no position skipped a record. Flushing every topic raised the median
North-East lag from 24 ms to 81-245 ms at 300 records/s. [The journal](power-loss.md) has the method.

## The rewrite before its connection change

    bin/sitemirror bench suite --scenarios steady,recovery,positions --duration 10s --outage 60s --kill-worker \
        --group-ramp-up 15s --warm-up 20s --no-cpu-breakdown --seed N --dir /dev/shm/bench --worker-build CHECKOUT

One of Harbor's two workers is killed 2 s after the link's return and stays down, so the other then carries the whole site.
**`e3f71b0` violated P5 in all three runs**, and the release `a0effeb` in two; see [the analysis](single-worker-recovery.md).
All runs sustained the load and held every other promise, with no skipped record and no translation error. Bold figures miss their target.

| Steady state | Target | `e3f71b0` | `a0effeb` |
|---|---|---|---|
| Checkpoint age p99, s | ≤ 2 | 1.4, 1.4, **5.6** | 1.4, 1.5, 1.4 |
| Maximum checkpoint age, s | | 2.1, 2.1, 8.1 | 3.1, 2.1, 2.1 |
| Copy lag p99, worst flow of Harbor, ms | ≤ 70 | **141, 122, 291** | **135, 150, 139** |
| Copy lag p99, North-East, worse flow, ms | ≤ 25 | **93, 77, 241** | **87, 123, 97** |
| Worker CPU per copied record, µs | ≤ 30 | **63, 55, 74** | **58, 57, 55** |
| Broker vCPUs, including the load | | 11.8, 10.8, 12.6 | 11.8, 12.2, 11.7 |
| Link bytes per payload byte | ≤ 0.30 | 0.28 in all | 0.28 in all |
| Largest worker RSS, GB | ≤ 1 | 0.87, 0.85, 0.92 | 0.84, 0.80, 0.81 |

| Recovery with a killed worker | Target | `e3f71b0` | `a0effeb` |
|---|---|---|---|
| Recovery, s | ≤ 13.2 | **24.9, 24.9, 24.3** | **15.6, 18.6, 16.9** |
| The same for the copies of Harbor's records, s | | 13.6, 13.5, 15.0 | 12.9, 14.2, 13.6 |
| Maximum checkpoint age, s | ≤ 3; P5: ≤ 10 | **24.0, 23.2, 22.1** | **9.8, 10.7, 10.6** |
| Distance of late clamps, records | 0 | **2,872, 2,830, 3,055** | 0 in all |
| Budget used, including reconnection | ≥ 95% | **50%, 50%, 53%** | **68%, 62%, 64%** |
| Busiest second of the budget | ≤ 100% | 92%, 91%, 93% | 95%, 92%, 95% |
| Copy lag p99, North-East, worse flow, ms | ≤ 25 | **234, 242, 536** | **289, 310, 337** |
| Largest worker RSS, GB | ≤ 1 | **2.25, 2.27, 2.18** | **1.22, 1.46, 1.20** |

| Positions afterwards, 49,000 changes per second | Target | `e3f71b0` | `a0effeb` |
|---|---|---|---|
| Age p99, including two moves of 6,667 groups, s | ≤ 2 | **5.9, 8.5, 5.0** | **3.2** in all |
| Maximum age in that time, s | P5: ≤ 10 | **13.1, 17.0, 14.9** | 5.5, 5.2, 5.7 |
| Records repeated per move, thousands | | 88-396 | 92-411 |
| Checkpoint traffic on Harbor's link, advancing / idle groups, Mbit/s | ≤ 2 | 0.41 / 0.11 in all | 0.40 / 0.11 in all |
| Worker vCPUs per site, advancing groups | ≤ 1 | 0.74, 0.63, 0.63 | 0.60, 0.58, 0.62 |
| The same for idle groups | | 0.25, 0.22, 0.29 | 0.12, 0.11, 0.12 |
