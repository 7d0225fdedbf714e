# The interceptor drops nothing after an election at a dark origin

Open; no fix was attempted. **Found by** an independent test of the position fixes.

**Symptom.** An origin's broker restarted cleanly during the target's outage, and the origin was dark at the move. In two of three runs, all 880 processed records repeated. None was skipped. a7e22d74 has it too.

**Cause, from reading.** A position of a later leader epoch waits below the copy's end until the origin confirms that end.

**Test.** `StalledCopyAgeTest` has an expected failure for that wait. No test shows the repeats themselves.
