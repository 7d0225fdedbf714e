# A commit at a restored origin passed the gap of a raised start

**Found by** an independent test of fixes.

**Symptom.** A group reads records 0 to 19 at North, which is then backed up and gets records 20 to 29. Harbor deletes up to record 28, and the group reads 29 there.
North is restored and gets new records. The group reads some at Harbor and then at North. East advanced past the unread records 20 to 28, and `failover --to east` was `ready`.

**Cause.** Three places decided by offset alone that a checkpoint had read a loss. One in the replacement has passed the same offsets, but other records.

| Place | Fix |
|---|---|
| `GapInheritance` dropped a loss above the origin's log start, which the origin was taken to deliver | The inherited tail ends at the first unread record |
| `RaisedStartGaps` and `TranslationSelector` let a checkpoint in the replacement clear the loss | It counts only as far as it has read the tail. At the origin, which holds only the replacement, offsets still decide. |
| `ConvertedCommit.addPassedLosses` dropped the loss from a commit at a lower offset of the replacement | A loss in a passed tail counts as passed |

**Failed attempt.** The shortened tail alone held Harbor, which has only the read record 29. A site's own commit now shows how far the group has read that site's tail.

**Rejected.** Inheriting the loss itself. Its offsets also name records of the replacement, so it would hold the origin and Harbor.

**Wrong guess.** That Harbor's checkpoint shortened the gap of North's commit.

**Tests.** Four cases of `OriginHistoryMoveTest`, starting with `commitAtARestoredOriginKeepsTheGapOfARaisedStart`.

**Cost.** A copy that holds the unread records repeats from them, as `diverged`. A checkpoint without gaps in a reused leader epoch still counts as having read the tail; see [that bug](reused-epoch-skips-lost-tail.md).
