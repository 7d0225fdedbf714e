# One unwritable offsets partition made every group unready

**Found by** a review of the reported age.

**Suspicion, disproved.** The site's age is that of its worst shard, so `/ready` is 503. That is correct for the whole site. `/ready?group=` uses the age of the group's own shard, and another shard's group stayed ready in 90 of 90 simulated checks.

**Symptom.** After a restart during that fault, the other group was no longer ready.

**Cause.** The shard cannot start, and a query counted a site only if all its shards answered.

**Fix.** A query that lists literal group IDs, and any query of `positions`, needs only their shards. The first fix recognized only letters, digits, `_` and `-`, in two places.
`GroupMatcher.parseGroupIds` now also reads other characters, escapes and quotations, which `reset-offsets` sends.

**Unavoidable.** Any other pattern, also one with an unescaped dot, may match a group of the missing shard, whose positions nobody translates. A success would be false for that group.

**Test.** `CommitIsolationTest.groupIsReadyWhileTheOffsetsPartitionOfAnotherIsUnwritable` and `escapedGroupIdIsReadyWhileAnotherShardCannotStartButAPatternIsNot`; `GroupMatcherTest`. **Cost.** None.
