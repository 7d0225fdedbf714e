# The first answer about a group uses an old log start

Fixed. **Found by** seeds 5106, 16724 and 24958 of the position simulation at fb9c3faa.

**Symptom.** Within 5 s after the target had deleted unread records, `/ready?group=`, a dry run, or `failover` with no reachable source admitted the group.

**Cause.** A query uses the cached log start, and refreshes it for the next one. Only a command that waited for another reason asked again.
The simulated command also counted its elapsed time differently from `PositionsClient`, so those seeds showed the bug in planned moves too.

**Fix.** `FailoverRun.needsSecondQuery` repeats every command's first query. Both the real and the simulated command use it.

**Rejected.** Comparing the cache's age with the command's duration is wrong by the query's delay, which is 4 s with a dark site.

**Test.** `StartGateTest.seesADeletionDirectlyBeforeTheQuery`, which replaces an expected failure that bypassed the client.

**Cost.** Each such answer takes 0.5 s longer, and two queries instead of one.
