# What a sender waits for

## Problem

On 27 brokers, Harbor's senders logged 53% of a backlog as *encoding* and 27% as waiting for the link, on machines that were 56% busy.

**Wrong guess: that they lacked encoding capacity.** *Encoding* was any time in which the connection was writable and a job was pending. A connection is writable while its queue
still holds up to 100 ms of data, and a sender that fetches or the throttle limit also has a job pending much of the time.

| Later runs on 27 brokers, with two workers left at Harbor | `008ca2e8` | `35f0e04a` |
|---|---|---|
| Link from Harbor, of about 370 Mbit/s that the leases allow with that MTU | 338 to 364, from 10 to 18 s | 331 to 349, from 10 to 40 s |
| Logged as encoding, over the whole backlog | 24 to 63% | 7 to 26% |
| Compression threads, cores per worker | 0.22, 0.25 | 0.19, 0.20 |
| The first 10 s, in which backlogs yield to the first import, Mbit/s | 147 | 103 |

At 18 s of the first run, a flight recording was started in one worker. Its rate fell from 177 to 46 Mbit/s in that second, and its compiler took half a core from then on. The run with 53% was not repeated.

## The limit

One thread with the workers' JVM options on a shared AMD EPYC; the best of 8 passes over 40 MB of one-record batches, in nanoseconds per byte. Identical runs differ by up to a quarter.
*Packages* are the entries of Debian's package index as shuffled JSON objects of about 870 bytes, with a tenth of random records. No codec was tuned to them.

| | Encode | Decode | Ratio |
|---|---|---|---|
| Benchmark events: rows, level 1 | 2.8 | 0.9 | 3.86 |
| Columns, level 1; payloads of 1.2 MB / 256 KB | 3.1 / 3.8 | 1.3 / 1.5 | 5.86 / 5.69 |
| Columns, level 7 | 4.5 | 1.3 | 5.88 |
| Packages: rows, level 1 | 3.3 | 1.0 | 2.56 |
| Columns, level 1; 1.2 MB / 256 KB | 4.9 / 5.4 | 1.7 / 2.0 | 3.46 / 3.15 |
| Columns, level 3; level 7 | 6.8; 11.9 | 1.9; 1.9 | 3.76; 3.94 |
| Random records as columns | 1.0 | 0.5 | 0.99 |

The source thread adds 0.2 to parse a response, and to write a payload 0.3 without a producer codec, 1.3 with lz4, 2.5 with snappy, 4.7 with zstd and 11 with gzip.

Half of 400 Mbit/s at a ratio of 3.7 is 93 MB/s, which takes a worker 0.3 to 0.5 cores at level 1, and 1.1 at level 7. **At level 1 the link is the limit by a factor of eight or more on four cores.**

## Changes

A connection reports how long its queue has been empty. The log line of a backlog counts all other time as waiting for the link, and names a state only for the rest.

| Rule | Before | Now |
|---|---|---|
| Payload size | Halved by each wait of 50 ms for the link, so a full link of 2.8 MB/s got 490 to 910 kB | 100 ms of the rate at which the queue drains: about 950 kB there |
| Higher zstd levels | For a gain of 4%, until the sender waited for the link a fifth as long as it encoded | For a gain above 2% and above the link's idle fraction, which is the most that a cheaper level could win |
| Parallel jobs | One started per turn of the event loop | Up to three per turn, while the link is idle for over 1% of the time |
| A payload that does not shrink | Its topics send 32 times as much uncompressed | Not while they fill a budget; and a payload that shrinks ends the allowance |

### Method

One JVM on two vCPUs ran the production source, pacer, sockets without TLS, and target end, with endless logs in memory and a target that releases its credit at once. Every offset was checked.
A *turn* is the mean of a random sleep in each turn of the source's event loop, and *spinners* are threads that compete for the two vCPUs. A cell is payload in MB/s over 5 s. The host withheld up to 37% of the machine's CPU time.

