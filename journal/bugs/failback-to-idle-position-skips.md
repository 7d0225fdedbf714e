# A failback onto a raised position skipped records if the partition was idle

**Found by** an independent test of the core.

**Symptom.** A group moved and committed an unchanged position. Its former site deleted the next five records, and the group returned there. The other sites passed those records. A refilled copy had the same result without a move.

**Cause.** Only a checkpoint beyond the site's own counted as the start of a run.

**Fix.** A commit also starts a run if it replaces a raised translation, or if the site's own checkpoint is passive and no lower than another's. The second sign survives a takeover.

**Tests.** `RaisedStartTest.failbackOfAnIdleGroupOntoARaisedPositionHasItsGap` and `startOnARaisedPositionInARefilledCopyHasItsGap`.

**Cost.** The first advance after such a failback waits up to 0.4 s for the log start.
