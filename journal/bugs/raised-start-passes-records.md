# A start on a raised position made the other sites skip records

**Found by** an independent test of the core.

**Symptom.** A group at record 100 moved to a copy whose shorter retention had deleted records 0 to 499, and committed there. The origin and the third site passed the 400 unread
records that they held, and the failback exited with 0. A move to an origin that had deleted them did the same.

**Cause.** Gaps described only what a copy never got, not what the local log had deleted.

**Fix.** `RaisedStartGaps` adds a gap to the first commit after a move if the other site's checkpoint translates as raised. Later commits inherit it until the group has read the records elsewhere.
It needs no stored field, so a successor that replays the commit derives the gap too.

The test then showed an older bug. A checkpoint with a gap does not displace the local one, and `TranslationPlanner` kept a former local commit as `local` without
translating the other. `failover` was then `ready` with 0 repeats. `TranslationSelector` now lists the local one first, so that both are compared.

An independent test of this fix found a regression: a forward reset at the raised site got the gap too, so the other sites ignored it. Such a reset now gets none from `RaisedStartGaps`.

**Tests.** `RaisedStartTest`. The oracle of `PositionSimulationTest` required the skip in 20 of 1,000 seeds; its lower bound now stops at the first record that a raised start passed, at the sites that hold such a record. Exit code 0 of `failover` still requires the commit itself.

**Cost.** After a failback, the group repeats what it read at the target, and `failover` reports `diverged`. That also happens if retention deletes records between a consumer's first fetch and its first commit.

## Seeds, and consumers without leader epochs

An independent test of the fix found that a raised seed still skipped 499 records. A seed now starts a gap as a commit does, if the local log has deleted records. A subscription's seed at the
committing site starts none, because that group has not moved. The same tester suspected, correctly, that the exemption of resets lost the gap of an `assign()` consumer without leader epochs,
whose first commit equals a reset. It now applies only to groups that subscribe, or have committed a leader epoch at that site.

| Failed attempt | Result |
|---|---|
| Only the seeds of a subscription start a gap, not inferred ones | The scenario passed, but the reproduction against brokers, which creates its topic, still skipped. |
| Look up the log start for each conversion that may have a gap | Seeds 289 and 292 of `PositionSimulationTest`, which have no retention, failed; neither was traced. The cached start needs no request. |

`PositionSimulationTest.failoverSeesARecentDeletionInAnUnreadTopic` required the skip, so the oracle's lower bound now also stops at a raised seed.
The cost is that a group which chose `latest` without configuring it for the workers reads the older records after a failback, as it would from any seed.

## The group's own site, early commits and resets

| Case | Fix | Test in `RaisedStartTest` |
|---|---|---|
| Records are deleted between two commits at one site | The worker notes when it sees the log start above a local commit. The next commit past that start gets a gap if no consumer ran then, or if it comes 7 s later. | `otherSitesKeepTheUnreadRecordsThatTheGroupsOwnSiteDeleted` |
| The first commit after a move comes while the log start is cached | It waits up to 0.4 s for a lookup. An earlier attempt waited at every first commit and without a bound, and two simulation seeds failed. | `startDirectlyAfterTheDeletionHasItsGap` |
| An `assign()` group's forward reset got a gap | Its checkpoints say that it commits leader epochs | `otherSitesFollowAResetWhereAnAssignedConsumerHasNeverCommitted` |
| Further gaps were dropped from a full list | The oldest losses are merged | `lastOfFortyDeletionsHasItsGap` |

The first three were expected failures. `deletionBetweenTwoLocalCommitsHoldsNoSite` required the opposite result for the same history as the first, and now has a running member.
The simulation's oracle required that skip too, in seeds 229 and 527; its lower bound now stops at every raised start.

**Rejected.** A gap whenever the log start is above the previous commit. Kafka Streams deletes records directly after each commit, and would be held for good; see `deletionDirectlyAfterEachCommitHoldsNoSite`.

**Cost.** A consumer that commits records over 7 s after their deletion repeats after a move. Workers poll the log start of every partition with a local commit, and each change evaluates its positions again.

## Retention overtakes a running consumer

A running consumer that commits within 12 s of a deletion leaves the same log and commits as an application that deletes what it has read and then commits.
A gap for both would freeze such an application's positions in plain use. But time-based retention deletes only old records, which a worker can see beforehand.

**Failed attempt.** In 45270bc7, a commit that started among records older than three quarters of `retention.ms` got a gap if the log start had passed its predecessor. That removed the skip.
But an independent test showed a frozen position, and 160 of 200 repeats, for an application that deletes old records after each commit. Exempting a commit of exactly the log start passed that reproduction,
and still failed `RaisedStartTest.deletionOfExpiredRecordsDirectlyAfterEachCommitHoldsNoSite`. The rule was undone. That failure had [another cause](commit-of-log-start-loses-progress.md).

## Open

DeleteRecords by an operator and by the consuming application are the same request, so `overtakenMemberThatCommitsAtOnceHasItsGap`, which is expected to fail, and `deletionShortlyBeforeTheCommitOfAMemberHoldsNoSite`
need different results for one history. `retention.bytes` also moves the log start past young records, and Kafka does not say why it moved. Without a worker, nobody sees the records before their deletion.

The 7 s are [deleted since](../position-gaps.md#raised-starts), which leaves the 5 s between two samples of the log start.

## A lookup before the export of a lagging consumer's commit

Retention overtakes only a consumer that lags. `UnverifiedCommits` holds a commit until a later lookup of the log start if the previous commit is below the log end of 30 to 65 s ago. Half of that would include consumers that lag by 15 s and commit every 5 s.
A log start between two such commits is a gap, unless it equals one of them, as after an application's own purge. Replayed commits are checked in the same way, which covers a site without a worker.

| Option | Result |
|---|---|
| A lookup after every commit | Rejected on paper. It is exact, but takes ten times the lookups and adds to every checkpoint's age. |
| Keep all commits since the last sample, and add the gap afterwards | Rejected on paper. The other sites pass the records for 5 s, and for good if the worker dies then. |
| A lookup only for lagging consumers | Chosen. They stay on the fast path, and wait for one batched request. |

The first option has [replaced this](commit-at-log-start-skips.md), because a deletion of younger records still skipped them, unless it preceded the last sample.
