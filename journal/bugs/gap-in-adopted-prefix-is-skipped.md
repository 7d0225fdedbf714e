# A copy passed another site's gap among its adopted records

**Found by** an independent test of the fix for deleted adopted records; the bug was older.

**Symptom.** East has adopted 150 records. A group at record 100 moves to Harbor, whose log starts at 110, and reads past 150. East passed the unread records 100 to 109.

**Cause.** Gaps were searched in the offset map, which does not cover adopted records. The end of a former topic among them was passed in the same way.

**Fix.** A gap that starts among retained adopted records limits the translation to its located start, or to the log start. It ends once the log start or another checkpoint is located beyond it.

**Failed attempt.** Checking only the log start held the copy after the group had read the gap, because a checkpoint among adopted records is diverged and clears no gap.

**Tests.** `OriginHistoryMoveTest.copyKeepsTheAdoptedRecordsOfAnotherSitesGap` and `AdoptedPrefixTranslationTest.positionInALaterTopicPassesNoUnreadAdoptedRecord`.

**Cost.** If the log start cannot be located, the gap holds the copy until all adopted records are deleted. As before, a checkpoint that has a gap and is itself among adopted records is not located.
