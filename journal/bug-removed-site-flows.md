# With `flows`, positions in a removed site's copies froze

**Found by** an independent test of site life cycles.

**Symptom.** A site was removed from a file with `flows`. Groups that went on reading its copies were no longer translated at the other sites, and repeated all of that after a move.

**Cause.** A flow cannot name a removed site, so `MirrorScope.findTargets` found no target for its topics.

**Fix.** Positions in a removed origin's copies go to all sites, as they do without `flows`.

**Rejected.** Storing the last flows in the catalog: a site that is rebuilt or upgraded after the removal would not have them.

**Test.** `CheckpointUpdateTest.positionsInARemovedSitesCopiesAreMirroredAlthoughNoFlowNamesIt`.

**Cost.** A site that never had such a copy receives these group names, topic names, offsets and commit metadata. It receives no record.
