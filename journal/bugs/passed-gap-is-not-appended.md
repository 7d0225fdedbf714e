# A gap that a copy has passed is never appended

Open. **Found by** simulations.

**Symptom.** A copy passes a gap while the only holder of its records is unreachable. It never gets them, which misses P8, and reports `records_only_at_peer` or `offsets_deleted`.

**Cause.** The records could only follow newer ones. [That attempt](../late-copies.md) lost live values in compacted topics, and was undone.

**Further cases.** In seeds 339, 424 and 889 of the first 1,500 of `SurvivorSimulation.runUnansweredGaps`, a copy lacks records and reports only `origin_diverged`.
At `6292d23a`, seed 311 skipped a record in a compacted topic, to which nothing is appended late. Other timing now hides that; it was not fixed. None is traced, and whether 0.3.0 fails them is unknown.

**Tests.** The last assertion of `PassedGapTest.copyGetsThePassedRecordsWhenTheirHolderReturns` is expected to fail, and so are those three seeds in `SurvivorSimulationTest`.
