# Fetch strategy

## Problem

A site has 3,000 partitions at 5 records/s each, and two targets. A broker reads every partition of a session on every
fetch, and again on each check of a delayed fetch (`ReplicaManager.readFromLog`, `DelayedFetch.tryComplete`). An
incremental session saves bytes, not that work. In a broker profile of the chosen design, 20% of the samples under
`handleFetchRequest` read segments (352 of 1,761). Most of the rest was per-partition lookup.

## Options

One Kafka 4.4.0 broker, 3,000 partitions, 15,000 records/s of 1 KB with Zipf keys, each read for two targets; 4 s
samples. **The 32-core machine had a load average of 55 to 94**, so only the reader's CPU column separates the options.

| Reader | Reader cores | Broker cores, including produce | p99 from send, ms |
|---|---|---|---|
| None | | 0.55, 0.66 | |
| Two `KafkaConsumer`s | 0.97, 1.19, 1.25 | 0.90, 1.53, 1.80 | 277 to 6,717 |
| Shared session, back to back | 0.17, 0.21 | 1.10, 1.60 | 85, 1,600 |
| Shared session, every 5 ms | 0.21 | 2.09 | 108 |
| Shared session, every 10 ms | 0.13, 0.18 | 1.00, 1.44 | 211, 419 |
| Shared session, every 20 ms | 0.15 | 0.77 | 5,857 |

The consumer's `FetchSessionHandler` compares all partitions on each fetch. `TailFetcher` keeps a set of changed
partitions instead. With the shared fetch, that is 5 to 9 times less reader CPU; the two were not measured separately.

The interval of 10 ms comes from the 25 ms lag target, not from these figures. It needs a run on an idle machine.

## Decisions

- **Two fetchers per broker.** A broker handles a connection's requests serially, so lagging cursors have their own
  connection. They need no session, because nearly every requested partition returns data.
- **Sharing is validated by the data.** The cursors of a partition share a fetch from their lowest position. A cursor
  takes batches only after a boundary with its own offset and leader epoch. Requiring equal positions would be simpler, but
  on a hot partition two cursors would rarely meet.
- **One error path.** Any error, gap or partial read sends a cursor to the catch-up fetcher.
- **Divergence is detected by the fetch itself.** Brokers honour `lastFetchedEpoch` for consumers too, so there is no
  window between a validation request and the read. It was 8% of the broker's fetch samples, and stays.
- **Each batch is copied out of the response.** Otherwise 3,000 queued one-record chunks could each retain 2 MiB. The copy
  is at most 6% of the lane's CPU on incompressible records.

## Failures and limits

- `UnknownTopicIdException` is retriable, so the filter for routine errors hid a recreated topic from the listener. The
  integration test found it.
- If a new leader never had the reader's last epoch, the broker reports where its own previous epoch ends, which can be
  after the true divergence. A cursor corrects that from the last 8 epochs that it delivered. A new cursor knows only one
  epoch, so after two unclean elections it can miss records that the first removed and the second restored.
- Not tried: a separate long-polling session for idle partitions, which would shrink the session that is read every 10 ms.

## Interval by session size

On an idle machine at the full load, `ReplicaManager.fetchMessages` took 18% of the brokers' 13.7 vCPUs, including the checker's
fetches. A session now waits 10 ms per 500 partitions (2f97761), so a cluster of 40 brokers keeps 10 ms. Between c83db1c and 1a5140a,
steady broker CPU fell from 12.9-13.0 to 11.2-12.8 vCPUs at about the same median lag; other changes are included. The interval was not swept.
Catch-up fetches now use two connections: see [backlog-order.md](backlog-order.md).

## Wake-ups per response

A broker writes two pieces per partition, and each woke the reader: `epoll_wait` and `read` were 30% of the source's thread. After
three polls without a result, an event loop now sleeps 0.5 ms (115016b). By itself, that lowered the sources from 1.24 to 0.97 vCPUs,
or 3 µs per record, at the same median lag. The brokers' CPU did not change, although I expected it to.

The data path still takes about 35 µs per record: sink 11, source 10, link 5, offset syncs 4, collector and compiler 4. No method
exceeds 6% of a thread except zstd; the largest are first accesses to a partition's state, presumably cache misses.

## Many brokers

With 40 brokers, a source sent up to 4,000 fetches per second, and each response became a frame per connection, which woke three
more threads. Both bounds below follow from arithmetic; their CPU gain was **not measured separately**.

| Change | Bound | Cost |
|---|---|---|
| The interval grows by 10 ms per 20 sessions, and all sessions fetch at multiples of it | 2,000 requests/s per worker | Up to 10 ms of lag at 40 brokers |
| At least 6 ms between two live payloads | 167 frames/s per connection | Up to 6 ms of lag; none with one broker |

Delaying payloads that had only events broke a priority test: the events of 40 new streams took all aged turns. Merging events into the
next block's turn broke another, so such payloads now start no interval.

At the full load on one broker per site, fetches take about 3.4 of the brokers' 11.4 vCPUs, including the checker's. The largest items
are `pread`, `fstat`, `sendfile` and `writev` per partition with data, which an interval below the 200 ms between a partition's records cannot reduce.
