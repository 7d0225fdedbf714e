# A leader of 0.1.0 shortened retention during a rolling upgrade

**Found by** reading the changelog.

**Cause.** A 0.1.0 leader applies the origin's retention to every copy. The leadership is sticky, so it stayed with 0.1.0 workers for as long as one ran.

**Fix.** The assignor gives the leadership to an upgraded worker if there is a connected one. That alone rarely helps, because Kafka lets the group's oldest
member assign, which runs the old code. A starting worker therefore also claims the leadership with the highest generation. Earlier assignors let the newest claim win; this one ignores that generation.

**Tests.** `ShardAssignorTest.upgradedWorkerTakesTheLeadershipFromTheFirstRelease` and `AssignmentCodecTest.onlyAnEarlierReleaseSeesAStartingWorkersClaimToTheLeadership`. Both failed before.

**Cost and limits.** While an earlier release assigns, each starting worker causes a leader change. While no upgraded worker of a site runs, that site behaves as 0.1.0, which no later code can change.

In a rolling upgrade from a0effeb, its assignor gave the leadership to the first upgraded worker in the generation in which that joined.
