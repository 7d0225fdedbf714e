# Verifying copies

**Problem.** `verify` must compare copies with origins inside the link's budget, name what differs, and raise no false
alarm when retention and compaction have run differently at the two sites. The costs below are arithmetic.

| Option | Link bytes for 1 KB records | Names the offset |
|---|---|---|
| One digest per partition | about 0 | no; any compaction difference is a mismatch |
| One hash per record | about 3% of the data | yes |
| One digest per range, and per-record hashes only for a range that differs (chosen) | about 100 bytes per partition per 50,000 records | yes |

Both ends first read with the stock `KafkaConsumer`. They now share the worker's [decoder](batch-codec.md), which bounds memory, so a bug there could hide itself.
The command sends its requests through a local worker because only workers hold budget leases.

**Compacted topics.** Ignoring every absent record would make the check unable to find a loss. The origin therefore also
returns key hashes: a record that the copy lacks is a difference unless a later record or tombstone has its key.

**Adopted records** first counted as not comparable, so a remote topic that lacked 50 of 90 records passed. They have no origin offset, and may have append times.
The origin now lists hashes of key, value and headers. Its records must be a subsequence of the adopted ones, which allows MirrorMaker 2's duplicates and aborted records, and needs no memory per record.
After a miss the search has passed the whole prefix, so only the first is named. A compacted origin is compared by each key's last record. The cost is about 33 bytes on the link per record.

**Overrides.** Any override of the retention first excused every absent record, even `-1`. An unlimited one now excuses none, and a time limit none that is younger.
