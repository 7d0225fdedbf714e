# A rewind in a deleted topic lowered the first commit in its next incarnation

**Found by** an independent test of group and topic life cycles.

**Symptom.** A group was reset in a copy, and the origin recreated the topic with fewer partitions. When the partition was added again, the group read and committed 8 records of it at the origin, and was then set back to 0.
The history failed in 5 of 12 runs at fb9c3faa, and in none of 12 with the fix.

**Cause.** The commit preceded the translation, so it lacked the rewind's lineage, or started an unrelated one.

**Fix.** An origin translates every commit in a former incarnation to its log start. A first commit there now continues their lineage, as if it had followed that translation.

**Test.** `RestartWithoutOffsetTest.rewindInADeletedTopicDoesNotLowerTheFirstCommitInItsNextIncarnation` failed before, with a false conflict. The first fix missed a commit that precedes the catalog.

**Second fix.** An independent test of the fix found the conflict again for a commit within 1 s of the recreation, while the catalog still has the former ID.
The version of such a commit is now replaced when its topic is confirmed, which precedes its conversion and every translation. `commitsBeforeTheCatalogShowsARecreationAreNoConflict` failed before in all 4 cases.

**Wrong guesses.** An earlier version of this fix was dropped because `GroupMovesIT` failed with it. A [race between catalog subscribers](catalog-race-drops-first-commit.md) has that symptom without it.
The next version let the caller of the confirmation convert the commit that it had read before, which exported a second commit's declared conflict.

**Cost.** Such a commit is exported one tick and one store later.
