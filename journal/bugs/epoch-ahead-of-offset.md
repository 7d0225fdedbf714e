# `copy behind` never ended for a commit whose leader epoch was ahead of its offset

**Found by** `PositionSimulationTest`, as a planned move that timed out after all faults had ended.

**Symptom.** A consumer at the origin committed the current leader epoch with an offset of an earlier one, and the partition stayed idle. The position was clamped at every other site until the next record.

**Cause.** The epoch was exported unchecked. A copy that has no record of that epoch takes the position for one beyond its end.

**Fix.** `OriginTranslator` derives the epoch from the log if the offset precedes the current epoch's start.

**Test.** `StaleLeaderEpochTest.currentEpochWithAnEarlierOffsetIsNotBeyondAnIdleCopy`.

**Cost.** One lookup per origin partition and leader epoch.
