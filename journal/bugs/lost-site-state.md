# A site that had lost commits or state moved every site's position

**Found by** the independent tests of site life cycles and of positions. The loss of the state topic's tail was known from the simulation.

**Symptoms.** After a site's restore, the healthy sites fell from 900 to 100. After the deletion of `__sitemirror.checkpoints`, a rewound group skipped 380 records, and
another repeated 1,000. A rebuilt site's seed replaced its own former commit.

**Cause.** A received checkpoint replaced the last one of its site unconditionally, so the only intact copy was destroyed. A site that had a commit refused its returned checkpoint.

**Fix.** A site never reuses a run, goes back within one, or forgets a rewind. `Checkpoint.recoverFrom` restores these invariants. The receiver applies it to each checkpoint and
returns the result if it differs, and the source applies it to the returned one (`CheckpointRecovery`). No format changes.

A site may also have exported nothing that it can get back: the group had only started on a translation. The simulation showed two results once its exemption for state loss was removed.
The running group adopted that offset with an empty lineage, which was a false conflict. And its commits lacked the translated rewind. Such a translation now waits for the first import,
and takes the lineage of the checkpoint that translates to exactly its offset. The first version missed that a takeover's markers move a translation at a copy's end. A replayed rewind is also no longer undone by the first checkpoint of a site that has not heard of it.

A rewind on such a translation was still exported before the first import, without a start ID and with only its own run. The other sites took that for an independent start (seeds 87552, 44406 and 63832 at 59b552db).
Its version now has a run counter of 1 for every site, which relates it to all of them and supersedes none. The test is `rewindOfATranslationIsNoConflictAfterTheLossOfTheState`.

A replayed rewind was forgotten if a replayed translation followed it, so the site returned to its older stored checkpoint until the first import (seed 24437 at fbbdec39). That now counts as a lost rewind checkpoint.
The test is `ownRewindThatAnotherSiteContinuedSurvivesTheLossOfTheStatesTail`.

| Rejected on paper | Reason |
|---|---|
| Withhold exports until all sites have returned theirs | A first start looks the same, and two starting sites would wait for each other. It misses a restore, whose state is consistent. |
| The receiver ignores the site until it has repaired its version | A worker of a6ff76c never repairs it |
| A new run takes the returned start ID | It hides the conflict with a consumer that starts at `latest` in a rebuilt site |
| A restored origin takes the returned offset | An offline backup reuses leader epochs, so the offset can pass new records |

**Tests.** `StateLossTest`; 13 of its 16 cases were seen to fail before.

## Later fixes

Each test is in `StateLossTest`, and failed before. The seeds are those of fbf51744.

| Symptom | Fix | Test |
|---|---|---|
| A rewind to exactly the site's last translation was taken for that translation's source, and was lost (seed 30259) | A version that knows the run which continued the translation cannot be its source | `rewindToTheOffsetOfAnEarlierTranslationSurvivesTheLossOfTheState` |
| A reset after the first import, on a translation whose source was not found, was a false conflict (75196) | It is related to all runs, like one before the import | `resetIsNoConflictWhileTheFirstTranslationAfterTheLossOfTheStateIsPending` |
| After any takeover, a stored checkpoint that retention had passed lowered a later translation to the log start (58847, 91031) | A raised result of an outdated checkpoint is ignored like an exact one | `takeoverDoesNotLowerATranslationToTheLogStartThatHasPassedItsStoredCheckpoint` |
| A state that had a rewind, but not its translation, returned the replay to its start until the first import (10882) | That translation waits for the first import, or until a site has been silent for 6 s | `replayIsNeverLoweredToItsStoredStart` |
| The same, if a former site's rewind arrived before the checkpoint that continued it | The same, if the checkpoint is passive | `formerSitesRewindLowersNoTranslationBeforeTheFirstImport` |
| A restored origin kept its own offset, and repeated what the group had left unread at the backup | It takes the returned position if that has the leader epoch of a commit from before the restart. The backup had begun that epoch, so the restart has ended it, and it is not reused. | `restoredOriginRegainsItsLaterCommit` |

## Fixes that compare times

Sites now measure the difference between their clocks, and a rewind's counter is its time in seconds. A consumer that starts on a translation continues a replay if the rewind precedes the translation and the replay has reached it.
It then does not matter which checkpoint was translated. Each test is in `StateLossTest`, and failed before.

