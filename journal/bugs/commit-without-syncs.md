# A commit that was converted from headers lacked its losses

**Found by** a review of the documented limits.

**Symptom.** Retention overtook a backlog, and a group passed that loss in the copy. If the worker converted its commit while the offset syncs were unavailable or late,
the other sites moved the group past the lost records that they held. The last commit of a stopped group was never corrected.

**Cause.** Headers show an offset jump, but not whether markers or lost records caused it.

**Fix.** Such a commit keeps the losses of the group's previous checkpoints. When the syncs arrive, `CheckpointUpdater` adds the losses that the checkpoint has passed.

**Rejected.** Waiting for the syncs: every position of a transactional topic would depend on one more partition. Taking each jump for a loss: the origin would hold a group at its first marker.

**Tests.** `UnavailableSyncsTest`, `CheckpointUpdateTest.checkpointGetsTheLossThatItsCopysSyncsShowLater`.

**Second fix.** A group that first passed a loss while the syncs were unavailable still skipped if it moved in that time, or if they never returned. Workers now also get gaps from a
[second topic](gap-lost-in-crash.md#power-loss); see `GapDurabilityTest`.

**Third fix.** A sink that took over during the outage stored nothing, because its incomplete map would outrank the stored one. It now writes that map to the second topic under a key of its own, from which
conversions take only the losses. `GapDurabilityTest.lossAfterATakeoverDuringAnOutageOfTheSyncsIsInCommits` was the expected failure. If both topics are unavailable, only the sink knows the loss: `lossDuringAnOutageOfBothTopicsIsInCommits` is expected to fail.

**Failed attempt.** The sink waited for the stored gap without its timeout of 15 s, so that no group could pass the loss. It then waits at the origin's log start. In a scripted outage of both topics
for 120 s, with 60 offsets of retention, the copy stayed at offset 29 while the origin grew to 289 records and deleted all but its last 60 offsets. With the timeout, the copy kept up.
That replaces a skip which needs a move by a loss which needs none.

**Rejected on paper.** Holding conversions while both topics are unreadable misses partitions below `min.insync.replicas`, which can be read but not written.

**Cost.** Each new loss evaluates the positions of its partition again.

**Fourth fix.** While neither topic has a gap, every copied record carries it in `sitemirror.gaps`, and `MapRecovery` restores it from there. Marking only the first record after the gap was rejected on paper:
a reader that is far behind maps only the first record and the tail. The value starts with the origin header's, so that a forwarded one does not count.
`GapDurabilityTest` has a loss and a divergence, with and without a crash. It costs about 100 bytes per record during such an outage.
