# Records without a history ID got that of a lost tail

**Found by** seed 16 of `HistorySimulation`, after additional lookups had changed its random scenario.

**Symptom.** For a second, a site's offset passed a lost record that the group had not read.

**Cause.** A restored origin sent records of a reused leader epoch before their ID. The copy's sink correctly recorded none for them. `HistoryMatch.identifyPosition` took
that for a late sync, and used the last head that the site knew, which the restore had lost. Another site then translated the checkpoint into its copy of the lost tail.

**Fix.** The head stands in only for a map that was extended from headers. A checkpoint without an ID is identified again when the map gets one.

**Cost.** None was measured.

**Test.** `PositionSimulationTest.changedHistoriesAndDeletedGroupsSkipNothing`, whose seed 16 fails without the fix while its scenario stays the same.
