# How a worker's cost grows

## Problem

Every worker talks to every broker, and reads the offset syncs of the whole site. The aim is a cost that grows no faster than the work, and 1.8 times the load from twice the workers, up to 16 per site.

## Method

Two clusters of embedded brokers with one replica ran in one JVM, with records and commits at both sites. Each group committed 10 partitions every 5 s. The workers had their production options, no TLS, and only the first JIT compiler.
A temporary counter in `BrokerClient` gave the requests. All processes shared five vCPUs of a busy machine, on which a wake-up is expensive, so only the ratios carry over.

Each row is one sample of 15 s, and the mean of North's workers. CPU is in thousandths of a vCPU, without the compiler. *Heap* is what a full collection leaves. A star marks saturated cores, which lower the request count and raise the lag.

## Measurements

| Varied | North's brokers / workers | Records/s / partitions / groups per site | Requests/s | Connections to brokers / workers | CPU | Heap, MB | Median lag, ms |
|---|---|---|---|---|---|---|---|
| Base | 2 / 1 | 100 / 200 / 50 | 382 | 86 / 10 | 252 | 26 | 8 |
| Brokers × 10 * | 20 / 1 | 100 / 200 / 50 | 771 | 536 / 10 | 309 | 31 | 30 |
| Groups × 10 | 2 / 1 | 100 / 200 / 500 | 638 | 86 / 10 | 316 | 34 | 13 |
| Partitions × 10 * | 2 / 1 | 100 / 2,000 / 50 | 423 | 86 / 12 | 283 | 63 | 162 |
| Workers and load; East has two workers | 1 / 1 | 15 / 20 / 5 | 75 | 120 / 10 | 117 | 22 | 5 |
| | 1 / 2 | 30 / 40 / 10 | 78 | 90 / 15 | 108 | 20 | 4 |
| | 1 / 4 | 60 / 80 / 20 | 87 | 72 / 18 | 97 | 20 | 3 |
| | 1 / 8 | 120 / 160 / 40 | 104 | 61 / 17 | 116 | 21 | 4 |
| | 1 / 16 | 240 / 320 / 80 | 107 | 66 / 15 | 119 | 23 | 29 |
| The same, with as many workers at East | 2 / 1 | 15 / 20 / 5 | 109 | 86 / 8 | 122 | 22 | 8 |
| | 2 / 2 | 30 / 40 / 10 | 115 | 74 / 14 | 113 | 20 | 7 |
| | 2 / 4 | 60 / 80 / 20 | 138 | 67 / 25 | 116 | 20 | 7 |
| * | 2 / 8 | 120 / 160 / 40 | 162 | 66 / 38 | 129 | 22 | 26 |
| Fetch backoff, off → on, three pairs. Requests are the source's fetches. | 10 / 1 | 100 / 200 / 20 | 108 → 123, 108 → 123, 107 → 122 | | 260 → 250, 285 → 283, 257 → 323 | | 7 → 7, 8 → 8, 7 → 10 |
| The same * | 10 / 1 | 3,000 / 600 / 20 | 254 → 199, 274 → 142, 243 → 91 | | 474 → 438, 485 → 482, 476 → 440 | | 691 → 388, 639 → 544, 835 → 1,039 |

The backoff's CPU includes the compiler. Other work on the machine grew during its last pair: a fourth run without it had 1,159 ms. The run with 2,000 partitions had not finished loading its positions.
With 16 workers at both sites, the 32 JVMs saturated the cores in two attempts, and copied only a half to three quarters of the load, so there is no figure.

The other two changes have their own gains in [slow-workers.md](slow-workers.md) and [slow-markers.md](slow-markers.md). A new topic [no longer visits every group](position-seeding.md).

## What grows

Ten times the brokers, partitions or groups at most doubled a worker's requests. Its connections grow with the brokers, by 25 each. Its heap grows by about 10 kB per local partition, whether origin or copy.

Each doubling of the workers carried 2.2, 2.2, **1.7** and 1.9 times the load per CPU, and 2.2, 1.9 and 1.8 in the second series. That load is so low that fixed costs dominate.

| Cost that grows with the site | Measured | Bound |
|---|---|---|
| Every worker reads all offset syncs | 9 → 36 from 1 to 16 workers, which is all of the growth. On separate machines 0.08 to 0.12 cores at Bixby's load, and 0.06 to 0.14 with four times its partitions. | About 160 fetches/s, and 75,000 entries/s up to 75,000 copies |
| Every worker has the metadata, and a translator, of nearly every partition | A fifth of the position thread while 36,000 partitions were new | A refresh per 0.7 s, and per 30 s without errors or new positions |
| Connections between workers | 4 more per worker of another site | Sites of over 8 workers are not dialed in advance |
| Membership | 5 to 7 | Three heartbeat peers |
| Whole shards | 32 shards give the busiest thread 1.67 times less work from 7 to 14 workers, and 2 from 8 to 16. The totals of all pools differ by one shard. | `replication.shards`; `__consumer_offsets` for positions |

`__consumer_offsets` is read once per site, by the owner of each partition.

**At a fixed load, a site's requests still grow with workers times brokers**, until there is one per record or 2,000 fetches and 2,000 appends per worker and second.
In the profiles of 40 brokers, Kafka's client took about 0.3 of a worker's 1.25 cores. The rest is per record, partition and position, so fewer requests alone cannot reach 35 µs per record.

## Fetch backoff

At four times the load, fetches took 40% of the saturated brokers' runnable stacks. By arithmetic most were followers', but each source also sent its next fetch as soon as it had a response.
Every eighth fetch of a session now does not wait for records, so its latency shows the broker's queue. The session pauses for twice the median excess over its lowest latency, from 10 to 80 ms.

It costs 14% more fetches where each has one record, and no lag on idle brokers. On saturated ones it saved 22 to 63% of the fetches. The brokers stayed saturated, and their gain was not measured.
Readers of positions do not pause, because each step of a transaction waits for them. Appends already have two requests in flight per broker.

## Not built

| Option | Reason |
|---|---|
| Source or sink shards by broker | See [request-cost.md](request-cost.md#not-built). Origin and copy have independent leaders, so one of fetches, frames and appends is always all-to-all. |
| Creating a shard's copies on few brokers | It needs no new shard identity, and would save about 5% of a worker at Bixby. But a backlog is limited per worker and broker, so it would lose two thirds of its concurrency. Rack awareness would be ours to implement. |
| An interval that follows the record rate | Eight records per request at Bixby would add about 15 ms of lag, for fetches and for appends each, also on idle brokers |
| A pause by the latency of ordinary fetches | A long poll's latency includes the wait for records, so a quiet topic looks like a slow broker |
| A longer interval for reading offset syncs | It saves nothing with 32 or more brokers, and late syncs cause header reads |
| More than 32 shards by default | Twice the fence transactions for every new topic, for sites of over eight workers only |

## Questions for many machines

None is new for membership, leases or connections up to 16 workers per site: [50 per site](scaling.md#50-workers-per-site-on-separate-machines) ran on separate machines, and a worker's connections are bounded.
That run was of an earlier commit. Whether 16 workers carry 1.8 times the load of 8 *at a real load* needs about 150 machines with brokers that are not saturated, and has not run on this code.
