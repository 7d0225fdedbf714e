# `failover` counted too few repeats after a rewind

**Found by** the independent promise check: 78 were reported, and the consumer repeated 118.

**Cause.** A rewind replaces its own site's further commit, which compaction can remove unread.

**Fix.** `repeated_record_count` is unknown after a rewind, and the former figure is the lower bound `rewound_record_count`.

**Test.** `FailoverScenarioTest.countsTheRepeatsThatAnOldConsumersLateCommitCauses`.
