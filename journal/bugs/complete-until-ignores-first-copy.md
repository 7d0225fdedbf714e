# "Complete until" named a recent time during a first copy

**Found by** an independent test of the fixes to `status` and `reset-offsets`.

**Symptom.** With 59 of 1,000 old records in a newly included or recreated copy, `status` was complete until 37 s after the last was written. `reset-offsets` and the heartbeats rely on that figure.

**Cause.** A partition's lag starts when its worker gets it. That is continued from the stored time after a takeover, but a new partition has no earlier time.

**Fix.** `ProgressTracker` marks a worker's shards when a partition that has not caught up appears without a takeover, or when a shard has no stored time. The site's lag is unknown until that worker has caught up, and the mark is stored for its successor.

Rejected: the last copied record's timestamp, which producers choose; and a flag of the sink for partitions without progress, which would also mark every empty partition that is taken over in an outage.

**Test.** `TakeoverStatusTest.lagIsUnknownUntilANewCopyHasCaughtUpAlsoAfterATakeover`

**Cost and limits.** The lag is briefly unknown at each new topic and rebalance, and for the rest of a backlog in which a topic appears. A topic that is included while its worker still catches up after a takeover keeps the stored time.
The metrics were [fixed later](first-copy-metrics.md).
