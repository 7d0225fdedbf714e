# Discarding a trial also undid an earlier, completed move

Open. **Found by** an independent test of [an earlier fix](trial-kept-in-other-partitions.md) on real brokers, in 3 of 3 runs. Release 0.3.0 does not have it, and skips in the twin history below.

**Symptom.** An `assign()` job moved to East, read 200 records of one partition, and failed back. A later trial at East read only another partition. Its discard set the first one back by those 200 records.

**Cause.** The first commit after the failback replaced the site's own commit in an idle partition, and so started no run. All translations since the move therefore counted as the trial's.

**Attempt.** In `a4fb25b9`, a commit without members after a pause in all partitions counted as a failback, and the translations before it belonged to no trial.
A job that pauses during a trial sends the same commits, and then skipped the 850 records that only the trial had read. Without evidence the group must repeat, so the attempt was undone.
Starting a run at that commit was rejected on paper: a job that commits rarely would become the later run, and a trial beside it would not be discarded at all.

**Tests.** `TrialRunTest.partitionThatTheTrialHasNotReadKeepsACompletedMove` is expected to fail. Its twin `pauseOfProductionAcceptsNoTrial` failed with the attempt.
