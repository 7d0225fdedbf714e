# The cost of requests

## Problem

With 40 brokers, the sink and source threads took the same CPU time at half the records: their cost is per request and wake-up.

## Profile

One broker and one worker per site on four busy vCPUs, 4,000 records/s on 800 partitions, without groups; async-profiler at 1 ms.

| Thread | Shares |
|---|---|
| Sink | Kafka's client 23%, frames 21%, building requests 21%, acknowledgements 16%, maintenance 13%. Four fifths of the batches first waited for a leader epoch query. |
| Source | Compression 38%, Kafka's client 26% (reads 14%), payloads 14%, responses 14% |
| Origin's broker | Fetches 48% and sending their responses 17%. 9% of the whole validated `lastFetchedEpoch`. |

## Changes

| Change | Why it is as safe |
|---|---|
| A query also renews the evidence of the broker's other logs that had an append within 10 s (`337c839d`) | Evidence is still at most 1 s old and newer than the connection. It is now also bound to its leader epoch. |
| Requests are written at once, except with SASL; polls visit only connections with a request; connection IDs are cached (`4f6cf434`) | The table of requests is private, so `InFlightTable` uses reflection. The version of kafka-clients is pinned, and a change fails every client's start. |
| A session partition has `lastFetchedEpoch` only until its first response (`701531f6`) | A new leader epoch fails the fetch, and a restart ends the session. |

The three were measured only together. In thousandths of a vCPU, old / new:

| One broker, 1,500 records/s per site | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| Sink | 91 / 81 | 85 / 74 | 84 / 75 |
| Source | 62 / 61 | 59 / 57 | 59 / 58 |
| Broker's handler and network threads | 491 / 461 | 447 / 430 | 451 / 428 |
| Median lag of the flow to that site, ms | 25 / 25 | 23 / 22 | 25 / 24 |
| Its p99, ms | 99 / 122 | 160 / 182 | 140 / 158 |

North and East have equal work, so each pair is one `bench steady` run in which they had different builds, swapped in pair 2. Each flow between them has one old and one new end,
so the lags do not separate the builds. At one sink, the new source's p99 was 14 to 29 ms lower in all pairs. From one source, the new sink's was **57 and 110 ms higher**
in two pairs, and 25 ms lower in one. The compilers kept those cores busy, so lag on idle cores remains to be compared.

| 40 brokers, 3,000 records/s | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| Origin's worker | 221 / 193 | 227 / 211 | 215 / 199 |
| Target's worker | 295 / 262 | 289 / 281 | 283 / 265 |
| Lag p50, ms | 321 / 305 | 394 / 404 | 358 / 329 |
| Lag p99, ms | 659 / 570 | 777 / 714 | 755 / 608 |

Those runs alternated on two clusters of embedded brokers in one JVM, with 600 partitions and only the first compiler. **They saturated their four vCPUs**, which lengthened the rounds.
With 15 partitions per broker, no evidence was renewed there.

## Growth

The same set-up, one run each. Requests are per second, for both sites, and include the reads of internal topics and one consumer. Saturation lowers them, most in the last row.

| Brokers | Workers | Fetch | Produce | Epoch queries | Sockets of one target worker | Target workers' CPU |
|---|---|---|---|---|---|---|
| 4 | 1 | 508 | 194 | 14 | 145 | 225 |
| 4 | 3 | 1,148 | 412 | 38 | 141 | 470 |
| 12 | 1 | 742 | 552 | 38 | 281 | 270 |
| 12 | 3 | 1,344 | 833 | 91 | 281 | 573 |
| 40 | 1 | 1,069 | 850 | 123 | 678 | 262 |
| 40 | 3 | 1,879 | 1,012 | 210 | 670 | 759 |

A worker has about 15 sockets per broker, and its requests are capped at 2,000 per second for fetches and for appends. At a fixed load, **requests still grow with the workers**,
up to one per record. The offset-syncs thread grows faster than the work: 55 with one worker and 228 with three, because every worker reads all progress.

## Not built

| Option | Reason |
|---|---|
| Source shards by broker | By arithmetic, 16 workers would each save 1,750 fetches per second, but every source would then send to every sink: 3,200 frames per second instead of a few hundred. |
| Sink shards by broker | A shard is the unit of fencing, and a stored format. Each leader change would be a takeover. |
| Longer intervals | They add lag. An average partition has a record every 200 ms, so the brokers' appends stay at one record. |
| Sessions of their own for idle partitions | A broker reads all partitions of a session whenever one has a record, so only tiny sessions would help, at a request per record. |
| The JVM's default inlining, and also its traps | After 90 s, the sink took 87 and 81 instead of 91, and the compiler 104 and 61 instead of 22. |
| No metrics in Kafka's selector | 1.5% of the sink. `Metrics` is final. |

The target of 35 µs per record is not near: the profiles are flat, and these changes save 3 to 13% of a worker without positions.
