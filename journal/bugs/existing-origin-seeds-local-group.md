# A group that never moved received an existing copy's whole history

**Found by** the independent test of clients.

**Symptom.** An `assign()` consumer with `latest` had not committed the idle `east.orders`. At its restart it received 1,000 records that were older than the group.

**Cause.** The only further origin of a topic was always an inferred one, and inferred seeds are committed where the group runs.

**Fix.** Unless that origin is new, its seeds are committed only at the other sites. Dropping them was rejected, because the group would skip records after a move.
Making them ordinary seeds was rejected, because `failover` would take the topic for a subscribed one.

**Test.** `SeedingTest.originThatIsOlderThanTheGroupIsSeededOnlyAtOtherSites`; both cases failed before.

**Cost.** One stored flag. A worker of a6ff76c ignores it, and commits the seed as before.

**A bug of that fix.** If the group then subscribed to that idle topic, `failover` exited with 0 although the target would deliver those records (seeds 24591, 67591 and 68878 of the position simulation).
The target took the topic for unread. The source's report of an inexact seed now counts by itself. The test is `failoverReportsTheSeedOfAnIdleTopicThatWasInferredBeforeItsSubscription`.
