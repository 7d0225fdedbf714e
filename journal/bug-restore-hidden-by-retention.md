# Retention can hide the restore of an origin

Open. Found by reading the journal. A restored origin reuses offsets and a leader epoch, and deletes all records below the target's position before the target reconnects.
Those records are lost without an incident.

The log then has nothing to [compare](restored-origin.md). No fix was attempted; an operator would have to declare the restore.
`OpenRecordBugsTest.reportsADeletedRecordAtAnOffsetThatARestoreReused` is expected to fail.
