# Copying while a fence transaction is incomplete

## Problem

In chaos seed 14 a broker with a full disk answered a marker with `UNKNOWN_SERVER_ERROR`. The coordinator never retried,
`InitProducerId` returned `CONCURRENT_TRANSACTIONS` for good, and a copy stayed blocked. A marker in flight to a frozen
broker, a partition below min-ISR and a power loss in `__transaction_state` have the same effect.

A former owner may have a batch (producer ID P, epoch e, sequence s) in flight. By `ProducerAppendInfo`, only three things
make the broker reject it: a marker of P, a batch of P with a higher epoch, or another batch (P, e, s).

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Another transactional ID | It has another producer ID, whose markers fence nobody |
| One ID per partition | About 100 times as many transactions, and the partition with the dropped marker stays blocked |
| A first batch with epoch e+1, which brokers accept without the coordinator | It is unconditional: the former owner's batch can arrive between the read and the append |
| `WriteTxnMarkers` from the worker | The only option that covers old timestamps. It needs `Alter` on the cluster, which also allows creating ACLs. No coordinator allocates its epochs, and a higher one makes the partition reject the pending marker, which turns a temporary stall into a permanent one. |
| Continue (P, e, s), as a compare-and-swap | Unsafe. The broker deduplicates by sequence range alone. After origin compaction the new owner writes [2, 3], the former owner's [1, 2] is acknowledged at the offset it expects, and it appends 3 again. |
| **A claim marker of any unused ID, then continue (P, e, s)** | No permission, and no new stored state: the next normal fence also fences the claiming owner |

## Why a claim is safe

1. A writer creates a batch only when it has appended or read every entry before its known end, and has one batch at a time.
2. A batch after the claim marker is acknowledged beyond each predecessor's known end, also if it was deduplicated. The predecessor
   reads the gap, finds the marker and stops. So every predecessor's last batch has at most the sequence s that the log expects at the marker.
3. The owner's first batch has sequence s. The broker appends one such batch. The owner compares every record of it with its own,
   and starts a new generation if they differ. After that batch it is the only writer.

| Case | Handling |
|---|---|
| The state changes between `DescribeProducers` and the marker | Any other entry after the earlier high watermark, or another leader epoch, repeats the claim with a new ID |
| The delayed marker arrives | A higher epoch fences the claiming owner. An equal one changes no state. |
| The claim's own transaction is incomplete | A new ID after 2 s, doubling to 20 s |
| Retention or compaction removes the marker before a predecessor reads it | A writer that finds an unread offset missing creates no further batch |
| A truncation, a claim, and a batch that ends at the predecessor's known end | A last batch in a later leader epoch than it was sent in ends the generation |
| No producer state, while a predecessor remembers an expired one | The transaction's epoch, and a multiplicative hash of the marker's offset as sequence. Each of the two batches then excludes the other, unless the sequences meet modulo 2^31. |
| Backfill IDs of predecessors | Fenced as usual; they are other transactional IDs |
| Offset sync versions | The claim marker's offset and leader epoch, as for a fence marker |

A claim marker is an abort at epoch 0. A sink aborts nothing else, and a coordinator's abort increments the epoch. Another
application's marker that looks the same costs one takeover.

## What cannot be claimed

A batch with an old timestamp lets the broker expire P's state at its next check. A predecessor that was paused before its
socket write is then accepted with any sequence, and duplicates the batch. No client request prevents that, so these batches
wait and are reported. The same holds if the incomplete transaction is that of a backfill ID. A reserved epoch is not continued either,
because the successor with the new producer ID would not fence it.

## What the tests found

The simulation drops 3% or 15% of all markers, compacts the origin, and in some seeds never restarts the coordinator.

| Finding | Correction |
|---|---|
| A stalled keep-alive marker was reported as `partition_blocked` on a partition that was copying | It is no longer reported |
| After a claim without producer state, a truncation and a change of the producer ID, the copy had no marker of P, and its records counted as foreign (5 of 30,000 seeds) | The sequence that a claim marker's offset determines identifies the producer ID |
| `partition_blocked` stayed after compaction had removed the record that failed (1 of 30,000 seeds; not caused by claims) | Catching up clears it |
| The late failure of a cancelled claim's request was reported as `partition_blocked` (3 of 30,000 seeds) | It is ignored |

The first version of that simulation passed with each of the claim's checks removed: former owners learned of their successor
within 2 s, before it claimed. They now stay uninformed for up to 20 s, and records are compacted right after a delivery.

| Removed | Simulation, seeds 0 to 999 | `IncompleteTransactionTest` |
|---|---|---|
| Claims | At least 20 fail | Fails |
| Stopping at a claim marker, which leaves the plain compare-and-swap | At least 20 | Fails |
| Reading the first batch | 2 | Fails |
| Repeating a claim after a conflict | 3 | Fails |
| Each of: the check for removed entries, for the last batch's leader epoch, for a claim during a fence; the doubling | 0 | Fails |

At commit da2ab54, seeds 0 to 29,999 pass, both with and without dropped markers.

A review by another model found two counterexamples:

| Counterexample | Correction |
|---|---|
| A copy loses all records and its producer state, a new owner claims it, and a former owner's delayed batch is accepted after the marker. Any batch after a claim marker counted as copied, so the records before it were silently skipped. | Without a copied batch before the marker, only one with the claim's sequence counts |
| Sequences were 65,536 times the marker's offset. A claiming owner that paused while its rival copied exactly that many records could append a duplicate. | A stride of 0.618 times 2^31 |

Reasoning, not a test, found that a fixed timeout never finishes a fence if every transaction is slower. It now doubles.

`SinkIT` leaves real transactions in `PrepareCommit`: a helper partition has a higher epoch and rejects their marker.
Two takeovers follow while the former owners keep running. It then deletes that partition, checks that the transactions are still
prepared, and restarts the broker, after which records with old timestamps arrive. `UNKNOWN_SERVER_ERROR` itself was not provoked.
