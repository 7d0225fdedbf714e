# The interceptor takes some starts and commits for a seek

**Found by** a review of the documented limits, and an independent test of clients (the last case). **Open; no fix was attempted.** The processed backlog repeats.

| Case | Indistinguishable from |
|---|---|
| A rebalance returns the consumer to its commit after it has dropped records | A seek to that offset. `ProcessedRecordFilterTest.deliversAfterASeekWhileDroppingAndAfterARestart` makes the same calls and requires delivery. |
| The consumer starts at the copy's first record | `seekToBeginning` |
| It commits `new OffsetAndMetadata(consumer.position(partition))`, which has no leader epoch | The commit with which a filter in another language reports a seek |

A `ConsumerInterceptor` sees neither seeks nor assignments, so dropping in the first two cases would also drop a requested replay. Only a wrapper of `Consumer` could separate them.

**Tests.** `ProcessedRecordFilterTest.dropsAfterARebalanceReturnsToTheCommit` and `dropsAfterResumingAtTheFirstRecordOfTheLog`, expected to fail. So is `UnclampedPositionTest.advanceOfAMemberWithoutALeaderEpochKeepsTheClampedPosition`, for the last case.
