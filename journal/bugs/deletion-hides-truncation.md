# A deletion hid a copy's truncation

Partly fixed; the remainder is reported. **Found by** the sink simulation.

**Symptom.** A copy loses its last records in an unclean election. A successor writes its marker at their offset, but crashes before it stores its syncs, and the copy is then emptied.
The next owner resumed after the lost records, and reported nothing.

**Cause.** Kafka deletes the ends of old leader epochs with their records, and then answers the log start as such an end. `MapRecovery` took that upper bound for the end.

**Fix.** If the stored epoch ends at the log start, `DeletedEpochCheck` compares the stored sequence with the leader's producer state, which outlives deleted records and is rebuilt by a truncation.

| State of the stored producer ID and epoch | Result |
|---|---|
| Has the stored sequence, or a later one | No record was lost |
| Is behind by n, as after a claim | The last n records are copied again, with `copy_truncated`. If a marker precedes them, another ID's records may be lost too: `copy_unverified` |
| Replaced by a fence, or expired | `copy_unverified` |

An idle copy that retention has emptied is in the last row after each restart of its whole site. It is therefore not reported if the log ends where the syncs do, and no producer state is younger than the origin's retention.
Entries that replaced lost records would then be that old, and the origin would have deleted those records too; or the entries have left no state, see below.

**Regression.** An independent test got that needless incident from clean restarts. A broker that restarts with an empty log has no producer state, so the takeover writes several markers, and it took its own first one for a young entry.
It now uses the states from before that marker (`reportsNothingForAnIdleCopyThatRetentionHasEmptied`).

**Test.** `HiddenTruncationTest` runs the production sink and syncs. Five cases failed without the fix, including the one that requires, in 1,000 histories, that a missing record is reported.
On real processes, a copy lost three batches, an application wrote three records, and `DeleteRecords` emptied it while no worker ran. The three were missing without an incident before the fix, and copied again after it.

**Cost.** No request. A repair also reports `origin_unverified`, because the copy has no record left to compare. A copy that is emptied by `DeleteRecords` after a takeover, and changes its leader cleanly while it has no owner, can be reported needlessly.

## What remains

A fence starts a new producer epoch, which erases the sequence. These histories then leave equal logs, epoch ends, producer states and syncs:

| Stored | Then | Required |
|---|---|---|
| Records up to offset 10 | A clean election; a fence at 11; a deletion up to 12 | Copy nothing again |
| The same | Offset 10 is lost; two fences at 10 and 11; the same deletion | Copy one record again |

The first history reaches the same producer epoch if one owner obtained an epoch and crashed. Any number of records can be lost that way, so repeating instead would mean copying the whole origin again after a clean election.
Storing the sequence before each fence would separate them, but no takeover could then proceed while the syncs are unavailable.
`HiddenTruncationTest.reportsTheCopyIfAFenceHasReplacedTheProducerState` and `OffsetSyncScenarioTest.resumesAtATruncationThatADeletionHasHidden` are expected to fail.

The loss stays unreported only if exactly as many entries replaced the lost ones, and none has a producer state: the copy had no owner for `producer.id.expiration.ms` or until its broker restarted, or an application without idempotence wrote them.

## Storing the truncation before the fence

No sequence needs to be stored. If the stored map is from an earlier leader epoch, `TruncationCheck` validates it before the first marker. Only if records are lost does the takeover wait, until the shorter map is stored.
`HiddenTruncationTest.losesNoRecord` now requires every record in its 1,000 histories; it used to accept `copy_unverified` instead. A takeover after an election costs two more lookups.
The first version ended the recovery at the stored epoch's end. That epoch can be older than the last records, so two seeds of `PositionSimulationTest` reported a truncation that had not happened.
What remains needs a worker that fences without having read the syncs, or an expired producer state.

With default settings that remainder loses nothing. Only workers then delete a copy's records, and only those that the origin has deleted, up to the end of the stored map.
If that deletion passes the marker, the origin no longer has the lost records that the marker replaced.
