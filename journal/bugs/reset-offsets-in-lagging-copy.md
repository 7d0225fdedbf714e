# `reset-offsets` committed the end of a lagging copy

**Found by** the independent test of commands.

**Symptom.** With the link down and the copy at record 100, a reset to the time of record 900 exited with 0. All sites went from 500 back to 100.

**Cause.** The search returns the log end if no record is late enough, which is right only for a complete log.

**Fix.** If a copy's result is its end, the command waits up to 10 s until that origin's flow is complete until the requested time, or until the command's start for a future time.
It then searches again. Otherwise it changes nothing and exits with 1. `--allow-incomplete` keeps the former behaviour.

An independent test of that fix found that a copy whose origin was excluded or deleted still passed, because it has no part in the flow's lag. The command now looks that up in the catalog.

**Tests.** `CompletenessWaiterTest`, `ResetOffsetsIT.refusesTheEndOfACopyThatNoLongerFollowsItsOrigin`.

**Cost.** Such a reset needs a running worker and the site's certificate. Lag is known per origin, so a blocked or paused topic of the same origin also causes a refusal.
