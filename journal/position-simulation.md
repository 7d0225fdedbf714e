# A position simulation with real copies and a bound on repeats

## Problem

At commit a0effeb, ordinary consumer moves repeated and skipped thousands of records on the testbed, while the position
simulation passed. It had a scripted translator, no members and no brokers. Its oracles accepted a conflict as an outcome,
and bounded repeats only after a single, causally ordered move.

## Design

`PositionSimulation` runs the production sink, offset syncs, position mirror and `failover` logic in two workers at each of
three sites with nine brokers. A seed draws two clients, two of 17 episodes and a fault rate, and ends with a planned move.

- A record's value is its index at the origin. The oracles compare sites by it, and use neither headers nor offset syncs.
- `GroupChecker` derives from the injected faults when P5 makes a commit *due* at a site. The furthest due commit is a lower
  bound of every start, and a due rewind is an upper bound. A rewind that a commit may not have known of relaxes its bound.
- Every 500 ms it checks the start that a consumer would make at each site, besides the real starts.
- `GroupCoordinatorContract` runs against the simulated coordinator and a real broker.

| Decision | Chosen | Alternative |
|---|---|---|
| Scenario tests | Share workers, faults and coordinators, but keep scripted offsets | The real translator cannot hold one lookup or lower a copy's end on demand |
| Records between sites | A feed that polls the origin's log | The real source and zstd frames, which `DataLaneSimulationTest` covers. Not measured. |
| A broker's failure | Requests wait for 9 s, and leader epochs then increase | High watermarks. Readers could not tell the difference. |
| Oracle | Bounds from the history | A port of the merge rule, which would share its mistakes |

## Results

Seeds 0 to 999. A seed is reproducible on one commit. Workers draw from the same generator, so a change to them changes every history.

| Oracle | a0effeb: seeds that evaluate it | Violate it | e3f71b0: evaluate it | Violate it |
|---|---|---|---|---|
| `WITHIN_LOG` | 997 | 0 | 994 | 0 |
| `NO_SKIP` | 997 | 0 | 994 | 0 |
| `REWIND_KEPT` | 287 | 98 | 250 | 0 |
| `NO_SKIP_AT_LATEST` | 901 | 121 | 896 | 0 |
| `MEMBERS_KEEP_OFFSETS` | 35 | 0 | 64 | 0 |
| `BOUNDED_REPEATS` | 969 | 221 | 966 | 2 |
| `BROKER_ISOLATION` | 60 | 23 | 62 | 0 |
| `STATE_ISOLATION` | 74 | 31 | 78 | 9 |
| `REPORTED_AGE` | 992 | 230 | 987 | 2 |
| `REPORTED_STATE` | 1000 | 7 | 1000 | 0 |
| `FAILOVER_SUCCESS` | 997 | 263 | 989 | 2 |
| `FAILOVER_COMPLETES` | 809 | 3 | 927 | 1 |
| `NO_FALSE_CONFLICT` | 1000 | 285 | 1000 | 0 |
| `INDEPENDENT_CONSUMERS` | 56 | 0 | 41 | 0 |
| `OVERRIDE_REPORTED` | 43 | 43 | 36 | 0 |
| `PROBLEMS_END` | 1000 | 1 | 1000 | 0 |
| Any | | 591 | | 12 |

On a0effeb, which has no `groups.max-overlap`, the violations include:

| Episode | Result |
|---|---|
| Rolling or rapid moves, consumption during a cut, a returning consumer | A permanent conflict |
| Consumption during a cut, a start on clamped positions | Positions go back, with a low reported age |
| New partitions or origins, also with a dark site; a deleted copy | No offset, so `latest` skips |
| Retention overtakes a group | `failover` exits with 0 |
| A leader election under a client that keeps its first epoch | The checkpoint stops at the epoch's end |
| Compaction of a KIP-848 member's tombstone | `failover` never succeeds |
| A broker failure | Positions without a replica there wait |

`WITHIN_LOG`, `NO_SKIP`, `MEMBERS_KEEP_OFFSETS` and `INDEPENDENT_CONSUMERS` hold on a0effeb. `detectsTranslationsPastTheirCheckpoints`
shows that the first two can fail, and the third failed on an intermediate commit.

