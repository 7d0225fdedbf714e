# `status` counted partitions twice after a worker's pause

**Found by** the [fourth independent check](../independent-promise-check.md#fourth-check): "2 of 103" partitions, of 66.

**Cause.** The resumed worker still had its former assignment, and the site's figures were sums over all reports.

**Fix.** A report names its assignment's generation, and the sums leave out earlier ones. Their shards count as unreported, so the stored lag applies.

For up to 0.5 s after a new assignment, a sink's snapshot also counted its former shards. The sink now publishes one as soon as it has applied an assignment, which costs one pass over its partitions per rebalance.

The total then omitted shards until every worker had applied the assignment, and while one did not answer, so that "44/44" appeared for 66 partitions.
Each worker now also reports the total from its catalog. Active and blocked partitions remain those that a worker with the current assignment confirms.

**Test.** `TakeoverStatusTest.partitionsOfAWorkerWithAnEarlierAssignmentAreNotCountedTwice`, `FlowSummaryTest.partitionsAreNotCountedAfterTheirRevocation`.
`TakeoverStatusTest.partitionsOfAWorkerThatAwaitsItsAssignmentAreCounted` covers the total.
