# Discarding a trial also undid an earlier, completed move

**Found by** an independent test of [an earlier fix](trial-kept-in-other-partitions.md) on real brokers, in 3 of 3 runs. No release had it.

**Symptom.** An `assign()` job moved to East, read 200 records of one partition, and failed back. A later trial at East read only another partition. Its discard set the first one back by those 200 records.

**Cause.** The first commit after the failback replaced the site's own commit in an idle partition, and so started no run. All translations since the move therefore counted as the trial's.

**Fix.** A commit without members that follows a pause in all partitions is a failback, and the translations before it belong to no trial.
Starting a run there was rejected on paper: a job that commits rarely would become the later run, and a trial beside it would not be discarded at all.

**Cost.** Such a job's pause during a trial equals a failback. A partition that only the trial has committed before the pause ends keeps the trial's position until the job commits it, as in 0.3.0.

**Tests.** `TrialRunTest.partitionThatTheTrialHasNotReadKeepsACompletedMove` failed before. `firstCommitAfterAPauseInOnePartitionAcceptsNoTrialInAnother` is its twin.
