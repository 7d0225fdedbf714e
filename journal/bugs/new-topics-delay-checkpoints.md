# Thousands of new topics delayed all checkpoints

**Found by** a test with 16,500 topics that were created at once.

**Symptom.** While 8,000 topics were created, the checkpoints of unrelated groups were up to 15 s old. With 8 instead of 50 partitions of `__consumer_offsets`, 12,000 topics made them at most 7.6 s old.

**Cause.** Copies are created 150 at a time, and each batch changes the catalog. Every position shard then compared all topics of the old and the new catalog, which was half of the position thread's samples.

**Fix.** `ShardSupervisor` compares them once for all shards. [The measurements](../record-path-limits.md) have the result.

**Cost.** None.

**Test.** `ShardSupervisorTest.comparesTheTopicsOfTwoScopesOnceForAllShards`
