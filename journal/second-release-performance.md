# Full-load figures up to 023d4171

These were measured with the former load and checker, and replaced by those of [the new admission rule](backlog-admission.md).

The figures are from otherwise idle virtual machines with 32 AMD EPYC vCPUs on shared hosts, Java 17 and Kafka 4.4.0. One machine
ran all three sites as root, each with one broker on `/dev/shm` and two workers, with TLS and default settings, except for at most
six collector threads per worker. [benchmarks.md](../testbed/README.md#benchmarks) defines the load and the fields.

Each comparison alternates two commits on one machine, with seeds 1, 2 and 3 and the newer commit's load and checker. Memory was
written once before the runs, because first use is slow. **The full load nearly saturates that machine**: on a slow or contended
host it does not fit, and [P5 can be violated](baseline.md#the-suite-on-a-contended-host).

## Checkpoint age in a backlog

    bin/sitemirror bench recovery --outage 180s --budget 400Mbit --workers 3 --kill-worker \
        --group-ramp-up 15s --warm-up 25s --seed N --json

These runs had the full load, brokers on disk, and each commit's own checker. The commits ran on different machines, not alternately.
The backlog yields to positions in the newer commits here, and not in those of the other sections.
**`f081fa6` violated P5 in all three runs.** The host was contended in the first two.

| Three workers per site | `f081fa6`, seeds 1231-1233 | `a6ff76c`, seeds 931-933 |
|---|---|---|
| Oldest checkpoint, s; P5: ≤ 10 | **19.7, 12.3, 10.2** | **38.5, 27.2, 17.1** |
| Checkpoint age p99, s | 6.5, 7.0, 5.5 | 29.1, 18.5, 11.9 |
| Recovery, s | 199, 228, 206 | 46, 43, 38 |
| Largest worker RSS, GB | 1.4, 1.3, 1.2 | 1.8, 1.7, 1.8 |
| Time that the vCPUs waited for the host, s | 722, 1,607, 174 | |

The 19.7 s were at the groups' first commits; that run's backlog reached at least 11.6 s. With `--outage 70s` and seed 1241, one run on a
nearly uncontended host held every promise, with 8.8 s and a recovery of 100 s.

With the defaults, the outage lasts 120 s, Harbor keeps one worker, and all groups first commit within 5 s of the warm-up's start:

    bin/sitemirror bench recovery --kill-worker --seed N --json

| Two workers per site | `f081fa6` without `2972a4c` and `f313a02`, seed 1211 | `a6ff76c`, seed 1111 |
|---|---|---|
| Oldest checkpoint, s; P5: ≤ 10 | **11.1**, at the first commits | **24.8** |
| The same after the warm-up, s | 9.0 | At least **21.2** |
| Checkpoint age p99, s | 5.2 | 13.5 |
| Recovery, s | 153 | 47 |
| Largest worker RSS, GB | 1.7 | 2.6 |

Seeds 931 and 1232 did not sustain the load, and 931 violated P1. Every other promise held.
Ages include [the delay of the checker's own fetches](bugs/backlog-starves-checkpoints.md), which can be several seconds.
[The journal](bugs/slow-transactions-multiply-age.md) has the traces and the other runs.

### An outage of 30 minutes

    JAVA_TOOL_OPTIONS=-XX:TieredStopAtLevel=1 bin/sitemirror bench recovery --scale 0.02 --budget 8Mbit --outage 30m \
        --kill-worker --group-ramp-up 45s --warm-up 75s --seed 1251 --json

One run of `f081fa6` had **2% of the load** and budget, on 4 nearly saturated vCPUs of a busy machine. It held every promise except P5.

| Oldest checkpoint in the warm-up, s | In the backlog, s | Recovery, s | Largest worker RSS, GB |
|---|---|---|---|
| **15.2** | **10.2** | 402 | 0.83 |

## Full load

    bin/sitemirror bench suite --scenarios steady,recovery --duration 10s --outage 30s --kill-worker \
        --group-ramp-up 12s --warm-up 17s --no-cpu-breakdown --seed N --dir /dev/shm/bench --worker-build CHECKOUT

One of Harbor's two workers is killed 2 s after the link's return and stays down, so the other then carries the whole site.
**Both commits then violated P5 in all three runs**, and `a305af5` by more; see [the analysis](single-worker-recovery.md).
All runs sustained the load and held every other promise, with no translation error. Bold figures miss their target.

| Steady state | Target | `a305af5` | `baseline` (`8efaed8`) |
|---|---|---|---|
| Checkpoint age p99, s | ≤ 2 | 1.4, 1.4, 1.4 | **2.1, 3.1, 3.1** |
| Maximum checkpoint age, s | | 1.8, 2.1, 2.1 | 4.2, 4.3, 4.2 |
| Copy lag p99, worst flow of Harbor, ms | ≤ 70 | **147, 126, 144** | **146, 135, 120** |
| Copy lag p99, North-East, worse flow, ms | ≤ 25 | **90, 85, 81** | **102, 96, 73** |
| Worker CPU per copied record, µs | ≤ 30 | **58, 58, 60** | **58, 58, 56** |
| Broker vCPUs, including the load | | 11.0, 11.3, 11.0 | 11.2, 11.6, 10.8 |
| Link bytes per payload byte | ≤ 0.30 | 0.28 in all | 0.28 in all |
| Largest worker RSS, GB | ≤ 1 | 0.88 in all | 0.86, 0.80, 0.80 |

| Recovery with a killed worker | Target | `a305af5` | `baseline` (`8efaed8`) |
|---|---|---|---|
| Recovery, s | ≤ 6.6 | **13.2, 11.8, 12.0** | **13.4, 11.1, 12.1** |
| The same for the copies of Harbor's records, s | | 8.1, 7.6, 8.1 | 9.3, 8.9, 9.4 |
| Maximum checkpoint age until the run's end, s | ≤ 3; P5: ≤ 10 | **16.1, 14.9, 14.0** | **11.3, 10.7, 11.0** |
| Distance of late clamps, records | 0 | **2,759, 597, 861** | 0 in all |
| Budget used, including reconnection | ≥ 95% | **49%, 52%, 50%** | **53%, 61%, 57%** |
| Busiest second of the budget | ≤ 100% | 86%, 89%, 91% | 93%, 91%, 92% |
| Copy lag p99, North-East, worse flow, ms | ≤ 25 | **296, 304, 236** | **209, 162, 173** |
| Largest worker RSS, GB | ≤ 1 | **1.69, 1.64, 1.65** | **1.16, 1.11, 1.14** |

**Without a killed worker**, P5 was violated too, on a slower host that the load saturated. These runs were consecutive, with seeds from 1:

    bin/sitemirror bench recovery --outage 60s --group-ramp-up 15s --warm-up 20s --seed N --dir /dev/shm/bench

| | Target | `a305af5` | `a0effeb` |
|---|---|---|---|
| Recovery, s | ≤ 13.2 | **15.0, 13.9** | 12.4 |
| Maximum checkpoint age, s | ≤ 3; P5: ≤ 10 | **16.4, 15.3** | **11.8** |
| Largest worker RSS, GB | ≤ 1 | **1.22, 1.13** | **1.03** |

Ages include up to 1 s of the checker's polling. Recoveries use split frames, which raise this payload's
compression ratio by 34-40%. On [nine public files](frame-splitting.md), splitting gains at most 18%, and loses on six.
