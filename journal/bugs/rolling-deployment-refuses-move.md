# A rolling deployment that drops a topic blocks a planned move

Fixed after the first hour, and open within it. **Found by** an independent review of 9ab6c174, which had introduced it.

**Symptom.** A rolling deployment removed an excluded or plainly subscribed topic from a group's subscription. Every later move was `partly mirrored` or `would skip`, and `/ready?group=` answered 503.

**Cause.** [The fix for members that stop one after the other](last-member-hides-subscription.md) counted every topic since the group was last empty.

**Fix.** A topic no longer counts if the group runs on for an hour without it. The review proposed `groups.max-overlap`, but a manual stop of two deployments can take longer than 2 minutes, and the result would be a skip.

**Why the rest stays.** A member that is retired and one that is stopped first for the move leave the same records. The first needs exit code 0, and with that the second skips its unread records. Any time limit misjudges one of them, on each side.

**Cost.** A member that stops over an hour before the others is not judged.

**Tests.** In `MixedSubscriptionTest`, `topicThatARollingDeploymentDroppedIsJudgedForAnHour` failed before, and `topicThatARecentRollingDeploymentDroppedBlocksNoMove` is expected to fail. The hour was not run on real processes.
