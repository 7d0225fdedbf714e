# Exact translation where gaps are dense

## Problem

An offset map keeps 32 ranges. On a transactional origin that is the last 16 records and 16 older samples. Rounding a
position down to a sample, as MirrorMaker 2 does, makes the error grow with the lag.

## Design

Headers have the exact answer, and origin coordinates increase within a segment. A search interpolates between the two
neighbouring ranges, keeps each probe an eighth of the interval from its ends, and reads a window of up to 1,024 ranges.
Windows have the same representation as the map, so one binary search serves both, and groups near each other share
them. Searches nearest to the head go first.

## What failed

The first version had only a bounded window cache: a miss started a read, returned "not known yet" and notified the
caller, which repeats all positions of the partition. Once their windows exceeded the cache, each repetition evicted
what another needed. With the simulation's cache of 64 ranges, 225 of 1,000 seeds were left without an answer. A larger
cache only moves that limit. Each query now keeps its own narrowed interval while it is being repeated, and the caller
is notified at most every 100 ms until all are resolved. None of 20,000 seeds fails.

Rebuilding a lost map first replayed the whole copy while its sink waited. 300,000 records took 4.5 s, which
extrapolates to days for a week of a site's copies. Recovery now maps the first record and the tail, and leaves the rest
to searches. It still replays everything if the two belong to different incarnations of the origin topic.

## Measurements

One partition of 300,000 records of 1 KB with a gap after each, one embedded broker, an empty window cache, and every
answer checked. Single runs of a throwaway driver on a 32-core machine with a load average near 55.

| Positions | Spread behind the head | Until all are exact | Repeated call |
|---|---|---|---|
| 20,000 | 10 records (no read) | 11 ms | 226 ns |
| 20,000 | 3,000 records | 270 ms | 463 ns |
| 1 | Whole log | 17 ms | |
| 1,000 | Whole log | 1.8 s | 281 ns |
| 20,000 | Whole log | 3.9 s | 807 ns |

## Recent ranges

With transactional origins at the full load, the map's 16 newest ranges cover a few seconds, and a tenth of the groups lag by 15 s.
By that arithmetic, every worker read most copies a second time; the age was 18 s at p99. The ranges pass through every worker in
progress records anyway, so `RecentRanges` keeps up to 512 per copy in 24 bytes each, within 36 MB. The p99 then was 1.7 and 1.9 s in
two runs; the changes 10 to 19 of [position-speed.md](position-speed.md) lie between the builds too. A larger stored map would
have multiplied the size of every snapshot.

Fewer reads changed the simulation's timing, and seed 3596 exposed an older bug: a map that arrived during the validation of its
predecessor invalidated translations too early, so they stayed `DIVERGED`.

## Offsets inside a compaction gap

The [third independent check](independent-promise-check.md#third-check) found 20 of 279,120 probe translations that repeat records. Each
offset was in a part of a copy whose ranges the map had evicted and whose headers compaction had removed. No function of what remains is
exact. In these two copies, `M` is a takeover's marker and origin offset 215 is a marker too:

| Copy offset | 11 | 12 | 13 | 14 | 15 | 16 | 17 | Exact translation of a commit of 14 |
|---|---|---|---|---|---|---|---|---|
| History A | 210 | M | 211 | 212 | 213 | 214 | 216 | 212 |
| History B | 210 | 211 | 212 | 213 | M | 214 | 216 | 213 |
| Either, compacted | 210 | | | | | | 216 | |

Kafka's cleaner also removes the marker of an empty transaction, after `delete.retention.ms`. `OffsetSyncScenarioTest` has both histories.

| Option | Outcome |
|---|---|
| Interpolate if the gap has the same length at both sites | Gives 213, which skips record 212 in A. |
| Use the next surviving record | Gives 216. The consumer would not have read 212 to 214 in this copy either. But another site's copy can still have them and lack their replacements while the origin is dark. That is a skip. |
| Never evict a range of a compacted topic | Exact, but a transactional origin adds a range per transaction for the life of the topic, in every worker. |
| Store the offset of every marker | Exact only for origins without gaps, and grows with every takeover and keep-alive marker. |
| **Use the gap's start** | Never skips. It repeats only superseded records, and only until the other site's cleaner removes them. |

A running consumer is rarely affected: it commits directly after a record that it has just read, and the commit is converted within a second.

## An archive of ranges

A rewind is affected: with a gap after each record and offsets 20 to 2,949 compacted, a0effeb converted offset 522 to 239 instead of 1,243, and called
that exact. The third option above became affordable with a bound and without decoded ranges in memory. Compacted copies keep their ranges in
a ring of encoded blocks, which is read only if the header search ends before a gap. Beyond the ring, the gap's start is used and marked inexact.

A larger map would have been rewritten every 10 s; a full block is written once. A new owner does not archive the empty intervals of its
recovered map, because a replay of headers cannot tell compacted records from markers.
