# A commit of a deleted position hides the deletion

Fixed. **Found by** `GatewayDifferentialIT`, in 3 of 60 seeds.

**Symptom.** A consumer with `auto.offset.reset=none` committed its position after the records there were deleted. After a restart it continued at the log start, without the exception that a broker causes.

**Cause.** A deleted position was stored as the log start.

**Fix.** Such a commit leaves the group's offset as it is, if that is deleted too.

**Test.** `DeletedPositionTest.commitOfADeletedPositionLeavesItOutOfRange`.

**Cost.** Another site repeats the deleted records that the consumer processed after its previous commit.
