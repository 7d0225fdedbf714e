# A checkpoint in a restored origin's lost tail replaced newer commits

**Found by** an independent test of site life cycles.

**Symptom.** An origin was restored at offset 100 while East's checkpoint was 1,000. The group failed back and committed 200. After a worker's restart its offset was the log end, 300.

**Cause.** An offline backup reuses the lost tail's leader epoch. The origin clamped East's checkpoint to its growing end, and would have called it exact from offset 1,000 on.

**Fix.** Only the committing site knows which history its group read. `CheckpointUpdater` adds the point of divergence to that site's checkpoints as a gap, and
translations stop there. Before that arrives, the origin uses the start of its current epoch instead of its end.

**Rejected.** A new lineage for a commit over a diverged translation. It does not protect a group that fails back after the origin has new records.

**Tests.** `ReusedLeaderEpochTest`, `CheckpointUpdateTest.checkpointGetsTheDivergenceThatItsCopyFindsLater`.

**Cost.** In a copy, a position of the new history still translates into the lost tail while its offset is within that tail's. That repeats at most twice the tail's length.
