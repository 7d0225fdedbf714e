# The lag and margin metrics counted from the start of a first copy

**Found by** a review of [the same fix in `status`](complete-until-ignores-first-copy.md).

**Symptom.** 3 s into a copy of records that were 50 s old, with a retention of 60 s, the lag was 3 s and the margin 57 s.

**Cause.** Both come from the time since a partition was last complete, which starts when its worker gets it.

**Fix.** While `ProgressTracker` marks a first copy, the lag is +Inf if a partition is behind, and the margin also covers the timestamp that each incomplete copy has reached.
Timestamps were rejected for the lag because producers choose them, but retention uses them too.

**Rejected.** NaN, which would silence both alerts if a topic is created in a backlog. Adding the record's age to the existing margin, from which a takeover subtracts the stored lag again.

**Tests.** `MetricsPageTest`, `FlowSummaryTest.marginOfAFirstCopyCountsFromItsRecords`

**Cost and limits.** Graphs of the lag have a gap during a first copy. The margin counts from the copy's start until a partition's first record has arrived.
