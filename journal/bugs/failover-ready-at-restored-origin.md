# A move to a restored origin is ready although only copies hold unread records

Fixed. **Found by** an independent test of operator tools.

**Symptom.** North was restored without its last 500 records, which East held and the group had not read. `failover --to north` exited with 0.

**Cause.** Only the target looked for a gap after the position. An origin has no gaps, and neither has a copy that never received the lost tail.

**Fix.** The source reports the topics in which a lost tail has unread records. A target that is not `diverged` is then `would skip`. A dark source cannot report them; that move is `source unreachable`.

**Test.** `FailoverEvidenceTest.sitesWithoutALostTailWouldSkipItsUnreadRecords`. A first version truncated an origin in `CopyingMesh`, which produced no gap there.

**Cost.** A new field in the summary. `failover` refuses such a move until the group has read the tail.
