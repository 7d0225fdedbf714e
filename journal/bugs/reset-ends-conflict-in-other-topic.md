# A reset of one topic ended a conflict, and raised the group's other topics

**Found by** an independent test of [an earlier fix](conflict-skips-idle-partition.md) on real brokers, in 3 of 3 runs.

**Symptom.** Only `returns` showed a group's conflict. After `reset-offsets` of that topic at North, North took Harbor's position in `orders`, and missed 50 records.

**Cause.** The reset superseded the only versions that showed the conflict. Without it, every other partition followed the furthest commit.

**Fix.** A reset that changes the participants supersedes the other partitions with their lowest position, except those that the site has already rewound or reset.
The site's own position, as with `failover`, was rejected on paper: the operator has chosen no site, and it could raise the other participant.

**Cost.** The further participant repeats records in those partitions.

**Tests.** `GroupConflictTest.resetThatEndsTheConflictRaisesNoOtherPartition` failed before, at each site. `forwardResetOfAllPartitionsEndsTheConflictInAnyOrder` is its twin.

**What remains.** An independent test of the fix showed the same skip where the resetting site has rewound the other partition during the conflict, or its topic was recreated. The local offset then takes the place of the lowest.
No fix was tried. `GroupConflictTest.resetThatEndsTheConflictRaisesNoPartitionThatItsSiteHasRewound` is expected to fail.
