# A change from `compact` to `delete` duplicated records

**Found by** an independent test of record copying.

**Symptom.** 69 records were copied twice, with a false `origin_diverged`.

**Cause.** The source took a missing batch for an aborted transaction unless the current policy was `compact`. The sink made the same guess about a missing tombstone.

**Fix.** Both look at the log. A chunk names its first omitted batch, and the divergence search notes a gap in the copy's offsets. A stored flag would miss compaction from before the first export.

**Test.** The two `UnderAnEarlierPolicy` tests of `RestoredOriginTest`

**Cost and limits.** A foreign record counts as a gap, which can turn a restore's rewind into `origin_unverified`.
