# A group's former site was never translated again

**Found by** the independent test of the core, and by the position simulation (seed 64285 at 59b552db).

**Symptom.** A group moved to a copy that had once had a gap. Its former site kept its last commit, and `failover` back to it reported `ready` although 500 of 500 records repeated.

**Cause.** Checkpoints with gaps, other topic IDs or lower leader epochs are ordered only by their translations. The planner skipped the translation if the last candidate was the site's own commit, and
a run that another continues is sorted last. The first guess for the seed was an empty gap, which was only the trigger.

**Fix.** The planner skips it only if no other candidate exists.

**Tests.** `CopyGapMoveTest.formerSiteFollowsAGroupThatReadsACopyWithAnOldGap` and the one after it; both failed before.

**Cost.** None measured.

## The same verdict at a third site

In seed 15288, the furthest commit had a stale leader epoch, so another site's lower one won and was `exact`. `failover` now reports `inexact` if a current commit of the same lineage and topic ID has a higher
origin offset than the selected one. The test is `furtherCommitThatCannotBeTranslatedIsNoExactMove`. A commit in a lost tail causes that state too, until the group has passed its offset.
