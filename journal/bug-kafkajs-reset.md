# A KafkaJS reset was lost

**Found by** the independent test of clients. After a reset to the earliest offset and a move, 0 of 100 records were replayed.

**Cause.** KafkaJS commits -2, and every negative offset counted as a removal.

**Fix.** -2 is a commit of offset 0. For -1, see [bug-member-reset.md](bug-member-reset.md).

**Test.** `GroupLifecycleTest.commitOfTheEarliestSentinelIsARewindToTheLogStart`

**Cost.** Where the log start is above 0, the position is reported as raised.
