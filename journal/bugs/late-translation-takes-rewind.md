# A late translation took the lineage of a planned rewind

**Found by** seed 1645 of `PositionSimulationTest`.

**Symptom.** A site stayed at record 29 after a rewind to 20, and reported that as exact.

**Cause.** A transaction with an unknown result completed after the rewind's lineage had been planned. Its offset took that lineage, and then counted as a former owner's translation of a later checkpoint.

**Fix.** The plan records whether it lowers the offset, and a translation that does not leaves it in place.

**Test.** `GroupMachineTest.lateTranslationDoesNotTakeTheLineageOfAPlannedRewind` failed before.
