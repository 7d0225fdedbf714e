# A takeover before a group's first commit drops the seed of a new topic

Open; no fix was attempted. **Found by** an independent test of the seeding fixes.

**Symptom.** A classic pattern group starts on `orders1`, `orders2` is created, and a worker restarts before the group's first commit.
`failover` then exits with 0, and with `latest` the group receives 0 of the 20 records of `orders2`.

**Cause, from reading.** `Seeder.addEarlierTopics` uses `KnownTopics.creations`, which is only in memory. The stored list already has the topic, so the successor does not take it for new.

**Test.** `SeedingTest.takeoverBeforeTheFirstCommitKeepsTheSeedOfANewTopic` is expected to fail.
