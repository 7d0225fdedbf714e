# Measurements that the documents had up to 5029e5a0

The manual keeps only current figures. These are the others, with their methods.

## Performance

The figures are from otherwise idle virtual machines with 32 AMD EPYC vCPUs on shared hosts, Java 17 and Kafka 4.4.0. Unless stated, one machine
ran all three sites as root, each with one broker on disk, with TLS and default settings, except for at most six collector threads per worker.
benchmarks.md defines the load and the fields. *Current* is `1cfb4c80` with the four commits from `c8d77ba6` to `efe8b6b3`, which precedes the state machine of positions.
Bold figures miss their target.

Memory was written once before the runs, because first use is slow. **The full load nearly saturates that machine**: on a slow or contended
host it does not fit, and [P5 can be violated](backlog-admission.md#each-change-by-itself).

## 40 brokers per site

Every broker and worker had its own machine, with three workers of 4 cores per site and mixed traffic. A worker was killed in the backlog, and North then failed and returned.
Each row is one run; [the journal](time-breakdown.md) has the method and the causes.

| Outage | Commit | Recovery / limit, s | Oldest checkpoint in the backlog / after North's return, s |
|---|---|---|---|
| 181 s | `5c076f23` | 58 / 41 | About 10 / **34** |
| 30 minutes | `8c8759f8` | 522 / 403 | **63 / 152** |

No moved group skipped a record, and the budget held. In both runs some writes took over 10 s. In the second, North's own log lacked 16 acknowledged records of a transaction after its return, which is not traced.

## Checkpoint age in a backlog

    bin/sitemirror bench recovery --outage 180s --workers 3 --kill-worker \
        --group-ramp-up 15s --warm-up 25s --seed N --json [--worker-build CHECKOUT]

These alternating runs had seeds 4101 to 4103. **All six violated P5**, five of them already when the groups first committed, and the first of each build also P1's time bound.
The hosts were contended, so the runs do not show which build is faster: the first two of `933f0a7b` did not sustain the load.

| Three workers per site | Target | `933f0a7b` | `d54a2c5e` |
|---|---|---|---|
| The vCPUs' wait for their host, s | | 1,014, 1,228, 145 | 54, 308, 279 |
| Recovery, s | ≤ 28 | **71.6, 79.2, 33.8** | **51.0, 68.3, 59.5** |
| Maximum checkpoint age after the warm-up, s | ≤ 5; P5: ≤ 10 | **27.1, 15.6, 10.5** | **10.6, 13.2, 10.3** |
| Confirmed maximum age, s | | 22.7, 13.7, 9.5 | 8.8, 10.9, 9.1 |
| Budget used, including reconnection | | 39%, 37%, 69% | 62%, 53%, 57% |
| Largest worker RSS, GB | | 1.6, 1.7, 1.5 | 1.5, 1.7, 1.5 |

`023d4171` recovered in 138.6 s on another day, in one run that held every promise.

With the defaults, the outage lasts 120 s, Harbor keeps one worker, and all groups first commit within 5 s of the warm-up's start:

    bin/sitemirror bench recovery --kill-worker --seed 3404 --json

| One run | Oldest checkpoint, s; P5: ≤ 10 | The same after the warm-up, s | Recovery, s | Largest worker RSS, GB |
|---|---|---|---|---|
| Current | 8.2 | 7.7 | 42.0 | 2.2 |

### Short cuts

North wrote incompressible records of 1 KB to 30 partitions, with two workers per site, 12 groups and a budget of 400 Mbit/s. Each row is one run.

| Harbor's link | Records/s | Recovery, s; target: ≤ 6 |
|---|---|---|
| Cut for 5 s | 15,000 | 3.0 |
| Cut for 5 s three times, and up for 12 s in between | 12,000 | 2.0 after the last; current before each further cut |

## Full load

    bin/sitemirror bench steady --duration 10s --workers 3 --group-ramp-up 12s --warm-up 20s --no-cpu-breakdown --seed 3406 --json

| Steady state, one run | Target | Current |
|---|---|---|
| Checkpoint age p99 / maximum, s | ≤ 2 | 1.4 / 1.7 |
| Copy lag p99, worst flow of Harbor, ms | ≤ 70 | **128** |
| Copy lag p99, North-East, worse flow, ms | ≤ 25 | **72** |
| Worker CPU per copied record, µs | ≤ 30 | **81** |
| Broker vCPUs, including the load | | 12.5 |
| Link bytes per payload byte | ≤ 0.30 | 0.28 |
| Largest worker RSS, GB | ≤ 1 | 0.88 |

Ages include up to 1 s of the checker's polling. Backlogs travel as columns, which raise this payload's
compression ratio from 3.9 to 5.9. [The journal](columns.md) has the ratios of public data.

## Broker and site failures

    bin/sitemirror bench failures --sites SITES --scale S --phases PHASES --warm-up 30s --outage-file FILE

Every broker and worker had its own machine with 4 shared vCPUs, and Harbor's round trip was 90 ms. The faults hit North, which had
three workers; the other sites had three brokers and two workers each. The scale was 0.05 with three brokers, and otherwise 0.1.
Each figure is one run, and all deployments ran at the same time. Times are in seconds.

| Figure | Target | Brokers | `a305af5` | `a0effeb` |
|---|---|---|---|---|
| Maximum age without a replica on the broker, SIGKILL / SIGSTOP | ≤ 2.5 | 12 | **3.7 / 3.8** | **12.1 / 11.7** |
| | | 40 | 2.3 / 1.9 | |
| Maximum age of any position, beyond Kafka's failover | ≤ 2 | 12 | 1.6 / 1.4 | **2.5 / 2.5** |
| | | 40 | 1.9 / **2.3** | |
| Maximum age in a rolling restart | ≤ 2.5 | 12 | **7.3** | **4.8** |
| Maximum age after the site's return | ≤ 5; P5: ≤ 10 | 3 | **13.4** | **34.2** |
| | | 40 | **8.8** | |
| Copies current after the return | ≤ 10 | 3 | **12.7** | **35.4** |
| | | 40 | 8.3 | |
| An application's slowest transaction then, against a site without workers | ≤ 2x | 3 | 0.91x | 1.54x |
| Offsets unavailable after all workers die | ≤ 12 | 3 | 11.0 | **20.3** |
| Connections from a worker to one broker | ≤ 48 | All | **49** | **247** |

P2, P3, P4 and P7 held in every run. With 40 brokers, the groups' first commits on cold JVMs **violated P5** (13.1 s), and a write of 14.2 s
**violated P1's time bound**. Returns with three brokers [vary widely](position-isolation.md#a-sites-return), from 13 to 24 s.

The current build ran once on one machine, with 2,000 groups and three brokers at North. After the site's return, the maximum age was 9.8 s (confirmed: 9.6 s),
and the copies were current after **12.2** s. On saturated cores, such a return reached **53** s.

    bin/sitemirror bench failures --scale 0.1 --workers 3 --phases site_return --warm-up 20s --duration 3s --outage 12s --seed 3405

## Rooflines

| Limit | Value |
|---|---|
| Recovery per outage: `r / (budget − r)`, with a live rate `r` of 61 Mbit/s after plain zstd | 0.181 |
| The same with columns, 5.4% of TCP/IP overhead and a paced rate of 98% | About 0.123, plus about 0.8 s of ramp and tail |
| Copy lag: one-way delay to Harbor plus half a fetch interval | 50 ms; 60 ms with 3,000 partitions on one broker |
| Drain: zstd level 1, both ends, on JSON | About 310 MB/s per core |

Incompressible live records alone take 65% of the budget, so their bursts queue.

## Results under random faults

P1 to P4, P6 and P7 held in all six runs of `d884e9b` under the light load, each with 20 faults, one of every kind, and ten consumer moves.
P5 held in five. **Seed 36 violated its bound on age**, in a round with a paused controller at North and a cut of East's links.
Every position arrived, and no consumer repeated more than its due checkpoint allows.

Each seed ran once, on 16 of the 32 AMD EPYC vCPUs of a virtual machine that ran only one other seed, on the other 16.
Its mean load average was 20 to 29. **No run sustained its load**: during the faults, less than 97% of the scheduled records or commits were saved.

    taskset -c 0-15 bin/sitemirror chaos --seed N --keep-going \
      --rate 6 --record-size 25000 --partitions 6 --groups 30 --broker-property offsets.topic.num.partitions=4

| Seed | Records | P1: slowest write | P5: oldest checkpoint | P6: busiest second of 4 Mbit/s |
|---|---|---|---|---|
| 31 | Transactional backfill | 2.5 s | 7.5 s | 71.0% |
| 32 | Plain | 1.5 s | 7.9 s | 71.5% |
| 33 | Transactional | 2.8 s | 8.8 s | 79.3% |
| 34 | Compacted | 1.2 s | 4.5 s | 73.8% |
| 35 | Transactional backfill | 6.9 s | 4.3 s | 70.0% |
| 36 | Plain | 1.4 s | **12.2 s** | 81.3% |

With fewer or saturated vCPUs, [earlier builds](fault-tests.md#runs-with-20-faults) missed P5 in most runs, and some missed P1's bound of 10 s. Those conditions were not measured again.

The times omit broker failovers. The load's clients have request and connection timeouts of 3 s. With Kafka's defaults, a producer can itself wait 30 s for a frozen broker.

## Tests by failure

| Failure | Tests |
|---|---|
| Expired producer state, old timestamps, wrapped sequences | `BrokerFencingIT`, `SinkSimulationTest` |
| A fence that misses a partition, an unexpected offset, exhausted epochs, a deleted tail | `SinkSimulationTest`, `SinkTaskTest`, `FormerOwnerTest` |
| A transaction that Kafka never completes | `IncompleteTransactionTest`, `MissingMarkerTest`, `SinkSimulationTest`, `PositionSimulationTest`, `SinkIT`, `IncompleteTransactionIT` |
| Power loss at a target | `SinkTaskTest`, `OffsetSyncScenarioTest`, `PositionMirrorTest` |
| Recreated or late-discovered topics, new partitions, failed or automatic creation, dotted names | `TopicLifecycleIT`, `TopicReconciliationIT` |
| A rebuilt cluster, inconsistent aliases | `RemoteSiteDiscoveryTest` |
| Oversize records, timestamps, nulls, headers, aborted records | `RecordContentIT`, `SinkIT` |
| Positions in gaps, in empty or idle partitions, or far behind | `TranslationIT` |
| Stale checkpoints, rewinds, failback, expired positions | `GroupMovesIT`, `OutageFailoverIT` |
| KIP-848, streams and share groups | `GroupTypesIT` |
| Unrelated topic and group changes | `TopicFaultsIT` |
| Missing permissions | `SinkTaskTest`, `TopicReconciliationIT`, `PositionMirrorTest` |
| Broker quotas, one hot partition on a long link | `BrokerLogReaderClusterIT`, `FlowControlTest` |
| Lag and checkpoint age while nothing arrives | `DataLaneTest`, `PositionMirrorTest` |
| A frozen broker, also while a worker starts | `ClusterMetadataServiceTest` |
| New workers in a group whose members have all failed | `MemberLookupTest` |
| A start with the other sites dark; a long outage of a source's brokers | `PositionRecoveryTest`, `chaos` |
| 20,000 groups | `bench positions` |

## Rolling upgrade

P1 to P7 held in both of these runs, one per seed. They had 20 shared vCPUs of a saturated 32-vCPU AMD EPYC machine, whose load average was 50 to 118 at their starts and ends.

| From | To | Seed | Records | Writes | Slowest write | Oldest checkpoint | Busiest second of the budget |
|---|---|---|---|---|---|---|---|
| `a0effeb` | `d884e9b` | 4 | Plain | 170,168 | 0.6 s | 7.8 s | 72.2% |
| `a6ff76c` | `d884e9b` | 5 | Transactional | 160,328 | 1.1 s | 4.3 s | 72.8% |

## Measurements at packet level

    sudo RTT_MS=180 LOSS_PERCENT=1 testbed/packet-level/run \
        --payload random --rate 6000 --partitions 60 --groups 200 --warm-up 10s --json

The script runs three sites in network namespaces, joins Harbor by an emulated link with an MTU of 1500, cuts that link, and
runs `bench recovery`. It counts IP bytes before any loss. It needs root, iproute2 and a C compiler.

| Variable | Default | Variable | Default |
|---|---|---|---|
| `RTT_MS` | 90 | `OUTAGE_S` | 20 |
| `LOSS_PERCENT` (each way) | 0 | `WORKERS` (per site) | 2 |
| `BUDGET_MBIT` | 400 | `CONGESTION_CONTROL` | `cubic` |
| `CAPACITY_MBIT` (what cross traffic leaves; 50 ms queue) | 1000 | `TUNNEL_BYTES` (per packet; lowers the MTU) | 0 |

*Ramp* is the time from the link's return to 80% of the budget or capacity, and *use* is the mean from then until the backlog
ends. Ranges cover both directions. The arithmetic limit of the recovery is 6.3 to 6.4 s, except with cross traffic.

| Condition | Worst second | Ramp | Use | Recovery | Oldest checkpoint |
|---|---|---|---|---|---|
| 90 ms | 97.0% | 0.8 s | 93–95% | 8.5 s | 2.7 s |
| 90 ms, `--hot-partition` | 95.7% | 0.9–1.0 s | 90–91% | 8.9 s | 2.5 s |
| 180 ms, `--hot-partition` | 97.2% | 1.9–2.0 s | 82–86% | 11.3 s | 3.4 s |
| 90 ms, 0.1% loss | 96.9% | 1.1 s | 93–94% | 8.8 s | 2.7 s |
| 180 ms, 0.1% loss | 96.9% | 1.9–2.5 s | 87–90% | 11.7 s | 5.6 s |
| 90 ms, 1% loss | 96.8% | 1.1–1.3 s | 93–94% | 9.2 s | 3.1 s |
| 180 ms, 1% loss | 97.0% | 3.0 s | 81–85% | 14.7 s | 6.9 s |
| Capacity 200 Mbit/s, `--rate 4000` | 70.4% | 0.8 s | 43–50% | 16.8 s | 5.3 s |
| Budget 10 Mbit/s, `--rate 150` | 94.5% | 0.5 s | 90–92% | 8.8 s | 2.7 s |

Each row is one run on a 32-vCPU AMD EPYC virtual machine, with every promise held. The first row is from commit `af19da4` on an idle machine.
The rows with 180 ms and 1% loss and with a limited capacity are from `aeba220` on 10 vCPUs; [two of four other runs there violated P5](budget-use.md#packet-level).
The other rows are from older commits on a busy machine (load average 25 to 150). Most of the ramp is TCP's slow start. The use is below the target of 95%.

## Filling a copy from a peer

Harbor lacked incompressible records of 1 KB in 60 plain, transactional and compacted partitions when North stopped. The testbed had two workers per site, the `small` profile
and four AMD EPYC vCPUs. Each row is one run, after which both copies were equal at both isolation levels.

| Budget | Records | Faults during the fill | First record after the link returned | Share of the budget from then on | Complete after |
|---|---|---|---|---|---|
| 40 Mbit/s | 140,000 | None | 4.0 s | 96% | 35 s |
| 40 Mbit/s | 140,000 | One worker killed at each survivor | 4.1 s | 93% | 36 s |
| 400 Mbit/s | 900,000 | None | 8.1 s | 95% | 28 s |

## Failure detection

| Event | Detected by | New assignment after |
|---|---|---|
| SIGTERM | the worker leaves | 0.02–0.03 s |
| SIGKILL | a refused connection | 0.06–0.54 s |
| SIGSTOP | 7 missed heartbeats | 1.3–1.8 s |
| Cut off from its brokers | a flag in its heartbeats | 1.6–2.1 s |
| SIGKILL and restart of all workers | | 1.4–2.8 s |
| Restart at the same address | it removes its previous incarnation | one rebalance; for a site's only worker also `group.initial.rebalance.delay.ms` |
| Cut off from a site that its peers reach, or from all workers | the worker, which gives up its shards until it has been connected for 20 s, unless most workers are cut off | about 23 s |
| Anything else | the group session timeout | 6 s, or more if `group.min.session.timeout.ms` requires it |

The first row is from three runs on `bin/sitemirror testbed up --workers 3 --brokers 3`. The next four are log timestamps of 23 to
56 faults each in `chaos` runs of commit `276d83e` with the light load, without those that overlapped a broker fault.
There, workers restart from a class-data sharing archive, and `group.initial.rebalance.delay.ms` is 0. Kafka's default adds 3 s or more to the fifth row.

## Workers per load

These sizes were [measured](first-release-performance.md#separate-machines)
with three sites and 1 KB records. Each worker has two cores and the default heap of 2 GB; give it 3 GB of memory.

| Records/s per site | Partitions per site | Groups | Workers per site | Busiest worker, cores |
|---|---|---|---|---|
| 15,000 | 3,000 | 20,000 | 3 | 1.3 |
| 150,000 | 3,000 | 20,000 | 10 | 1.5 |
| 15,000 | 30,000 | 20,000 | 10 | 1.2 |
| 15,000 | 3,000 | 200,000 | 10 | 1.6 |

Three such workers are the minimum for the first row: two receive only 60% of a 400 Mbit/s budget in a backlog, and after a restart of
the whole site they need 20 s to import all positions.

## The shaper

The shaper's own speed and accuracy, in three runs of the command below on a heavily loaded 32-vCPU AMD EPYC virtual machine with Java 17:

| Measurement | Range |
|---|---|
| Throughput of one connection without a limit, 2 ms / 90 ms round trip | 4.5-7.3 / 4.0-5.7 Gbit/s |
| One-way delay error at a 2 ms round trip, median / p99 | 0.14-0.17 / 1.2-2.3 ms |
| Peak second of a sender paced at 400 Mbit/s, with a 300 ms stall of the shaper | 400.6-402.3 Mbit/s |
| Peak second of that sender with a burst of 2% | 408.9-409.5 Mbit/s |

    java -cp 'testbed/target/test-classes:testbed/target/*:testbed/target/lib/*' io.sitemirror.testbed.shaper.ShaperBenchmark
