# A late commit skipped the records of a recreated topic

**Found by** an independent test based on other replicators' bug reports.

**Symptom.** Consumers committed offset 50 in a topic that had been recreated and had 20 records. After a move they skipped 20 or 30 of 30 records. At the origin,
Kafka treats that offset as out of range.

**Cause.** The conversion clamped the offset to the log end, or exported it unchecked if it had the current leader epoch. A recreated copy had the same defect.

**Fix.** `PartitionTranslator` keeps the group's previous checkpoint, as inexact, for an offset beyond the log end.

**Rejected.** Always exporting the log start: a client without leader epochs would repeat the whole topic after a small truncation. Looking up the
end for every commit at an origin: it would add a round trip to each checkpoint.

**Test.** `OutOfRangeCommitTest`.

**Cost.** One log end lookup for a group's first commit in a topic. If the new log reaches the old offset within 2 s of the commit, nothing distinguishes it from a valid one, and Kafka skips too.
