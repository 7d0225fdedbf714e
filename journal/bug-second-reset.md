# A second reset at a former site became a conflict

**Found by** the independent test of positions. 0 of 500 records were replayed.

**Cause.** Each reset counted as a disregarded translation.

**Fix.** A commit without a leader epoch clears that count if the group's consumers subscribe or commit leader epochs.

**Test.** `GroupLifecycleTest.everyResetAtTheFormerSiteIsFollowed`

**Cost.** None known.
