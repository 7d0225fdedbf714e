# A copy skipped a restore's replacement that had a reused history ID

**Found by** seed 311 of `SurvivorSimulation.runUnansweredGaps` at `6292d23a`. A trace of that seed gave a history that failed on the later code too, with and without compaction.

**Symptom.** An origin is restored, and reuses a leader epoch. Its history IDs are newer than the log's backup, so the ID of lost records also names their replacement.
One copy passes the gap unanswered. The other has a longer lost tail, returns, and silently skips the replacement up to the end of the lost leader epoch: 10 records that the origin still has.

**Cause.** The returning copy asks its peer first. The peer lacks its last record, so it chose the point of divergence by IDs alone. The origin's comparison of records, which had corrected the peer, never ran.

**Fix.** The peer's own map shows the contradiction: its segment starts below the offset up to which IDs say that the previous one has the same records. It then offers that segment from its start to a target in another history, which drops what it holds.

**Wrong guess.** The first version compared the segment with all earlier ones. A tail that returns after two unclean elections overlaps an older segment too, so the rule applied in 204 of 1,107 seeds of `runUncleanElections`, and seed 700019 then waited for its peer without a reason.
With only the previous segment it applies in 13 of those 204, and all 204 pass. So do the 6 of 2,370 seeds of the other two simulations in which the first version applied.

**A late tail.** In the same history, the peer appended the returning copy's longer tail after the replacement, because its ID seemed to continue the reused one. In a compacted topic, those older values won.
The peer's own segments contradict that order: an earlier one has more of the tail than its last record follows. Timestamps then decide, as for a tail that has returned to the origin, and the older records are reported with `records_only_at_peer`.
That rule applies in 8 of the 1,100 seeds of `runUncleanElections` from 700,000 on, which all pass. Usually the peer now [waits](../silent-peer-wait.md) at the gap, and gets the tail in order.

**Tests.** `PassedGapTest.holderSkipsNoReplacementThatItsPeerHasUnderAReusedId` and `lostTailDoesNotFollowAReplacementWithAReusedId` failed before.
