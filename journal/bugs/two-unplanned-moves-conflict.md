# Two unplanned moves of an `assign()` group to one site cause a false conflict

Open. **Found by** the last independent test, in a history under load. Its script reproduced it on real processes at 91d0dc26 and d884e9bc, once each.

**Symptom.** The group starts at East, and its source's last commit is translated there before its first commit. It moves away, and later returns in the same way.
It never runs at two sites, but its state is `conflict`, and the other sites stop following it until `failover --to`. It repeats records, and skips none.

**Cause, from reading.** Two disregarded translations in a row prove a conflict. `CommitHistory.disregardedCount` survives ordinary commits and the group's run at another site.
Without members or a reset, only an arrival that respects its translation, or that is below the site's last commit, clears it.

**Attempts.** No fix was attempted, because the bug was found after the last change to the product. An untested idea is to clear the count once the consumer's commits have passed the disregarded translation.
That might hide two independent consumers that overtake each other.

**Test.** `OpenPositionBugsTest.twoMovesOfAnAssignGroupThatEachPrecedeATranslationAreNoConflict` is an expected failure. It shows the conflict on 91d0dc26 too.
