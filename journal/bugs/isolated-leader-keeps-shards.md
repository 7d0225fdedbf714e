# An isolated leader of two workers kept its shards

Fixed. **Found by** an independent test of the relay between workers, whose commit caused it. No release had it.

**Symptom.** The leader of a link's owner reached its brokers, but no worker. After 70 s, checkpoints were 60 s old and records stalled.

**Cause.** The healthy follower had no local peer, so it declared itself disconnected, as the leader did. The assignor ignores that flag when most workers set it.

**Fix.** The flag became a penalty. A worker that only lacks a local peer has 1 plus its unreachable sites, and a disconnected one has the maximum. Workers above the lower median get no shards.
The assignor breaks a pair's tie in favor of its leader. That also covers a leader that reaches only some sites. An earlier assignor ignores the new field of the join metadata.

**Failed attempt.** The follower added 1 to its own penalty to break the tie. With a third site dark, the existing test of a split pair failed: the leadership can change between the two declarations.

**Cost.** If only the path within a pair breaks, the first worker to notice gives up its shards, so the leader can change once more.

**Test.** `RemoteSiteDiscoveryTest.workerThatReachesMoreSitesGetsAllShardsOfASplitPair`.
