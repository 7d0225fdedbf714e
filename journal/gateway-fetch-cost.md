# The cost of a fetch through the gateway

An average partition gets 5 records/s, so the number of fetches decides the gateway's size. The targets are 30,000 one-record fetches per CPU
second, and 800 MB/s per core for large ones. The spike, with a thread per connection, had 7,500 to 8,900 fetches.

## Design

- A client connection and its broker connection share one event loop. A fetch is two reads and two writes, without a thread change.
- A connection keeps a cursor per partition, so a continuing fetch needs no lookup. The broker validates the cursor: each request names the topic ID and the leader epoch.
- Batches are patched in the receive buffer, and record sets above 4 KiB are written from it. A copy's headers are read from the end of each record, once
  per gateway. A batch is rebuilt only if it spans a gap in its origin, or starts below the log start.
- Messages use Kafka's generated classes. A codec of our own was not tried; see the profile below for its limit.

## Measurements

    java -cp 'testbed/target/test-classes:gateway/target/*:testbed/target/*:testbed/target/lib/*' \
        io.sitemirror.testbed.gateway.GatewayBenchmark DIRECTORY

Stock Java consumers read 1 KB records from a real broker through a gateway process with one event loop, without TLS, and check every record. The figures
divide by the CPU time of the whole process. Everything shared 7 vCPUs of a 32-vCPU AMD EPYC machine with other builds, so the noise exceeds
most differences below. Each range has rounds 1 to 3; round 0 includes compilation, and had 12,500 to 20,100 fetches.

| Per CPU second | Run 1 | Run 2, on a busier machine |
|---|---|---|
| One-record fetches of an origin | 26,700-30,400 | 26,300-28,200 |
| One-record fetches of a copy | 25,300-26,800 | 22,500-26,500 |
| Fetches of 1 MiB: origin | 1,540-1,940 MB | 1,190-1,700 MB |
| Copy, first read of its headers | 1,180-1,270 MB | 1,010-1,160 MB |
| Copy, known ranges | 1,510-1,630 MB | 1,120-1,350 MB |
| Copy with zstd, first read; uncompressed bytes, about four times those sent | 1,400-1,600 MB | 1,140-1,900 MB |

Large fetches meet their target. **Small ones miss it by up to 25%**, with eight connections; repeat that on idle cores, and with hundreds of connections, before changing code.

`perf` of the small fetches in run 1: the kernel had 58% of the process's time (`sendto` 32%, `recvfrom` 19%, `epoll` 5%), compiled Java 25%, and the JIT compiler still 7%.
On loopback, `sendto` includes the receiver's TCP processing and its wake-up. With that kernel time, a gateway without any work of its own would reach about 52,000 fetches.

Run 2 has a 16 KiB minimum read buffer for responses, no leak sampling, no flight recorder, and slower polls of internal topics. None showed a gain
above the noise, and they were not measured one by one. The first guess, that reads split by a small buffer were a large part of `recvfrom`, is therefore unconfirmed.

Bixby's estimated 0.4 to 1 million fetches/s would need 15 to 40 cores at 26,000. Added latency and TLS were not measured.

## Not built

- Fetch sessions. Without them a fetch costs O(partitions of the request), for the broker too. That matters only for the few groups that read everything.
- Offset maps as a source of ranges, which would spare the first decompression of a copy's batch.
- Reading a large response directly into its frame. It is copied once.
