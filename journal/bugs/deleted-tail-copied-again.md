# A crashed owner's last records were copied again if they were deleted first

Partly fixed. **Found by** the position simulation.

**Symptom.** Retention or `DeleteRecords` removes the last copied records before they are in the offset syncs, which are up to 200 ms behind. The next owner copied them again, with `possible_duplicates`.

**Cause.** Only the records' headers and the syncs counted as evidence.

**Fix.** The leader's producer state outlives deleted records. The syncs now store the sequence after their last record, and the difference is the number of unstored ones (`UnstoredRecords`).
Before the takeover opens the syncs, `UnstoredRecordProbe` counts as many records at the origin. The result counts only if the origin confirms the stored record, has lost no offset since, is not compacted,
and has the state's timestamp on the last counted record. The offsets in between stay unmapped, so no position passes them early.

| Rejected by reasoning | Why |
|---|---|
| Counting the deleted offsets | Markers and foreign records take offsets too, so it would skip records. |
| Recording the records as a retention loss | Every group that had read them would count as being before a gap. |
| Storing each batch's intent before its append | A write per batch, and the outcome is still unknown. |

**Test.** `DeletedTailTest` and `OffsetSyncScenarioTest.resumesAfterDeletedRecordsThatWereNeverStoredAndPassesThemOnlyAtTheirEnd` failed without it. `SinkSimulationTest.skipsNoRecordIfCopiesAreEmptiedAfterCrashes` checks it under faults.
Three kills of a real worker, each followed by `DeleteRecords`, repeated 21, 55 and 40 records before the fix, and none after it.

**Cost.** Up to 5 bytes per stored progress. Such a takeover reads those records over the link again, and waits for the origin.

**What remains.** The records are still copied again if one of those conditions fails, the state has expired, as it does within 10 minutes of old timestamps, or no record of that producer epoch was stored.
With an expired state that cannot be decided: a deleted offset that held a record and one that held a successor's marker leave the same log and syncs, and only the second needs the next origin record copied.
`OpenSinkBugsTest.copiesOnceIfACrashedOwnersLastRecordsAreDeleted` is expected to fail.

With truncations too, the simulation skipped records, with and without the fix: [a deletion can hide a truncation](deletion-hides-truncation.md).

## An owner that stored no record

**Failed attempt.** Such an owner's epoch is later than the stored one and starts at sequence 0, so the state's sequence was taken for the number of unstored records. A scenario test passed, but seed 483 of
`SinkSimulationTest.skipsNoRecordIfCopiesAreEmptiedAfterCrashes` then had a copy that was no prefix of its origin. The cause was not traced. Nothing shows that this owner started directly after the stored record, and equal timestamps defeat the check of the count.
The map would have to name each new producer with its first sequence, which would cover only an owner's first 200 ms.

Since [copies follow their origin's log start](../../docs/topics.md#retention), the origin has normally deleted whatever a copy deletes. Workers also delete nothing beyond the stored map (`CopyTrimmerIT.deletesNoRecordBeyondTheStoredMap`). The duplicates then need a `DeleteRecords` by an operator, or a retention override.

## The count skipped records

Seeds 2150 and 5522 of that simulation, two of 5,000 beyond those that CI runs, skipped records. A claiming owner had copied deleted records again, continuing the same producer and sequence, and had then crashed and been emptied too.
The next count included the repeats, and equal timestamps passed its check. An owner that starts in the middle would also explain seed 483 above; that was not verified.

Every owner writes a marker first, so the count now applies only if it equals the number of deleted offsets. Any other entry among them leads to repeats instead.
Storing the claimed sequence before the first append would keep those cases exact, but would make such a takeover wait for a write to the syncs.
Seeds 1,000 to 40,999 pass with that rule.
