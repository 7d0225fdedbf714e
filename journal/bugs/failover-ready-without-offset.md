# `failover` was `ready` for a deleted group

**Found by** an independent test of positions.

**Symptom.** Exit code 0, "would repeat 0", and 200 from the gate. The group had no offset at the target and repeated 600 of 600 records.

**Cause.** The checkpoints of deleted offsets stay for 7 days and counted as positions. `no position` also required that no source had one, so a source's leftover translation gave `ready`.

**Fix.** A checkpoint that is not translated and has no committed offset is no position. Once nothing is pending, a target without any position gives `no position` whatever the sources hold.

**Test.** `FailoverEvidenceTest.deletedGroupHasNoPosition`

**Cost.** A group all of whose topics were deleted is `no position` too.
