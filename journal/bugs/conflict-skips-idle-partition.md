# A conflict held only in the partitions that had proved it

**Found by** an independent test of direct clients on real brokers, in 2 of 2 runs.

**Symptom.** While `position_conflict` was reported, North's consumer stopped, and East's read 10 records of a quiet partition. North's restart missed them.

**Cause.** A conflict was a property of one position's versions. A partition without two minutes of advances at both sites kept following the furthest commit.

**Fix.** The participants of any position's conflict are a [fact of the group](../group-decisions.md). A participant takes no other site's position in any partition, a third site gets the lowest, and `failover` resolves all partitions.

**Cost.** A false conflict in one partition now stops the mirroring of the whole group to its participants, so a move before its resolution repeats more. A group in a conflict leaves the fast path.

**What remains.** Until the conflict is declared, a stopped site still follows the other.

**Tests.** `GroupConflictTest`, whose five cases failed before, and the episode `CONFLICT` of `GroupDecisionSimulationTest`.
`DeletionSimulationTest` let a participant keep only its own last commit. It now also permits the offset that the participant held when the group last restarted, while that site reports the conflict.

## An unreachable participant without a checkpoint

**Found by** a review of that fix. The third site took the other participant's position in a partition that an unreachable participant had never exported, although that one may be at the log start.

**Fix.** To a third site, a participant without a version is at the log start. That also holds when the conflict is resolved there, and a commit there joins the conflict.

**Cost.** The third site repeats such a partition, also if the participant had the other's translation in it, or lacks its topic. A reachable participant exports its offset within a second of the conflict, which ends that.

**Test.** `GroupConflictTest.thirdSiteGetsTheLogStartWhereAnUnreachableParticipantHasNoCheckpoint` failed before.
