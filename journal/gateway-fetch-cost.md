# The cost of a fetch through the gateway

An average partition gets 5 records/s, so the number of fetches decides the gateway's size. The targets are 30,000 one-record fetches per CPU
second, and 800 MB/s per core for large ones. The spike, with a thread per connection, had 7,500 to 8,900 fetches.

**Large fetches meet their target. Small ones reach about half of theirs**, on a machine where a relay in C that parses nothing reaches 38,000.

## Design

- A client connection and its broker connection share one event loop. A fetch is two reads and two writes, without a thread change.
- A connection keeps a cursor per partition, so a continuing fetch needs no lookup. The broker validates the cursor: each request names the topic ID and the leader epoch.
- Batches are patched in the receive buffer, and record sets above 4 KiB are written from it. A copy's headers are read from the end of each record, once
  per gateway. A batch is rebuilt only if it spans a gap in its origin, or starts below the log start.
- The broker's Fetch request and both Fetch responses have a codec of our own, which `FetchCodecTest` compares with Kafka's generated classes. Those need two passes,
  an identity map and five objects per partition of a response. A client's request is untrusted, and keeps the generated parser with its memory limit.

## The limit

The machine is a 32-vCPU Xeon VM (Emerald Rapids, 2.1 GHz) under other builds. Three sites, the consumers and the gateways shared three vCPUs, without TLS.

`strace` counts 2.0 `recvfrom`, 2.0 `sendto` and 0.8 `epoll_pwait2` per fetch, so no read or write is left to remove. A single-threaded epoll relay in C between the same consumers and a gateway
makes those calls and nothing else. It needs **26 µs per fetch** (39,100 and 37,600 per CPU second). The target is 33 µs, which leaves 7 µs for Netty, the protocol and the JVM's other threads.
They take 25 to 35 µs.

| async-profiler, event loops | Before | With the codec |
|---|---|---|
| `send`, which on loopback includes the receiver's TCP processing and its wake-up | 27% | 29% |
| `epoll_pwait2`, with the context switch | 15% | 17% |
| `recv` | 7% | 8% |
| Serializing, and allocating the output buffer | 7% | 6% |
| Parsing the request | 3% | 4% |
| Parsing and converting the response | 8% | 4% |

The rest is Netty's pipeline and buffer pool, and futures; no method has more than 2% of its own. Cache misses are the presumed cause, because the gateway runs for about one fetch between other processes,
and a single load such as `CompletableFuture.isDone` had 3% of a wide fetch. The VM has no hardware counters to confirm that.

## Measurements

Old and new gateways ran side by side at one testbed, and served the loads of `bench gateway` alternately, three times each, after a warm-up. The consumers check every record. The route stayed at North.

| Per CPU second | Before | Codec and huge pages |
|---|---|---|
| One-record fetches of a backlog, eight consumers; whole process | 12,000, 15,800, 12,000 | 16,100, 18,400, 15,600 |
| The same; event loops only | 14,400, 17,900, 14,000 | 17,300, 19,700, 16,800 |
| 16 waiting consumers of 3 partitions of three origins, 200 records/s; event loops | 14,300, 13,700, 12,700 | 17,200, 17,500, 16,500 |
| The same with 60 partitions | 5,400, 5,100, 4,300 | 7,700, 6,500, 7,000 |
| MB in fetches of 1 MiB; event loops | 1,400, 1,300, 1,280 | 1,510, 1,300, 1,310 |

The short runs are divided by the event loops' time, because the JIT compiler had up to half of the process's. An idle partition cost 2.0 to 2.7 µs per fetch, and now costs 1.2 to 1.7 µs.
`bench gateway` itself has run only with `--scale 0.05 --rounds 1` on saturated cores. That adds 0.5 ms at the p99, and is too short to warm up: 4,800 fetches and 114 MB per CPU second.

| Change by itself | µs of the event loops per one-record fetch | Result |
|---|---|---|
| The codec, with headers written directly and the broker's order instead of a map | 61.4, 59.7, 61.4 to 57.8, 54.4, 54.9 | Kept: 8% |
| `-XX:+UseTransparentHugePages` | 59.7, 60.7 to 54.2, 51.1 | Kept: 13%, from two pairs |
| A timerfd instead of a timeout in each `epoll_pwait2` (`epollWaitThreshold=0`) | 57.8, 50.9 to 54.4, 53.0 | No gain |
| A vCPU for the gateway alone | About 54 to 66 | Worse. The guess was that warm caches would help; it is idle after most fetches, and each wake-up crosses vCPUs. |
| 128 consumers instead of 8 | About 54 to 44; before the changes 51 | Not a change: a busier event loop sleeps less often. The brokers saturated first, so a saturated gateway is unmeasured. |

`PartitionReader.isLookupDone` was not measured by itself. The first guess, that split reads or flushes were to blame, was wrong: under load a response arrives in one read.
An earlier version of the benchmark had 25,300 to 30,400 fetches for the former code on an AMD EPYC, with one event loop and 7 vCPUs, so the machine matters more than these changes.

## Large fetches of a copy

At `9b7b9321`, two full rounds of `bench gateway` on three shared vCPUs had 21,200 and 23,200 small fetches per CPU second from a copy, 708 and 860 MB from a copy, and 721 and 1,333 MB from an origin. A profiler ran during the first.
System calls took 65% of the event loops' time. `BatchMapper` took an estimated quarter of a copy's large fetches, and copying a response into its frame a tenth.

`40fe307d` looks up the incarnation only at the ends of a run of records, and reads a large response directly into its frame unless the connection has TLS. **Its gain is not established.** Two gateways served the same 400 MB alternately,
at a load average of 80, and two equal builds differed by up to 40% in that setup:

| MB per CPU second, after two rounds of warm-up | Before | After |
|---|---|---|
| The first read after a switch | 539, 450, 500, 476, 466 | 464, 623, 477, 592, 780 |
| A second read, with cached ranges | 606, 938, 560, 711, 894 | 468, 471, 815, 314, 644 |

Repeat that on idle cores, for each change by itself. If the second row holds, the direct read is a loss.

## Bixby

Its 20,000 groups read 200,000 partitions. Ten partitions are on about nine of 40 brokers, so a connection has about one, and there are about 200,000 connections.
With random arrivals at 5 batches/s and `fetch.max.wait.ms=500`, each sends 5 / (1 − e^−2.5) = 5.4 fetches/s. That is 1.1 million fetches/s, or **73 cores** at 15,000.
A `fetch.min.bytes` that is never reached leaves 2 fetches/s per connection, or 27 cores. Heartbeats, commits and placeholders add about 5%. TLS was not measured.

## Not built

- Fetch sessions. They would bring a fetch of 60 partitions near one of 3, which is 2.4 times cheaper. Bixby's few groups that read everything have 75 partitions per broker; the others would gain nothing.
  The saving also needs a session at the broker, whose cache has 1,000 by default.
- io_uring, which would batch the system calls, but not the TCP processing that is most of their time.
- A transport without Netty's pipeline and pool. Even without any cost of its own, it would stay below 38,000.
- Offset maps as a source of ranges, which would spare the first decompression of a copy's batch.
