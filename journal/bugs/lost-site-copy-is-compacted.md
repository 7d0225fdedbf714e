# A replacement site compacted its copy of the lost site's topic

Fixed. **Found by** an independent test of the operator's tools.

**Symptom.** The survivors had paused compaction and kept 30,000 records. The new site's copy lost about 20,000 superseded ones.

**Cause.** A copy was always created without the pause, and one that is not exported was never updated. So a survivor's copy also went on compacting if its origin was removed within 5 s of its stop.

**Fix.** Exported and ended copies take one path through `CopyReconciler.updateCopies`. A copy is created paused unless a reachable origin lists its topic. An ended copy is updated until it is paused and has its peers' limits; its configs are then the operator's, as before.

**Cost.** The copy of a deleted or excluded topic stops compacting too. The first new leader pauses the ended copies that an earlier release left compacting, and resets their configs once.

**Tests.** `CopyProtectionIT` combines four beginnings, four states of the origin and five topic types.
