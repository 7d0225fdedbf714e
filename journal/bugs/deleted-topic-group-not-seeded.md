# A group whose only topic was deleted got no more seeds

**Found by** an independent test of the fix for [deleted topics](deleted-topic-last-position.md).

**Symptom.** The topic was recreated with another partition, or at another site. With `latest`, the moved group skipped all 50 new records.
`failover` reported `no position`, although the target had the offset.

**Cause.** Only a group with a current commit was seeded. Kafka deletes the offsets with their topic, so all checkpoints were retired.
A group that was deleted or expired at its former site before its start at the new one had the same gap.

**Fix.** A site that still holds an offset of the group seeds new partitions itself. The seeds are not exported, so they undo no deletion,
and they retire with the site's last other offset. `failover` counts the offsets in a deleted topic's copy if the group has no others.

**Wrong guess.** The flag `topicDeleted` cannot decide this: the origin stops sending it when the topic is recreated.

**Tests.** `GroupDeletionTest.groupWhoseOnlyTopicWasDeletedIsSeededInANewOrigin` and the two after it; all failed before.

**Cost.** Such a seed keeps a dead group listed for one more `offsets.retention.minutes`. They share the limit of presumed seeds.
