# Slow transactions multiply checkpoint age

Partly fixed; **P5 is still missed on saturated machines**. Found by `bench recovery --kill-worker`, as what remained after
[the changes to the position thread](position-thread-saturated.md). Times are in seconds. Runs had 32 vCPUs on shared hosts, unless stated.

## Traces

The takeover was the wrong guess again: 12 s after the link's return, the remaining worker's age was below 2 s.

At the **end of the backlog** (`--outage 35s`; 11.0 by the checker, 8.3 by the worker), the position thread ran for 70 to 80% of the time, and was paused for up to 20%.
Snapshots took 22% of it. A transaction took 1 s on average, after up to 1.2 s of waiting for a permit. By the code, a clamped position waited for up to four transactions.
Workers do not count that wait, which may explain the difference.

At the **first commits**, the limit of transactions in flight fell to 11, and permits took up to 1.9 s. On an overloaded machine it stayed at 3, and they took 8 s.
These are the means of the slowest 2% of sampled positions, from one run each:

| | To the target | First evaluation | Planned | Sent | Committed | Total |
|---|---|---|---|---|---|---|
| Before; the checker saw over 10 | 1.5 | 2.0 | 1.3 | 2.0 | 0.5 | 7.3 |
| No limit, and a transaction timeout of 12 s; P5 held | 1.7 | 0.5 | 1.4 | 1.4 | 0.5 | 5.5 |

## Changes

| | Change | Cost | Test that fails without it |
|---|---|---|---|
| A | Clamped groups are committed after 2.5 s, instead of a third per transaction | They follow a little later while transactions are fast | `SlowReplicationTest` |
| B | A shard waits at most 0.3 s for a permit | More markers can queue before those of applications | `TransactionSchedulerTest` |
| C | Snapshots of clamped positions are up to 5 instead of 3 s apart | A takeover while the source is dark can repeat that much more | None |
| D | `GCTimeRatio` is 9 instead of 6 | The heap grows earlier | None |
| E | The timeout of 12 s lasts until 6 s after an owner's first transaction | If all workers die in it, offsets are unavailable for up to 22 instead of 11.5 s | `TransactionTimeoutTest` |
| F | Pending positions are sent first | A sort per transaction | `WriteOrderTest`, for the order only |

They were not measured separately. `OpenCheckpointAgeBugsTest` still shows the misses.

## Runs

| Command | Build | Seed | Oldest checkpoint | In the backlog | Recovery | vCPU wait |
|---|---|---|---|---|---|---|
| `--kill-worker` | A to D | 1211 | **11.1** | 9.0 | 153 | 131 |
| [Three workers](../earlier-measurements.md#checkpoint-age-in-a-backlog) | f081fa6 | 1231 | **19.7** | At least **11.6** | 199 | 722 |
| | f081fa6 | 1232 | **12.3** | **12.3** | 228 | 1,607 |
| | f081fa6 | 1233 | **10.2** | **10.2** | 206 | 174 |
| The same with `--outage 70s` | cac90ee, before A to F | 1241 | **16.2** | **16.2** | 101 | 113 |
| | f081fa6, next on that machine | 1241 | 8.8 | 8.8 | 100 | 23 |

Seeds 1231-1233 are worse than [those of 9538749](backlog-starves-checkpoints.md#runs) on another host, so the last pair checked whether A to F are a regression.
It shows none, but one pair with unequal vCPU waits does not establish a gain either. Changes between 9538749 and cac90ee were not compared. No run alternated with a6ff76c.

## A site's return and a rolling restart

The guess was that the limit of transactions also causes these misses. It was wrong, or one machine does not show it. Both builds ran side by side on 16 vCPUs each:

    bin/sitemirror bench failures --phases rolling_restart,site_return,site_return --warm-up 15s --duration 3s --outage 12s --seed 1221

| Build | Age in the rolling restart | Age after a return | Slowest application transaction after a return |
|---|---|---|---|
| 91d0dc2 | 6.7 | 8.6, 7.4 | 2.5, 3.3 |
| With A to D | 6.6 | 9.0, 7.2 | 2.3, 1.9 |

Both held P5. In the rolling restart, an application's slowest transaction took 5.0 and 5.3 s too. The misses on separate machines were not measured again.

## Frozen brokers at two sites

One `chaos` run reached 12.2 s with them. `FrozenBrokersTest` tries 27 combinations of brokers and delays, and in each the position arrives within 2 s of the last failover.
The simulation has no controller and no worker membership on brokers, so that miss has no reproduction and no known cause.
