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
