# An origin that is restored from a snapshot

## Problem

A broker validates a fetch position by its leader epoch. A restored cluster issues the same epochs again, so the broker
accepted a position of the lost history, or reported a divergence that was too late, once the partition had reached the target's
epoch. The target then missed the new records below its position. Only a restore to a lower epoch was detected.

## Options

| Option | Verdict |
|---|---|
| The target subscribes one record earlier and compares it | Not built. Each reconnect sends one record per partition again, of any size, at the start of a recovery. |
| The sink compares at each takeover | Not built. It misses the usual case, in which the target keeps running and reconnects. |
| Compare the timestamp alone | Not built. A replay with event times repeats them. |
| The subscription carries the last record's coordinates, timestamp and CRC-32C | Chosen |

The source opens its cursor at that record. If the record matches and the position follows it, the same fetch continues
the stream. Trailing markers, or a record that is gone, cost a second local fetch. The sink computes one checksum per appended
batch, and takes it from the copy's tail at a takeover.

A mismatch is reported only if the broker accepts the position, because the broker's own divergence is exact for a compacted
topic too. That divergence can name a reused epoch, so every divergence now searches the copy for the last common record,
and the next subscription validates it. Comparing records in every search would repeat those that compaction has removed.

## When the last record decides nothing

The first version fell back to the epochs, and skipped new records without a report, in four cases: the origin had compacted the
record away; the copy had lost it before a takeover; the snapshot followed the record and preceded an aborted transaction; or a marker
had moved the position to a later epoch before a takeover. `RestoredOriginTest` runs the production source, feed and sink through each.

| Option | Verdict |
|---|---|
| Treat a missing record as a divergence | Not built. Every outage of a compacted topic with a hot key would repeat records. |
| Require a later record with the same key | Not built. The new history usually has that key too. |
| Compare the origin's timestamps with the last copied one | Not built. Producers set them, in any order. |
| Send the fingerprints of the last N records | Not built. One hot key defeats every N. |
| The origin names its last record before the position, and the target looks it up | Chosen |

The origin scans backward in ranges that grow eightfold, and only in those cases; the link carries one fingerprint. The lookup is
the existing search of the copy. Its answer is exact for a value, because Kafka compacts a key's records in offset order: if a later
record had removed the value from the copy, the origin would have that later record, or neither. A tombstone or a record below the
copy's log start can be gone for an ordinary reason. Copying again would then break P2 without any restore, so the range is reported instead.

A target that does not know its last record sends a fingerprint without an epoch, which asks for the origin's. The examples
passed without that in two more cases, which `RestoreSimulationTest` found by compacting and deleting at random: the restored log was
shorter than the position and the copy had no common record left; and a takeover found the last record neither in the copy nor in the offset syncs. The
second occurred in 19 of 20,000 seeds. The simulation requires that every record at the origin is copied or reported, and that no record
is repeated without a restore.

## Wrong guesses

The first version validated the common record only if it had the reported epoch. Real brokers showed a missed record when
it had an earlier one. `DivergenceSearchTest` now draws the epochs of both histories at random.

A review found two duplicates. A timestamp below -1 is -1 in the copy, so its fingerprint differed at a takeover. And a search
after a second loss could land among the records of the first, which precede common ones; it now takes one segment at a time.

The design assumed that a running worker always exits after a restore, because its fetches have higher epochs. `LostTailIT` failed
on a loaded machine: while no broker answered, Kafka's client bootstrapped again and forgot its epochs, and the cursors continued.
That run had copied every record, so the test was changed to accept a surviving worker. That was wrong too: in a later run, the
survivor's idle sink never noticed that its copy had lost two records. Each event loop now keeps the highest epochs itself and compares every
metadata response with them, and the test requires the exit again.

A worker still survives a restore after which no epoch is lower. A source therefore closes its data-lane connections when a broker
answers after a second in which none did and a request failed, so that every stream is validated again. A truncated copy
whose epoch is exactly the former one is noticed only at its next append or marker renewal.

## Two false reports

A new replica learns leader epochs from the batches that it fetches. If compaction has emptied an epoch, the broker answers a position in it
with an earlier epoch and the same offset, which was reported as `origin_diverged`. The simulated reader compared only offsets, so no test saw it.
Ignoring such an answer would skip records after an unclean election that extends the earlier epoch. The sink now asks whether the
origin has any record between the last common one and the position, and rewinds only then.

`origin_unverified` appeared at each takeover of an idle copy that had expired before its origin. The offset syncs had the last record's
fingerprint, but the takeover discarded it once the log start had passed it.
