# Producer-state expiry

## Problem

`ProducerStateManager.isProducerExpired` compares the clock with the maximum *record* timestamp of the producer's last
batch. A new owner that backfills old records thus expires its own fence, and the broker then accepts any epoch and
sequence. `FencingContract.expiresOnlyFenceOfProducerIdThatWroteOldTimestamp` reproduces this on Kafka 4.4.0.

## Options

The first four were rejected from the broker's source, without being built.

| Option | Outcome |
|---|---|
| Write old records in transactions that a successor commits | A transaction that times out, as when the site goes dark, is aborted and its records are repeated for `read_uncommitted` |
| Follow each batch with a marker | A zombie can append between batch and marker, and every batch costs a transaction |
| Put a current `maxTimestamp` in the batch header | `LogValidator` recomputes it from the records |
| Hold a transaction open, which prevents expiry | `ProducerAppendInfo` then rejects non-transactional batches |
| Write old records with one of seven other producer IDs, selected by epoch (commit 31f67af) | A duplicate in 1 of 15,000 seeds: the epoch advanced by 42 while a request was delayed, so the ID was reused |
| **Write old records with a producer ID per generation** | No such duplicate in 25,000 seeds |

The state that rejects a zombie belongs to the *zombie's* producer ID. It expires early only because the successor writes
old timestamps with the same ID. If the successor writes nothing but a marker with that ID, the state keeps the marker's
timestamp, which is the broker's clock.

The ring was a wrong guess: seven epochs seemed more than a request could outlive, but lost responses, aborts and epoch
rotation consume epochs without any takeover.

## Design

- A partition starts on the shard's primary ID. Before its first old batch, the owner commits and reads a marker of its
  backfill ID. That shows that no successor has fenced the partition, and tells a later one that there is an ID to fence.
- Only epoch 0 of a backfill ID writes records, so the tail shows whether the ID has been fenced.
- The log has producer IDs, not transactional IDs. A successor initializes the IDs of earlier epochs, newest first, until the
  producer IDs match. `ListTransactions` would need an answer from every coordinator.
- The backfill ID's own state can expire at any time, so its batches are never pipelined or retried. An unknown outcome is
  resolved by finding the batch in the log, or else by a new generation.

A live takeover pays nothing. A takeover of 1,000 backfilling partitions takes about 400 ms instead of 200 ms
([fencing.md](fencing.md)). Each backfilling generation leaves one transactional ID, which the coordinator expires.

## What remains

[Later](expired-transactional-ids.md), a check of the log's end replaced the idle read and most repeated markers.

A successor repeats the markers that it wrote, but the next successor does not inherit that duty, so such a fence lasts at
least `producer.id.expiration.ms`. A backfilling writer that was idle for 10 s reads the log before it appends, which
leaves only a pause between that check and the socket write. The search covers 256 epochs, or 8 if retention has deleted
the tail. The owner detects an accepted zombie batch from its next base offset and reports `duplicate_records`.
