# An abandoned group lifts the retention of a bounded copy

**Superseded.** Copies now [follow their origin's log start](../copy-retention.md), which closed this bug and removed the code and tests named below.

Open; no fix is possible without a loss. Found by reading the documents.

At the brokers, an abandoned group equals a weekly job between two runs: no members, and an old offset. Any age after which the offset stopped counting would delete that job's unread records,
which its origin retains. The operator has already chosen such an age, `offsets.retention.minutes`, and an expired offset no longer counts. Until then, `copy_unbounded` names the group.
`TopicReconciliationIT.keepsTheBoundDespiteAnAbandonedGroup` is expected to fail.
