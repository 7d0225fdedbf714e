# A raised start after a topic's recreation made all sites skip

**Found by** an independent test of the core.

**Symptom.** A group had stopped in a topic's former incarnation. It started at a site that had deleted the rest of that and the start of the new one, and the other sites passed 11 unread records.

**Cause.** `RaisedStartGaps` compared only offsets of one topic ID.

**Fix.** It adds a loss for each incarnation between the group's checkpoint and its commit. A commit's gaps now also show how far it has read a former incarnation.

**Test.** `OriginCommitGapTest.raisedStartInAFormerTopicHasALossInEachIncarnation`.

An independent test of this fix found the same skip for a group that had already committed in the new topic at the origin. Its position in the former one is then only the start of a gap,
which now counts too; see `raisedStartKeepsTheUnreadFormerTopicOfACommitAtTheOrigin`.
