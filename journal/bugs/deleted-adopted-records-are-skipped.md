# A start after deleted adopted records made the other sites skip them

**Found by** an independent test of fixes.

**Symptom.** East adopts 200 records from MirrorMaker 2 and deletes the first 100. A group at record 10 moves there and commits. North passed the 90 unread records, and the failback exited with 0.

**Cause.** A gap needs a translation that is raised, but one among adopted records is always diverged. A commit among them also converts to a lower bound, which had not passed the gap, and is later advanced without a conversion.

**Fix.** A start that is not located at or above a log start among adopted records gets a gap. It ends at the origin offset of that log start, which is located like a commit.
Until then it ends at the next located commit or at the end of the adopted records, and later commits shorten it. A located commit among adopted records starts a gap like an exact one.

**Wrong guess.** That it suffices to locate the log start at the first commit. A position that could not be located after a takeover then held the other sites, although it was above the log start.

**Tests.** `OriginHistoryMoveTest.otherSitesKeepTheAdoptedRecordsThatWereDeletedUnread`, `otherSitesKeepTheAdoptedRecordsThatTheGroupsOwnSiteDeleted` and `AdoptedPrefixTranslationTest.raisedStartInThePrefixHasAGap`.
`deletionOfReadAdoptedRecordsHoldsNoSite` checks the opposite case.

**Cost.** One more located record per log start. If neither the position nor the log start can be located, the gap can be false or too long: a failback is then `diverged` and repeats.
That happens in a compacted topic, while the origin is unreachable, and if the origin has deleted the same records.
