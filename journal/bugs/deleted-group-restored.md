# A deleted group got its offsets back

**Found by** the independent test of positions. After a round trip and the documented deletion, a reused ID skipped 500 records.

**Cause.** Two sites had equal current commits in an idle partition, so each restored the other's. Seeds outlived the group.

**Fix.** Of equal checkpoints the later run wins, which makes the earlier one passive. Seeds retire with the last commit.

**Test.** `GroupLifecycleTest.deletionAtEverySiteLeavesNoOffsetAfterARoundTrip`

**Cost.** One more translation per idle partition and move.
