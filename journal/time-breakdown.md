# Where the main job's time goes

## Questions for separate machines

One machine with 32 vCPUs is nearly saturated by the full load with one broker per site, so it cannot answer these:

1. With 40 replicated brokers per site and idle cores, how far is the recovery from the link's limit, and what do the workers wait for?
2. Do checkpoints stay within 10 s at the first commits, in the backlog, and after North's return?
3. Which workers finish last, and why?

The smallest deployment that answers them is Bixby's own, because the requests grow with the number of brokers.

## Method

142 virtual machines with shared AMD EPYC vCPUs, Java 17 and Kafka 4.4.0, set up as in [multi-host.md](../testbed/README.md#separate-machines). Each site had a controller, 40 brokers of 4 vCPUs with replication factor 3,
and three workers, each pinned to 4 of 6 vCPUs. The round trip was 2 to 3 ms within a site and 90 ms to Harbor, and the MTU 60,000 bytes. The network is a tunnel that runs on the machines' own vCPUs.
At any time the hosts withheld over 20% of the CPU from about 5% of the machines.

The load was `bench recovery --group-ramp-up 15s --warm-up 40s --north-outage URL` at the full size, in ten shards: one incompressible, two transactional, two compacted, one with lz4, and four plain. A load of a fifth of that
size had warmed the JVMs, and left its topics and groups. One of Harbor's workers was killed 3 s after the link's return. After the recovery it was restarted, and all of North was killed for 50 s while its groups moved away and back.

Each machine sampled `/proc/stat`, its threads' `schedstat` and its worker's `/metrics` every 1 to 2 s. Link bytes are the IP lengths of the packets that the workers' kernels sent, in 10 ms bins.
A sender's states are from the workers' `Sent a backlog` log lines, weighted by their duration.

**The limit** is `outage × r / (budget − r)`. The live rate `r` is the sum over the shards of their achieved payload rate, divided by the ratio of zstd level 1 on that payload. It has no headers, checkpoints or reconnection.

## The table

Each column is one run on other machines, with all changes up to that commit, so no column shows one change by itself. The second and third had temporary traces in the workers, and the third ran before a rebase.

| | `d54a2c5e` | `e7a494ad` | `5c076f23` | `8c8759f8` |
|---|---|---|---|---|
| Outage | 181 s | 181 s | 181 s | **1,809 s** |
| **Recovery / limit** | **186 / 42 s** | **67 / 41 s** | **58 / 41 s** | **522 / 403 s** |
| Budget used / in the busiest second | 36 / 85% | 55 / 90% | 60 / 91% | 63 / 91% |
| Compression ratio of the backlog | 3.1 | 3.5 | 3.7 | 3.6 |
| *Workers finished: half / 90% / last, in seconds* | | | | |
| Checkpoints within 10 s after the link's return | 8 / 20 / 20 | 6 / 26 / 26 | 4 / 14 / 14 | 6 / 21 / 21 |
| Copies within 2.5 s | 135 / 187 / 187 | 53 / 63 / 63 | 52 / 59 / 59 | 363 / 507 / 507 |
| North's copies, after its brokers listen | 76 / 76 / 76 | 26 / 27 / 27 | 24 / 26 / 26 | 36 / 194 / 194 |
| North's checkpoints, by its workers' reports | 143 / 160 / 160 | 34 / 35 / 35 | 33 / 36 / 36 | 42 / 152 / 152 |
| *Single requests, in the worst shard of the load, in seconds* | | | | |
| Checkpoint age over the whole run: median / slowest 1% / slowest | 1.3 / 18.9 / **55** | 1.3 / 17.9 / **32** | 1.2 / 17.3 / **34** | 1.3 / 51.0 / **152** |
| Copy lag between North and East in the recovery: slowest 1% | 0.54 | 1.27 | 1.04 | 4.13 |
| *During the recovery, in %* | | | | |
| Workers' machines: user / kernel / disk / withheld / idle | 20 / 20 / 0 / 10 / 50 | 21 / 20 / 0 / 12 / 46 | 23 / 21 / 0 / 7 / 49 | 21 / 21 / 0 / 12 / 46 |
| Brokers' machines: the same | 24 / 25 / 0.5 / 6 / 45 | 22 / 23 / 0.5 / 11 / 44 | 25 / 25 / 0.5 / 6 / 45 | 19 / 23 / 0.6 / 16 / 42 |
| Senders: encoding / waiting for the link / the target / fetches | 15 / 11 / 5 / **67** | 20 / 34 / 6 / 38 | 21 / 44 / 8 / 25 | 19 / 42 / 20 / 17 |
| Promises missed | **P5; P1's time bound** | **The same** | **The same** | **The same; P1, P2 and P7 for 16 records** |

With eight workers, or North's three, the 90% are the last one. The workers' machines include that of the killed worker. The other promises held in every run, and no moved group skipped a record.
From the second run on, Harbor was cut off again for the 21 s before North's failure, and P8 held: its 270,000 to 300,000 missing records began to arrive from East after 5 s, and had all arrived after 8 to 11 s.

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

### `e7a494ad`: the takeover and the tail

The throttle [now needs measured contention](backlog-contention.md), commits get [more connections](position-overload.md), and backlogs travel as [columns](columns.md).
The link was still mostly idle until 21 s, when Harbor's first import ended, and then carried 280 to 350 Mbit/s. The last worker had more work left: Harbor's other one had finished sending 15 s earlier.

### `5c076f23`: no tail

The link was nearly idle from 5 to 11 s, for the first import and the takeover. It then carried 270 to 360 Mbit/s until all workers finished, within 12 s of each other. The direction from Harbor,
which two workers send instead of six, was last. The checker's oldest position was about 10 s old at the link's return, and at most 8.5 s in the backlog.
The maximum of 34 s is North's return, at which [one thread per worker](position-overload.md#separate-machines) loads all positions.

In the last three runs, all 300 topics were created within seconds, and some first writes of the stock producers took 10 to 19 s. That is not traced, and has no control without workers.

### `8c8759f8`: the whole outage of 30 minutes

This is the main job at its full size, except that no group moved through a gateway. The hosts were busier: a third of the brokers lost over 20% of their CPU.

| Seconds after the link's return | Link, Mbit/s | State |
|---|---|---|
| 0 to 320 | 230 to 330 | All workers have a backlog |
| 320 to 440 | 170 to 270 | Half of the workers have finished |
| 440 to 522 | 80 to 190 | Only the direction to Harbor has a backlog, which one worker of East sends last |

**Why the last were last.** One worker of North and one of East sent a quarter to a third as much as their neighbors until those had finished, and then sent alone, at about 100 Mbit/s. The first lost 42% of its CPU; the second was a normal machine.
The cause of the uneven shares is not traced. **P5 was missed for most of the backlog**, with ages of 15 to 35 s and once 63 s, which no outage of 181 s had shown.

North's return took 152 s for the same slow worker, against 42 s for the other two. It kept its share of the shards.

**16 records of a transactional producer were acknowledged, and missing from North's own log after its return**, and therefore from both copies, of 205 million. They were detected when North's brokers answered again.
The workers write to no origin, so the candidates are Kafka's recovery from the kill of all brokers, and the load's producer. It was [a bug of Kafka](bugs/kafka-skips-markers.md).

## Two more runs

These had Kafka 4.2.2, because [4.4.0 lost those 16 records](bugs/kafka-skips-markers.md), and a cleaner buffer of 8 MB. They also had [a read-ahead of 128 kB](load-multiples.md), whose former 8 MB had caused the slow first writes.
A further machine ran a gateway with its checked clients. **These changes to the machines are part of any gain over the runs above.**

| | `7de20574` | `d205b70f` |
|---|---|---|
| Outage | 180 s | **1,800 s** |
| **Recovery / limit** | **66 / 39 s** | **423 / 428 s** |
| Budget used / in the busiest second | 53 / 90% | 77 / 93% |
| Compression ratio of the backlog | 3.6 | 3.7 |
| Workers with checkpoints within 10 s after the link's return: half / last | | 5 / 6 s |
| Workers with copies within 2.5 s: half / last | | 376 / 424 s |
| North's copies / checkpoints after its brokers listen, last worker | About 35 / 43 s | 54 / 63 s |
| Checkpoint age in the worst shard: median / slowest 1% / slowest | Slowest: **45 s** | 1.0 / 25.7 / **72 s** |
| Workers' machines in %: user / kernel / disk / withheld / idle | 23 / 20 / 0 / 19 / 38 | 20 / 20 / 0 / 15 / 45 |
| Brokers' machines: the same | 21 / 22 / 0.5 / 16 / 40 | 21 / 22 / 0.5 / 9 / 48 |
| Senders: encoding / waiting for the link / the target / fetches | 22 / 35 / 15 / 10 | 14 / 65 / 8 / 3 |
| Gateway | 1,000 members exhausted its 20,000 descriptors; no result | 100 members: no skip, 7,446 repeats, no lost write, three stored at two origins |
| Promises missed | **P5; P1's time bound** | **The same** |

The long run checked 108 million writes, 204 million copies and 73 million positions. Its limit is higher than before, because the transactional producers reached 80% of their rate instead of 45%.

**The link** carried 330 to 350 Mbit/s in each direction from 20 to 360 s, except for 20 s around a move of shards. The backlogs of all senders ended within 20 s of each other. One of Harbor's two workers then needed 45 s more at a low rate, which is not traced.

**P5 was missed three times in the backlog**, with 37, 72 and about 20 s. In the first two, one worker of North lost 63 to 71% of its CPU. It had already given up half of its position shards, and was evicted in the second.
Otherwise the oldest position was 4 to 8 s old. The third coincided with a broker of North that lost 72% of its CPU, as did the plain writes of over 10 s. Transactions also took over 10 s at other times. There is no control without workers.

**At North's return** the slow worker was first, and the two that had its shards were last. Each used 2.5 of its 4 cores, of which its position thread had 0.7 and the collector 0.2 to 0.4.

## What stands in the way

| Aim | Obstacle | Measurement |
|---|---|---|
| P5 in a backlog | A starved worker keeps a quarter of a share, and rejoins after each eviction. A position needs about [eight replicated writes](position-slow-broker.md) in a row. | 72 s; about 20 s with a starved broker |
| P5 at a site's return | All of a worker's positions share one thread. [Parallel shards](position-load.md) were not built. | 45 and 63 s |
| A short outage at the limit | The first import and the takeover; the tail of the slowest worker and broker | 11 s and 25 s of 66 s |
