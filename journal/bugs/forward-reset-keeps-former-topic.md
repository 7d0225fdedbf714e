# Other sites did not follow a forward reset in a recreated topic

Open. **Found by** an independent test of operators' commands on real brokers, in 2 of 2 runs.

**Symptom.** A group had unread records in a former topic, and was reset forward in the new one. A copy kept it in the former topic, where it would repeat 1,400 records, and `failover` reported `diverged`.

**Cause.** The reset's checkpoint named the group's last commit as the end up to which it had read the former topic. The test for a forward reset also compared offsets of different topics.

**Attempts.** In `d3b1d43c`, a forward reset named the maximum offset as a former topic's end. That included Kafka's tools, and [caused a skip](assign-commit-passes-former-topic.md).
In `a4fb25b9`, only `reset-offsets` did so, if its offset was above the log start. An independent test then reset a group to a time before all records of a compacted topic. That gave offset 2, and a copy skipped 30 records of the former topic.
Both were undone. An offset does not show the operator's intent, so the command would have to pass on its target time.

**Tests.** `ResetCommandScopeTest.forwardResetPassesTheUnreadRecordsOfAFormerTopic` and one case of the test after it are expected to fail.
