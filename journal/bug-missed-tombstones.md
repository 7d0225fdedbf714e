# A tombstone that expires before it is copied is not reported

Open. Found by reading the documents. After a lag above `delete.retention.ms`, a deleted key stays in the copy without an incident.

Kafka's cleaner ignores readers, and the gap looks like that of a superseded value. No fix was attempted. The sink could report such a lag, which it would have to know across restarts.
`OpenRecordBugsTest.reportsATombstoneThatExpiredBeforeItWasCopied` is expected to fail.
