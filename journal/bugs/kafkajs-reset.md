# A KafkaJS reset was lost

**Found by** the independent test of clients. After a reset to the earliest offset and a move, 0 of 100 records were replayed.

**Cause.** KafkaJS commits -2, and every negative offset counted as a removal.

**Fix.** -2 is a commit of offset 0. For -1, see [bugs/member-reset.md](member-reset.md).

**Test.** `GroupLifecycleTest.commitOfTheEarliestSentinelIsARewindToTheLogStart`

**Second fix.** Where the log start was above 0, that position was `raised`, and `failover` exited with 1. The conversion now takes the local log start, as a Java reset does.
`MemberResetTest.earliestSentinelIsTheLogStart` shows it. With KafkaJS 2.2.4, the move exited with 0 and replayed the 60 retained records.

**Cost.** Records that only another site retains are no longer replayed there. A deletion in the seconds before the reset can still give `raised`, because the log start is cached.
