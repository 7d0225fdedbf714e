# Uncopied topics counted as complete

**Found by** the independent test of commands.

**Symptom.** With 0 of 1,000 records, `status` showed no backlog and no lag, and `/ready` was 200. The topic was paused, or its copy could not be created.

**Cause.** A flow's summary covered only the enabled partitions of established copies.

**Fix for paused topics.** They count as partitions that lag (`PausedTopicReportTest`). The cost is that a pause raises the lag alert, and delays `/ready` like a stalled partition.

**Fix for a copy that cannot be created.** The catalog has no entry for a name collision, so only the leader knows all such topics. `MissingCopyTracker` compares the received exports
with the catalog at each sample, and adds the difference to the leader's flow as lagging partitions with an unknown backlog. `ProgressTracker` stores their time under one more shard,
which the leader owns, so the next leader continues it. Counting in the reconciliation cycle was rejected: a cycle that fails would count nothing.

The same class raises the lag while the leader has no exports of an origin or no connection to it. A flow without partitions used to be `current` throughout an outage.

**Test.** `MissingCopyStatusTest`.

**Cost.** One lookup per exported topic and sample at the leader. A topic that waits for its adoption from MirrorMaker 2 lags too.
