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

**What remains.** A consumer that commits at a restored site before the return continues from the restored offset, even if a lost rewind was below it.
If a site's commits are compacted too and the group has moved on, the last one looks like an independent start, and is reported as a conflict.
A restored origin keeps its own offset, and repeats what the group had left unread at the backup.
A rewind to exactly the offset of the site's last translation is taken for that translation's source, and is lost (seed 30259). The site's log is the same as if it had started on that rewind.
No fix of these four was attempted. `StateLossTest` has an expected failure for each.
