# A new owner did not report a truncated copy

**Found by** an independent test of positions.

**Symptom.** A copy lost records while its worker restarted. They were copied again, without `copy_truncated`.

**Cause.** The takeover saw that the stored map was longer than the log, but passed that on only if the log's start had been deleted too.

**Fix.** It passes on every such loss. There is no cost.

**Test.** `HiddenTruncationTest.newOwnerReportsALossThatTheLogShows`
