# `failover` was `ready` although only the source held unread records of a recreated topic

**Found by** an independent test of the [fix for deleted topics](failover-ready-with-shorter-final-copy.md). The group missed 500 records after exit code 0.

**Cause.** That fix applies only while the origin lacks the partition. A position at the very end of the target's former incarnation also has no gap ahead of it.

**Fix.** For a position in a former incarnation, both sites report where that ends in their copies. A shorter one at the target gives `would skip`.
Counting a gap at the position itself was rejected on paper: it would block every group that had read the former topic to its end.

A group with unread former records at the target remains `diverged`, whether or not it would skip any. The first version changed that released answer to `would skip`, and failed `OutageFailoverIT`.

**Test.** `FailoverEvidenceTest.targetNeedsAllUnreadRecordsOfARecreatedTopic`. **Cost.** One entry in a query's response per such position. Both sites must be upgraded.
