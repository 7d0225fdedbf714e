# A leader change of a new copy froze its groups' positions at the third site

**Found by** `PositionSimulationTest`, seed 64285 at 59b552db.

**Symptom.** A copy's leader changed before its first records were mapped. Commits in that copy never advanced the group's position in the other copy again: record 8 instead of 61.

**Cause.** `OffsetMap.truncateTo` keeps the first segment at offset 0. `OffsetMapBuilder.restoreGaps` did not recognize the stored one, at offset 1, and added it again.
That made an empty gap without a leader epoch, which `GapSearch` took for the end of every epoch.

**Fix.** The replay adds no segment at the position where the stream starts, and `GapSearch` ignores such a gap in maps and checkpoints that are already stored.

**Tests.** `OriginGapTranslationTest.replayOfACopysFirstRecordsAddsNoGap` and `emptyGapBeforeTheFirstRecordHoldsNoPosition`.
