# Other sites did not follow a forward reset in a recreated topic

**Found by** an independent test of operators' commands on real brokers, in 2 of 2 runs.

**Symptom.** A group had unread records in a former topic, and was reset forward in the new one. A copy kept it in the former topic, where it would repeat 1,400 records, and `failover` reported `diverged`.

**Cause.** The reset's checkpoint named the group's last commit as the end up to which it had read the former topic. The test for a forward reset also compared offsets of different topics.

**Fix.** A forward reset with `reset-offsets` names the maximum offset as a former topic's end. A reset to the log start and a backward reset still pass nothing.
The first fix also covered Kafka's tools, and [caused a skip](assign-commit-passes-former-topic.md).

**Cost.** None known. The format is unchanged.

**Test.** `ResetCommandScopeTest.forwardResetPassesTheUnreadRecordsOfAFormerTopic` failed before. The two tests after it are its twins.
