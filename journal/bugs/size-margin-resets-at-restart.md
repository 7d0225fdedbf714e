# A restart reset the size margin to +Inf

**Seen** after worker restarts, and reproduced with real processes.

**Symptom.** In an outage, `sitemirror_unsent_size_margin_seconds` was -41. After a restart of the origin's worker it was +Inf, which ends the alert, although the records were still lost.

**Cause.** `SizeMarginEstimator` counted the unsent records from its own start, and reported +Inf whenever it knew no rate or no record size.

**Fix.** When a target disconnects, the leader stores the delivered offsets in the catalog, and the next leader continues from them.
Without such an entry, the target may lack every retained record, so a topic at its limit has no margin. In a leader's first 10 s without an entry, and while log sizes are unreadable, the series is absent instead of +Inf.

**Rejected.** Only the pessimistic rule: every change of the leader in an outage would raise a critical alert for each topic at its limit.

**Test.** `SizeMarginEstimatorTest.newLeaderContinuesTheCountOfAnOutage`, `targetWithoutAKnownDeliveryMayLackEveryRetainedRecord` and `hasNoMarginWithoutTheLogSizes`.
The reproduction now reads -62 after the restart. `followsTrafficThatStartsLateInAnOutage` had expected +Inf for a target that was never connected, and now starts with a connection.

**Cost.** One catalog record per size-limited topic at each disconnection and reconnection. If a link fails while its origin has no worker, the alert can fire too early.
