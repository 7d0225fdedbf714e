# The trial of an `assign()` job without leader epochs was not discarded

**Found by** an independent test of direct clients on real brokers, in 2 of 2 runs.

**Symptom.** Production committed 45 times after the trial, restarted through the gate, and skipped 835 records.

**Cause.** The trial's first commit equals a forward reset, and the trial rule yielded to every rewind. So did it for a trial with leader epochs whose first commit was below a newer translation.

**Fix.** The trial rule also discards a rewind that is ahead of production. The trial's site reports no trial only if it has evidence of a reset: `reset-offsets`, or a commit without members and leader epoch in a group that otherwise has either.

**Cost.** For a group with neither, a forward reset with Kafka's tools at another site is overridden after two commits of a running consumer, instead of after `groups.max-overlap`. That repeats records, and is reported as `position_rewound`.

**Tests.** `TrialRunTest.trialWithoutMembersAndLeaderEpochsIsDiscarded` and `trialWhoseFirstCommitIsBehindATranslationIsDiscarded` failed before. `forwardResetOfAGroupWithLeaderEpochsIsNoTrial` is their twin.
