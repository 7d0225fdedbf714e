# The seed limit left subscribed partitions without a position

**Found by** a review of the documented limits.

**Symptom.** Of 20 groups in one shard that each left 3,000 subscribed partitions uncommitted, as librdkafka does with idle ones, 9 had no seeds at another site.

**Cause.** One limit of 20,000 covered all seeds. It exists because one new topic can cause inferred seeds for every group. A subscribed partition's seed costs only what a Java consumer's commit of it would.

**Fix.** That limit counts only inferred seeds, and exceeding it no longer withholds the group's other seeds. All seeds together may use half of a shard's positions.

**Test.** `SeedingTest.seedsEverySubscribedPartitionOfTwentyGroupsWithThreeThousandIdlePartitions`; it failed before.

**Cost.** The memory of up to 250,000 positions per shard, within the existing limit of 500,000.

A second limit, of 20,000 new seeds per group, refused a group that reads all partitions of one site at the design load. The shard's limit already bounds the memory, so it was removed.
`SeedEvidenceTest.groupWithThirtyThousandIdlePartitionsIsSeededAndDelaysNoOther` failed before.

**What remains.** Memory is finite, so some limit must refuse positions; `position_limit_exceeded` reports it. `OpenPositionBugsTest.groupWithMoreIdlePartitionsThanAShardHoldsIsSeeded` is expected to fail.
The limit on an outage's presumed seeds keeps them from delaying real positions. `OpenSeedBugsTest` shows it. It was not reported, because `failover` refuses a group that exceeds a limit,
and an unrelated topic must not block a move. It now raises `position_limit_exceeded` without changing that verdict. `MissingSeedTest.exhaustedOutageSeedsAreReportedUntilTheSiteReturns` failed before.

**Failed attempt.** With 250,000 presumed seeds per shard instead of 4,500, the test's 4,501 topics were seeded. That only moves the bound: seeds number groups times new partitions, and Kafka has no
offset that covers several. At 50 shards it would permit 12.5 million commits in the queue of the surviving sites' real positions, at the start of an outage. That load was not measured, so the limit stays.
