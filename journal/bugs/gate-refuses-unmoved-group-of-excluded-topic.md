# The gate refuses a group that has never left the origin of its excluded topics

Fixed. **Found by** an independent test of [the fix that caused it](failover-ready-at-origin-of-excluded-topic.md).

**Symptom.** After all of a group's topics had been excluded, `/ready?group=` refused it as `partly mirrored` at their origin, where it had always run.

**Cause.** The other sites omit such a group, so the origin could not tell whether it had continued in a copy, and assumed so.

**Fix.** Each site names the groups that have members or a commit of their own in a copy of the asking site's topics. The origin admits a group that no source names.
It still refuses it while a source is unreachable or runs `a6ff76c`, because the group may have run there.

**Rejected.** The origin's own commits after the exclusion are no evidence: the group can have moved since. Dropping `partly_mirrored` from the summary would let an older command admit a moved group.

**Tests.** `FailoverEvidenceTest.groupThatHasNotLeftTheOriginOfAnExcludedTopicIsReadyThere` failed before. `groupThatContinuedInTheCopyOfAnExcludedTopicIsNotReadyAtItsOrigin` fails if the sources' answers are ignored.

**Cost.** Two new fields in the response. An origin learns the names of the groups that read the copies of its excluded topics.
