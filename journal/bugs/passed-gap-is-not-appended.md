# Some gaps that a copy has passed are never appended

Open. **Found by** simulations; it is what [late copies](../late-copies.md) leave of an older known issue.

**Symptom.** A copy passes a gap while the only holder of its records is unreachable. With a route, in a compacted topic, without history IDs or after retention, it never gets them, which misses P8. It reports `records_only_at_peer` or `offsets_deleted`.

**Cause.** Late records follow newer ones. A gateway needs increasing origin coordinates, and in a compacted topic an old value would replace a new one.

**Further cases.** Eight of the seeds 0 to 1,499 of `SurvivorSimulation.runUnansweredGaps` fail, all beyond its 20 default ones. Whether 0.3.0 fails them is unknown.

| Seeds | Result |
|---|---|
| 108, 533, 644, 1003 | The passed records are reported, but not appended, although none of those exceptions applies. |
| 445, 768 | A compacted copy lacks records, and reports that. |
| 339 | A copy lacks eight records without a report. It is not traced. |
| 311 | A copy skips a record. It is not traced. |

**Tests.** The last assertion of `LateCopyTest.onlyReportsThePassedRecordsIfARouteIsConfigured` is expected to fail, and so are seeds 108, 311 and 339 in `SurvivorSimulationTest`.
