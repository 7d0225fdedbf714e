# A loss of state raised a reused group to its former site's commit

Fixed for a restart. **Found by** an independent test of operator tools.

**Symptom.** A group moved from North to East. While East had no worker, it was deleted there, restarted at 0 and read to 10, and `__sitemirror.checkpoints` was deleted.
Its offset rose to North's old 50, and `failover` was `ready`.

**Cause.** The replay had no checkpoint that the deletion could retire. The restart was therefore no rewind, and the furthest commit won.

**Fix.** If the log shows a former owner, a restart gives each replayed removal of a commit a retired checkpoint. It is then a rewind, and seeds the other partitions, as with the state.
Those seeds wait for the first import, whose versions they must supersede. If the restart had been exported before the loss, the other sites' copy of its lineage replaces that rewind.

**Rejected.** A retired checkpoint at every replayed removal. Deleting a copy writes the same tombstones, and only the lost state had the topic ID that tells them apart.
A site whose copies and state are both deleted would get no offset back, and `latest` would skip. A deletion without a restart is therefore undone by such a loss.

**Tests.** `ReusedGroupStateLossTest.restartThatNoWorkerHasReadSupersedesTheDeletedRun` and `replayedRestartDoesNotLowerTheRunThatContinuedIt`; 6 of their 7 cases failed before.
`deletionThatNoWorkerHasReadSurvivesTheLossOfTheState` is expected to fail.

**Cost.** After a takeover, such seeds wait for the first import, or 6 s for a silent site.
