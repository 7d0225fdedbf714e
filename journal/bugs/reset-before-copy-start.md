# `reset-offsets` to a time before a copy's start skipped records

**Found by** an independent test of tools. A rewind from 100 to 50, at a copy that started at 500, moved all sites forward to 500.

**Cause.** The command distrusted only the end of a copy.

**Fix.** If no record of the copy precedes the result, `CopyStartCheck` asks the origin for one from that time before the copy's first. Comparing log starts was rejected:
it would refuse compacted topics, and idle partitions under `start: latest`.

**Test.** `ResetOffsetsIT.refusesTheStartOfACopyOnlyIfItLacksRecordsFromThatTime`

**Cost and limits.** Such a reset needs a reachable, upgraded origin, or `--allow-incomplete`. Records that only a third site holds are not considered, as in a reset at the origin.
