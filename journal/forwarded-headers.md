# Forwarded origin headers in a header search

## Problem

An application that publishes a record of a copy to that copy again, as a retry does, forwards its origin header. A header search that started at
such a record took it for a copied one. In `ForwardedHeaderTest`, origin offset 112 became 119, and a position that belonged at copy offset 16 became 21. Both skip records.

## Options

| Option | Result |
|---|---|
| Store the foreign producer IDs in the offset syncs | Exact, but a new stored format, and no help for existing copies. Not built. |
| Read back to a marker or a mapped record | Exact without compaction, but unbounded for every backfilled copy, also one without foreign records. Not built. |
| Select the producer ID from the rest of the fetch response | Fixed four of the five test cases. In the fifth a foreign record was still accepted. |
| Read ahead across responses, for up to 1,000 offsets | Chosen; fixes all five. A batch of the last record's producer ID needs no look-ahead. |

That ranking was a guess, and it has been replaced. With only markers around a foreign record, a commit before origin offset 116 converted to 111.
A map that was rebuilt from a log starting at a foreign record converted 110 to 9,001.

## Proofs instead of a ranking

| Option | Result |
|---|---|
| Flag copied records in the unused attributes byte | Not built. The cleaner rebuilds batches with `MemoryRecordsBuilder`, which does not keep that byte. |
| Bind the header to its batch | Not built. Released clients reject any other length or version, and existing copies gain nothing. |
| Store all sink producer IDs, and call every other one foreign | Not built. Maps of 0.1.0, rebuilt maps and a lost snapshot make the list incomplete, and a copied record that counts as foreign is skipped. |
| **Store sink producer IDs as positive evidence only, and allow the verdict "unknown"** | Chosen. A missing ID costs lookups, and at worst repeats. |

Reading back to a marker was rejected above as unbounded. That was wrong: a backfill ID starts at sequence 0 directly after its marker, so the
batch's offset minus its sequence bounds the marker's offset. `ProducerIdentification` needs one fetch if nothing else was written in between, and stops after eight.

No list of foreign producers is needed. An unknown batch costs nothing if the position directly follows the previous copied record or is the next one's offset.

The cost: records of a backfill ID are unknown if the map lacks the ID, its producer state has expired, its marker is gone and it wrote no neighbouring mapped
record. The ranking translated them exactly, by luck. A search now reads all of them once and stops before them.

A first version called an unknown producer foreign if no marker preceded it since offset 0. A recreated copy can start with a sink's batch, so only a copied batch or a marker at offset 0 starts that rule.

## Takeovers after a foreign record

A takeover searched the whole copy for a marker of a foreign producer ID. The leader's producer state says that there is none, so the search now
runs only without that state, or for an epoch above 0. Skipping it for every epoch 0 could duplicate records if a primary ID started at that epoch.

An application's commit marker whose records precede the stored tail still costs 10 s. It looks exactly like the marker of a backfill ID that has
expired, also in the producer state, and ignoring that one could duplicate a batch.
