# An `assign()` consumer's commit in a recreated topic passed the former topic

**Found by** an independent test of [an earlier fix](forward-reset-keeps-former-topic.md) on real brokers, in 6 of 6 runs. No release had it in this form.

**Symptom.** A group that once had members read a recreated topic with `assign()` and without leader epochs. East's start gate answered 200, and East delivered none of the 30 unread records of the former topic.

**Cause.** That commit equals a forward reset with Kafka's tools, and the earlier fix let every such reset pass the former topics.

**Fix.** No reset passes a former topic, as in 0.3.0. A commit in another incarnation no longer counts as forward by its offset.

**Cost.** After a forward reset, the copies keep the group in the former topic.

**Test.** `ResetCommandScopeTest.commitsWithoutMembersAndLeaderEpochPassNoRecordOfAFormerTopic` failed before.

**Wrong guess.** The command of `reset-offsets` was at first [taken for sufficient evidence](forward-reset-keeps-former-topic.md).
