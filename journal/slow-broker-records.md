# A slow broker and the other partitions' records

## Problem

On 27 brokers with replication factor 3, senders waited for the target for 62% of Harbor's recovery, and for 90% of the time after North's return. Reading found four causes:

- With more than one broker, a worker had two bulk connections per leader, of at most 4 MB each. At a latency of 2.5 s that is 3 MB/s.
- A request waits for the slowest replica of any of its partitions, so one slow follower delayed the requests to every leader.
- Each stream could always hold one fetch, so the streams of one broker filled the whole window.
- A hot partition kept up to a quarter of the window, although it appends one batch of 1 MB at a time.

## Options

Only the bold ones were built. The others were rejected by reasoning.

| Question | Option | Outcome |
|---|---|---|
| Credit | The target pauses a slow broker's streams | The origin's buffer exceeds a connection's window during the round trip |
| | The origin classifies streams by their latency | Most streams of a backlog need one or two fetches, so there is no history |
| | **A subscription names its copy's replicas, and the origin keeps an account per broker** | Needs no latency estimate, and covers slow followers |
| Requests | A connection per replica set | Nine brokers have 28 sets per leader |
| | `acks=1`, confirmed by the high watermark | Changes what an acknowledgement proves |
| | **Suspects from overdue requests, with separate requests and probes** | Needs more than two connections, so brokers with low connection limits get no separation |
| Bytes in flight | **Halve above 1 s** (not committed) | Stays at its floor on a leader that takes 2 s at any size. In a model of a saturated leader it still reached 2 s. |
| | **Halve above twice the base latency, which follows the lowest latencies** (06ed26ed) | The base drifted to the minimum, and ordinary variation held the limit at its floor for 20 s |
| | **The base is the mean of the requests at the minimum limit** (not committed) | After a decrease those still wait behind the old queue, so a saturated leader reached 3.5 s in the model |
| | **The base is the mean of requests with at most 2 MB in flight; at most 5 s are tolerated** (de041f1d) | Chosen. Below 1.2 s in that model. On separate machines, see below. |
| | **The same with 8 s** (b5b6858c) | Undone without a run. At 3 to 4.5 s, the appends already [blocked local writes](slow-machines.md#local-writes), and more of them in flight would not shorten those. |

## Measurements on one machine

Seven brokers per site, one worker each, 504 partitions with three replicas at the target, lz4 at a ratio of 4, and a budget of 80 Mbit/s, which carries about 37 MB/s of records.
One broker has replicas of 216 partitions. All of it ran on six vCPUs, of which the host withheld 15 to 44%, and the first three of the alternating runs ran beside unit tests.
Each run read all copies back in order. Times are seconds from the link's return until the partitions without and with that broker were complete. A stock producer wrote the same records to the same brokers.

Single runs with even leaders and 1,000 MB, for which the link needs 27 s:

| The broker is stopped / runs for | 008ca2e8 | 06ed26ed or its prototype | Stock producer |
|---|---|---|---|
| 2 / 0.5 s | 43.1, 43.1 | 27.4, 30.3 | 53.0 |
| 0.6 / 0.15 s, with skewed keys | 29.6, 30.9 | 28.8, 29.4 | 34.5 |
| 2 / 0.5 s, at the origin instead | 28.3, 28.4 | Not run | |

In the first row, the slowest tenth of the other partitions' live records took 1.3 s before and 0.5 s after. The last row needed no change: a fetch's reservation already expires after 100 ms.

The broker then led all of its 216 partitions, behind a proxy with a round trip of 0.6 s, so that an append took about 2.4 s at any size. With 500 MB the link needs 14 s, and the stock producer took 76.8 s. Workers were newly started.

| Origin | Target | That proxy | Stopped / running for 0.9 / 0.1 s instead, with skewed keys |
|---|---|---|---|
| 35f0e04a | 35f0e04a | 52.4, 84.0; 61.0, 89.2; 51.2, 75.3 | |
| a1b7240e, alternately | a1b7240e | 14.9, 36.7; 13.6, 41.0; 15.2, 34.6 | |
| 35f0e04a, so no accounts | b5b6858c | 24.0, 30.5 | |
| b5b6858c | 35f0e04a, so neither change | | 44.1, 62.9 |
| b5b6858c | b5b6858c | | 15.3, 32.3 |

So the requests shorten the recovery, and the accounts let the other partitions finish early. They may cost the slow partitions a few seconds, because those get four fifths of the window.
The limit of a hot partition was not measured by itself; in `SlowBrokerCreditTest` it holds less than 6 MB. The target's resident memory was 764 instead of 723 to 739 MB. Steady lag and CPU time were not compared.

Local writes to the slow broker were not shortened: 7.0 to 7.4 s in the slowest tenth behind the proxy, and about 8 s with the pauses, with either release.

## Separate machines

One run of a1b7240e had 27 brokers, of which several lost over half of their CPU time to their hosts. **It missed both targets**, and shards that moved back and forth disturbed it.

- Harbor's backlog took over 105 s. Senders waited for the target for 27 to 38% of the time, and yielded to late positions for 27 to 46%. Local writes took up to 15 s, against 8 s with live copying alone.
- After North's return, a worker first appended 35 to 55 MB/s. The leader of a third of the partitions took 0.5 to 0.7 s per request, at 10 MB/s per worker.
  Within 40 s that rose to 3 to 4.5 s at 4 to 8 MB/s, while the other leaders stayed mostly below 0.4 s. Batches waited for the in-flight limit for 3 to 14 s.

## Mistakes

A review found that a blocked copy, whose credit the target keeps without a time limit, saturated its brokers' accounts and stopped their other backlogs for good. The target now reports such streams, and they count for no broker
(`blockedPartitionsDoNotStopTheOthersOfTheirBrokers`). Live streams that wait for credit at a saturated account need admission too; no test isolates that rule, because simulated fetches are too small.

## What remains

- **The hot leader's latency.** It lengthens with the partitions that have new data in each fetch of a follower, and rose while partitions became current. Holding back small batches for such a leader is the next experiment.
- **The ramp.** The limit needs about six round trips, which were 14 s of the 35 s above. After that, the credit allowed 15 MB/s.
- **One batch per partition** gives a hot partition 1 MB per latency. A fetch of compressed batches holds the credit of several.
- Workers' queues count as each other's base latency, so a shared bottleneck can reach the tolerated maximum.
- The throttle is unchanged. One slow broker is no contention, but each new episode of late positions still yields for 8 s without evidence.
- A stream's replicas are those at its subscription, also after a reassignment. Offset maps use one connection per leader, and wait for its slowest follower.
