# After a restore, a compacted copy removes values that its origin still serves

Open. **Found by** an independent test of records.

**Symptom.** A restore of North lost a tombstone and an update. The copies keep that tail, so their cleaners removed the two earlier values, which are North's current ones. `origin_diverged` is reported, and `verify` fails.

**Cause.** The lost tail follows those values in the copy, and nothing appends them again.

| Option, by reasoning only | Verdict |
|---|---|
| Pause the compaction of a copy with a lost tail | A table that is built from the copy is just as wrong, because the tail is still last. The cleaner has usually run before the restore, and the copy would grow without end. |
| Append the origin's current record for each key of the tail | The only correct result. It repeats origin offsets in the copy, which the offset map, the peers and `verify` must then accept. Not built. |

**Test.** `OpenRecordBugsTest.compactedCopyEndsWithTheValueThatItsOriginServesAfterALostTombstone` is expected to fail.
