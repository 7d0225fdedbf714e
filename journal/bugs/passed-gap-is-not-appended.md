# A gap that a copy has passed is never appended

Open. **Found by** simulations.

**Symptom.** A copy passes a gap while the only holder of its records is unreachable. It never gets them, which misses P8, and reports `records_only_at_peer` or `offsets_deleted`.

**Cause.** The records could only follow newer ones. [That attempt](../late-copies.md) lost live values in compacted topics, and was undone.

**Further cases.** In seeds 339, 424 and 889 of the first 1,500 of `SurvivorSimulation.runUnansweredGaps`, a copy lacks lost records, and reports at most `origin_diverged`.
All three have a compacted topic, and a restore that reuses leader epochs. The restored origin has passed the holder's position and compacted all records around it before the holder returns, and IDs are no evidence: two seeds have none, and in 339 both histories start a leader epoch at one offset.
The holder reports no divergence in that partition and continues, so its audit has no lost tail to name. Neither copy skips a record that the origin still has. No fix was tried, and whether 0.3.0 fails them is unknown.
The skip of seed 311 was [another bug](reused-history-id.md).

**Tests.** The last assertion of `PassedGapTest.copyGetsThePassedRecordsWhenTheirHolderReturns` is expected to fail, and so are those three seeds in `SurvivorSimulationTest`.
