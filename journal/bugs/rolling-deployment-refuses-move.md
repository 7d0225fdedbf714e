# A rolling deployment that drops a topic blocks a planned move

 **Found by** an independent review of 9ab6c174, which had introduced it.

**Symptom.** A rolling deployment removed an excluded or plainly subscribed topic from a group's subscription. Every later move was `partly mirrored` or `would skip`, and `/ready?group=` answered 503.

**Cause.** [The fix for members that stop one after the other](last-member-hides-subscription.md) counted every topic since the group was last empty.

**Fix.** A topic no longer counts if the group runs on for an hour without it. The review proposed `groups.max-overlap`, but a manual stop of two deployments can take longer than 2 minutes, and the result would be a skip.

**Why the rest stays.** A member that is retired and one that is stopped first for the move leave the same records. The first needs exit code 0, and with that the second skips its unread records. Any time limit misjudges one of them, on each side.

**Since replaced.** The hour is deleted, because it let a move skip the records of a member that stopped earlier. A dropped topic is judged until the group restarts or a declaration omits it.

**Tests.** `MixedSubscriptionTest.topicThatARollingDeploymentDroppedIsStillJudged` and `DeclaredSubscriptionTest.declarationOmitsATopicThatARollingDeploymentHasDropped`. Neither history was run on real processes.
