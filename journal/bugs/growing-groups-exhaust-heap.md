# Groups that gained positions exhausted the heap at every start

**Found by** an independent model's test at the limits.

**Symptom.** 6,000 groups committed one partition each, and then 1,000. The worker reported no limit, and exited with `OutOfMemoryError`. It did so again after each restart, which stopped all copying.

**Cause.** Only a new group was checked against the heap. New positions, seeds and a takeover's stored state were charged but never refused.
The estimate of 350 bytes per position was also low: the test measured 482 MiB for 1 million positions and 1,649 MiB for 3.7 million, which is 450 bytes.

**Fix.** Every new position passes `HeapBudget`, also the first 100 of a group, and its group is reported as `position_limit_exceeded`.
A takeover loads a shard whole if the worker then uses at most 78% of its heap. Otherwise it loads nothing, keeps the stored state, reports `position_shard_unavailable` and retries.
78% at 450 bytes is what 60% at 350 bytes admitted, so the state of a worker that was within its limit still loads.

**Cost.** A heap admits 22% fewer positions. A shard that does not fit is not mirrored until a worker is added or the heap is raised.

**Tests.** `HeapBudgetTest.existingGroupsGainNoPositionsBeyondTheLimit` and `takeoverLoadsAShardWholeOrNotAtAll`.
