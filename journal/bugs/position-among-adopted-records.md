# A position among adopted records repeats the whole partition

**Found by** a review of the documented limits. Partly open.

**Symptom.** A group moves while its position is among the records that MirrorMaker 2 wrote. It starts at the log start, and `failover` reports `diverged`.

**Cause.** These records have no origin header, omit markers and aborted records, and may be duplicated. No local data says which origin offset one of them had.

**Failed attempt.** Counting back from the end of the prefix was exact without duplicates, but skipped two records in `positionInAPrefixWithDuplicatesSkipsNoRecord`. Both have the same prefix in the catalog.

**Fix.** The records themselves relate the two logs. The site that has the offset reads the timestamp and checksum of the next record, and the other finds the first equal one with a timestamp lookup and a scan.
That is at or before each duplicate, so it skips nothing. Until the answer, a position gets the furthest located one below it. The state stays `diverged`, because duplicates can repeat.

| Rejected | Reason |
|---|---|
| The timestamp alone | If the copy lacks that record, its successors can have earlier timestamps |
| Searching only committed records at the origin | MirrorMaker 2 copies aborted records by default, and the retry of one is equal to it |
| Compacted topics, and a match at a raised log start | The record may be gone, and a later one equal to it |
| MirrorMaker 2's offset syncs | They are 100 records apart, compacted, and need further ACLs |

**Tests.** The two parameterized cases of `AdoptedPrefixTranslationTest`. `MigrationIT` required the log start for a lagging group at the origin, and now its exact offset, as for one in the copy.
Offsets that MirrorMaker 2 may have synced are not located, because every group has them.

**Cost.** Two fetches and two lookups per position, at most 32 positions per origin and worker in 250 ms. The first translation is the log start.

**Open.** Results are only in memory, so a takeover returns to the log start until the origin answers. `positionInThePrefixRepeatsNoRecordWhileTheOriginIsUnreachable` is expected to fail.

An independent test of this fix found two more bugs: [a skip of deleted records](deleted-adopted-records-are-skipped.md) and [a lost commit](commit-among-adopted-records-is-lost.md).
