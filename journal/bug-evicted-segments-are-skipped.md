# Unread records in evicted segments were skipped

**Found by** an independent test of the core.

**Symptom.** A stopped group's topic was recreated 17 times within the copies' retention. Its next commit at the origin passed the records of the first incarnations.

**Cause.** A map keeps 16 segments, and the search for gaps covered only those.

**Fix.** If a gap starts in a topic that the map no longer has, a group whose offset is among the evicted records stays there.

**Test.** `OriginCommitGapTest.commitAtTheOriginPassesNoUnreadRecordOfAnEvictedSegment`.

**Cost.** It repeats all later incarnations after a move, until retention removes the evicted records.

**Open.** A checkpoint whose own segment is evicted falls to the log start, so the reproduction now repeats three records and skips none.
`positionInAnEvictedSegmentRepeatsNoRecord` is expected to fail; no fix was attempted.
