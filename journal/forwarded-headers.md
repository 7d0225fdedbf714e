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

The result is not exact; docs/exactly-once.md lists what remains.

## Takeovers after a foreign record

A takeover searched the whole copy for a marker of a foreign producer ID. The leader's producer state says that there is none, so the search now
runs only without that state, or for an epoch above 0. Skipping it for every epoch 0 could duplicate records if a primary ID started at that epoch.

An application's commit marker whose records precede the stored tail still costs 10 s. It looks exactly like the marker of a backfill ID that has
expired, also in the producer state, and ignoring that one could duplicate a batch.
