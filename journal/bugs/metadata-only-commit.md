# A commit that changed only its metadata did not reach a third site

**Found by** the independent test of clients.

**Cause.** Of two checkpoints with equal offsets, a third site took the one that it had received first, until the former site had marked its own as replaced. A dark site never does.

**Fix.** Every site takes the checkpoint of the latest run.

**Test.** `GroupLifecycleTest.commitThatChangesOnlyItsMetadataReachesASiteWhileTheFormerOneIsDark`
