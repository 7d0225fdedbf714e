# An unchanged commit at a restored origin rewound the other sites

**Found by** an independent test of fixes.

**Symptom.** A group reads 40 records at North, which is then restored to 20. The group restarts there, commits 20, and then reads 100 new records.
A move to East was `diverged`, and repeated 120 records. Without the unchanged commit, it repeated none.

**Cause.** The commit started a new run, whose checkpoint replaced North's returned one at 40. East lowered the group to 20, and its offset was the only evidence that the group had read the lost tail.
A member that restarted on an older commit and reread records did the same.

**Fix.** A commit at an origin that has not passed the translation of that origin's own checkpoint, and is no rewind, is not exported. It counts as an outdated translation.

**Rejected on paper.** Giving the commit a gap from the returned checkpoint. After an offline restore, the origin holds that checkpoint with an earlier leader epoch, so the gap would not cover the tail.

**Tests.** `OriginHistoryMoveTest.copyFollowsAGroupThatFirstCommitsItsRestoredOffset`, `copyFollowsAMemberThatRereadsRecordsBeforeTheLostTail` and `rewindAtARestoredOriginReachesTheCopies`.

**Cost.** The position at the origin stays `diverged` until the group has read a new record of that partition. An unchanged offset with other commit metadata is exported as before.
