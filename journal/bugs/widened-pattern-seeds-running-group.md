# A widened pattern gave a running group a topic's whole history

**Found by** the independent test of clients.

**Symptom.** A rolling deployment added an existing topic to the KIP-848 pattern of a group with `latest`. It received 1,000 old records, without any move.

**Cause.** The broker resolves a new pattern up to 10 s late. Until then its topics counted as inferred, and such seeds are committed where the group runs.

**Fix.** The topics that a current member's pattern matches count as subscribed.

**Test.** `SeedingTest.patternThatTheBrokerHasNotResolvedSeedsNoExistingTopicWhereTheGroupRuns`; it failed before.

**Cost.** None known.
