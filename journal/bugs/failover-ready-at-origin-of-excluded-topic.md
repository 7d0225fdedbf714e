# A move to the origin of an excluded topic is ready

Fixed. **Found by** an independent test of operator tools.

**Symptom.** A group continued in a copy after its topic had been excluded. `failover` to the origin exited with 0, and the group repeated or skipped 100 records.

**Cause.** The source omits such a group. The target reported `partly mirrored` for that reason only if it had a copy, since an excluded origin topic is not in its scope.

**Fix.** The target also counts its excluded topics.

**Test.** `FailoverEvidenceTest.groupOfAnExcludedTopicIsPartlyMirroredAtItsOrigin`.

**Cost.** It also refused [a group that had never left](gate-refuses-unmoved-group-of-excluded-topic.md).
