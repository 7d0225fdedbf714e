# Produce batching

## Problem

An average partition gets 5 records/s, so nearly every batch has one record, and the cost is per batch and per request.
During a backlog the same code must move hundreds of MB/s.

## Method

A throwaway driver ran `SinkTask` with an in-memory feed and no offset syncs against one broker in another process: 1 KB
records, 15,000 per second over 3,000 partitions, 3 s after a 5 s warm-up. Variants alternated, three runs each. The 32-core
machine had a load average of 60 to 80, so differences of a few µs are noise, and tail latencies (13 to 163 ms) mean little.
Sink CPU is that of its thread, including the driver's feed.

## Rounds

Non-transactional batches need no transactional ID, so a request carries the batches of all shards and origins. Partitions
append in rounds; an idle sink, or 256 KB of waiting records, starts one at once.

| Minimum interval | Sink µs per record | Broker µs per record | Median time to acknowledgement, ms |
|---|---|---|---|
| 0 | 26.8, 14.8, 20.0 | 117, 72, 85 | 2.0, 2.2, 2.8 |
| **4 ms** | 22.7, 17.3, 16.5 | 83, 74, 77 | 7.0, 7.3, 6.0 |
| 8 ms | 17.5, 16.2, 16.5 | 82, 68, 77 | 11.6, 12.3, 11.1 |

Wrong guess: the interval was expected to save far more. With one broker, the cost per partition dominates. The interval
stays at 4 ms because it bounds the request rate at 250 per second per broker, which should matter with 40 brokers; that
was not measured.

## Compressor state

Kafka's builder allocates two 64 KB buffers per LZ4 batch and a streaming context per zstd batch. `BatchCompressor` reuses them.

| Codec | Kafka's builder, sink µs per record | Reused state |
|---|---|---|
| zstd | 53.8, 51.2, 52.5 | 29.8, 27.7, 27.6 |
| lz4 | 26.9, 28.7, 29.9 | 22.5, 18.5, 22.4 |

gzip and snappy still use Kafka's builder.

## One batch in flight per partition

Without producer state, a broker accepts a pipelined batch whose predecessor failed, which leaves a gap
([producer-state-expiry.md](producer-state-expiry.md)). Pipelining was therefore not built. Whatever arrives during an append
is merged into the next batch, up to 1 MB. Each broker has four connections, because it handles one connection's requests
serially.

| Drain, uncompressed, single runs | MB/s | Sink µs per record |
|---|---|---|
| One partition | 164; 95 at a load average of 190 | 1.5; 1.2 |
| 200 partitions | 133 | 1.3 |

The sink's thread was less than a quarter busy in these runs: 1.3 µs per record is about 750 MB/s per core.

## Changes after profiling whole sites

| Change | Evidence |
|---|---|
| One direct buffer per request | Writing was 10% of the sink's thread before, and writing plus serializing 9% after: no gain on plaintext. It should matter with TLS to brokers, which was not measured. |
| Requests of 2 MiB (b3cef77): reverted to 1 MB | Netty does not pool that size. Zeroing and page faults took 29% of the sink's thread in a drain. |
| An unboxed leader epoch in each appender | `getLeaderEpoch` was 12% of the sink's thread, presumably cache misses. Not profiled afterwards. |
| gzip at level 1 | Encoding gzip batches was 74% of the sink's thread in a backlog. Copies can be larger than their origins; neither effect was measured. |
| Rounds of 2 ms instead of 4 | Chosen for lag. The median North-East lag at quarter load was 10 ms with 2 ms and with no interval. |
| Up to 12 connections for large batches (4bb6f39) | After an outage, most requests need a leader epoch check first, so four connections of 1 MB carry about 100 MB/s at a latency of 20 ms. Senders waited for credit 15% instead of 45% of the time. |

The 12 connections at first overlapped the indexes of the sink's lookups and fetches. No recovery benchmark showed that; a takeover in the
full demo did, by violating P5. `ConnectionRange` now assigns the indexes. The number and size of the requests in flight [now follow the latency](slow-broker-records.md).

## Many brokers

A round costs one request per broker. With 40 brokers and 10,000 records/s per worker, rounds of 2 ms carry about 1.3 records per
request, by arithmetic. `b13242e` lengthens the interval to 0.5 ms per broker of the previous round: at most 2,000 requests per
second, for up to 20 ms of lag. Large batches no longer start a round for the small ones. Each poll of Kafka's client visits all
connections, so a loop with eight or more requests in flight wakes once per millisecond. Neither gain was measured by itself.

## Cost per byte

In an incompressible drain the sink's thread took 2.0 µs per 1 KB record, of 9.5 for both ends. 350 MB/s per core allows 2.9.
Socket calls and AES at both ends alone took about 1.2, and the JIT compiler 2.2.

| Step | Share of the sink's thread |
|---|---|
| Encoding the batch | 25% |
| `writev` | 17% |
| Parsing the payload, and its copy into blocks | 10% |
| Selecting and acknowledging records, which decoded each one again | 8% |
| Copying frames into the payload | 7% |
| Copying batches into the request | 7% |

`8e82f08` encodes large batches into the direct buffer that is sent, and selects and acknowledges by the block's index. Alternating runs of
`bench drain --payload random --single-origin --partitions 300 --workers 1` on 7 busy vCPUs, while the host was slower than above:

| | Before | After |
|---|---|---|
| Sink µs per record | 2.76, 2.73, 2.75 | 2.94 (beside a build), 2.41, 2.60 |
| MB/s per worker core | 72, 68, 69 | 64 (beside a build), 71, 76 |

Two more changes follow from profiles, and were not measured afterwards:

| Change | Evidence |
|---|---|
| Large batches are compressed on up to four other threads (`ff56009`) | gzip was 74% of the sink's thread |
| One leader epoch query also covers the queued batches (`520a0d4`) | After an outage, about three quarters of the bytes waited for a query of their own. Senders waited 33-49% of the time for the credit of a sink that was 44% busy. |

## Cost per record

At the steady full load the sink takes 11 to 13 µs per record, and its profile is flat: no method has more than 6%. Not built:

| Idea | Estimate from the profile |
|---|---|
| Flatten or prefetch the roughly 25 objects of a partition, which are cold at 5 records/s | At most 2 µs of about 55 for the whole worker |
| Pool the blocks' arrays | 0.3 µs per record in a drain, for up to 80 MB more old generation |
| Divide a round among four connections | 1 to 2 ms of lag with one broker, for more requests |
