# With `flows`, positions in a removed site's copies froze

**Found by** an independent test of site life cycles.

**Symptom.** A site was removed from a file with `flows`. Groups that went on reading its copies were no longer translated at the other sites, and repeated all of that after a move.

**Cause.** A flow cannot name a removed site, so `MirrorScope.findTargets` found no target for its topics.

**Fix.** Positions in a removed origin's copies go to its last targets, which it has sent with each topic's configs (`FlowTargets`). A lost site's flows stay in the file.

**First fix.** They went to all sites, which disclosed group names, offsets and metadata to sites without the flow. Storing the flows was rejected, because a site that is rebuilt after the removal would lack them. It has no such copy either.

**Test.** `CheckpointUpdateTest.positionsInARemovedSitesCopiesAreMirroredAlthoughNoFlowNamesIt`.

**What remains.** An origin that was removed while it ran `023d4171` has sent no targets, so those positions still go to all sites.