## Defects that it found in the new code

| History | Cause |
|---|---|
| Deleting a copy rewound all sites to the log start | A topic counted as confirmed while the catalog had its former ID (fixed in a21b8bc) |
| The age was under a second while a commit from before a cut was untranslated | Pending time started at 0, for one source only (4a200bb) |
| The same while the source could not convert a commit | It answered polls as complete |
| A leader election and one worker's failure replaced a live member's offset | They looked like a site's restart |
| A conflict after compaction | The start ID of a translation was stored lazily |
| A site that returned had no seed for a partition added meanwhile | Former partition counts were only in memory |
| A position went back after a takeover | The loaded checkpoints were older than the committed translation |

## Known misses

At e3f71b0, 24 of seeds 0 to 2,999 failed. The build first tolerated these kinds in 1 or 2% of its seeds, which could hide a new
violation. It now lists the violations of its 1,000 seeds exactly. In 111, a position deliberately stays below the end of a stalled copy after an election at its origin, because that end may be in a lost tail.
Seed 475 is [fixed](bugs/age-behind-pending-rewind.md). The former seeds 191 (a stale leader epoch) and 510 (a state partition's failover) have scripted tests. `PositionSimulationTest.main` exempts none.

| Seeds | Miss |
|---|---|
| 15 | A position that has just moved, been rewound or been clamped waits for the failover of a state partition. A clamped one delays its whole shard. |
| 6 | A site that loses the tail of its state topic forgets a rewind that it had applied. Older checkpoints of other sites then supersede its commits, with a low age and exit code 0. |
| 1 | The same loss causes a conflict |
| 2 | The reported age is too low. The causes are not known. |

## Skips and lost rewinds in 100,000 seeds

At 5e3f8e6, 883 of seeds 0 to 99,999 failed. No translated offset skipped a record. 3,000 seeds had shown none of the following.

| Oracle | Seeds | Cause | State |
|---|---|---|---|
| `REWIND_KEPT` | 5 | A reset erased the evidence that its consumer commits leader epochs, and a takeover lost it. A reset above a stale local offset then counted as an advance. | Fixed in 4e084a3 |
| | 4 | A rewind that was compacted unread (66521) or lost with the state (91074); a running `assign()` consumer overwrote its translation (93469); unknown (34939) | Open |
| `NO_SKIP_AT_LATEST` | 21 | A partition had no seed. In the four traced seeds, the group's site or its workers failed within 1.5 s of its first start, and the group then moved. | Open |
| `MEMBERS_KEEP_OFFSETS` | 12 | A translation replaced a member's offset. The cause is not known (45238). | Open |
| `NO_FALSE_CONFLICT` | 6 | Not traced (13520) | Open |
| `BOUNDED_REPEATS`, `BROKER_ISOLATION`, `STATE_ISOLATION` | 111, 16, 444 | P5 was missed. Most have the causes above. | Open |

## Wrong reports in 100,000 seeds

The seeds are those of 5e3f8e6. "After" is a rerun of the failing seeds on that commit with the fixes applied.

| Oracle | Before | After | Cause | Seeds |
|---|---|---|---|---|
| `FAILOVER_SUCCESS` | 3 | 0 | A dead member's offset at the target equalled the clamped translation, so it did not count as withheld | 99126 |
| | 2 | 0 | The cached log start was used while its refresh waited for a failed broker. It can still be 6 s old. | 97993 |
| | 1 | 0 | The target had neither a commit nor a seed for a partition with records | 85706 |
| | 1 | 0 | Not traced | 64257 |
| | 7 | 7 | They follow a violation of `REWIND_KEPT` | 8290 |
| | 2 | 2 | After a copy's deletion and a takeover at its site, the other sites return to an older position. Probably the successor exports its stored checkpoint, because it cannot convert the replayed commits. | 31003, 79580 |
| `REPORTED_AGE` | 23 | 0 | The source dated a replayed, unconverted commit at its takeover, and the second of two waiting commits at the first one's conversion. The latter fix alone removed one seed. | 68631, 60373 |
| | 101 | 101 | A shard that was taken over has the age of the worker's other shards until its first import. `ProgressTracker`, which is not simulated, corrects that only if the stored age exceeds 5 s. `failover` uses the shard's own age. | 61424 |
| | 90 | 90 | A rewind followed by the loss of the state topic's tail, as above | 61705 |
| | 8 | 8 | A client commits a stale leader epoch. The position is reported as `diverged`, but the age is low. | 73326 |
| | 8 | 8 | The position is `pending` with too low an age. The cause is not known. | 64052 |
| | 16 | 16 | The causes are not known, except for 31003 above | 60004, 70427, 36391 |
| `FAILOVER_COMPLETES` | 51 | 8 | `rewound` with 2 or 4 repeats: it counted markers and aborted records. It now compares the offsets in a copy, but cannot at the origin. | 67998 |
| | 30 | 30 | A conflict that the other oracles permit ends as `conflict resolved`, whose documented exit code is 1 | 61839 |
| | 13 | 13 | `would skip` with a missed topic. In the two traced seeds, a classic consumer stopped before it had read a topic of another origin. | 65632, 66098 |
| | 4 | 4 | `copy behind` does not end. The cause is not known. | 7251 |
| `REPORTED_STATE` | 23 | 0 | A stopped group stayed behind its own checkpoint in a recreated copy (fixed in d55adc3) | 35 |
| A duplicate in a copy | 4 | Not fixed | All records of a copy were deleted just before a takeover, and the successor copied the last ones again. Since f8fa67c the simulation keeps the last record, so it no longer finds this. | 76771, 3212 |

Keeping a position's pending time until its latest checkpoint is translated lowered 223 violations of `REPORTED_AGE` to 222.
It was rejected, because the age would grow without bound while commits outpace lookups.

## Later runs of 100,000 seeds

The later run has four exemptions fewer: the wait for the cached log start, similar topics of classic groups, a takeover before a copy's deletion, and exit code 0 during an open translation.
It ran on 644167b3 before that was rebased.

| Oracle | 59b552db | Later | What remains |
|---|---|---|---|
| `NO_SKIP` | 0 | 0 | |
| `NO_SKIP_AT_LATEST` | 6 | 0 | Seed 60009 of the first run is open: the pattern was compacted before any worker read it |
| `REWIND_KEPT` | 3 | 2 | 30259 is [a lost state](bugs/lost-site-state.md). In 93401, a takeover waits for a broker's failover, and the rewind is 0.5 s late. 85594 and 88336 of the first run are [ambiguous](bugs/ambiguous-histories.md). |
| `FAILOVER_SUCCESS` | 15 | 3 | [Fixed since](bugs/existing-origin-seeds-local-group.md) |
| `WITHIN_LOG` | 1 | 2 | A copy is deleted and recreated during one translation, which is corrected within 0.7 s (13410, 16530). No fix was attempted. |
| `NO_FALSE_CONFLICT` | 50 | 1 | A reset of a translation whose source a lost state could not confirm (75196) |
| `MEMBERS_KEEP_OFFSETS` | 10 | 10 | The five that were examined have [a coordinator's failover near a takeover](bugs/live-member-replaced.md) |
| `STATE_ISOLATION`, `BROKER_ISOLATION` | 404, 9 | 38, 4 | Not traced; rewinds and seeds still wait for the state |
| `BOUNDED_REPEATS` | 31 | 58 | Of 14, nine have a client that keeps its first epoch, two are held before records that retention deleted unread, one lost its lineage with the state, and two are unexplained |
| `REPORTED_AGE`, `REPORTED_STATE` | 43, 14 | 88, 15 | Not traced; see seeds 111 and 475 above |
| `FAILOVER_COMPLETES` | 61 | 46 | Not traced |
| Any | 595 | 201 | |

At f6d348f1, 189 seeds failed. In the table's order: 0, 1, 2, 0, 2, 1, 11, 31 and 2, 58, 87 and 14, 43. The missing seed is [fixed since](bugs/reset-forgets-subscription.md).

The other exemptions were removed one at a time, for 1,000 seeds. These failed in addition:

| Exemption | Seeds |
|---|---|
| A first, backward or epoch-less commit may be a rewind | 1, 29, 0 |
| Compaction may hide a rewind | 22 |
| A commit over an unread translation is a seek; it may cause a conflict | 4; 0 |
| A conflict discards the bounds | 41 |
| A start without an offset | 61 |
| Retention keeps the last record | 0 |
| Records that retention deleted count as processed | 8 |

Those with 0 stay, because their bugs are open or their result is documented.

## The failures of fbf51744

176 of 100,000 seeds failed. They were classified by the position's state at the violation, and samples of each class were traced.

| Oracle | Causes |
|---|---|
| `REWIND_KEPT`, 2 | [A lost state](bugs/lost-site-state.md); [a takeover without a state partition](bugs/rewind-waits-for-state-partition.md) |
| `MEMBERS_KEEP_OFFSETS`, 11 | [A coordinator's failover](bugs/live-member-replaced.md) |
| `BOUNDED_REPEATS`, 62, and `REPORTED_AGE`, 91 | Mostly [stale leader epochs](bugs/stale-epoch-after-restart.md), [stalled copies](bugs/age-of-position-below-stalled-copy-end.md) and gaps after retention. In nine, the oracle was wrong: it demanded a skip after a second move between sites that had both deleted the records. Others are [takeovers](bugs/rare-position-histories.md), or starts at `latest` on a raised seed. |
| `FAILOVER_COMPLETES`, 26 | 13 [conflicts](bugs/ambiguous-histories.md), 7 [patterns that had not seen an origin](bugs/exact-move-refused.md), 6 [markers](bugs/markers-after-replay-at-origin.md) |
| `STATE_ISOLATION`, 32 | 29 [waited for the store](bugs/rewind-waits-for-state-partition.md); 3 were not traced |

These exemptions were then removed or narrowed. That exposed a false rewind of members, and a replay that returned to its start after a state loss.

- A first commit is no possible rewind, and a member's backward commit is one only if it found no offset.
- Only an `assign()` consumer's commit over an unread translation counts as a seek or permits a conflict.
- Consecutive reassignments do not suspend P5, and a stalled clamped partition relabels no miss.
- Translations are due 5 s after the last member has left, instead of 10 s.
- The age is judged directly after a takeover, and with any problem but a conflict.

With these oracles, 14 of 8,000 seeds failed at 6a16616e. One is [a false success](bugs/untraced-wrong-reports.md). A missing seed (3918) was not traced to its cause. The next section has seed 1685.

## Four failures of de5c64aa

Of seeds 0 to 4,999, 8 failed at 081120ec and 11 at b6c6a3a3, and the violations of `BOUNDED_REPEATS` rose from 3 to 7. The gaps of raised starts, which had changed in between, were the first suspect.
Four of the new failures were traced with each shard's phase, checkpoints and kinds of translation. None has a gap, and the oracle is right in all four.

| Seed | History | Cause |
|---|---|---|
| 3073 | The source's shard changes its owner at 23.7 s, 0.3 s after a broker of its state partition has failed. It loads at 32.5 s, and the translation follows within 0.5 s. | Known: [a takeover without a state partition](bugs/rewind-waits-for-state-partition.md) |
| 4686 | The same at the target, whose shard loads from 27.1 to 31.0 s | The same. `TakeoverRaceTest` now has the target's case too, with the same result at 081120ec. |
| 4793 | The origin elects a leader while the target is dark, and is cut off when that returns. The position is `UNVALIDATED`, one record below the copy's end, until the link returns. | Known: [a stalled copy of an unreachable origin](bugs/position-waits-below-copy-end.md) |
| 1685 | An idle member's commit has no leader epoch, and its subscription is compacted unread | New, but also present at 081120ec: [an unreported rewind](bugs/idle-commit-becomes-reset.md) |

A change to the workers changes the seeds' histories, so a newly failing seed does not show a regression. Whether the failure rate changed was not established.

## What the oracles excuse

- A commit that replaces a translation which its `assign()` consumer never read counts as a seek, and may cause a conflict.
- Members count as active until their session expires.
- A start within 10 s of a partition's creation may skip. So may a restart, at a site where the group has run, in a partition
  that is as old as the group's first commit and has no commit.
- P5 is suspended while a site loses requests or markers or has no worker.
- A reported age must hold for a consumer that starts 1 s later, and is not judged in a conflict or until the workers have applied their assignment.
- Losing the state topic's tail may cause a conflict if the site's commits were compacted too. Deleting a copy may lose its last commits.

Not simulated: a rebuilt origin, unclean elections, compacted data topics, a consumer that runs while its copy is deleted,
record timestamps ahead of the broker's clock, the record counts of `failover`, and the forwarding of its requests by a worker.

## A seed differed between runs

The histories of 17 of 1,000 seeds differed between four JVMs. The first suspect was the iteration order of immutable sets. A log of the stack at each random draw showed that
they diverged at a sink's claim: its transactional ID ends in a random UUID, whose hash selected the simulated coordinator. The simulated brokers now ignore that suffix, and two runs of 1,000 seeds were equal.

## Wrong guesses

- Subtracting 1 s from each commit time looked like a fair tolerance for the age. It reported lookups that ended
  within milliseconds, and missed some lasting errors. The oracle now judges the reported age 1 s later.
- Without the status interval of 100 ms in that oracle, eight seeds of 1,500 had false violations.
- `NO_SKIP` first allowed only committed positions. A site also exports the log start at which retention makes a group start.

## Cost

A seed took 134 ms of CPU time in a run of 3,000 on a machine with a load of about 80 on 32 cores, and 200 ms in a run of 1,000
at a load of 300. The target was 60 ms, and no idle machine was available. In an early profile, the workers' 100 ms tick had 43% of the
samples and the oracles 15%.

## Narrower exemptions for seeds and deleted copies

A fault within 10 s before a copy's deletion excused all of that site's commits; it now excuses only those from 2.5 s before the fault on.
Any run at a site excused its missing seeds in old partitions; now only a start without an offset does. Requiring them per partition failed 5 of 4,000 seeds. In the four that were traced,
a partition was added before the group's first commit and had no seed at the site that the group had never left, which is Kafka's own behaviour.

## The false rewinds of fb9c3faa

The seeds that violated `FALSE_REWIND_REPORTED` or `REPORTED_STATE` were classified by their client and final checkpoints.

| Cause | State |
|---|---|
| A client keeps its first leader epoch, and its commits convert inexactly or not at all. This is the commonest. | See [stale leader epochs](bugs/stale-epoch-after-restart.md) |
| An idle member's compacted commit | [Reported](bugs/idle-commit-becomes-reset.md) |
| The report ended before the replay | [Fixed](bugs/ambiguous-histories.md) |

Further exemptions were then removed.

| Exemption | Result |
|---|---|
| Retention keeps the last record | Removed. With every copy emptied, no further seed of 3,000 failed. |
| The counts of `failover` are not checked | A final report of no skipped record is now checked at exit code 1 too. Other counts are not. |
| `TranslationSimulation` judges only after 20 quiet seconds | 200 seeds are also judged after 2 s |
| A conflict discards the bounds | 47 of 1,000 seeds fail without it. It stays; `rewindReachesASiteAtWhichTheGroupHadStartedWithoutAnOffset` and `shortOverlapOfTwoFirstStartsIsNoConflict` are expected to fail. |
| A state loss after compaction permits a conflict | 1 of 1,000 fails without it. It stays; `compactedCommitOfAFormerSiteIsNoConflictAfterTheLossOfTheState` is expected to fail. |
| `NO_SKIP` allows any site's highest commit | It stays; `independentJobsThatTakeTurnsKeepTheirOwnOffsets` is expected to fail. |

## Exemptions for starts and retention

| Exemption | Result of removing it |
|---|---|
| A start without an offset completes the earlier records | 195 of 3,000 seeds fail. Of the first 50 violations, 48 concern records that are older than a group which started at `latest`. It stays; `NO_SKIP_AT_LATEST` checks that a due offset exists. |
| Records that retention deleted at the group's site count as processed | 3 of 1,000 seeds fail. In the traced one, the group's own commit passes deleted records after `failover` has refused the move. It stays. |
| `chaos` waits for every group's first translation | Not tried. It hides a site's failure before a group's first checkpoint, which no other site can know of. |
