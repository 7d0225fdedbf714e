# `failover` was ready for a group that subscribed to an excluded topic

Fixed. **Found by** the independent test of clients.

**Symptom.** A Spring listener had committed nothing in an idle, excluded topic. `failover` exited with 0 and counted no skipped record, and the listener never received that topic's 10 later records.

**Cause.** Only a commit made a group `partly mirrored`.

**Fix.** So does a subscription to an existing topic that is not mirrored to the target. One such excluded topic is stored with the group, because an empty group's subscription is not.

**Cost.** A pattern that matches an excluded topic by accident now blocks the move of every client, as it did for those that commit idle partitions. One stored name, which released workers ignore.

**Test.** `MixedSubscriptionTest.excludedTopicWithoutACommitIsJudged` failed before.
