# Positions passed a lost tail that nobody had reported

**Found by** `TranslationSimulationTest` and a review of [unseen-truncations.md](../unseen-truncations.md). Each case needs an origin that loses acknowledged records.

**Symptom.** A position passed lost records that a copy held and the group had never read, if the group committed only at the origin, or if the copy was cut off from the origin.

**Cause.** Kafka keeps no trace of a truncation, so a commit at the origin has no gap for it. A copy that is cut off sees the same as after a clean leader change.

**Fix.** The target already has the missing fact: the group's offset there says how far it had come. A translation passes no record from that offset on which

- the copy knows to be lost (`GapSearch.limitOriginTranslation`), or
- the position's leader epoch may have replaced, until the copy has advanced since the worker first saw that epoch (`CopyEndValidation`). The origin validates the copy's end in each fetch.

A position that has already passed a tail stays where it is.

An independent test noticed that a takeover forgot whether the group's offset was a seed. The successor took it for a reached offset, which holds a position before tails that are older than the group.
The state now has `seed_translated`; see `SeedTakeoverTest`.

| Rejected | Reason |
|---|---|
| Send the start of every leader epoch with each commit | Each leader change would give every position of the partition its own stored version, during the broker failure that positions must outlast. |
| Hold every commit of the origin before every lost tail | A group that started days later would repeat those days, and the upgrade would lower existing positions. |
| Distrust each unknown epoch until the copy reaches it | Every clamped position would stop during a backlog that spans a broker restart. |

**Tests.** `UnreportedLostTailTest`, `LostTailIT.groupAtTheOriginPassesNoLostRecordThatItHasNotRead`.

**Cost.** Lost records after the group's last translated commit hold its position in that copy until retention removes them, or it reads or is reset past them there. That includes
records that it had read and not committed. A move then repeats what the group has read since, and `failover` reports `diverged`.
After a clean election, a clamped position waits for the copy's next record.
The reported age omits that wait, which is a regression: seed 111 of `PositionSimulationTest` violates `REPORTED_AGE`, and passes without `CopyEndValidation`. The fix stays, because a skip is worse.

The interceptor dropped such a tail as processed. A position that waits for the copy is therefore no longer published; see `StalledCopyAgeTest`. A group that moves in that time repeats the backlog.

## No offset, and records in flight

| Case | Cause | Fix | Test in `UnreportedLostTailTest` |
|---|---|---|---|
| The group has no offset at the target, or only a seed | Only an offset could wait for the validation | It waits at the log start, unless it is in `groups.latest` | `firstTranslationPassesNoLostTailThatTheCopyHasNotHeardOf` |
| Lost records that were in flight advance the copy | Any progress counted as a validation | Only a verdict does. It names the end of the copy's epoch, so one verdict covers the backlog up to there. | `lostRecordsThatWereInFlightDoNotValidateTheCopyEnd` |

Both were expected failures. `positionFollowsABacklogThatSpansACleanElection` required the opposite of the second for the same events, and now gets a verdict.
Progress still counts where no verdict is possible: the origin runs `a6ff76c`, or the copy's last record has no timestamp.
Waiting there would stop every clamped position after a clean election. `lostRecordsInFlightDoNotValidateTheCopyEndIfTheOriginGivesNoVerdicts` is expected to fail.

**Cost.** A backlog that spans an election needs a verdict per partition and worker, at up to 2,000 per second and origin. A group without an offset that starts before the verdict reads the copy from its start.

## A tail between two samples

A tail that was written after the last sample and replaced before the commit leaves the same log, samples and commit as a client that keeps its first leader epoch.
With one replica, workers believed the commit if their samples showed no loss, and the position passed the replacement. This entry called that unavoidable, but it was a choice.

**Fix.** Only a provably clean election makes an epoch stale at once. `sampled_until_end` is no longer sent; a worker of 0.3.0 that misses it repeats records.

**Cost.** After each restart of a partition's only replica, the position of a client such as Sarama stays at that restart for five minutes, and a move is `inexact`.

**Test.** `ReplicatedElectionTest.commitInATailThatWasWrittenAndReplacedBetweenTwoSamplesPassesNoReplacement`.
