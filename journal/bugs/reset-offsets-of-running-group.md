# `reset-offsets` reported success for a group that ran elsewhere

**Found by** a review of the code against the documents.

**Symptom.** It printed "Committed" and exited with 0. The running consumer then overrode the reset, so the records were not replayed.

**Cause.** It relied on the local broker, which refuses only a group with local members.

**Fix.** It asks the workers of all sites, and waits up to `--timeout` until each reports the group as inactive. That includes recent commits of `assign()` consumers.

An independent test of that fix found that a member without a commit passed, because the workers describe only groups with positions. The command now asks for members too.

**Test.** `refusesAGroupWhoseMemberAtAnotherSiteHasNotCommitted`, `ResetOffsetsIT.refusesAGroupThatRunsAtAnotherSiteUntilItHasStopped`

**Cost and limits.** A reset needs a worker, and `--allow-active` while a site is unreachable. A consumer that starts between the check and the translation is not seen.
