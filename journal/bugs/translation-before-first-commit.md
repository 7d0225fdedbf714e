# The first commit of an `assign()` consumer rewinds all sites

Open. **Found by** the independent check of histories.

**Symptom.** The consumer starts at East on 100. A translation of 1,000 lands before its first commit, which is 110. All sites return to 110, and `failover` reports `rewound`.

**Cause.** Brokers record neither `OffsetFetch` nor a fetch's group, so the consumer is invisible until it commits. A commit below the stored offset is a rewind.

**No fix is safe.** A consumer that starts after the translation, seeks to 100 and commits 110 leaves the same records at the same times, with the same leader epoch. It has asked for a replay, and
taking its commit for an advance skips 890 records at its next restart. Two tests run that one history: `OpenPositionBugsTest.firstCommitOfAnAssignConsumerThatStartedBeforeATranslationIsNoRewind` is expected to fail, and
`CommitClassificationTest.seekDirectlyAfterATranslationIsARewind` keeps the replay.

**Attempt.** A commit with a leader epoch counted as an advance if no member subscribed, a translation had raised the offset within the last 7 s, and the commit was at or above the replaced offset.
The first test then passed and the second failed, with 1,000 at all sites. It was undone, because it trades repeats for a skip.

The reverse also occurs, in seed 88336 of the position simulation at 59b552db: a rewind is translated between the start and the first commit, and is lost. That is
[a known ambiguous history](ambiguous-histories.md).

## The benchmark's moves

The load's lightweight groups commit without members and leader epochs, so each one's first commit at a site counts as a rewind. That lowers something only if it is behind the group's last commit, or if the next move overtakes it.

| Run | Evidence | Cause |
|---|---|---|
| 120 brokers: 170 warnings at three sites | They concern 9 of about 6,700 moved groups, and 52 after the failback. All name the new site, and end within 17 s. Of the 52, 31 are in one load process and have commit slots within 0.3 s of each other. | Inferred, not traced: those groups had committed just before the move, fetched the translation before that one, and first committed 5 s later from a reader that lagged. That is the history above. |
| 120 brokers at twice the load, at 1d31ed8c: 332 warnings | All 14 groups of the move, and 88 of the 101 of the failback, belong to two of the load's processes. Every worker serves the groups of all processes. | Those processes committed less at the new site than they had at the old one, presumably because their shared reader lagged there. So the load triggers it, with a history that the product does count as a rewind. |
| Three starved cores, with every rewind logged | 4,478 commits counted as rewinds, and none was backward. 47 positions of 9 groups were reported, until the end of the run. All had returned to a site that still had their own commit. They name the site that the group had left. | The failback preceded the translation of the other site's first commit. The two first commits are then concurrent rewinds, of which the lower wins for `groups.max-overlap`. |

| Option, all rejected | Reason |
|---|---|
| A forward first commit is no rewind | Kafka's tool resets a group by time at a lagging copy with the same record. The other site's further commit would then skip the replay. |
| It is none if it is the copy's end | That tool also commits the end, if the time is beyond the copy. |
| A first commit takes the lineage of a planned translation that lowers nothing | Built, not run. It covers only the time between the plan and the write. A worker that reads its log late would also give that lineage to a commit from before a real reset, which is then lost. |
| Report a rewind only if it lasts | The repeats are real, and the report is their only sign. |
| The load commits leader epochs, as stock clients do | It removes the second run's cause from the benchmark, and not from the product. |

`failbackOfAGroupWithoutLeaderEpochsBeforeItsFirstTranslationIsNoRewind` is expected to fail.

The run at twice the load also had two `POSITION_REGRESSED`, of 10 and 28 records, within 2 s of the move. No worker reported a rewind for those groups. The checker compares a move's `OffsetFetch` with all observations up to its response,
including later fetches on another connection, so a translation between the two would explain them. That is not confirmed, and the checker is unchanged.

**The age.** `positions` reported a normal age for a lowered position. It is now unknown until the group has caught up, as in `failover` and `audit`; `AmbiguousRewindTest.positionsReportsNoAgeUntilTheGroupHasCaughtUp` failed before.
The metric and the JSON of `status` have one age per source. One replay of a day would hide or raise that of all other groups, so they keep it, beside the count of `position_rewound`.
