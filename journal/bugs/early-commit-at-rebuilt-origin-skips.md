# An early commit at a rebuilt origin passed unread records of the former topic

**Found by** an independent test of the operator's tools.

**Symptom.** Consumers of a rebuilt origin started before its workers. The other sites passed 200 unread records of the former topic, and `failover` exited with 0.

**Cause.** The first commit was converted before the former checkpoint had returned, so it inherited no gap. A copy searched such a commit only for lost tails of its own topic.

**Fix.** If the group has reached an offset in the copy, the search covers the former topics from there on too. That needs no order between the commit and the return.

**Test.** `OriginCommitGapTest.commitWithoutGapsPassesNoFormerRecordAfterTheGroupsOffset`.

**Cost.** Such a group is `diverged` until it has read those records, as if it had waited for the workers.
