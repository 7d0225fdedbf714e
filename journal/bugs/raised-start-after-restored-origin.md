# Other sites passed the deleted records of a replacement that ended at a lost tail's offset

Partly open. **Found by** history seed 180, whose random draws changed with the work on speed. It is no regression: the scripted case skips the same records on 008ca2e8.

**Symptom.** Harbor is restored, and reuses a leader epoch. East's copy has the lost tail, offsets 21 to 51. The group commits offset 27 of the replacement at Harbor.
East deletes its records before the replacement's offset 51, and the group is started there although `failover` exits with 1. North and Harbor then passed the 24 records that nobody had processed.

**Cause.** A position counts as in a lost tail if its last gap starts at that position. The position after East's first retained record was 52 in epoch 1, which is also where the copy's gap starts.
`GapFinder` concluded that the log starts in the tail and has all of its replacement, and recorded no loss. A log start one record lower or higher skipped nothing.

**Fix.** If the position after the first retained record is that of a tail's end, the next record is converted too. Only a lower origin offset there shows that the log starts in the tail.

**Cost.** One more conversion in that case. If the next offset has no record of the replacement, such as a transaction marker, a log that does start at the tail's last record counts as having lost records, and a move repeats.

**Failed attempt.** Comparing the history IDs of the two positions. The scripted restore does not roll them back, so a log that starts at the tail's last record caused a repeat of 53 records.

**Test.** `OriginHistoryMoveTest.originPassesNoDeletionThatEndsAtTheCoordinatesOfTheTailEnd` failed for index 59 before. History seed 180 passes.

## Open: a commit at the offset of the tail's end

A sweep of 75 scripted combinations of read position, log start and commit found the same ambiguity in the commit itself, with the same results on 008ca2e8.
The group has read part of the replacement at the origin, and starts at a copy that has deleted its unread tail. If its first commit there has exactly the leader epoch and offset of the tail's end, another copy passes up to all of that tail.

From reading, `shortenDeletedTails` takes such a commit for one in the tail, and leaves the tail marked as read. A fix needs a position that says on which side of a gap it is, which changes the checkpoint format, or a lookup for each such commit. Neither was tried.
`commitAtTheCoordinatesOfTheTailEndKeepsTheDeletedTailUnread` is expected to fail.

## A start at the restored origin's raised log start

**Found by** history seed 7002622. The scripted case skips the same records on 008ca2e8.

Only East has the lost tail, and stays before it while the group reads the replacement. The origin deletes unread records, and the group starts there and commits the log start without a leader epoch. East then moved to the start of the loss, past its tail.

**Cause.** The checkpoint has the loss as its only gap, and no history ID, since no retained record precedes it. `GapSearch` took the start of that loss for a position in the tail, whose leader epoch it has. Only for the commit itself did it check whether the replacement has such a position too.

**Fix.** That check covers the start of every loss, unless a lost tail's gap starts there too.

**Cost.** If such a loss does start in the tail, and the committing copy has not found the restore yet, a move can repeat the tail.

**Test.** `startAtTheRaisedLogStartOfARestoredOriginKeepsALostTailUnread` failed before. The seed passes.
