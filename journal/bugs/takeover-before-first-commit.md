# A takeover before a group's first commit dropped the seed of a new topic

**Found by** an independent test of the seeding fixes.

**Symptom.** A classic pattern group started on `orders1`, `orders2` was created, and a worker restarted before the group's first commit.
`failover` then exited with 0, and with `latest` the group received 0 of the 20 records of `orders2`.

**Cause.** A group's first seeding covers the topics that are younger than the group. Both times were only in the owner's memory.

**Fix.** The shard stores each topic's time, each group's start, and whether the group has been seeded. The start is the timestamp of the
first subscription of a group without commits. That also covers a start while no worker ran, and a reused ID.

**Tests.** `SeedingTest.takeoverBeforeTheFirstCommitKeepsTheSeedOfANewTopic`, and in `SeedEvidenceTest` `groupThatStartsWithoutAWorkerIsSeededInALaterTopic` and
`reusedGroupIdIsSeededInATopicThatPrecedesItsFirstCommit`. All failed before.

**Cost.** Up to 6 bytes per topic, and 11 per stored block.
