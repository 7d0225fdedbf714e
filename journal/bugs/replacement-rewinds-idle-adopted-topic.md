# A replacement site cannot translate the end of a partition that has only adopted records

**Found by** an independent test of the transfer of adopted records, on real processes.

**Symptom.** The new site held all 100 records, but a caught-up group stayed at offset 0, `clamped` with 100 missing, and repeated them. A partition with later records was exact.

**Cause.** A connection sends each history chain once, with a checkpoint. The importer kept a checkpoint that arrived before its copy was writable, but dropped the chain. Other copies get the history with their first records.
This one had none, so the checkpoint's history ID stayed unknown, and the translation `UNVALIDATED`. The first guess, an empty offset map, was wrong: the stored map had the segment.

**Fix.** The translator keeps such chains, and stores them when the partition becomes a copy with adopted records.

**Cost.** The chains of a topic that never gets a copy stay in memory until the worker restarts.

**Test.** `AdoptedPrefixTranslationTest.checkpointFromBeforeTheCopyWasWritableTranslatesToTheEndOfThePrefix`. The importer's call is covered only by the real run.
