# A deletion was undone just as a former site returned

**Found by** an independent test of the core, in 3 of 118 groups.

**Symptom.** A group crashed at Harbor during a cut, ran at East, and was deleted there as the link returned. East got Harbor's old offset.

**Cause.** Harbor exports the end of its run only after it has heard of East's. Its last commit therefore arrives without a time, and made Harbor the last active site until the time followed.
A deletion before or after that interval was final, but nothing revisited one within it.

**Fix.** For 14 s after a site's return, its commits without a time leave the order open if their run began before the last local commit. A deletion is then final, as if it had preceded
them. A group that has gone on at the returning site adopts its offset there, as it does after a deletion during the cut.

**Rejected on paper.** Repeating the deletion when the time arrives: the old offset has been committed by then, and a consumer may have started at it.

**Tests.** `FinalDeletionTest.deletionIsFinalDirectlyAfterAFormerSiteHasReturned` failed in all 4 cases before. The test after it has the group that ran later at the returning site.

**Open.** The fix does not cover a time that is over 14 s late, or a takeover before it, because the open order is not stored. Without the timeout, a site of a former release, which sends
no time, would have its later run retired by a cleanup or an expiry here. No fix was built for these.
`FinalDeletionTest.deletionIsFinalIfAReturningSiteIsCutOffBeforeItExportsTheEndOfItsRun` is expected to fail.
