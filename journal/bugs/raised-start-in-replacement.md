# A start after deleted records of a replacement made the other sites skip them

**Found by** a search for the mistake behind [another skip](restore-drops-gap-of-raised-start.md), in the simulation. Partly open.

**Symptom.** A group reads to offset 40, and the origin is restored to 20. A site deletes the new records 20 to 24, and the group starts there. The other sites passed those records.

**Cause.** A gap from offset 40 to 25 is empty, and the checkpoint at 40 counted as having read the lower offsets.

**Fix.** A commit that has passed a lost tail also has the start of the replacement as a possible start, with the next leader epoch. A checkpoint with an earlier epoch has read nothing of such a gap.

**Test.** `OriginHistoryMoveTest.otherSitesKeepTheDeletedReplacementOfATailThatTheGroupHasRead`.

**Cost.** The move back to a site that holds those records repeats from them.

## Open

The fix needs the point of divergence in the commit's gaps, and a replacement with a later leader epoch. A group that reads the tail and starts again at the origin has no such gap.
Kafka forgets where an epoch ended once the log start has passed it, so the origin cannot name the first deleted record. No other fix was tried.
`otherSitesKeepTheDeletedReplacementOfATailThatTheGroupHasReadAtTheOrigin` is expected to fail.

## A deletion within the replacement

**Found by** an independent test of the last fixes, on real processes. Partly fixed.

**Symptom.** A group has read into the replacement at Harbor, which then deletes five unread records. In a reused leader epoch, the other sites skipped those, which `91d0dc26` did not. A first comparison showed skips on both, because its commit came within 12 s of the deletion.
If the group had read further than the tail is long, they return to the tail's end offset instead, or with a new leader epoch to the start of the replacement.

**Cause.** Both are regressions of [4f9db2aa](restore-drops-gap-of-raised-start.md). `RaisedStartGaps` takes a loss that overlaps the tail's offsets for one in the tail, and then ignores what earlier commits have read of the replacement.

**Failed attempt.** Without that rule, both returns vanish and the scripted skip becomes a repeat of 20 records. But two histories of that fix skip records again, so it stays.

**Fix.** If the group has read all of the loss that is in the tail, the loss is judged again as one in the replacement. Both returns vanish, and the scripted skip becomes a repeat of 20 records,
because another copy finds the gap's coordinates in the tail first. The finder's script then passed for 16 groups. Two of its 40 other sequences still meet the open skip above.

**Rejected.** The same rule in `ConvertedCommit.findUnreadPart`. Its other caller asks only for records of the tail.

**Test.** `OriginHistoryMoveTest.otherSitesStayAtADeletionWithinAReplacement` failed before, and so did the bound in `otherSitesPassNoDeletionAtReusedCoordinates`, whose exact position is expected to fail.
