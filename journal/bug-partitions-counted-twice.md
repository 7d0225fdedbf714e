# `status` counted partitions twice after a worker's pause

Partly open. **Found by** the [fourth independent check](independent-promise-check.md#fourth-check): "2 of 103" partitions, of 66.

**Cause.** The resumed worker still had its former assignment, and the site's figures were sums over all reports.

**Fix.** A report names its assignment's generation, and the sums leave out earlier ones. Their shards count as unreported, so the stored lag applies.

**Open.** For up to 0.5 s after a worker has received a new assignment, its sink's snapshot still counts the former shards. `/ready` is 503 and the backlog unknown meanwhile, so only the partition counts can be wrong. Not attempted.

**Test.** `TakeoverStatusTest.partitionsOfAWorkerWithAnEarlierAssignmentAreNotCountedTwice`
