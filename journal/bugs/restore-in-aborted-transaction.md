# A compacted copy skipped a record after a restore

**Found by** `RestoreSimulationTest`, seed 492, once it stopped excusing offsets in `origin_unverified` while no log had removed a record.

**Symptom.** Origin offsets 7 and 8 were an aborted transaction. The origin was restored to offset 7 and got one new record, which was never copied; `origin_unverified` named it.

**Cause.** `DivergenceResolver` assumed that any compacted copy may have removed a record that it lacks.

**Fix.** That needs a gap in the copy's offsets, which the search already looks for. It now also remembers a gap at the start of each segment that it passes.

**Wrong guess.** The first version trusted every search. One that passes records which the origin has compacted ends before the gap, and that repeated a record (`RestoredOriginTest.repeatsNothingIfTheOriginHasCompactedTheRecordsBeforeTheCopysGap`).

**Test.** That simulation. It now also checks for duplicates after a restore, and for a false `origin_unverified` before one, while no record has been removed. 

**Cost.** Copying resumes after the last record that both logs have, so it can repeat one that compaction has removed from the copy. In 12,000 seeds with restores or elections, 3 that had skipped a record now repeat one.