| Symptom | Fix | Test |
|---|---|---|
| A rewind to exactly the site's last translation was lost if no site knew of the commit that followed that | A later rewind is not the source, unless the log has a lowering translation within the clocks' error of 8 s | `rewindToTheOffsetOfATranslationSurvivesTheLossOfTheStateAndAnUnexportedCommit` |
| A group ran on a rewind's translation that its source had passed, and all sites returned to the source's commit | An earlier rewind is continued | `progressOnAnOutdatedTranslationOfARewindSurvivesTheLossOfTheState` |
| Any other rewind was taken for the lost one, so a site that had not heard of that raised the offset (seed 32063 at fb9c3faa) | A lowered translation is not raised while the first import is expected, nor by a first checkpoint whose rewinds are over 18 s older | `concurrentRewindDoesNotRaiseATranslatedRewindBeforeTheFirstImport` and the next |

A site that has not heard of the rewind still raises the offset by advancing while the rewind's source is unreachable. That is the result at a site that never received it, and ends with the link's return.

## Consumers at a restored site

| Symptom | Fix | Test |
|---|---|---|
| A consumer started before the import, and its commits took the lineage of the site's own lost rewind | They are not exported. The rewind applies when the group stops, or is overridden after `groups.max-overlap`, as one at another site is. | `lostRewindSurvivesAConsumerThatStartsAtTheRestoredSiteBeforeTheImport` |
| The same for a new run on a restored translation | A run with the same start ID that lacks its own site's rewind is outdated | `lostRewindSurvivesACommitAtTheRestoredSiteBeforeTheImport` |
| A restored origin kept its offset if the lost commit had a later leader epoch | It advances to the end of the restored commit's epoch, which is at most the backup's end | `restoredOriginRegainsItsCommitOfALaterLeaderEpochUpToTheBackupsEnd` |

**Cost.** The other sites stay at such a rewind for up to `groups.max-overlap` while the group runs at the restored one.

**A regression.** A site that had lost only its state took its returned override for such a rewind, and its running group froze. The simulation found that; `lostOverrideDoesNotHoldBackTheRunningGroup` failed before.
An override is now exempt unless the site has restarted. After a restart it is still held, because a real rewind can have the same version.

**Failed attempt.** With the exemption after a restart too, `LostStateTailTest.lostOverrideDoesNotHoldBackTheRunningGroupAfterARestart` passed, and `restoredSiteRegainsARewindThatResemblesAnOverride` skipped 500 rewound records.
It was undone, and the first test is expected to fail. A mark for overrides in the checkpoint's format would tell them apart, and was not built.

## What remains

| History | Result | Twin |
|---|---|---|
| A site's commits are compacted too, and the group has moved on | A false conflict | An independent consumer started there without an offset. Both leave one commit and no state, and without the conflict that consumer would skip. |
| An origin's leader changed between the restored commit and the backup | The group repeats from that change | The leader changed after the backup, and again at the restore. The later epoch then has other records at the same offsets. A comparison with a copy would show that, and was not attempted. |

## False successes of the state machine

In 5 of 8,000 seeds, a site lost its state's tail and got back a checkpoint with a rewind that its replay had not derived. That checkpoint replaced every later commit, so no site knew of them, and `failover` exited with 0.

| History | Fix | Test in `LostStateTailTest` |
|---|---|---|
| The site's own rewind followed a lost override (four seeds) | Every own rewind names itself as `baseRewinds`, which a replay derives | `rewindAfterALostOverrideDoesNotHoldBackTheRunningGroup` |
| The rewind had come with a translation (103553) | The commits get a start ID of their own. They are still superseded, but no longer replaced, and a move is `rewound`. | `commitsThatMayLackARegainedRewindAreReportedAsRewound` |

The second still repeats: a restored site has the same replay, and there the rewind must apply. Only the identity of the checkpoint's commit record would tell them apart, which costs 8 bytes per checkpoint and a lookup.

## A compacted rewind and the loss of the whole state

Open, and not tried. **Found by** position seed 8203032 at 6c935a1b.

A group is rewound while its site has no worker, its commits are compacted, and the site loses its stored state. The one remaining commit is taken to continue the returned checkpoint, although it is below it. The further commit of another site then wins, and `failover` succeeds.

A lower commit could count as a rewind there. The return and the conversion come in either order, so that needs a rule in both. A site that is restored from a backup without workers' state has the same records, and would then lower all sites to the backup.

`LostStateTailTest.compactedRewindSurvivesTheLossOfTheWholeState` is expected to fail.
