# A copy skipped a restore's replacement that had a reused history ID

**Found by** seed 311 of `SurvivorSimulation.runUnansweredGaps` at `6292d23a`. A trace of that seed gave a history that failed on the later code too, with and without compaction.

**Symptom.** An origin is restored, and reuses a leader epoch. Its history IDs are newer than the log's backup, so the ID of lost records also names their replacement.
One copy passes the gap unanswered. The other has a longer lost tail, returns, and silently skips the replacement up to the end of the lost leader epoch: 10 records that the origin still has.

**Cause.** The returning copy asks its peer first. The peer lacks its last record, so it chose the point of divergence by IDs alone. The origin's comparison of records, which had corrected the peer, never ran.

**Fix.** The peer's own map shows the contradiction: its segment starts below the offset up to which IDs say that the previous one has the same records. It then offers that segment from its start to a target in another history, which drops what it holds.

**Wrong guess.** The first version compared the segment with all earlier ones. A tail that returns after two unclean elections overlaps an older segment too, so the rule applied in 204 of 1,107 seeds of `runUncleanElections`, and seed 700019 then waited for its peer without a reason.
With only the previous segment it applies in 13 of those 204, and all 204 pass. So do the 6 of 2,370 seeds of the other two simulations in which the first version applied.

**What remains.** In the same history, the peer appends the returning copy's longer tail after the replacement, because its ID seems to continue the reused one. In a compacted topic, those older values then win. That did not change with the fix, and no fix was tried.

**Tests.** `PassedGapTest.holderSkipsNoReplacementThatItsPeerHasUnderAReusedId` failed before. `lostTailDoesNotFollowAReplacementWithAReusedId` is expected to fail.
