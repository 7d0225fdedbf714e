# The interceptor takes some starts and commits for a seek

**Found by** a review of the documented limits, and an independent test of clients (the last case). **Open after a failed attempt.** The processed backlog repeats.

| Case | Indistinguishable from |
|---|---|
| A rebalance returns the consumer to its commit after it has dropped records | A seek to that offset. `ProcessedRecordFilterTest.deliversAfterASeekWhileDroppingAndAfterARestart` makes the same calls and requires delivery. |
| The consumer starts at the copy's first record | `seekToBeginning` |
| It commits `new OffsetAndMetadata(consumer.position(partition))`, which has no leader epoch | The commit with which a filter in another language reports a seek |

A `ConsumerInterceptor` sees neither seeks nor assignments, so dropping in the first two cases would also drop a requested replay. Only a wrapper of `Consumer` could separate them.

**Failed attempt.** Dropping was continued in all three cases, and their tests passed. `deliversAfterASeekWhileDroppingAndAfterARestart` and `deliversFromTheFirstRecordOfTheLog` then lost their replays.
The third change broke no test, but it keeps the entry after exactly the commit that the manual prescribes for a seek. Each trades a repeat for a lost rewind, so none was kept.

**Tests.** `ProcessedRecordFilterTest.dropsAfterARebalanceReturnsToTheCommit` and `dropsAfterResumingAtTheFirstRecordOfTheLog`, expected to fail. So is `UnclampedPositionTest.advanceOfAMemberWithoutALeaderEpochKeepsTheClampedPosition`, for the last case.