### Each change by itself

One run each. The first two rules share one signal, and were not separated.

| Change | Data, connections, lease, turn, spinners | Before | After |
|---|---|---|---|
| Size and level | Packages, 6, 16 MB/s, 0, 0 | 48.6 | 49.9 |
| | The same with 30 ms and 4 | 45.6 with 0.50 cores of compression | 48.5 with 0.35 |
| | The same with 10 ms and 10 | 45.3; live lag 1.2 s | **43.4**; 0.4 s |
| | Packages, 6, 50 MB/s, 10 ms, 2 | 93 | 117 |
| | Events, 6, 24 MB/s, 15 ms, 6 | 80 | 89 |
| No uncompressed payloads | Events and random records in one topic, 6, 4 MB/s, 0, 0 | 10.1 | 14.1 |
| | The same with 16 MB/s, whose larger payloads are never all random | 63.2 | 62.7 |
| | Random records, 6, 48 MB/s, 0, 0 | 44.6 with 0.14 cores for source and compression | 45.7 with **0.16** |
| Three jobs per turn | Events, 1, 24 MB/s, 15 ms, 2 | 63, 63 | 78, 77 |
| | The same with 30 ms and 0 | 43 | 55 |

### Together, alternating

| Data, connections, lease, turn, spinners | `35f0e04a` | `2e2b535b` |
|---|---|---|
| Packages, 6, 16 MB/s, 0, 0 | 47.3, 48.8, 47.7 | 47.5, 50.1, 47.5 |
| The same with 30 ms and 4 | 46.3, 47.5, 48.8 | 46.8, 47.9, 47.3 |
| Its cores of compression | 0.53, 0.61, 0.55 | 0.37, 0.36, 0.35 |
| Its median lag of a live partition, ms | 264, 322, 260 | **380, 358, 372** |
| Packages, 6, 50 MB/s, 10 ms, 2 | 83, 86, 80 | 96, 89, 120 |
| Events, 1, 24 MB/s, 0, 0 | 79, 85, 84 | 81, 84, 84 |
| The same with 15 ms and 2 | 52, 63, 59 | 76, 76, 78 |

**A sender that filled its lease gains nothing.** One that lacks CPU time, or is left with one connection, gains about a quarter. The cost is up to 0.1 s of lag for live partitions beside a backlog. The wire format is unchanged.

### On 27 brokers

One run had these changes, and others to positions, credit and the assignment of shards. Harbor's senders logged 32 to 44% for the link, **29 to 48% for positions**, 2 to 24% for fetches, and 4 to 10% for encoding.
Checkpoints were late and shards moved for most of that backlog, so the run shows no gain, and the link was not its limit. The ratio was 3.1 to 3.8, with a mean of 130 to 310 kB per job.

## Tried, or not built

| Option | Outcome |
|---|---|
| Copying each column's values together before encoding them, against cache misses | Slower: 4.3 and 4.7 instead of 3.6 and 4.0 ns per byte. The profile stays flat. |
| Encoding once for both peers | Would save about 0.1 of 4 cores. Each peer has its own offsets, credit and division of the partitions, so they would have to wait for each other. |
| Reused state for small lz4 batches | At most 1 ns per byte of those topics |
| More recycled response buffers | The source thread allocated 133 of a worker's 380 MB/s, 28 of them for responses beyond the 10 MiB that are kept. It would trade memory for under a tenth of the collections. |

## What stands in the way

**The first import costs 5 to 7 s of every recovery**, also on one machine, where that is more than the distance from 31 to 28 s. Its cost seems to grow with the [number of copies that advance](backlog-contention.md), not with their bytes.
By arithmetic, the 2% of the benchmark's partitions that have over 4 MB after 180 s hold a fifth of the backlog, and could fill the link meanwhile. Exempting them from the throttle takes 25 lines in `FetchAdmission`.
It was not measured or kept: only the full load shows what it does to checkpoints, which were 9.8 s old in those seconds.
