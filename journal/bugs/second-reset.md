# A second reset at a former site became a conflict

**Found by** the independent test of positions. 0 of 500 records were replayed.

**Cause.** Each reset counted as a disregarded translation.

**Fix.** A commit without a leader epoch clears that count if the group's consumers subscribe or commit leader epochs.

**Test.** `GroupLifecycleTest.everyResetAtTheFormerSiteIsFollowed`

**Cost.** None known.

**Two more instances.** An independent review found that the reset itself still counted once, so a later seek at that site was a conflict. The simulation found that a second reset within 7 s was taken
for a running consumer's advance. The tests are `CommitClassificationTest.resetAndALaterSeekAtOneSiteAreNoConflict` and `correctionOfAResetWithinSecondsIsARewind`.
