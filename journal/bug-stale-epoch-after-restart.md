# A stale leader epoch held a position back after a worker's restart

**Found by** `PositionSimulationTest`.

**Symptom.** A client kept committing its first leader epoch, as Sarama does. After a leader change and a later restart of the worker, the other sites fell back to the end of that epoch:
record 21 instead of 74. That lasted five minutes, or for good if the group stopped.

**Cause.** The evidence that the epoch had ended without a truncation was only in the worker's memory.

**Fix.** The verdict is stored with the group's checkpoint, in a new field that released workers ignore. A worker that was down or paused during the leader change asks two peers for their samples.

**Wrong guess.** One request was not enough in a simulated history: the peer had not seen the new epoch yet. It is now repeated after 6 s.

**Rejected.** Deriving it from the previous checkpoint's position: in a copy that lost its tail, that also translates into the later epoch.

**Tests.** `StaleEpochRestartTest`, `StaleLeaderEpochTest`.

**Cost.** Four small requests per worker and rebalance.

**Open.** If all workers of the site were down during the leader change, no commit gets a verdict for five minutes. Without a sample, such a commit looks exactly like one in a lost tail, and
trusting it would skip records.
`OpenTranslationBugTest.staleEpochIsExactAtAWorkerThatStartedAfterTheElection` is expected to fail.
