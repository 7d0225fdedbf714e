# A reset of one topic ended a conflict, and raised the group's other topics

**Found by** an independent test of [an earlier fix](conflict-skips-idle-partition.md) on real brokers, in 3 of 3 runs.

**Symptom.** Only `returns` showed a group's conflict. After `reset-offsets` of that topic at North, North took Harbor's position in `orders`, and missed 50 records.

**Cause.** The reset superseded the only versions that showed the conflict. Without it, every other partition followed the furthest commit.

**Fix.** A reset that changes the participants supersedes the other partitions with their lowest position, except those whose offset a reset command has set.
The site's own position, as with `failover`, was rejected on paper: the operator has chosen no site, and it could raise the other participant.

**Cost.** The further participant repeats records in those partitions.

**Tests.** `GroupConflictTest.resetThatEndsTheConflictRaisesNoOtherPartition` failed before, at each site. `forwardResetOfAllPartitionsEndsTheConflictInAnyOrder` is its twin.

## Two cases that the first fix left

**Found by** an independent test of that fix, in 5 of 5 runs each.

| Case | Cause | Fix |
|---|---|---|
| The resetting site had rewound the other partition during the conflict, and then passed the other participant | Any local rewind exempted a partition. | Only the offset of a reset command is exempt, until a consumer commits. Its version has no base rewinds, and its commit has neither members nor a leader epoch. |
| The other topic was recreated | Checkpoints of two topic IDs were not compared, so the local offset took the place of the lowest. | The command passes the catalog's topic IDs, and a former topic precedes the current one. Two different former topics give the log start. |

**Cost.** An `assign()` job without leader epochs commits like a reset. If one command resets a partition of it forward, and a second command ends the conflict, that partition gets the lowest position. So does one that Kafka's tool has reset.

**Tests.** The three `GroupConflictTest.resetThatEndsTheConflictRaisesNoPartitionThat…` and `ResetCommandScopeTest.resetThatEndsAConflictRaisesNoPositionInARecreatedTopic` failed before.
