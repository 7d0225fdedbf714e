# `status` counted partitions twice after a worker's pause

Partly open. **Found by** the [fourth independent check](independent-promise-check.md#fourth-check): "2 of 103" partitions, of 66.

**Cause.** The resumed worker still had its former assignment, and the site's figures were sums over all reports.

**Fix.** A report names its assignment's generation, and the sums leave out earlier ones. Their shards count as unreported, so the stored lag applies.

For up to 0.5 s after a new assignment, a sink's snapshot also counted its former shards. The sink now publishes one as soon as it has applied an assignment, which costs one pass over its partitions per rebalance.

**Open.** Until every worker has received and applied an assignment, the sums can omit or repeat shards. `/ready` is 503 and the backlog unknown meanwhile.
Reports have no figures per shard: summing all of them gave the original bug, and omitting the earlier ones gives this one. Reports per shard were not attempted.

**Test.** `TakeoverStatusTest.partitionsOfAWorkerWithAnEarlierAssignmentAreNotCountedTwice`, `FlowSummaryTest.partitionsAreNotCountedAfterTheirRevocation`.
`TakeoverStatusTest.partitionsOfAWorkerThatAwaitsItsAssignmentAreCounted` is expected to fail.
