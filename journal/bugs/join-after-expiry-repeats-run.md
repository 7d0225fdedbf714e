# A group that joined just after its offset expired repeated its run

**Found by** seeds 35971, 41360, 43237 and 93403 of the position simulation at 060f4400. An independent test confirmed it on real processes.

**Symptom.** A group had once been rewound. Its translation at East was removed, and a member joined there before the next one. The member fetched that one and ran, but the other sites did not follow.
When it stopped within `groups.max-overlap`, East returned to the offset at which it had started, and `failover` exited with 0. Records were repeated, and none skipped.

**Cause.** A regression of [863a4358](rewind-under-member-without-offset.md). Members that subscribe before the first offset inherit none of its rewinds, and the offset after a removal counted as a first one.

**Failed attempt.** Setting the flag only while the position has no translation timestamp fixed these seeds, but lost the rewind of seed 89919 again.

**Undone.** In 84a5030c, a position remembered the lineage of its removed offset, and the run inherited those rewinds. That fixed the seeds and the real processes, except after a takeover.
But a member that had found no offset, and started at `latest`, then moved all sites past a rewind that it had not replayed. Its records are the same as those of a member that fetched the translation,
and a skip is worse than repeats.

**Fix.** In a group that was never rewound, the skip remained. The first advance of such members now declares a conflict, as their commit does if it precedes the restoration. The other sites keep their offsets until `failover --to`.
The cost is a false conflict for a member that has fetched the offset, in 11 of 1,500 simulation seeds. The oracle now permits a conflict if a restoration finds a subscribed member.

**Test.** `ConcurrentRewindTest.memberThatJoinsBeforeARemovedOffsetIsRestoredMovesNoOtherSiteUntilAFailover` failed before.
