# A group's deletion was undone, or left offsets that skipped records

**Found by** the independent tests of positions and of clients.

| Trigger | Result |
|---|---|
| The former site is dark or cut off, or has an old seed | The deleted offsets returned, so Kafka Connect's reset replayed 100 of 1,100 records |
| The group starts again while a former site is cut off | That site's commit replaced the seed: 500 skipped |
| It starts again before its copy is confirmed, or only one topic's offsets are deleted | The other sites kept the old offsets: 500 skipped |
| An `assign()` group expires at its former site | An idle partition had no offset at a failback: 300 skipped |

**Cause.** A deletion retired only the site's own checkpoint. Any other site's checkpoint outranked that until the other site had learned of the move. Reuse was an event in memory, for whole groups.

**Fix.** Each site stores whether the group last ran there (`ActiveSiteTracker`). There, a removal is a retirement with a new lineage, and so supersedes every run that the site knew.
A seed after it does too. That site also adopts a translation whose source has retired it. The first commit of a group or topic after a removal sets a stored flag in the other removed positions, until they are seeded.

**A bug of that fix.** An independent review ran a trial at a cut-off site and deleted it there. The retirement carried the trial's position to the real group's site, which skipped 700 records.
A retirement with a new lineage now changes no offset, and a site whose group has committed during the cut adopts its own. That site cannot tell this from a group that ran on there, moved, and was deleted
for a replay that has not committed yet. Such a deletion is undone.

**Rejected on paper.** Retiring every commit that a retired one has reached: the expiry of a trial run would retire the real group. Superseding runs that the site does not know: a site
that returns after a week expires its groups at once. Seeding every retired partition of an `assign()` group: its idle offsets expire one by one.

**Tests.** `GroupDeletionTest`; 14 of its 18 cases failed before. **Cost.** Two stored flags. A move stores all blocks of its group.

**Open.** An independent test found that a deletion is also undone after a healed cut in which the former site had committed further. That commit arrives last, so the group seems to have last run there.
No fix was attempted. `OpenPositionBugsTest.deletionInTheDocumentedOrderIsFinalAlthoughAFormerSiteWasFurther` is expected to fail.
