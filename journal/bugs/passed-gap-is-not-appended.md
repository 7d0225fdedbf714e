# A gap that a copy has passed is never appended

Open. **Found by** simulations.

**Symptom.** A copy passes a gap while the only holder of its records is unreachable. It never gets them, which misses P8, and reports `records_only_at_peer` or `offsets_deleted`.

**Cause.** The records could only follow newer ones. [That attempt](../late-copies.md) lost live values in compacted topics, and was undone.

**Further cases.** With the attempt, seed 339 of its simulation of unanswered gaps lacked eight records without a report, and seed 311 skipped one. Both had a compacted topic, so nothing was appended late. Neither is traced, and whether 0.3.0 fails them is unknown. The simulation is `SurvivorSimulation.runUnansweredGaps` of `6292d23a`.

**Test.** The last assertion of `PassedGapTest.copyGetsThePassedRecordsWhenTheirHolderReturns` is expected to fail.
