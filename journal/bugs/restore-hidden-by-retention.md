# Retention can hide the restore of an origin

Open, and not detectable. Found by reading the journal. A restored origin reuses offsets and a leader epoch, and deletes all records below the target's position before the target reconnects.
Those records are lost without an incident.

The log then has nothing to [compare](../restored-origin.md). Two histories end in the same topic ID, leader epoch, log start and records: this one, and an origin that was never restored and
whose retention deleted only copied records. The snapshot also restores everything that the workers store at that site.
Reporting both as `origin_unverified` was rejected: the second is the normal state of every idle topic with a finite retention, at each takeover.

No declaration by an operator could recover the records, because the origin has deleted them.
`OpenRecordBugsTest.reportsADeletedRecordAtAnOffsetThatARestoreReused` is expected to fail.

## With history IDs

That the snapshot restores the workers' data is what now shows the restore: the reused epoch gets another [history ID](../history-ids.md). `HistoryIdTest.reportsARestoreWhoseRecordsRetentionHasDeleted` passes.
The expected failure remains for a broker that continues its leader epoch.
