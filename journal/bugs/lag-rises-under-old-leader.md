# The lag rose without bound under a leader of an earlier release

**Found by** an independent test of [the leader's additional shard](uncopied-topic-reported-complete.md), which caused it.

**Cause.** An earlier release does not store that shard's time, so the last upgraded leader's time aged.

**Fix.** The shard is disregarded while any worker's report has no stored ages.

**Test.** `TakeoverStatusTest.timeThatALeaderOfAnEarlierReleaseDoesNotStoreIsNoLag`

**Cost.** During an upgrade, the lag of a topic without a copy is missing while no leader reports.
