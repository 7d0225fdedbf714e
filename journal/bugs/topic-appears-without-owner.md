# A topic or partition that appeared during a takeover got no seed

**Found by** the position simulation: seeds 2375, 14268 and 14310 at 59b552db.

**Symptom.** The group had no offset in a new origin of its topic, or in an added partition at the site where it had last run. `latest` skipped 12 to 18 records.

**Cause.** "New" meant a difference between two catalogs in one owner's memory. A successor recognized only an added partition of a topic with a stored checkpoint.
The known issues blamed a moving `assign()` group, which was a wrong guess: subscribed groups were affected too.

**Fix.** Each shard stores a hash and the partition count of every topic (`KnownTopics`), after the seeds that they cause. A successor compares its catalog with that list.

Such a topic has no known creation time. Using the takeover's time would discard the commits that were made in it while no worker ran, because they would seem to precede it.

**Tests.** `SeedingTest.seedsANewOriginThatAppearsWhileNoWorkerRuns` and the two after it; all failed before.

**Cost.** One record of about 9 bytes per topic in each shard, at most every 10 s while topics change. Former releases ignore it. With over 50,000 topics it is not stored.

Seed 14310 had a second cause: a new origin was found only through an existing topic of the group, and that copy had been deleted. The test is `seedsANewOriginWhileTheCopyThatTheGroupReadsIsMissing`.

## A topic that appears before the group's first commit

It was new only while the group could get no seeds, and `failover` then exited with 0 (seed 78320). A group's first seeding now covers the topics since its start.
The test is `seedsASimilarTopicThatAppearsBetweenTheGroupsStartAndItsFirstCommit`.

## A side effect that the same runs showed

An `assign()` group got seeds in `orders-eu` when a seeded origin of `orders` grew, and `failover` then exited with 1 in `seeded` (seeds 12951, 13314). Similar names now count only for groups
that subscribe. The test is `seedsNoTopicWithASimilarNameForAnAssignGroup`.
