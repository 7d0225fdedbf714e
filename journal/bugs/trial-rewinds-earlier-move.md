# Discarding a trial also undid an earlier, completed move

Fixed after `failover`, and open without it. **Found by** an independent test of [an earlier fix](trial-kept-in-other-partitions.md) on real brokers, in 3 of 3 runs. Release 0.3.0 does not have it, and skips in the twin history below.

**Symptom.** An `assign()` job moved to East, read 200 records of one partition, and failed back. A later trial at East read only another partition. Its discard set the first one back by those 200 records.

**Cause.** The first commit after the failback replaced the site's own commit in an idle partition, and so started no run. All translations since the move therefore counted as the trial's.

**Attempt.** In `a4fb25b9`, a commit without members after a pause in all partitions counted as a failback, and the translations before it belonged to no trial.
A job that pauses during a trial sends the same commits, and then skipped the 850 records that only the trial had read. Without evidence the group must repeat, so the attempt was undone.
Starting a run at that commit was rejected on paper: a job that commits rarely would become the later run, and a trial beside it would not be discarded at all.

**Fix.** The operator's `failover` is the evidence that the commits lack. If a group without members has stopped at the target, still has an own commit there, and has another site's later translations, the command sends a move. Those translations then belong to no trial.
The start gate does not, because a job that restarts during a trial requests it too.

**Cost.** One more query and one stored change for such a group. The summary has a new optional field, which a worker of 0.3.0 omits. A partition that the trial does read still returns to the commit before the move, because the trial's checkpoint replaces that of the move.

**Tests.** `TrialRunTest.partitionKeepsAMoveThatFailoverHasCompleted` failed before. `partitionThatTheTrialHasNotReadKeepsACompletedMove`, without the command, is expected to fail. Its twin `pauseOfProductionAcceptsNoTrial` failed with the attempt.
