# One unwritable offsets partition made every group unready

Partly open. **Found by** a review of the reported age.

**Suspicion, disproved.** The site's age is that of its worst shard, so `/ready` is 503. That is correct for the whole site. `/ready?group=` uses the age of the group's own shard, and another shard's group stayed ready in 90 of 90 simulated checks.

**Symptom.** After a restart during that fault, the other group was no longer ready.

**Cause.** The shard cannot start, and a query counted a site only if all its shards answered.

**Fix.** A query that lists group IDs of letters, digits, `_` and `-`, and any query of `positions`, needs only their shards.

**Open.** Any other pattern, also an ID with a dot, may match a group of the missing shard, so it still fails. Escaped patterns could be parsed; that was not attempted.

**Test.** `CommitIsolationTest.groupIsReadyWhileTheOffsetsPartitionOfAnotherIsUnwritable`
