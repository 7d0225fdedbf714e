# A group's first translation passed records that its origin had lost

**Found by** an independent test of restores, as a lead, and then reproduced on real processes.

**Symptom.** A topic was recreated and got 10 records, and a restore of the origin undid that. A new group with `earliest` then read the origin. `failover` exited with 0, and the group never received the 10 records,
which the copy held. A lost tail had the same result.

**Cause.** A commit at the origin has no trace of such records, so the search for them began at the group's offset in the copy. Without an offset, it was guessed that the group had started after them.

**Fix.** Without an offset, the search begins at the log start, as it does for a commit in a copy that lacks those records. A group in `groups.latest` still passes them.

**Tests.** The two `firstTranslationOfACommitAtTheOrigin*` cases of `UnreportedLostTailTest`, which replace an expected failure, and `CommitClassificationTest.newGroupAtTheOriginPassesALostTailOnlyIfItStartsAtLatest`.

**Cost.** A group that starts at the origin's log end after such a loss, and is not in `groups.latest`, is `diverged` at the other sites until retention removes the lost records. So is every older group.
