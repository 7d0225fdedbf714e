# Retention in a new partition was not reported

**Found by** an independent test of record copying.

**Symptom.** Retention deleted 200 records of partitions that were created during an outage, without an incident.

**Cause.** A first subscription accepted any log start.

**Fix.** The sink reports `offsets_deleted` if an added partition, a recreated origin or a new topic starts above 0. A topic is new if the target had already applied a topic list of its site, even an empty one, and no configuration of the leader's last hour excluded it. Reporting every first start would raise an incident per partition at installation.

**Test.** `NewPartitionTest`, `CopyHistoryTrackerTest`, `TopicReconciliationIT.marksTheFirstTopicOfASiteWithAnEmptyListAsNew`

**Cost and limits.** An old topic that becomes mirrored through an ACL or the origin's file alone is reported too. Two independent tests got that false report after a restart with another filter, so the catalog now has the filter's hash, and no topic is new for an hour after such a restart. A topic in a site's first list is not: it was never being mirrored. The origin could export which topics it saw being created.

**That hour hid real losses.** The catalog now also stores the filters of the last hour, so a restart is judged like a reload. `CopyHistoryTrackerTest.tellsANewTopicFromANewlyIncludedOneAfterARestartWithAnotherFilter`
failed before. The hour remains only if those filters exceed 256 KiB, or the stored entry has only a hash.
