# A lookup by timestamp finds a marker before backfilled records

Open; it follows from [fencing by markers](markers-reach-consumers.md). Found by an independent test, in which `offsetsForTimes` returned 0 instead of 3,900.

The broker gives a marker its own time, and no request can set it. The result is too early, never too late, and `reset-offsets` is exact.
`OpenRecordBugsTest.noEntryBeforeABackfilledRecordHasALaterTimestamp` is expected to fail.
