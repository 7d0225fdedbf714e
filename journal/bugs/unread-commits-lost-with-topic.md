# Commits that no worker had read were lost with their topic

**Found by** an independent test of topic life cycles.

**Symptom.** While its site had no worker, a group was reset or advanced, and the topic or copy was then deleted. All sites kept the older position, and `failover` exited with 0. The group skipped 14 records, or repeated 17.

**Cause.** A replay converts commits only at its end, and the offset's tombstone discarded them.

**Fix.** `RemovedCommits` keeps the last one. An origin's offset needs no conversion, and is exported as inexact. A copy's is converted by the deleted copy's offset syncs once the new copy exists.

**Tests.** `RemovedCommitTest`; five cases failed before.

**What remains.** No fix is possible once compaction has removed the commit, which that class has as an expected failure. From reading, it is also lost if it is the group's first offset in that partition at its site,
if the successor must reread the whole log, or if the copy is not created again under that successor.

Both listed cases have a twin with the same records. A compacted commit equals a group that never made it. A first offset and its tombstone also result if the topic is recreated, committed in and deleted again,
because the first deletion has no offset to remove; that commit would skip records of the copied incarnation.

The first offset is also lost while workers run, if the deletion precedes its conversion. Seed 41670 at 060f4400 did that, and `failover` exited with 0 on a seed at the log start.
`RemovedCommitTest.firstCommitInADeletedCopyReachesItsOrigin` is the expected failure, and loses the commit on 91d0dc26 too.
