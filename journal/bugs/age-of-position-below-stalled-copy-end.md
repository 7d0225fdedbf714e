# The age ignored a position that stays below a stalled copy's end

**Found by** seeds 111 and 3181 of the position simulation.

**Symptom.** A group at a target would repeat records that the copy held, although its commit was older than the reported age.

**Cause.** The commit has a later leader epoch than the copy's end, which may therefore be in a lost tail. The position deliberately stays until the copy advances.
It is `clamped`, and only `pending` positions held the age.

**Fix.** Such a translation is now `UNVALIDATED`, and holds the reported age. `/ready`, the handover of shards and the backlog throttle leave that part out, which is `validation_delay_ms` in the status.
A commit with the current epoch at exactly that epoch's start caused the same wait in an idle partition; it now gets the epoch of its last record.

**Rejected.** Making the position `pending`. While an origin is dark, one such position would keep every group from starting at that site.

**Tests.** `StalledCopyAgeTest`, a former expected failure; `ReadinessTest`; `StaleLeaderEpochTest.currentEpochAtItsStartOffsetReachesTheEndOfAnIdleCopy`. Seed 111 has no exemption any more.

**Cost.** A copy that stalls after an election raises the whole site's figure, and `checkpoints_stale`.
