# Decoding and building batches

## Problem

Workers used the record classes of kafka-clients at both ends. Three inputs that a broker accepts went wrong. Each was sent to a
testbed with one worker per site and the production heap of 2 GiB, once per commit.

| Input | `a0effeb` | `0e60309` |
|---|---|---|
| Header key `6B E9`, timestamp -5000 | The copy has `6B EF BF BD` and -1 | Unchanged |
| One zstd record with 25 million empty headers | The origin's worker exits with `OutOfMemoryError` | `partition_unreadable` for that partition |
| 600 zero-filled zstd records of 5 MB, then `verify` | The command exits with `OutOfMemoryError` after 12 s | All identical, in 11 s |

The library turns a header key into a `String`, refuses to build a negative timestamp, and allocates every header before its caller
sees the record. The stock consumer decodes up to 500 records per poll. Our limit on a record's size came after those allocations.

## Options

| Option | Result |
|---|---|
| A lower limit on the decompressed size, which the library supports | An empty header has 2 bytes and about 80 of objects. A safe limit would be 1.6 MB, which stops ordinary records. |
| Reading `RecordHeader`'s key buffer by reflection | Solves neither the allocation nor the building |
| `max.poll.records=1` in `verify` | Still decodes 25 million headers, and still hashes the altered key, so it would call an altered copy identical |
| Our own decoder and builder for message format 2 | Chosen. Codecs, checksums and the batch header still come from the library. |

`BatchDecoderFuzzTest` compares both directions with kafka-clients. `verify` now reads through the workers' own fetcher, and pauses
all its cursors while 16 MiB of compressed batches wait.

## Further instances

- Kafka decodes a compressed batch of format 0 or 1 completely, even for `baseOffset()`, which we called for every fetched batch.
  The decoder now measures such a batch before the library sees it.
- The documented remedy for an oversize record is to delete the records up to it. That did not help if its batch had further records,
  because a fetch returns the whole batch. Records before the cursor's offset are now skipped without being allocated.
- `verify` counted only values towards the size of a range, and kept one map entry per key that a compacted copy lacks, without a limit.

## Negative timestamps

A batch header cannot have a negative base timestamp, but a record's delta can be negative, so the builder uses a base of -1.
Kafka's log cleaner rebuilds a partly superseded batch with the library's builder, which would throw and leave the partition uncleanable
(read in `MemoryRecords.filterTo`, not reproduced). Because a copy merges batches, it could suffer that where its origin does not.
Such a record therefore gets a batch of its own in a compacted copy.

## A batch that grows

Level 1 of gzip can make a record exceed the copy's `max.message.bytes`. My first plan was to compress it again at higher levels. No level
is certain to match the producer's encoder, and the origin's limit may have been lowered since it accepted the record. The sink
instead asks for a higher limit when the broker rejects a single record. A record without a key, which a compacted copy rejects, uses the same path.

## Batches on arrays

The decoder still wrapped each batch in Kafka's `MemoryRecords` twice, and read every byte through a `ByteBuffer`. It now reads the header and the records from the array.
Markers, old formats and corrupt batches still go through Kafka's classes, which keeps their errors. Three alternating runs of a loop with the workers' JVM options, per record:

| | Before, ns | After, ns | Allocated bytes |
|---|---|---|---|
| Fetch response to payload, one record of 1 KB per batch | 1,171, 1,190, 1,150 | 546, 572, 561 | 2,485 to 1,525 |
| The same, ten records of 100 B per batch | 353, 367, 367 | 207, 203, 198 | 551 to 303 |
| Queue to batch, 1 KB | 600, 603, 615 | 334, 359, 319 | 801 to 313 |
| The same, 100 B | 555, 552, 529 | 231, 241, 239 | 800 to 312 |

My first builder wrote to the array of its buffer. All unit tests passed and no record was copied, because a produce request has a direct buffer. The test now uses both kinds.

What remains is mostly copying. A fetched batch and a received block keep their own arrays, so that one that waits does not retain a whole response or payload.
