# Records that were read, committed and then deleted become a gap

No fix is possible. **Found by** an independent test of the fix for raised seeds.

**Symptom.** A group moves to Harbor while it has no worker, and commits. Harbor deletes records that the group has read, and a worker returns.
The other sites stay before the move. `failover` exits with 1, and 1,000 records repeat.

**Cause, from reading.** `RaisedStartGaps` uses the log start at the time of the conversion, not of the commit.
For seeded partitions this began with 4a19bc5e, which stays because it prevents a skip.

**Why it stays.** Kafka does not record when a log start moved. Without a worker, a deletion before the commit, which leaves the records unread, gives the same log, commit and state.
A position that repeats nothing here would skip there.

**Test.** `RaisedStartTest.recordsThatWereReadBeforeTheirDeletionHoldNoSite` is expected to fail.

The [gap at a group's own site](raised-start-passes-records.md) added a second case: a commit long after the deletion of records that the consumer has read. It stays, because the same history otherwise skips.
`lateCommitOfRecordsThatWereReadBeforeTheirDeletionHoldsNoSite` is expected to fail.

The [lookup after each commit](commit-at-log-start-skips.md) added a third, which worked in 0.3.0: a deletion directly after the commit.
`deletionDirectlyAfterEachCommitHoldsNoSite` and `deletionOfExpiredRecordsDirectlyAfterEachCommitHoldsNoSite` are expected to fail.
