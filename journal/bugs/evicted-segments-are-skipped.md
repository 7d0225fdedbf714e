# Unread records in evicted segments were skipped

**Found by** an independent test of the core.

**Symptom.** A stopped group's topic was recreated 17 times within the copies' retention. Its next commit at the origin passed the records of the first incarnations.

**Cause.** A map keeps 16 segments, and the search for gaps covered only those.

**Fix.** If a gap starts in a topic that the map no longer has, a group whose offset is among the evicted records stays there.

**Test.** `OriginCommitGapTest.commitAtTheOriginPassesNoUnreadRecordOfAnEvictedSegment`.

**Cost.** It repeats all later incarnations after a move, until retention removes the evicted records.

## The position itself is evicted

**Symptom.** The reproduction then skipped nothing, but repeated three records: a checkpoint in an evicted incarnation fell to the log start.

**Fix.** `EvictedSegmentSearch` scans the headers from the log start up to the first record that the checkpoint and its gaps do not cover.

**Rejected.** Keeping the group's offset: a recreated topic's position is a seed, which reaches no offset, and a rewind must lower it. A binary search: topic IDs have no order.

**Tests.** `OriginCommitGapTest.positionInAnEvictedSegmentRepeatsNoRecord`, a former expected failure, and `positionInAnEvictedSegmentPassesNoLostTail`.

**Cost.** One scan of at most 100,000 offsets for each of at most 64 such positions per copy and worker. Beyond those limits the group repeats more; `lastOfSeventyPositionsInAnEvictedSegmentRepeatsNoRecord` is expected to fail.
