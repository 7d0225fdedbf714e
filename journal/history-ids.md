# History IDs

## Problem

Thirteen known issues had one cause: a topic ID, a leader epoch and an offset were taken for a record's identity. After a restore they name two records, and Kafka keeps no trace of a truncation
once retention has passed it. Each case had its own guess: a group's offset before an outage, the start of the current epoch, progress as proof of a copy's end.

## Options

None of the rejected options was built.

| Option | Verdict |
|---|---|
| Derive the ID from the epoch's first batch | Needs no agreement, and a target could derive it too. But retention deletes that batch and compaction rewrites it, so the ID must be stored anyway, and a replay with the same first record would get the same ID. It also costs a fetch of up to 1 MiB per partition and election. |
| A new ID whenever a worker loses contact with the brokers | Would cover a restore within one leader epoch. But the new ID must start at the last stored offset, so after each ordinary restart the records beyond that look lost. |
| A random ID per epoch, stored at the origin | Chosen. That a restore rolls the store back is what makes the IDs differ. |
| Only the site's leader writes | A paused leader would assign a second ID to an epoch, which every target takes for a restore. A key per partition has the same fault, because compaction keeps the last record. |
| Any worker writes, under a key of its own; the first record of the highest generation wins | Chosen. Compaction preserves the order of different keys. |
| The chain in each offset map | Adds up to 300 bytes to every snapshot, every 10 s, and a stalled copy would not store it. The map has one ID per segment instead. |
| The origin compares the IDs | It has lost the entries that say where the histories part. The target has both chains. |

An ID that differs only starts the existing search for the last common record, and a record that both sites hold outweighs it. Otherwise a backup that was taken between an epoch's first record and its ID
would copy that whole epoch again. An epoch gets an ID only once it has a record; empty ones would evict the entries of real lost tails on idle partitions.

## Wrong guesses

- A target that finds a restore within one leader epoch first derived a successor entry, which the origin adopted. Commits that the origin converted before that carry the old ID, and would then translate exactly into the lost tail.
  Without the entry, both segments have one ID, and `HistoryMatch` falls back to the rule that passes neither. The types still permit such an entry.
- The first incarnation rule compared only lost entries with their replacements. The property test found that an entry in its predecessor's epoch needs a higher number too.
- A segment first got the origin's head with every event. If its end has no ID, the origin may still reject its last record, so the head now waits for the first block.
- Progress counted as proof of a copy's end where no verdict was possible. It may consist of lost records, and the rule is deleted. Such a position now waits until the copy reaches its epoch, if the origin sends no IDs.
- Once the IDs had selected a position's segment, the earlier segments were left to the search by coordinates. It took a position in an empty replacement, and a gap of another tail with the same epoch, for having read a lost tail.
  `RestoredOriginSimulationTest` found that in 2 of its first 100 histories; a first patch left 5 of 400. `HistoryMatch.findUnreadTails` now decides by IDs, and 600 histories pass.

## Tests

`OriginHistoryTest` compares the order with explicit sets of records. `HistoryIdTest` and `HistorySimulationTest` run the production source, sink and syncs, and
`RestoredOriginSimulationTest` adds the group state machine. On real brokers, an offline backup was restored, and all new records were deleted before a worker started. The target reported `origin_diverged` and `offsets_deleted`, and had no record twice.

## What remains

| Item | Next step |
|---|---|
| Checkpoints of 023d4171 have no IDs | The `CopyEnd` verdicts, `withPassedGaps` and `limitAmbiguousTranslation` serve those, and can go with them. |
| A gap has no ID | Its start counts only if one history fits it, so restoring one backup twice can repeat a tail |
| A backup that lacks an ID gives the same records two | Derive no order from such a pair, as [peers](peer-copies.md) do |
| A restore within one leader epoch keeps its ID and incarnation | None known; see the first wrong guess |

## Cost

A subscription waits for one batched `ListOffsets` of the store, and carries up to 600 bytes. An election costs one record and one tombstone per partition at each site, and one snapshot per copy.
Every worker holds up to 32 entries of about 50 bytes per partition. None of this was measured under load.
