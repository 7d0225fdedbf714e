# `start: latest` skipped an added partition

**Found by** an independent test of record copying.

**Symptom.** After a worker restart, 0 of its 100 records were copied.

**Cause.** The copy's initial partition count was only in the sink's memory.

**Fix.** The leader stores the added partitions in the copy's catalog entry. The first version removed the count in memory. `SinkTaskTest` failed, as would a site whose leader is not upgraded yet, so the sink uses both. An independent test then lost 100 records in an adopted copy that already had the partition, so the initial count is now at most the origin's.

**Test.** `NewPartitionTest`, `CopyHistoryTrackerTest`

**Cost and limits.** Two catalog fields, which a leader of an earlier release neither sets nor keeps when it rewrites the entry.
