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
