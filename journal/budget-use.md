# Where a recovery loses budget

## Problem

A JSON recovery used 80% of the budget against a target of 95%. `bench recovery` now reports the ramp, the backlog phase and the tail,
a sender logs what it waited for, and a temporary log line gave the pacers' counters.

| Loss | Quarter load, idle machine | Full record rate, busy machine |
|---|---|---|
| Ramp: two round trips, the lease, the first fetch | 0.4 s | 0.3-1.0 s |
| Reserves and margin | 2.1% | 2.1% |
| Second charges for apparent queues | Together 2-5% | 2-7% |
| Leases that expire unused | | 2-26%; collection pauses take 1-5% of the time |
| Tail: backlogs that end early, the last append, the checker's polling | 0.3-0.5 s | 0.7-2.5 s |

Ramp and tail alone limit a recovery of 9.5 s to about 91%. Only a longer outage can reach 95%.

## Changes

Hosts differed by more than most gains, so only figures in one row are comparable. Each is one run unless stated.

| Change | Measurement |
|---|---|
| [Level 5 for skeletons](frame-splitting.md#a-level-per-part) | Quarter load, 25 s outage: 4.51 instead of 4.72 s, with the next row |
| 100 subscriptions per request instead of 4,096 | No gain through the proxy: a ramp of 0.39-0.45 against 0.37-0.43 s. By arithmetic it saves two round trips of slow start, which a proxy does not have. |
| Payloads stay large through a late fetch; six fetches in flight to a single broker | Senders waited for fetches for 0-4% of a backlog. Earlier runs on other hosts had 0-44%. |
| A connection queues 80 ms instead of 20 ms | Full load, 40 s outage: 79 and 84% in the backlog phase instead of 76 and 83%; 9.2 instead of 9.9 s. It includes the return to level 1 for busy encoders. |
| A queue below 35 ms is charged only in part | Not measured. By arithmetic, one of 20 ms costs 1.3% instead of 5% for 400 ms. |
| The link thread and the shaper have the highest priority | 81-89% in the backlog phase (two runs), on another host than the 79-84% above |

All of these together, with changes to the sink and to positions, gained **almost nothing at the full load**: 8.8 and 9.0 s against 9.2 and
9.0 s (ec33ae0 and 6ff8d8b, alternating). That machine has no idle CPU. Senders have room in their queue and a payload in work for half
of a backlog, although encoding takes about a third of that in CPU time.

## The benchmark's own tail

In one run the last sender finished 1.8 s before the checker reported the end. Its readers poll once a second until the backlog is small, and each
poll returns the previous one's fetch. They now change to 100 ms at twice the backlog. That improves `recovery_s` without improving the product.

Wrong guess: the stock producers take 2 vCPUs for scanning partitions, so I generated each tick's records before sending them (ec33ae0). It saved nothing.

## Not built

- **A sliding window instead of the token bucket** ([built later](disturbed-senders.md)) could repay a pause. By arithmetic it recovers about 2% at the full load, but sends above the
  leased rate for part of each second, and a lowered lease would have to wait longer before it moves.
- **No compression on a link without a budget** would raise the JSON drain per core, and send four times the bytes over a link whose cost is unknown.
- **Fewer copies in a drain.** In a profile of incompressible records, the JIT compiler took 27% of the workers' CPU, links 21%, sinks 17%, sources 14%
  and collections 4%. No copy exceeded 2% of the total, and AES took 1.5%.

## Packet level

Three simultaneous runs of aeba220 on 10 vCPUs each were a poor method. The first three also used memory that the host may not have provided yet.

| Condition | Recovery, s | Use in the backlog phase | Oldest checkpoint, s |
|---|---|---|---|
| 90 ms | 18.0 | 62-80% | **10.1** |
| 90 ms, 0.1% loss | 21.9 | 58-61% | 9.9 |
| 90 ms, 1% loss | 18.8 | 57-59% | 9.3 |
| 180 ms | 11.5 | 81-89% | **10.2** |
| 180 ms, 1% loss | 14.7 | 81-85% | 6.9 |
| Capacity 200 Mbit/s | 16.8 | 43-50% | 5.3 |
| 90 ms, alone on 32 vCPUs (af19da4) | 8.5 | 93-95% | 2.7 |

No second exceeded 98.3% of the budget. Four of six runs on 7 contended vCPUs also violated P5, three of them with local writes of over 10 s.
A shortage of CPU is the likely cause of all these violations; it was not isolated.

## Result

At af19da4 the full load recovers in 12.3, 10.9 and 11.0 s against the baseline's 14.2, 14.1 and 13.3 s. North-East lag p99 in the backlog was worse in two
of the three pairs (425 and 402 against 276 and 233 ms). Six catch-up fetches on the same broker and thread are a possible cause, which was not tested.
