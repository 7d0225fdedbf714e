# A new site got no position for the groups of a removed site

**Found by** an independent test of site life cycles.

**Symptom.** A group last ran at Harbor. Harbor was removed and West added. West never got an offset, and the group skipped 400 records there.

**Cause.** Each site sends only its own checkpoints, and a removed site's were adopted only where the group was running.

**Fix.** In `CheckpointUpdater`, the topic's origin adopts a removed site's current checkpoint while it holds its translation. The lineage is unchanged, so this is no rewind.
Every site that can get the topic is connected to its origin.

**Rejected.** Relaying retired checkpoints, which would also restore deleted groups. Adoption by every site, after which they would refresh each other's offsets for ever.

**Test.** `CheckpointUpdateTest.rebuiltSiteGetsThePositionOfARemovedSite`.

**Cost.** One pass over a shard's positions at a takeover and at a change of the sites.
