# Offset-sync encoding and bounds

## Problem

Every worker needs every copy's offset map within a fraction of the 2 s checkpoint age. With 6,000 partitions at
5 records/s, nearly every record is a change. A transactional origin has a gap after every record, so a complete list of
syncs grows like the log. Zombies keep writing, and the copy and the sync topic can lose their tails independently.

## Options

Only the last was built. The figures of the others are arithmetic.

| Option | Cost | Outcome |
|---|---|---|
| One record per gap, kept as long as the copy | 30,000 records/s; 18 billion in a week | Unbounded |
| One compacted record per partition, rewritten every 200 ms | 30,000 records/s of up to 400 bytes | Every worker decodes 32 ranges to learn of one |
| Every translator tails every copy's headers | 30 MB/s per worker | Reads the data again to learn offsets |
| Bounded snapshots every 10 s, and batched progress every 200 ms | Below | Chosen |

A progress entry is absolute and always includes the last range. A range states from which offset the copy is known to
be empty before it. A missed entry or an evicted range therefore leaves a visible unmapped interval, never a wrong
answer, and a starting worker reads only the last 600 batches.

## Measurements

A throwaway driver ran the production recorder and store against one embedded 4.4.0 broker for 82 s, appending to every
partition every 200 ms. The 32-core machine had a load average near 55, so times are pessimistic. One run each; CPU is
that of the two threads over 30 s, without the producer's I/O thread; size is the maximum of the last 40 s. Loads are
three new stores in the warm JVM, so a cold process takes longer.

| Partitions | Gaps | Traffic | Sink thread | Store thread | Size | Loads |
|---|---|---|---|---|---|---|
| 6,000 | None | 0.52 MB/s | 0.007 cores | 0.030 cores | 22 MB | 0.44, 0.52, 0.76 s |
| 6,000 | Every record | 0.64 MB/s | 0.037 | 0.075 | 30 MB | 1.78, 0.89, 1.34 s |
| 60,000 | None | 5.16 MB/s | 0.067 | 0.213 | 173 MB | 4.05, 3.25, 2.07 s |

These runs wrote with `KafkaProducer`. It was replaced afterwards by the sink's produce client, without measuring again:
its metadata requests let brokers auto-create a deleted sync topic with one partition, which would block every takeover.

## Validation against the log

Comparing the last mapped record's header is not enough. With the old log `r0 r1 r2 M r3` and the rewritten log
`r0 M r1 r2 r3`, the last header matches and the map is wrong in between. The map instead stores the local leader epoch
known before the last append. Entries below that epoch's end cannot have been replaced, and the rest is replayed.
Takeovers and translators share this code.

## Wrong guesses that the simulation found

- Recovery trusted the stored map below the log start, where no header can refute it. If retention passed the point of
  truncation first, the sink resumed after lost records (5 of 1,000 seeds). It now trusts only the epoch's end.
- A map rebuilt from headers took the first surviving header as the stream's start. After compaction and a truncation to
  zero, the sink skipped the records before it (1 of 30,000 seeds). Such a map now starts at offset 0.
- The oracle first counted records of a lost origin tail as repeats for a consumer on the replacing branch, which had
  never read them. It now follows each entry's predecessors, and checks all later records instead of only the next.

## Review of the simulation's oracle

The oracle does not count a lost origin tail as repeated if the consumer never read it. That is right for translations to
a local offset, because the consumer receives those records for the first time. But the same assertion also checked
translations to origin positions, where it detects skips: passing an unread lost tail would skip it in another copy. That
direction now uses the strict rule again, and the code satisfied it.

One of 15,000 seeds found a duplicate: a worker fenced a partition again before its own final snapshot was stored, and
compaction had removed the last record. The recorder now keeps that snapshot for the next fence.

## Cost per progress entry

Every worker reads the progress of all copies, so this cost does not fall with more workers. `5158115` packs an entry into integers
instead of a message in a map, applies an entry that only extends the last range when the map is next read, and lets snapshots share a request.

A throwaway driver ran the writer, codec and index for 60,000 copies, 63% of which changed per interval, and compared the final maps.
Three alternating runs on an overloaded machine:

| | Before | After |
|---|---|---|
| Bytes per entry | 66 | 41 |
| Reading, µs per entry, at every worker | 2.33, 2.17, 1.90 | 1.23, 1.14, 1.06 |
| Writing, µs per entry, at one worker | 1.72, 1.61, 1.28 | 1.81, 1.66, 1.49 |

Wrong guess: reading was expected to take 0.3 µs, and writing to gain too. Cache misses probably dominate both. Entries are now grouped by
topic before they are created, which was not measured. In one pair of `bench steady --single-origin --groups 0 --workers 1` runs, with
other changes between them, the offset sync threads took 0.047 instead of 0.072 vCPU.

All progress is in one partition. By arithmetic, 60,000 copies at 5 records/s and 16 workers would make its broker send over 100 MB/s.
The interval therefore grows so that a site writes at most 75,000 entries per second, up to 1 s. That adds up to 0.6 s to the age of
positions near a copy's end at 60,000 copies, and nothing below 15,000.
