# Fencing

## Problem

A paused or disconnected worker can append after its shard has moved. Transactions hide such records only from
`read_committed` consumers, and the Java default is `read_uncommitted`.

## Options

Broker CPU is from the design probes: single runs, one broker, 15,000 records/s over 3,000 partitions.

| Option | Broker CPU per record | Duplicates for `read_uncommitted` |
|---|---|---|
| A transaction every 100 ms | 98-99 µs | After every crash |
| A transaction every second | 86-89 µs | After every crash |
| **One empty transaction as a fence, then idempotent batches** | 72-76 µs | None |

## Takeover time

From a new assignment until 1,000 partitions in 32 shards had each acknowledged a batch. One broker in another process,
new connections for each takeover, an in-memory feed and no offset syncs, on a busy shared 32-core machine.

| Timestamps | First in the JVM | Next five |
|---|---|---|
| Recent | 1,632 ms (includes creating `__transaction_state`) | 226, 198, 194, 231, 192 ms |
| Two days old (two more markers) | 729 ms | 559, 424, 378, 382, 416 ms |

## Decisions

- **Every doubt ends the generation.** A truncation, a sequence error or an outcome that the broker might not deduplicate
  takes the same path as a takeover, so there is one recovery procedure. The shard's other partitions pause for one
  takeover, but keep their subscriptions and queued records if their resume position is unchanged.
- **Read before retrying.** A produce request has no leader epoch, so a broker that lost its tail cannot reject it for that
  reason. Failures and new leader epochs cause a read of the last known entry, on idle partitions too.
- **Unwritable partitions stay out of the transaction.** Metadata gives the ISR size. `min.insync.replicas` is requested
  only for topics with an incomplete ISR.
- **Epochs from 32,700 write only markers.** After 32,766 the coordinator assigns a new producer ID, whose markers fence
  nobody. The owner first fences every partition with a reserved epoch, then consumes the rest.

## A 30 s stall on new topics

The first version committed its marker as soon as the metadata showed a leader, which can be before that broker has
created the log. Kafka 4.4.0 then may never answer the `WriteTxnMarkers` request, and the coordinator waits for its request
timeout, with all its other transactions. Starting a new topic of 1,000 partitions took 32 s. The `ListOffsets` request that
locates the tail now precedes the marker, which proves that the log exists.

## What the simulation found

`SinkSimulationTest` also runs with transactional IDs renamed so that markers fence nobody, and must then find a duplicate.

| Finding | Correction |
|---|---|
| The marker was truncated after it had been read, and recovery waited for it forever | Take the leader epoch before the scan, and start over if it changes |
| A delayed marker of an earlier generation fenced a backfill ID after the new owner's marker. A batch between the two was copied twice | Resume from the last marker in the log, not the owner's |
| A generation with a reserved epoch wrote through its backfill ID, which no successor could name | Reserved epochs write no records through either ID |
| The log was truncated during the read before a retry, and the retry was accepted after a gap (1 seed of 25,000) | Compare the leader epoch again after the read |

The simulation cannot reach 2^31 records, so sequence wrap is covered only by `FencingContract`, on both the real and the
simulated broker. Epoch exhaustion runs only against the simulated coordinator.

## Review: a batch after a gap

A log that loses its tail with the fence marker accepts any sequence, and a produce request has no leader epoch. The first
version repaired this from the owner's memory, so a crash left the gap undetected.

| Prevention | Outcome |
|---|---|
| Transactional batches, for which brokers with transaction version 2 require sequence 0 without state | Not built: aborts are visible to `read_uncommitted` |
| Refresh metadata before each batch | Not built: the leader can restart between the two requests |
| Read every partition's tail after each reconnect | Not built: up to 1 MB per partition, also after an idle connection was closed |
| **`OffsetsForLeaderEpoch` on the produce connection itself** | A restart ends that connection. Partitions with an acknowledgement in the last 8 s need no check |

`LogContinuityIT` restarts a real broker with an empty log. Without the check it accepts sequence 1 at offset 0.

Detection no longer needs memory: `LogTail` accepts a batch only after a marker or a batch of the same producer ID and
epoch. The same rule rejects a foreign record with a forwarded origin header. It costs a takeover one more batch read. A
former owner's backfill batch can land after the new marker, so the marker is then repeated. If retention has deleted
everything before a misplaced batch, only the owner that wrote it can recognize it.

## Review: the coordinator loses its tail too

The simulation truncated copies but never `__transaction_state`. With that fault, an equal epoch let the broker answer a
new batch from its duplicate cache, and a record was copied twice. A lower epoch's marker is rejected, and
`TransactionMarkerRequestCompletionHandler` then abandons the transaction in `PrepareCommit`, which blocks the ID forever.
Both were reproduced on the simulated coordinator only. `DescribeProducers` now precedes each marker. The new fault also
showed, in 1 of 15,000 seeds, that a former owner reported a successor with another producer ID as a foreign application.

## What stock brokers leave open

- **A marker below min-ISR, or a transaction log cut between `AddPartitionsToTxn` and its completion.** Both blocked the shard
  until [claims](incomplete-transactions.md) were added. That only a higher epoch can exclude a former owner was a wrong guess.
- **Records deleted before their progress is stored.** The log start shows how many offsets are gone, but not which were
  markers or what their origin offsets were. Storing each batch's intent first would add a replicated write before every
  append and still not show whether the batch arrived. They are copied again, with `possible_duplicates`.

## Incidents that said too much

The third [independent check](independent-promise-check.md) got 137 `duplicate_records` without a duplicate, and 67
`records_lost` for offsets that held no committed record.

| Incident | What a worker can know | Change |
|---|---|---|
| `duplicate_records` for deleted offsets beyond the syncs | A repeated or delayed marker on an idle partition is not read until the next append. After its deletion it looks like a record. But if the origin has nothing after the resume position, nothing is copied twice. | Reported at the first append, only if the stream has not caught up before it, and as `possible_duplicates` |
| `records_lost` | A source already advances the position over the aborted records and markers that it reads. Kafka keeps nothing about deleted offsets that nobody read. | Renamed to `offsets_deleted`; the text names both possibilities |

The first report is lost if the shard moves again before that append, because the syncs then cover the deleted offsets.
