# A position shard returned to a worker of the first release

**Found by** a review of the documented limits.

**Symptom.** During a rolling upgrade, an upgraded worker restarts. A worker of the first release gets its shard, and resumes from its own older state with its own merge rule.

**Fix.** While an upgraded worker is eligible, the assignor gives such a worker no position shard that it does not have.

**Test.** `ShardAssignorTest.rollingUpgradeReturnsNoPositionShardToALegacyWorker`; it failed before.

**Cost.** While a worker restarts, the upgraded ones carry all of its position shards.

**What remains.** The first release's own assignor may run, and the only upgraded worker may stop. Released code cannot be changed, and a shard without an owner would mirror nothing.
