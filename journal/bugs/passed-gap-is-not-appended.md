# A gap that a copy has passed is never appended

Partly fixed. **Found by** simulations.

**Symptom.** A copy passes a gap while the only holder of its records is unreachable. It never gets them, which misses P8, and reports `records_only_at_peer` or `offsets_deleted`.

**Cause.** The records could only follow newer ones. [That attempt](../late-copies.md) lost live values in compacted topics, and was undone.

**Fix.** A copy [waits](../silent-peer-wait.md) where the origin has certainly lost records. The other gaps are still passed and reported.

**Misses without a report.** In seeds 339, 424 and 889 of `SurvivorSimulation.runUnansweredGaps`, a copy lacked lost records, and reported at most `origin_diverged`. All have a compacted topic and a restore that reuses leader epochs.
The restored origin had passed the holder's position and compacted all records around it, so the holder found no divergence, and its audit had no lost tail to name.

| Seeds | Cause | Result |
|---|---|---|
| 339, and 743 with the wait | The holder's last records were of a leader epoch that had no history ID yet, so no ID was compared, although its earlier records had one that the origin had lost. | Fixed: `CopyHistories` compares the end of the last leader epoch that has an ID. |
| 424, 889 | The origin assigns no IDs. | The wait changes their histories, and they pass. The cause remains: nothing is left to compare. |

The skip of seed 311 was [another bug](reused-history-id.md).

**Tests.** `PassedGapTest.copyWaitsAtAProvenLossUntilItsUnreachablePeerReturns` and `copyWaitsBeforeALeaderEpochThatTheOriginHasLost`, and those seeds in `SurvivorSimulationTest`, failed before.
The last assertion of `PassedGapTest.copyGetsThePassedRecordsWhenTheirHolderReturns`, whose origin has a size limit, is expected to fail.
So are the two seeds of `SurvivorSimulationTest.survivorsReportEveryMissWithoutHistoryIds`, which still miss records without a report. `OutageFailoverIT.copyWaitsForTheOnlyHolderOfAFormerTopic` shows the wait on real processes.
