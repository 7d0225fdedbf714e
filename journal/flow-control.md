# Flow control on the data lane

## Problem

A worker has a 640 MB heap. One hot partition needs 36 MB in flight (400 Mbit/s of 4:1 records for 180 ms), thousands of
partitions must fit in bounded memory, and a blocked one must not stop the rest.

## Options

These were compared by arithmetic. Only the last was built.

| Option | Outcome |
|---|---|
| TCP backpressure alone | One blocked partition stops the connection. |
| A fixed window per partition | 36 MB each is 216 GB for 6,000 partitions. An 80 MiB total leaves 14 KB each. |
| Slow start per partition | A window smaller than a fetch means keeping the remainder, or fetching it again. |
| **A connection window, and a dynamic threshold per partition** | A partition may fetch while it holds less than twice the unused window. |

[Accounts per broker](slow-broker-records.md) were added later.

The threshold is checked before fetching, and everything fetched is sent. The origin therefore never holds data for a
blocked partition unless the whole window is full.

No threshold protects against many partitions that block one after another, because each takes a part of what is left.
Only the holder of the memory can free it: the sink has to cancel a stalled partition's subscription and drop its blocks.

## Dividing the target's credit

Equal shares would give each of six connections 13 MiB, too little for one hot partition. Shares proportional to rate would
favour the short round trip, because a window-limited rate is the window divided by the round trip. `CreditPool` uses max-min
fairness over demand. Blocks from a closed connection keep counting until they are released; otherwise each reconnect would
add another window.

## The origin's buffer

Resuming 3,000 lagging cursors at once would fetch 1.3 GB. Reserving a full fetch for each would admit 9 at a time, even if
most have only a few records. `FetchAdmission` reserves the moving average of recent fetches. Reservations expire after 50
to 100 ms, so that partitions without a leader cannot hold them all.

## Evidence

`FlowControlTest` checks these in virtual time at a 90 ms round trip:

- One partition gets at least 36 MB. While it is blocked, another copies 100 MB.
- When 300 live partitions burst to 240 MB and block, the origin holds at most 17 MiB and the target less than 82 MiB, also
  after a move to another worker.
- A priority topic finishes its backlog before an equal one has copied a quarter, and that one is not starved.

Credit for a single partition first caused its own message every 32 KiB. It now travels with the window updates. The gain was
not measured.

## Review: compressed sizes do not bound memory

| Finding | Correction |
|---|---|
| The record limit applied after the decoder had allocated the record, and a 1 MB batch can declare 2 GB | The decoder has a limit too |
| A record of 100 MiB does not fit into the default heap several times | The limit is 1/32 of the heap, an estimate from the number of copies |
| Streams take turns by block, so each partly sent batch kept a native decompressor while costing the buffer limit almost nothing | At 8 open batches, the oldest is finished first |

Still not bounded by a constant: each broker's response can hold one batch of `max.message.bytes`, so 40 brokers can
return 80 at once, and Kafka's decoder creates one object per header of a record.

Jazzer 0.30.0 ran for 45 s on each of six targets: frames and payloads, offset syncs, the catalog and exports, checkpoint
updates, assignments, and `__consumer_offsets` records. Its 15.6 million inputs caused no unchecked exception. It could not
have found the crash that reading did: a peer's non-numeric `retention.ms` passed the decoder and failed in the sink.
