# An `assign()` consumer's commit in a recreated topic passed the former topic

**Found by** an independent test of [an earlier fix](forward-reset-keeps-former-topic.md) on real brokers, in 6 of 6 runs. No release had it in this form.

**Symptom.** A group that once had members read a recreated topic with `assign()` and without leader epochs. East's start gate answered 200, and East delivered none of the 30 unread records of the former topic.

**Cause.** That commit equals a forward reset with Kafka's tools, and the earlier fix let every such reset pass the former topics.

**Fix.** Only the command of `reset-offsets` passes them, and only if the commit that it confirms has raised the offset. A commit in another incarnation no longer counts as forward by its offset.

**Cost.** After a forward reset with Kafka's tools, the copies keep the group in the former topic, as in 0.3.0. The evidence is not stored, because a position has no free flag, so a change of the worker during the command has the same effect.
A position that has it takes the slow path until its next commit or translation.

**Test.** `ResetCommandScopeTest.commitsWithoutMembersAndLeaderEpochPassNoRecordOfAFormerTopic` failed before.

**Wrong guess.** At first, the next commit discarded the evidence. On real brokers, a consumer committed 0.1 s after the command, before the reset's conversion, and the copies did not follow.
The reset is now converted first; `memberThatCommitsBeforeTheResetIsConvertedContinuesIt` failed without that.
