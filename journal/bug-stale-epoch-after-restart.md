# A stale leader epoch held a position back after a worker's restart

**Found by** `PositionSimulationTest`. **Open.**

**Test.** `OpenTranslationBugTest.staleEpochIsExactAtAWorkerThatStartedAfterTheElection`, expected to fail.
