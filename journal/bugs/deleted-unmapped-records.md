# `failover` missed records that were deleted before they were mapped

**Found by** the position simulation: seed 50863 at 59b552db.

**Symptom.** Exit code 0 and no skipped records, although retention had deleted five unread records of the target's copy.

**Cause.** A map's recovery reads headers from the log start. If the stored map ended before that, the offsets between counted as empty, so a position among them was `exact`.

**Fix.** They stay unmapped, which makes it `raised`. The first version marked them even if no record followed, and seed 379 of the translation simulation then copied records twice.

**Test.** `CopyGapMoveTest.recordsThatWereDeletedBeforeTheirOffsetSyncsWereStoredAreASkip`; it failed before.

**Cost.** If those offsets held only markers, a position before an aborted transaction is `raised` although it skips nothing.

## A cached log start

`failover` also exited with 0 for up to 6 s after a deletion of records, until the periodic refresh of the log start. The simulation hid that by waiting 10 s; without the wait, 37 of 1,000 seeds failed.
Each query now refreshes it for the next, and `failover` makes at least two. A refresh that takes over 400 ms, formerly 1 s, makes the result pending. Answering so at once was rejected: a probe that polls `/ready?group=` slowly would never get a result.
The test is `recordsThatWereDeletedDirectlyBeforeTheCommandAreASkip`. It costs one lookup per partition and poll.
