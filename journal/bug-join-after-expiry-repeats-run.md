# A group that joined just after its offset expired repeated its run

Fixed, except as below. **Found by** seeds 35971, 41360, 43237 and 93403 of the position simulation at 060f4400. It was not run on real processes.

**Symptom.** A group had once been rewound. Its translation at East was removed, and a member joined there before the next one. The member fetched that one and ran, but the other sites did not follow.
When it stopped within `groups.max-overlap`, East returned to the offset at which it had started, and `failover` exited with 0. Records were repeated, and none skipped.

**Cause.** A regression of [863a4358](bug-rewind-under-member-without-offset.md). Members that subscribe before the first offset inherit none of its rewinds, and the offset after a removal counted as a first one.

**Fix.** A position remembers the lineage of its removed offset. Those rewinds had reached the site before the members did, so the run inherits them. It still inherits no newer one.

**Failed attempt.** Setting the flag only while the position has no translation timestamp fixed these seeds, but lost the rewind of seed 89919 again.

**Cost.** A member that did find no offset after the removal, and starts at `latest`, moves all sites past the unread records. It did so before 863a4358, and does so in a group that was never rewound.

**What remains.** The lineage is not stored, so a takeover between the removal and the first commit brings the repeats back.
`memberThatJoinsAfterAnExpiryKeepsItsProgressAcrossATakeover` is expected to fail, and no fix was tried. From reading, they also remain at a site that never had an offset, as the cost of 863a4358.

**Test.** `ConcurrentRewindTest.memberThatJoinsBeforeAnExpiredOffsetIsTranslatedAgainKeepsItsProgress` fails on 060f4400, and passes on 91d0dc26 and with the fix.
