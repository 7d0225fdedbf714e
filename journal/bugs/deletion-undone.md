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
A retirement with a new lineage now changes no offset, and a site whose group has committed during the cut adopts its own.

**Rejected on paper.** Retiring every commit that a retired one has reached: the expiry of a trial run would retire the real group. Superseding runs that the site does not know: a site
that returns after a week expires its groups at once. Seeding every retired partition of an `assign()` group: its idle offsets expire one by one.

**Tests.** `GroupDeletionTest`; 14 of its 18 cases failed before. **Cost.** Two stored flags. A move stores all blocks of its group.

## Runs on both sides of a cut

**Found by** an independent test of the core. A deletion was undone if the group had also run at another site during a cut, whether it came during the cut or after it.

**Cause.** After a cut, each site receives the other's commits last, so their order of arrival does not say where the group last ran.

**Fix.** A run that has ended carries the time of the group's last commit at its site. The receiver converts it with the difference between the clocks,
which every answered poll measures, and compares it with its own. Times within 8 s have no order. They decide only where a deletion is final, never which offset wins.
A deleting site that later learns of a run which began before its own last commit retires that too; a site where the group went on adopts its offset.

**Failed attempt.** Comparing the sites' timestamps directly. With clocks an hour apart, a deletion at a former site retired the real group.

**Tests.** `FinalDeletionTest`, of which 8 cases failed before. `DeletionSimulationTest` was written for this fix, and found five more bugs:

| Trigger | Result | Fix |
|---|---|---|
| A seed is deleted with its group, and committed again before the removals in copies are confirmed | The next start did not look like a reuse, so other sites kept old offsets: a skip | A seed's removal waits like a commit's |
| A reused ID first commits a partition while another site runs on its seed | A conflict or a rewind | That commit continues the seed's lineage |
| A former site's commit is deleted or expires, while a still earlier site is cut off | An idle partition fell back to the earlier commit, or its adoption rewound another site | The group's site adopts the offset, and without a rewind |
| Translations have replaced all commits of the group's site, and their source deletes the group | No site refreshed or restored the offsets | That site adopts them too |
| A third site hears of a retirement before the deletion that caused it | It adopted the deleted offset | The retirement repeats the deletion's time |

**Cost.** 8 bytes per update, 8 per stored block, and one more version for each position of a stopped group after a cut or takeover. A former release sends no time, and the order of arrival then decides.

## Runs that end within seconds

**Found by** an independent check of client histories. After a run that was shorter than the checkpoint delay, each site took the other for the last one. A deletion at the new site was undone,
and one at the former site left it without a position. Runs on both sides of a cut that ended within 8 s had the same result.

**Cause.** Times within 8 s had no order, and no order meant the order of arrival, which is wrong in exactly these histories.

**Fix.** The measured clock difference includes the message's delay, so another site's time is never too early. A later local time therefore needs no margin; the opposite comparison has one of 1 s.
A site also exports its time if another site's commit arrives within 3 s of its own last one. It waits until the group has been stopped for 8 s, instead of checking once.

**Tests.** `FinalDeletionTest.deletionIsFinalAfterARunThatWasShorterThanTheCheckpointDelay` and the test after it failed before.

**Cost.** Runs that end within the workers' read delay can be ordered wrongly. The other site's offsets then stay, but are not refreshed until the group commits again.

## A restart during a cut

A group was deleted and restarted at a cut-off site which had not heard of its run at another. That run's commit then outranked the seeds of the uncommitted partitions.
The same checkpoints arrive if the real group has moved and still runs, and a stray instance starts at the cleaned-up site.

**Fix.** If the last member leaves during an outage, the checkpoint gets its time before the link returns, and loses it when a member joins. The seed supersedes a run that had ended before the deletion.
`FinalDeletionTest.groupThatIsDeletedAndRestartedDuringACutGetsNoOffsetOfAnUnknownRun` failed before; the test after it has the stray instance.

**Open.** An `assign()` consumer does not leave. A pause looks like its end, and the seed would rewind it to the log start. A takeover within 8 s after the departure, or a departure before the outage is detected, also exports no time.
No fix was built for these. `OpenSeedBugsTest` has the expected failure.

## One topic's offsets after a move

The translations of an `assign()` group's idle topic returned after their deletion, because a tombstone does not say whether it is an expiry. Kafka expires a single offset only
after `offsets.retention.minutes`, so the removal of a translation that is younger than two refresh intervals is now a deletion. That also lets an operator delete a seed where the group last ran.
It costs 8 stored bytes per translation, and needs the brokers' retention, which the workers already query. The tests are the last three of `FinalDeletionTest`.
