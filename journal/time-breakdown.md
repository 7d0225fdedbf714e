# Where the main job's time goes

## Questions for separate machines

One machine with 32 vCPUs is nearly saturated by the full load with one broker per site, so it cannot answer these:

1. With 40 replicated brokers per site and idle cores, how far is the recovery from the link's limit, and what do the workers wait for?
2. Do checkpoints stay within 10 s at the first commits, in the backlog, and after North's return?
3. Which workers finish last, and why?

The smallest deployment that answers them is Bixby's own, because the requests grow with the number of brokers.

## Method

142 virtual machines with shared AMD EPYC vCPUs, Java 17 and Kafka 4.4.0, set up as in [multi-host.md](../docs/multi-host.md). Each site had a controller, 40 brokers of 4 vCPUs with replication factor 3,
and three workers, each pinned to 4 of 6 vCPUs. The round trip was 2 to 3 ms within a site and 90 ms to Harbor, and the MTU 60,000 bytes. The network is a tunnel that runs on the machines' own vCPUs.
At any time the hosts withheld over 20% of the CPU from about 5% of the machines.

The load was `bench recovery --group-ramp-up 15s --warm-up 40s --north-outage URL` at the full size, in ten shards: one incompressible, two transactional, two compacted, one with lz4, and four plain. A load of a fifth of that
size had warmed the JVMs, and left its topics and groups. One of Harbor's workers was killed 3 s after the link's return. After the recovery it was restarted, and all of North was killed for 50 s while its groups moved away and back.

Each machine sampled `/proc/stat`, its threads' `schedstat` and its worker's `/metrics` every 1 to 2 s. Link bytes are the IP lengths of the packets that the workers' kernels sent, in 10 ms bins.
A sender's states are from the workers' `Sent a backlog` log lines, weighted by their duration.

**The limit** is `outage × r / (budget − r)`. The live rate `r` is the sum over the shards of their achieved payload rate, divided by the ratio of zstd level 1 on that payload. It has no headers, checkpoints or reconnection.

## The table

| | `d54a2c5e` |
|---|---|
| Outage | 181 s |
| **Recovery / limit** | **186 s / 42 s** |
| Budget used | 36% |
| *Phase: workers finished, half / 90% / last* | |
| Checkpoints within 10 s after the link's return | 8 / 20 / 20 s |
| Copies current | 135 / 187 / 187 s |
| North's copies current after its brokers' return | 76 / 76 / 76 s |
| North's workers report current checkpoints | 143 / 160 / 160 s |
| *Single requests: median / slowest 1% / slowest* | |
| Checkpoint age, worst shard of the load | 1.3 / 18.9 / **55** s |
| Copy lag between North and East in the recovery, worst shard | not recorded / 0.54 s |
| *During the recovery* | |
| Workers' machines: user / kernel / disk / withheld / idle | 20 / 20 / 0 / 10 / 50% |
| Brokers' machines: the same | 24 / 25 / 0.5 / 6 / 45% |
| Senders: encoding / waiting for the link / the target / fetches | 15 / 11 / 5 / **67**% |
| Promises | **P5 missed; P1's time bound missed in the transactional shards.** P2, P3, P4 and P7 held; the busiest second had 85% of the budget. |

With eight workers, the 90% are the last one.

### `d54a2c5e`: the system waits

| Seconds after the link's return | Link, Mbit/s | Cause |
|---|---|---|
| 0 to 19 | 15 to 80, with one burst | The backlog waits for the first import of positions, which waits for the killed worker's takeover |
| 19 to 60 | 200 to 300 | Senders wait for fetches for half of the time, and for the target for a quarter |
| 60 to 186 | 100 to 160, of which 90 are live records | The throttle is at its floor, because one shard's age rises by 1 s per second for up to 80 s. The checker's oldest position was 8 to 22 s old meanwhile. |

**Why the last were last.** The last worker's host withheld 47% of its CPU, and it had half of Harbor's shards. The next two, at 169 and 148 s, had normal machines. They waited for that worker, which throttled its own backlog in both directions.

Undisturbed, a worker took 1.0 to 1.4 cores for 9,000 records and 9,000 positions per second. With half the records, its source and sink threads took the same CPU time, so the cost is per request.

The transactional producers reached only 54% and 67% of their rate, and their writes took up to 28 s. Each transaction covers all 40 brokers, and so waits for the slowest one's marker. Meanwhile the brokers rejected
the next transaction's first batch, and the four behind it as out of order. Harbor's producer was as slow during the cut, when its workers copied and committed nothing.
Wrong guess: that those rejections were the limit. With one request in flight, in the second run, the producers reached 54% and 44%, so the load is as before.
