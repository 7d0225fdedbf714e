# The start gate took a running source for dark

**Found by** an independent test that polled the gate while workers failed and paused.

**Symptom.** Between answers of 503, `/ready?group=` answered 200 with `SOURCE_UNREACHABLE` for a group that had a member at its healthy source. It took either one worker's failure at both sites, or a pause of 12 s of the target's workers.

**Cause.** `MoveSites.isDark` called a source dark if one query was incomplete and the checkpoint age exceeded 10 s. That age is unknown after a takeover, which counted as infinite, and it includes the target's own pauses and late translations.
`failover` uses the same test to resolve a conflict, and to rewind with `--consistent`.

**Fix.** Each shard counts for how long a site's imports have stood still while the shard itself was running; an interval between two ticks counts for at most 1 s. Until that exceeds 10 s, its summaries list the site in `live_sources`, and the group is `checkpoint pending`.

**Rejected.** Calling a site live if any of its workers answers: a site that has lost most of its brokers would then block every move.

**Cost.** If a shard starts or changes its owner during an outage, its groups can move only 10 s later. The summary has a new field. A worker or command of an earlier release ignores it, and keeps the bug.

**Test.** `StartGateTest.sourceIsDarkOnlyAfterTheRunningTargetHasObservedItsSilence`
