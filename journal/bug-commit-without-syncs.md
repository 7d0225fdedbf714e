# A commit that was converted from headers lacked its losses

**Found by** a review of the documented limits.

**Symptom.** Retention overtook a backlog, and a group passed that loss in the copy. If the worker converted its commit while the offset syncs were unavailable or late,
the other sites moved the group past the lost records that they held. The last commit of a stopped group was never corrected.

**Cause.** Headers show an offset jump, but not whether markers or lost records caused it.

**Fix.** Such a commit keeps the losses of the group's previous checkpoints. When the syncs arrive, `CheckpointUpdater` adds the losses that the checkpoint has passed.

**Rejected.** Waiting for the syncs: every position of a transactional topic would depend on one more partition. Taking each jump for a loss: the origin would hold a group at its first marker.

**Tests.** `UnavailableSyncsTest`, `CheckpointUpdateTest.checkpointGetsTheLossThatItsCopysSyncsShowLater`.

**Open.** A group that first passes a loss while the syncs are unavailable skips those records if it also moves in that time, or if the syncs never return.
No local data then shows the loss. `OpenTranslationBugTest.commitAfterALossHasItsGapWithoutTheSyncs` shows it.

**Cost.** Each new loss evaluates the positions of its partition again.
