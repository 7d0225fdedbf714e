# A clamped position followed the new records of a restored origin

Partly open. **Found by** an independent test of the operator's tools.

**Symptom.** An origin failed during a backlog, and was restored from an offline backup. A position that was clamped at the target passed 400 new records, and `failover` exited with 0.

**Cause.** The target keeps a checkpoint that its source has lost. The restored origin reused its leader epoch and offsets.

**Fix.** When a topic's origin exports an older checkpoint than its last, the position stores that. The kept checkpoint then no longer advances the offset, and its unclamped value is deleted.

**Rejected.** Taking the older checkpoint. A restore would then lower the group at every site.

**Open.** An independent test of the fix showed skips of 305 records for a group that first ran after the backup, and of 400 for one that runs at a third site.
The origin exports no older checkpoint for either. No further fix was attempted; the expected failure in `UnclampedPositionTest` has the first case.

**Test.** `UnclampedPositionTest.clampedPositionDoesNotFollowTheRecordsOfARestoredOrigin`.

**Cost.** If the origin lost only commits, a clamped position is `diverged` and repeats the backlog until the origin's checkpoint has caught up.
