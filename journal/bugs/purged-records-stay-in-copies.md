# Records that were purged from a compacted topic stayed in its copies

Fixed. **Found by** an independent test that replayed other projects' bug reports.

**Symptom.** An operator set `compact,delete`, deleted 50 records and restored `compact`. The copies kept them, and a consumer received them after a switch.

**Cause.** `TrimPolicy` followed a log start only while the origin had the policy `delete`. The brokers' refusal of `DeleteRecords` for a compacted copy was ignored too.

**Fix.** Every copy follows its origin's log start. After a refusal the leader gives the copy `compact,delete` without limits, deletes in the next round, at most 30 s later, and restores the policy. Three refusals in a row are `copy_trimming_failed`.

**Rejected.** A permanent `compact,delete`: Kafka Connect refuses to start on it. Remembering that the origin had that policy: a purge can fall between two topic lists.

**A second bug,** found by reading. Once an origin had become unlimited, its earlier log start deleted records that an operator's longer retention of the copy should have kept. A kept retention is now a minimum age in that case too.

**Cost.** Compacted partitions join the request for log starts. Workers without the Delete ACL now report that for compacted copies too.

**Tests.** `CopyTrimmerIT.followsAPurgeOfAnOriginThatIsOnlyCompactedAgain`, `CopyConfigsTest.pendingDeletionAddsThePolicyWithoutALimitAndIsNeverKept` and `keptRetentionAppliesAfterTheOriginHasBecomeUnlimited`.

An independent model's test of the fix found that any override of `retention.ms` still kept the purged records, because a compacted topic's limits all counted as unlimited.
`TrimPolicy` now compares the configured values (`CopyConfigsTest.compactedCopyFollowsAPurgeUnlessItsOverrideRetainsAsMuch`).
