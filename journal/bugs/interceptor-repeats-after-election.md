# The interceptor dropped nothing after an election at a dark origin

**Found by** an independent test of the position fixes.

**Symptom.** An origin's broker restarted cleanly during the target's outage, and the origin was dark at the move. In two of three runs, all 880 processed records repeated. None was skipped.

**Cause.** A position of a later leader epoch waits below the copy's end, unpublished, until the origin confirms that end. Nobody else was asked.

**Fix.** If the origin gives no verdict, the target asks the other sites. One confirms the end if its own copy has the same last record, by timestamp and checksum, and continues from it
to the position's epoch within one segment. The committing site always has that epoch. A copy refutes nothing, because it may be behind or compacted.

**Rejected.** Publishing the position without a verdict: the interceptor would drop a lost tail. The origin's shortcut by timestamps: it assumes that the answering log has the later history, which a copy need not.

**Tests.** `StalledCopyAgeTest.positionReachesTheCopyEndWhileTheOriginIsUnreachable`, a former expected failure, and `UnreportedLostTailTest.copyConfirmsOnlyAnEndThatItContinuesToThePositionsEpoch`.
The reproduction then repeated 0 of 880 records in one run.

**Cost.** One fetch at the other site per waiting copy and worker, after up to 4 s for the origin's timeout.

**Open.** The position still waits if no reachable site has the epoch.
