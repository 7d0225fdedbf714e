# Resolving a conflict of two first starts could skip the records between them

**Found by** a review of the manual and the known issues.

**Symptom.** A group first committed 10 at North and, from the log end, 900 at East. `failover --to east` chose 900, although no site had read the records between them. A rewind at one of the two sites was lost in the same way.

**Cause.** The target's position always won. That passes no record if both runs continue one lineage, but unrelated starts show nothing about the records before them.

**Fix.** Among unrelated starts, the lowest position wins, unless the group runs at the target.

**Cost.** A stopped job that was really independent repeats from the other job's position. To keep its own, start it before the command.

**What remains.** A group that runs at the target keeps its position, because workers replace no running group's offset. Until the command, a rewind at one participant does not reach the other (`OpenPositionBugsTest`), and the start gate refuses both.

**Tests.** `PositionConflictTest.resolutionOfTwoFirstStartsTakesTheLowestUnlessTheGroupRuns` failed before.
`PositionMigrationTest` now commits directly before its resolution, and the lower bound of `DeletionSimulationTest` after one is the lowest participant's position.
