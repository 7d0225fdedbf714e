# Uncopied topics counted as complete

**Found by** the independent test of commands.

**Symptom.** With 0 of 1,000 records, `status` showed no backlog and no lag, and `/ready` was 200. The topic was paused, or its copy could not be created.

**Cause.** A flow's summary covered only the enabled partitions of established copies.

**Fix for paused topics.** They count as partitions that lag (`PausedTopicReportTest`). The cost is that a pause raises the lag alert, and delays `/ready` like a stalled partition.

**Open: a copy that cannot be created.** The catalog has no entry for a name collision, so only the leader knows all such topics. The untried design:

1. After each cycle, `CopyReconciler` counts per origin the exported partitions without a writable copy.
2. The leader adds them to its `FlowStatus` as blocked, lagging and pending, with an unknown backlog.
3. `ProgressTracker` stores their time under one more shard, which the leader owns.
