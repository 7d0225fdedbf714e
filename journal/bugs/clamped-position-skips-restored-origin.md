# A clamped position followed the new records of a restored origin

**Found by** an independent test of the operator's tools.

**Symptom.** An origin failed during a backlog, and was restored from an offline backup. A position that was clamped at the target passed 400 new records, and `failover` exited with 0.

**Cause.** The target keeps a checkpoint that its source has lost. The restored origin reused its leader epoch and offsets.

**Fix.** When a topic's origin exports an older checkpoint than its last, the position stores that. The kept checkpoint then no longer advances the offset, and its unclamped value is deleted.

**Rejected.** Taking the older checkpoint. A restore would then lower the group at every site.

**Test.** `UnclampedPositionTest.clampedPositionDoesNotFollowTheRecordsOfARestoredOrigin`.

**Cost.** If the origin lost only commits, a clamped position is `diverged` and repeats the backlog until the origin's checkpoint has caught up.

## Groups of which the backup has no commit

An independent test of that fix showed skips of 305 records for a group that first ran after the backup, and of 400 for one at a third site. The origin exports no older checkpoint for either.
One rule now covers both: the committing site adds the point of divergence to its checkpoint, and no site translates past it.

| Group | Cause | Fix | Test |
|---|---|---|---|
| Younger than the backup, or only seeded in it | The origin adopted its returned checkpoint unchanged | Its restart began a leader epoch, so a lost commit that had reached that epoch is of another history. The origin marks it with the epoch's start. | `RestoreInBacklogTest` |
| At a third site | That site did mark its checkpoint, but a copy that never got the tail has no segment at the mark, and ignored it | Such a copy stops at the first record with a later epoch than the last common one | `ReusedLeaderEpochTest.positionInALostTailPassesNoReplacementInACopyThatNeverGotTheTail` |

**Wrong guess.** That a point of divergence has the epoch of the last common record. The unit test passed, and real brokers still showed 400 skips: an idle restored origin reports the reused epoch.

**Cost.** The group's later commits inherit the gap. A copy that never got the tail takes its records from the lost position on for a longer tail, and holds the group there as `diverged`.

## An election before the first worker

The origin then cannot tell whether the backup had the lost commit's epoch, and marked nothing. It now adopts such a commit only up to the start of that epoch, like one of an older group.
The lower checkpoint shows the loss to the other sites. Their copies resume before it arrives, so they return to the offset that `OriginReturns` has from the silence.

**Test.** `RestoreInBacklogTest.positionPassesNoNewRecordIfAnElectionPrecedesTheFirstWorker`. It expected the backup's end at a copy; the copy now stays at its clamped offset, below that end, and no `failover` succeeds.

**Rejected on paper.** A point of divergence at the start of the epoch would lower every site after any restore. Record timestamps are set by producers.

**Cost.** After any loss of a group's only commits at an origin, also from an online snapshot, the group is `diverged` there and repeats from the start of the commit's leader epoch, unless that is epoch 0.

## Open

A third site that is cut off from the restored origin finds no divergence, so no site marks its checkpoint. `positionOfACutOffThirdSitePassesNoNewRecord` is expected to fail.
The target cannot tell this from a cut without a restore: the coordinates are equal, and only the records differ. Refusing both would refuse every move away from a site that is cut off from an origin.
A fix needs a comparison of records between two copies, which was not built.

The marks also assume that the backup had the epoch before that of the lost commit.

## With history IDs

In the group state machine, a checkpoint carries its [history ID](../history-ids.md), and `RestoreInBacklogTest.positionOfACutOffThirdSitePassesNoNewRecord` passes. The position that is published for the interceptor has no ID, so the planner lowers it
to the point of divergence, also while the group has members. `recordFilterDropsNoNewRecord` failed on that engine without that.
